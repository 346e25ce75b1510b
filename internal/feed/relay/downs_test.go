package relay

import (
	"fmt"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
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

// flagsOfRelay is a site and a rack.
type flagsOfRelay [2]string

// picture has a character for each of some slots: the machine's value under some flags, "?" for a hole, or "." for nothing.
func (s selector) picture(f flagsOfRelay, slots int) (text string) {
	archive := s.cluster.Client()
	defer archive.Close()
	for slot := range slots {
		q := client.Query{Metric: "load", From: s.at(slot), To: s.at(slot) + 1, Then: "avg"}
		q.Match = fmt.Sprintf(`{machine=~"n1(@.*)?",site=%q,rack=%q}`, f[0], f[1])
		switch a, err := archive.Query(s.t.Context(), q); {
		case client.HasCode(err, client.CodeNoMatch):
			text += "."
		case err != nil:
			text += "!"
		case len(a.Series) > 0 && a.Series[0].Lower[0] < a.Series[0].Upper[0]:
			text += "?"
		case len(a.Series) > 0 && a.Series[0].Observed[0] > 0:
			text += fmt.Sprint(a.Series[0].Observed[0])
		default:
			text += "."
		}
	}
	return text
}

func TestAFirstDowntimeLiesUnderTheFlagsOfItsTime(t *testing.T) {
	t.Parallel()
	ayr, bute, racked := flagsOfRelay{"ayr"}, flagsOfRelay{"bute"}, flagsOfRelay{"ayr", "x"}
	// The target is down until slot 8. Flags are given before some slots, and a second job may give a metric from slot 6 on.
	for name, story := range map[string]struct {
		flags        map[int]flagsOfRelay
		hasSecondJob bool
		want         map[flagsOfRelay]string
	}{
		"a site":              {map[int]flagsOfRelay{0: ayr, 4: bute}, false, map[flagsOfRelay]string{ayr: "????.......", bute: "....????333"}},
		"a first label":       {map[int]flagsOfRelay{0: ayr, 4: racked}, false, map[flagsOfRelay]string{ayr: "????.......", racked: "....????333"}},
		"a label that goes":   {map[int]flagsOfRelay{0: racked, 4: ayr, 6: ayr}, false, map[flagsOfRelay]string{racked: "????.......", ayr: "....????333"}},
		"there and back":      {map[int]flagsOfRelay{0: ayr, 3: bute, 6: ayr}, false, map[flagsOfRelay]string{ayr: "???...??333", bute: "...???....."}},
		"just before the up":  {map[int]flagsOfRelay{0: ayr, 8: bute}, false, map[flagsOfRelay]string{ayr: "????????...", bute: "........333"}},
		"beside a second job": {map[int]flagsOfRelay{0: ayr, 4: bute}, true, map[flagsOfRelay]string{ayr: "?????......", bute: "????????333"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			waittest.InVirtualTime(t, func(t *testing.T) {
				s := selector{&site{t: t, cluster: nodetest.StartInMemory(t, 3), dir: t.TempDir()}, "n1"}
				s.origin, s.link.Via = model.Ceil(time.Now().UnixMilli(), interval), s.cluster.Transport
				s.flags = func(cfg *Config) { cfg.Rules = []Rule{{Name: "load", As: "load"}, {Name: "heat", As: "heat"}} }
				for slot := range 14 {
					if f, changes := story.flags[slot]; changes {
						if slot > 0 {
							s.Stop()
						}
						s.spool = spool.Config{Site: f[0]}
						if f[1] != "" {
							s.spool.Labels = map[string]string{"rack": f[1]}
						}
						s.start()
					}
					s.awaitSlot(slot)
					s.send(s.scrape(s.at(slot), `instance="other"`, "go 1")...)
					if story.hasSecondJob && slot >= 6 {
						s.send(s.scrape(s.at(slot), `job="gpu"`, "heat 1")...)
					}
					if slot < 8 {
						s.send(s.samples(s.at(slot), "", "up 0")...)
					} else {
						s.send(s.scrape(s.at(slot), "", "load 3")...)
					}
					s.handler.tick()
				}
				s.Drained()
				for f, want := range story.want {
					got := s.picture(f, len(want))
					if got != want {
						t.Errorf("under %q, the slots are %s, want %s", f, got, want)
					}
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

func TestAFirstDowntimeAtAForbiddenSiteHoldsUpNothing(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		archive := feedtest.StartSecured(t)
		s := selector{&site{t: t, writer: archive.Writer, dir: t.TempDir(), rule: "load", spool: spool.Config{Site: "bute"}}, "n1"}
		s.origin = model.Ceil(time.Now().UnixMilli(), interval)
		s.start()
		for slot := range 14 {
			if slot == 4 {
				s.spool.Site = "ayr"
				s.restart(s.rule)
			}
			s.awaitSlot(slot)
			s.send(s.scrape(s.at(slot), `instance="other"`, "go 1")...)
			if slot < 8 {
				s.send(s.samples(s.at(slot), "", "up 0")...)
			} else {
				s.send(s.scrape(s.at(slot), "", "load 3")...)
			}
			s.handler.tick()
		}
		a, err := archive.Admin.Query(t.Context(), client.Query{Metric: "load", From: s.at(10), To: s.at(12), Then: "avg"})
		if err != nil || !a.Complete || a.Series[0].Observed[0] != 3 {
			t.Errorf("got %+v and %v", a, err)
		}
	})
}
