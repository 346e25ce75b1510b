package catalog

import (
	"fmt"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
)

func TestReadingsThatWaitBeginASourceButNeverOverlapATerm(t *testing.T) {
	const jobs = `"site": "ayr", "streams": {"jobs": {"period": "30s", "hold": "90s"`
	waitFrom := func(seconds int) string { return fmt.Sprintf(`"streams": {"jobs": {"waiting": @%d}}`, seconds) }
	returned := backdated(t, backdated(t, running(t), `"end": @-600`), `"term": 2, "since": @60`)
	stranded := backdated(t, returned, waitFrom(-300))
	lost := backdated(t, founded("", "", ""), `"term": 2, "since": @60, "start": @60, `+jobs+`, "waiting": @-900}}`)
	restored := backdated(t, lost, `"term": 1, "end": @-300, `+jobs+`, "history": @-3600}}`)
	// In seconds from the slot of now: where the latest term's source begins, and from when it takes readings.
	for name, c := range map[string]struct {
		s            *Catalog
		start, takes int64
	}{
		"before the start":         {backdated(t, running(t), waitFrom(-7200)), -7200, -3600},
		"between terms":            {stranded, -300, 60},
		"from the term before":     {backdated(t, returned, waitFrom(-900)), -600, 60},
		"admitted":                 {backdated(t, stranded, `"term": 2, "since": @-300`), -300, -300},
		"before the first kept":    {lost, -900, 60},
		"in a term restored later": {restored, -300, 60},
	} {
		source, _ := c.s.Source("a", "jobs")
		const zero = now - 7000
		takes := source.TakesFrom(&model.Fact{Kind: model.Run})
		if source.Start != zero+c.start*1000 || takes != zero+c.takes*1000 {
			t.Errorf("%s: it begins at %d, and takes readings from %d", name, source.Start-zero, takes-zero)
		}
		if terms := c.s.Terms("a"); len(terms) > 1 {
			if before, _ := terms[0].Source(source.Metric); before.HeldTo() > source.Start {
				t.Errorf("%s: the term before is held until %d", name, before.HeldTo()-zero)
			}
		}
	}
}

func TestATargetThatAnyTokenBackdatesTakesNoScrapeAndCutsNoHold(t *testing.T) {
	one := running(t)
	one.cluster.Features = placement.ToldFeatures
	two := backdated(t, backdated(t, one, `"streams": {"jobs": {"end": @-600}}`), `"term": 2, "since": @-600`)
	times, accepted := []int{-7200, -630, -600, -599, -570, -540, -300}, 0
	for _, s := range []*Catalog{one, two, backdated(t, two, `"end": @-570`)} {
		for term := range len(s.Terms("a")) {
			for _, waiting := range times {
				for _, end := range times {
					entry := fmt.Sprintf(`"term": %d, "streams": {"target/t": {"period": "30s", "waiting": @%d, "start": @%d, "end": @%[3]d, `+
						`"target": {"profile": [{"metric": "jobs"}]}}}`, term+1, waiting, end)
					after, err := declareJSON(t, s, entries(false, entry))
					if err != nil {
						continue
					}
					accepted++
					m := after.Terms("a")[term]
					target := Source{Machine: m, Stream: &m.Streams[len(m.Streams)-1]}
					if target.TakesFrom(&model.Fact{Kind: model.Run}) < target.End {
						t.Errorf("%s: it takes scrapes", entry)
					}
					if cut := s.Terms("a")[0].Streams[0].HeldTo() - after.Terms("a")[0].Streams[0].HeldTo(); cut != 0 {
						t.Errorf("%s: it cuts the stream's hold by %d ms", entry, cut)
					}
				}
			}
		}
	}
	if accepted == 0 {
		t.Error("all were refused")
	}
}
