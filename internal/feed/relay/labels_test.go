package relay

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
)

func TestPassedLabelsChangeOnlyOnceNoSeriesShowsTheOldValue(t *testing.T) {
	t.Parallel()
	s := &site{t: t, cluster: nodetest.Start(t, 3), dir: t.TempDir(), ahead: 5 * time.Minute}
	s.origin = model.Floor(time.Now().UnixMilli(), interval) - 2*interval
	start := func() {
		s.start()
		s.handler.PassLabels = []string{"gpu", "rack", "note"}
	}
	up := func(slot int64, labels ...prompb.Label) prompb.TimeSeries {
		ts := s.series(slot, "1", labels...)
		ts.Labels[0].Value = "up"
		return ts
	}
	expectTerms := func(want string) {
		t.Helper()
		var terms []string
		waittest.Eventually(t, "the terms "+want, func() bool {
			listing, err := s.cluster.Client().Machines(t.Context(), "")
			terms = nil
			for i := 0; err == nil && i < len(listing.Machines); i++ {
				terms = append(terms, fmt.Sprint(listing.Machines[i].Labels))
			}
			return len(terms) > strings.Count(want, ";")
		})
		if got := strings.Join(terms, "; "); got != want {
			t.Fatalf("the terms have %s, want %s", got, want)
		}
	}
	own := []prompb.Label{label("gpu", " a100"), label("job", "node"), label("note", "not\nprintable")}

	// The labels come from two jobs, and outlast a restart before the machine could be declared.
	s.link.Down.Store(true)
	start()
	s.send(s.series(0, "1", own...), up(0, label("rack", "7")))
	s.Stop()
	s.link.Down.Store(false)
	s.ahead = 0
	start()
	expectTerms("map[gpu:a100 rack:7]")

	// Neither a series that lacks a label nor one that disagrees changes it, while another still shows it.
	s.send(s.series(1, "1", own...))
	s.ahead = 5 * time.Minute
	for slot := int64(2); slot < 9; slot++ {
		s.send(up(slot, label("gpu", "l4")), s.series(slot, "1", own...), up(slot, label("rack", "7")))
	}
	s.Drained()
	expectTerms("map[gpu:a100 rack:7]")

	for slot := int64(9); slot < 14; slot++ {
		s.send(s.series(slot, "1", own...), up(slot, label("rack", "8")))
	}
	expectTerms("map[gpu:a100 rack:7]; map[gpu:a100 rack:8]")
}
