package agent_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/knowntest"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
)

// relabelBesideAClone gives the agent another label as a clone starts. Its link is down for the first periods of that term.
// It returns an error unless the label's total is the original's alone.
func (s *scraper) relabelBesideAClone(periodsDown int64) error {
	s.labelled("a100")
	s.scrape("load 1", "load 1")
	s.spool.Drained()
	clone := &scraper{T: s.T, Secured: s.Relinked(s), dir: s.TempDir(), url: s.url}
	clone.labelled("a100")
	s.labelled("l4")
	waittest.Eventually(s, "the term", func() bool { return len(s.terms()) > 1 })
	s.Link.Down.Store(true)
	var both sync.WaitGroup
	both.Go(func() { clone.scrape(slices.Repeat([]string{"load 50"}, 20)...) })
	both.Go(func() {
		time.Sleep(time.Until(time.UnixMilli(*s.terms()[1].Since + periodsDown*scrapePeriod)))
		s.Link.Down.Store(false)
	})
	s.scrape(slices.Repeat([]string{"load 2"}, 20)...)
	both.Wait()
	s.spool.Drained()
	a, err := s.Admin.Query(s.Context(), client.Query{Metric: "load", Match: `{gpu="l4"}`, From: s.times[2], To: s.times[20]})
	s.must(err)
	if !a.Complete || a.Series[0].Lower[0] != 2 {
		return fmt.Errorf("the label has another total: %+v", a.Series)
	}
	return nil
}

func TestACloneDoesNotWinTheTermOfItsOriginalsNewLabel(t *testing.T) {
	playScrapeStories(t, map[string]func(*scraper){"for two periods": func(s *scraper) { s.must(s.relabelBesideAClone(2)) }})
}

func TestOpenACloneKeepsTheLabelOfAnOriginalThatIsCutOff(t *testing.T) {
	playScrapeStories(t, map[string]func(*scraper){"for six periods": func(s *scraper) {
		knowntest.Open(s.T, "another total", s.relabelBesideAClone(6))
	}})
}
