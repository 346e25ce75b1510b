package agent_test

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
)

// cloneOf runs the agent with the label a100 for two periods, and returns another machine of its name, which is yet to start.
func (s *scraper) cloneOf() *scraper {
	s.labelled("a100")
	s.scrape("load 1", "load 1")
	s.spool.Drained()
	return &scraper{T: s.T, Secured: s.Relinked(s), dir: s.TempDir(), url: s.url}
}

// loseLinkInNewTerm restarts the agent with some labels, and cuts its link once it has begun their term.
func (s *scraper) loseLinkInNewTerm(labels map[string]string) {
	s.flags = func(cfg *spool.Config) { cfg.Labels = labels }
	s.start("stream", "load")
	waittest.Eventually(s, "the term", func() bool { return len(s.terms()) > 1 })
	s.Link.Down.Store(true)
}

// scrapeBeside has the agent read a load of 2 and its clone one of 50, for some periods.
func (s *scraper) scrapeBeside(clone *scraper, periods int) {
	var both sync.WaitGroup
	both.Go(func() { clone.scrape(slices.Repeat([]string{"load 50"}, periods)...) })
	s.scrape(slices.Repeat([]string{"load 2"}, periods)...)
	both.Wait()
}

// loadOf returns the total of some machines from a tick to the last but one, or "?" if that is incomplete.
func (s *scraper) loadOf(match string, tick int) string {
	a, err := s.Admin.Query(s.Context(), client.Query{Metric: "load", Match: match, From: s.times[tick], To: s.times[len(s.times)-2]})
	s.must(err)
	switch {
	case !a.Complete:
		return "?"
	case len(a.Series) == 0:
		return "0"
	}
	return fmt.Sprint(a.Series[0].Lower[0])
}

func (s *scraper) expectLoad(match string, tick int, want string) {
	s.Helper()
	if got := s.loadOf(match, tick); got != want {
		s.Errorf("%s has a load of %s, want %s", match, got, want)
	}
}

// expectBothCount brings the agent's link back after some periods, and checks that each machine counts under its own labels.
func (s *scraper) expectBothCount(clone *scraper, periodsDown int, own, clones string) {
	s.Helper()
	s.scrapeBeside(clone, periodsDown)
	if periodsDown > 4 {
		s.expectLoad(own, 4, "?")
		s.expectLoad(clones, 4, "?")
	}
	s.Link.Down.Store(false)
	s.scrapeBeside(clone, 20)
	s.spool.Drained()
	clone.spool.Drained()
	s.expectLoad(own, 2, "2")
	s.expectLoad(clones, 4, "50")
}

func TestACloneDoesNotCountUnderItsOriginalsNewLabel(t *testing.T) {
	const l4, a100 = `{gpu="l4"}`, `{gpu="a100"}`
	relabelled := map[string]string{"gpu": "l4"}
	cutOffFor := func(periods int) func(*scraper) {
		return func(s *scraper) {
			clone := s.cloneOf()
			clone.labelled("a100")
			s.loseLinkInNewTerm(relabelled)
			s.expectBothCount(clone, periods, l4, a100)
		}
	}
	playScrapeStories(t, map[string]func(*scraper){
		"cut off for two periods":    cutOffFor(2),
		"cut off for six periods":    cutOffFor(6),
		"cut off for thirty periods": cutOffFor(30),
		"the label is an added one": func(s *scraper) {
			clone := s.cloneOf()
			clone.labelled("a100")
			s.loseLinkInNewTerm(map[string]string{"gpu": "a100", "rack": "7"})
			s.expectBothCount(clone, 8, `{rack="7"}`, `{rack=""}`)
		},
		"the clone is restarted meanwhile": func(s *scraper) {
			clone := s.cloneOf()
			clone.labelled("a100")
			s.loseLinkInNewTerm(relabelled)
			s.scrapeBeside(clone, 6)
			clone.labelled("a100")
			s.expectBothCount(clone, 6, l4, a100)
		},
		"the clone has no link at first": func(s *scraper) {
			clone := s.cloneOf()
			clone.Link.Down.Store(true)
			clone.labelled("a100")
			clone.scrape("load 50")
			s.loseLinkInNewTerm(relabelled)
			s.scrapeBeside(clone, 6)
			clone.Link.Down.Store(false)
			s.expectBothCount(clone, 10, l4, a100)
		},
		"the clone starts in that term, with a new spool": func(s *scraper) {
			clone := s.cloneOf()
			s.loseLinkInNewTerm(relabelled)
			s.scrape("load 2")
			clone.labelled("a100")
			for _, isDown := range []bool{true, false, false} {
				s.Link.Down.Store(isDown)
				s.scrapeBeside(clone, 8)
				own, clones := s.loadOf(l4, 4), s.loadOf(a100, 4)
				if own != "?" && own != "2" || clones != "?" && clones != "50" {
					s.Errorf("the labels have loads of %s and %s", own, clones)
				}
			}
		},
		"the clone starts in that term, with a copy of the spool": func(s *scraper) {
			clone := s.cloneOf()
			s.spool.Stop()
			s.must(os.CopyFS(clone.dir, os.DirFS(s.dir)))
			s.spool = nil
			s.loseLinkInNewTerm(relabelled)
			s.scrape("load 2")
			clone.labelled("a100")
			s.expectBothCount(clone, 8, l4, a100)
		},
		"an administrator's label stands once the stand-in is retired": func(s *scraper) {
			successor := s.cloneOf()
			s.spool.Stop()
			successor.labelled("a100")
			successor.scrape("load 50", "load 50")
			s.amend(client.Machine{Term: 2, Since: new(s.nextTick()), Labels: relabelled})
			successor.scrape(slices.Repeat([]string{"load 50"}, 8)...)
			successor.expectLoad(l4, 3, "?")
			listed, err := s.Admin.Machines(s.Context(), `{stands_for="n1"}`)
			s.must(err)
			in := listed.Machines[0]
			_, err = s.Admin.Declare(s.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{{Name: in.Name, End: in.Start}}})
			s.must(err)
			successor.scrape("load 50", "load 50", "load 50")
			successor.spool.Drained()
			successor.expectLoad(`{machine=~".+"}`, 0, "50")
			successor.expectLoad(l4, 3, "50")
		},
	})
}
