package relay

import (
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
)

// downFromTheStart has a target that is down in the first four slots, beside one that is up without the metric.
func downFromTheStart(t *testing.T) selector {
	s := newSelectorInMemory(t)
	s.restart("load")
	for slot := range 4 {
		s.send(s.scrape(s.at(slot), `instance="other"`, "go 1")...)
		s.send(s.samples(s.at(slot), "", "up 0")...)
	}
	return s
}

func TestAFirstDowntimeOutlastsARestart(t *testing.T) {
	t.Parallel()
	// Each says whether the downtime is a hole, once the metric has come in slot 6.
	for name, story := range map[string]struct {
		isHole        bool
		before, after map[int]string
	}{
		"between the first up and its sample": {true, map[int]string{6: "up 1"}, nil},
		"and the next failure comes first":    {true, map[int]string{6: "up 1"}, map[int]string{7: "up 0"}},
		"after a stale marker":                {true, map[int]string{4: "up stale"}, nil},
		"before a stale marker":               {true, nil, map[int]string{4: "up stale"}},
		"unless the first scrape lacks it":    {false, map[int]string{5: "up 1"}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			waittest.InVirtualTime(t, func(t *testing.T) {
				s := downFromTheStart(t)
				for _, reports := range []map[int]string{story.before, story.after} {
					for slot, line := range reports {
						s.send(s.samples(s.at(slot), "", line)...)
					}
					s.restart(s.rule)
				}
				s.send(s.samples(s.at(6), "", "load 3")...)
				s.pass(2 * time.Minute)
				waittest.Eventually(t, "the reading", func() bool { return s.total("load", 6, 6).Stored > 0 })
				if s.total("load", 1, 2).Complete == story.isHole {
					t.Errorf("the downtime is a hole: %v", !story.isHole)
				}
			})
		})
	}
}

func TestANoteOfADowntimeIsForgotten(t *testing.T) {
	t.Parallel()
	for _, comesUp := range []bool{false, true} {
		waittest.InVirtualTime(t, func(t *testing.T) {
			s := downFromTheStart(t)
			expectNotes := func(after time.Duration, want int) {
				t.Helper()
				s.wait(after)
				s.restart(s.rule)
				got := len(s.handler.targets.downs)
				if got != want {
					t.Errorf("with a target that comes up (%v), %d notes are left after %v", comesUp, got, after)
				}
			}
			if comesUp {
				s.send(s.scrape(s.at(4), "", "load 3")...)
			}
			expectNotes(48*time.Hour, 1-int(one(comesUp)))
			expectNotes(keepIdle, 0)
		})
	}
}
