package spool

import (
	"testing"

	"github.com/lacuna-archive/lacuna/model/scrape"
)

func TestAScrapeThatIsTrimmedToItsTermKeepsItsFailures(t *testing.T) {
	failed, err := scrape.Failure{Pattern: "jobs"}.Sample()
	must(t, err)
	if allowed, _ := partition([]scrape.Sample{failed}, func(metric string) bool { return metric == "jobs" }); len(allowed) != 1 {
		t.Error("it would say that there were no jobs")
	}
}
