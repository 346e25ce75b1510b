package agent_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/knowntest"
	"github.com/lacuna-archive/lacuna/internal/feed/agent"
	"github.com/lacuna-archive/lacuna/model"
)

const skew = 3 * scrapePeriod

// fastHost has a clock that is ahead by the skew.
type fastHost struct{ agent.Host }

func (h fastHost) Now() agent.Moment {
	now := h.Host.Now()
	now.Wall += skew
	return now
}

func TestOpenAnAgentsSteadilyFastClockShiftsItsReadings(t *testing.T) {
	playScrapeStories(t, map[string]func(*scraper){"the load is the number of the tick": func(s *scraper) {
		s.start("load")
		s.agent.Host = fastHost{s}
		for i := range 8 {
			s.page, s.times = fmt.Sprint("load ", i), append(s.times, s.nextTick())
			time.Sleep(time.Until(time.UnixMilli(s.times[i])))
			s.agent.Tick(s.Context(), s.times[i]+skew)
		}
		s.spool.Drained()
		from := model.Floor(s.times[5], scrapePeriod)
		a, err := s.Admin.Query(s.Context(), client.Query{Metric: "load", From: from, To: from + scrapePeriod})
		s.must(err)
		if c := a.Series[0]; c.Lower[0] > 5 || c.Upper[0] < 5 {
			err = fmt.Errorf("a load of 5 has the bounds %v and %v", c.Lower[0], c.Upper[0])
		}
		knowntest.Open(s.T, "has the bounds 2 and 2", err)
	}})
}
