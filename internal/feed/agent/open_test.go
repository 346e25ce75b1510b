package agent_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/knowntest"
	"github.com/lacuna-archive/lacuna/model"
)

// lastTotal returns the answer about a metric at the last tick, once the spool has had time to say all that it knows.
func (s *scraper) lastTotal(metric, match string) (*client.Answer, error) {
	time.Sleep(30 * time.Second)
	from := model.Floor(s.times[len(s.times)-1], scrapePeriod)
	return s.Admin.Query(s.Context(), client.Query{Metric: metric, Match: match, From: from, To: from + scrapePeriod})
}

func TestOpenTheFirstScrapeOfAReturningTargetIsSetAside(t *testing.T) {
	playScrapeStories(t, map[string]func(*scraper){"": func(s *scraper) {
		s.doomArchive()
		s.start("stream", "load")
		s.scrape("load 1", "")
		s.retire("target/node")
		s.scrape("load 3")
		a, err := s.lastTotal("load", "")
		if err == nil && !a.Complete {
			err = errors.New("it is a hole")
		}
		knowntest.Open(s, "it is a hole", err)
	}})
}
