package agent_test

import (
	"errors"
	"net/http"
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

func TestOpenAWriteTokensFirstReadingCanCountUnderOldLabels(t *testing.T) {
	playScrapeStories(t, map[string]func(*scraper){"": func(s *scraper) {
		s.labelled("a100")
		s.scrape("load 1")
		s.spool.Drained()
		s.spool.Stop()
		via := s.Link.Via
		s.Link.Via = transport(func(r *http.Request) (*http.Response, error) {
			time.Sleep(200 * time.Millisecond)
			return via.RoundTrip(r)
		})
		time.Sleep(time.Until(time.UnixMilli(s.nextTick() - 150)))
		s.labelled("l4")
		s.scrape("load 2")
		a, err := s.lastTotal("load", `{gpu="a100"}`)
		if err == nil && a.Stored > 0 {
			err = errors.New("it counts under the old label")
		}
		knowntest.Open(s, "under the old label", err)
	}})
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
