package ingest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

func TestLongSeriesUseUpADaysQuotaSooner(t *testing.T) {
	source := catalog.Source{Machine: new(catalog.Machine), Stream: &catalog.Stream{Target: new(catalog.Target)}}
	for length, fits := range map[int]bool{100: true, 8000: false} {
		series := make([]scrape.Series, 8000)
		for i := range series {
			series[i], _ = scrape.NewSeries("jobs", scrape.Label{Name: "command", Value: fmt.Sprint(i, strings.Repeat("x", length))})
		}
		if excess := newTally().admit(source, 0, series); fits != (excess == "") {
			t.Errorf("series of %d bytes gave %q", length, excess)
		}
	}
}
