package relay

import (
	"fmt"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

// The samples are ten minutes old when they come. Only the sender's replies tell a slow clock from a slow queue.
func TestSamplesFromASenderWhoseClockIsBehindDoNotCount(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	for i, c := range []struct {
		name            string
		shows           func(scraped int64) int64
		hasTwin, counts bool
	}{
		{name: "a slow clock", shows: func(scraped int64) int64 { return scraped }},
		{name: "a slow queue", shows: func(int64) int64 { return time.Now().UnixMilli() }, counts: true},
		{name: "a clock that has drifted a little", shows: func(int64) int64 { return time.Now().UnixMilli() - 10_000 }, counts: true},
		{name: "a proxy with a slow clock", shows: func(scraped int64) int64 { return scraped - 10_000 }, counts: true},
		{name: "a slow twin", shows: func(scraped int64) int64 { return scraped }, hasTwin: true, counts: true},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			s := newSelector(t, cluster, fmt.Sprint("m", i), "jobs", "up")
			s.restart("sum(jobs)")
			l := s.withSender(plainSender)
			if c.hasTwin {
				s.withSender(plainSender).lists(s.at(0), "")
			}
			waittest.Eventually(t, "the archive's time", s.HasComparedClocks)
			for slot := range 4 {
				l.Lock()
				l.date = time.UnixMilli(c.shows(s.at(slot)))
				l.Unlock()
				l.lists(s.at(slot), "")
				s.send(s.scrape(s.at(slot), "", "jobs 5")...)
				s.pass(interval * time.Millisecond)
			}
			s.Drained()
			for _, metric := range []string{"jobs", "load"} {
				if got := s.total(metric, 1, 2); got.Complete != c.counts {
					t.Errorf("%s is %+v", metric, got.Series)
				}
			}
		})
	}
}
