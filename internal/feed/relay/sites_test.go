package relay

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/knowntest"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

// sendSites has a machine with 8 jobs for each value of the label site, in some slots. An empty value is for none.
func (s selector) sendSites(from, to int, values ...string) {
	for slot := from; slot < to; slot++ {
		for i, value := range values {
			if value != "" {
				s.send(s.scrape(s.at(slot), fmt.Sprintf(`site=%q,instance="%s-%d"`, value, s.machine, i), "jobs 8")...)
			}
		}
		s.pass(interval * time.Millisecond)
	}
}

// expectOfSite checks how many jobs the site has stored in a slot, and whether that is complete.
func (s selector) expectOfSite(metric string, slot int, stored float64, complete bool) {
	s.t.Helper()
	s.pass(time.Minute)
	s.Drained()
	waittest.Eventually(s.t, "both machines", func() bool { return len(s.terms(s.machine+"-0")) > 0 && len(s.terms(s.machine+"-1")) > 0 })
	got, err := s.cluster.Client().Query(s.t.Context(), client.Query{Metric: metric, Match: fmt.Sprintf("{site=%q}", s.machine), From: s.at(slot), To: s.at(slot) + 1})
	s.must(err)
	if got.Complete != complete || float64(8*got.Stored) != stored {
		s.t.Errorf("slot %d has %+v, want %v", slot, got.Series, stored)
	}
}

var storiesOfSites = map[string]func(s selector, metric string){
	"another site waits, also over a restart, until it is said to be this one": func(s selector, metric string) {
		s.sendSites(0, 3, s.machine, "troon")
		s.restart(s.rule)
		s.sendSites(3, 6, "", "troon")
		s.expectOfSite(metric, 1, 8, false)
		s.expectOfSite(metric, 4, 0, false)
		s.also(func(cfg *Config) { cfg.OneSite = true })
		s.expectOfSite(metric, 1, 16, true)
	},
	"two that begin together both wait": func(s selector, metric string) {
		s.sendSites(0, 4, "prestwick", "troon")
		s.expectOfSite(metric, 1, 0, false)
	},
	"one that has stood alone goes on": func(s selector, metric string) {
		s.sendSites(0, 4, "prestwick")
		s.sendSites(4, 9, "prestwick", "troon")
		s.expectOfSite(metric, 6, 8, false)
	},
	"one value counts, whatever it is": func(s selector, metric string) {
		s.sendSites(0, 4, "Ayr DC", "Ayr DC")
		s.expectOfSite(metric, 0, 16, true)
	},
}

func TestASenderWithSeveralSites(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	for i, name := range slices.Sorted(maps.Keys(storiesOfSites)) {
		for k, rule := range []string{"", "jobs", "sum(jobs)"} {
			t.Run(name+", "+rule, func(t *testing.T) {
				t.Parallel()
				s, metric := newSelector(t, cluster, fmt.Sprintf("m%d%d", i, k), "jobs"), "jobs"
				if rule != "" {
					s.dir, s.rule, metric = t.TempDir(), rule, "load"
					s.with()
				}
				s.also(func(cfg *Config) { cfg.Site = s.machine })
				storiesOfSites[name](s, metric)
			})
		}
	}
}

// The same bytes come from a site whose sender has another name for it.
func TestOpenALoneOtherSiteCountsUnderTheRelays(t *testing.T) {
	t.Parallel()
	s := newSelector(t, nodetest.Start(t, 3), "ayr", "jobs")
	s.also(func(cfg *Config) { cfg.Site = s.machine })
	s.sendSites(0, 4, "troon")
	s.pass(time.Minute)
	s.Drained()
	got, err := s.cluster.Client().Query(t.Context(), client.Query{Metric: "jobs", Match: `{site="ayr"}`, From: s.at(1), To: s.at(1) + 1})
	s.must(err)
	var found error
	if got.Complete && got.Stored > 0 {
		found = errors.New("the other site's machine counts")
	}
	knowntest.Open(t, "machine counts", found)
}
