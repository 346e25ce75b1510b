package catalog

import (
	"fmt"
	"testing"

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
