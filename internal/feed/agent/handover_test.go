package agent_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/knowntest"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model"
)

// withJobs has ways to feed jobs, from a stream or as series.
var withJobs = []string{"stream load", "stream load jobs", "load jobs", "jobs free"}

// feedJobs has two ticks under some selectors.
func (s *scraper) feedJobs(specs string) {
	s.start(strings.Fields(specs)...)
	s.scrape("jobs 7\nload 1", "jobs 7\nload 1")
}

func TestAHandoverWithoutALinkLeavesNoHole(t *testing.T) {
	stories := map[string]func(*scraper){}
	for _, stream := range withJobs[:2] {
		for backedUp, series := range withJobs[2:] {
			for _, turns := range [][]string{{stream, series, stream}, {series, stream, series}} {
				stories[strings.Join(turns, ", then ")] = func(s *scraper) {
					backUp, restore := s.doomArchive()
					s.feedJobs(turns[0])
					for i, specs := range turns[1:] {
						if i == backedUp {
							backUp()
						}
						s.Link.Down.Store(true)
						s.feedJobs(specs)
						s.Link.Down.Store(false)
						s.spool.Drained()
						s.scrape("jobs 7\nload 1", "jobs 7\nload 1")
					}
					s.expectTotals("jobs", slices.Repeat([]string{"7"}, len(s.times))...)
					restore()
					s.feedJobs(turns[2])
					s.vouch()
					s.expectTotals("jobs", slices.Repeat([]string{"7"}, len(s.times))...)
				}
			}
		}
	}
	playScrapeStories(t, stories)
}

func TestAHandoverTogetherWithANewLabelLeavesNoTotalWrong(t *testing.T) {
	playScrapeStories(t, map[string]func(*scraper){"with a link": func(s *scraper) {
		for _, specs := range []string{"load jobs", "stream load"} {
			s.flags = func(cfg *spool.Config) { cfg.Labels = map[string]string{"gpu": specs} }
			s.feedJobs(specs)
		}
		s.scrape("load 1", "load 1")
		time.Sleep(20 * time.Second)
		for i, b := range (&logged{scraper: s}).bounds("jobs", "") {
			if b[0] > 7 || b[1] < 7 {
				s.Errorf("7 jobs have the bounds %v at tick %d%s", b, i, s.listing())
			}
		}
	}})
}

func TestAMachineCountsOnceThroughAnyHandovers(t *testing.T) {
	playSeeds(t, func(s *scraper, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		if seed%2 == 0 {
			s.doomArchive()
		}
		for range 7 {
			specs := withJobs[random.IntN(len(withJobs))]
			s.Log("from tick", len(s.times), "it has", specs, "and the link is down:", s.Link.Down.Load())
			s.feedJobs(specs)
			s.Link.Down.Store(random.IntN(3) > 0)
		}
		s.Link.Down.Store(false)
		time.Sleep(time.Minute)
		s.scrape("jobs 7", "jobs 7")
		time.Sleep(scrapePeriod * time.Millisecond) // for the last slot to end
		for i, tick := range s.times {
			from := model.Floor(tick, scrapePeriod)
			a, err := s.Admin.Query(s.Context(), client.Query{Metric: "jobs", From: from, To: from + scrapePeriod})
			s.must(err)
			if c := a.Series[0]; !(c.Lower[0] <= 7 && 7 <= c.Upper[0]) || i == len(s.times)-1 && !a.Complete {
				s.Errorf("tick %d has %+v", i, c)
			}
		}
	})
}

// quicken halves the period without a link, and has four ticks. It then waits for the term of that period.
func (s *scraper) quicken(specs ...string) {
	s.Link.Down.Store(true)
	s.start(specs...)
	s.agent.Period /= 2
	for range 2 {
		s.scrape("jobs 7\nload 1")
		time.Sleep(time.Second)
		s.agent.Tick(s.Context(), time.Now().UnixMilli())
	}
	s.Link.Down.Store(false)
	s.spool.Drained()
	s.scrape("jobs 7\nload 1")
	if terms := s.terms(); terms[len(terms)-1].Streams["target/node"].Period != s.agent.Period {
		s.Errorf("no term has the new period: %+v", terms)
	}
}

func TestAHandoverTogetherWithANewPeriodLeavesNoHole(t *testing.T) {
	playScrapeStories(t, map[string]func(*scraper){"a shorter one": func(s *scraper) {
		s.doomArchive()
		s.feedJobs("stream load")
		s.quicken("jobs")
		s.expectTotals("jobs", "7", "7", "7", "7", "7")
	}})
}

func TestOpenAShorterPeriodWaitsForItsTerm(t *testing.T) {
	playScrapeStories(t, map[string]func(*scraper){"without a link": func(s *scraper) {
		s.doomArchive()
		s.feedJobs("stream load")
		s.quicken("stream", "load")
		var err error
		if held := feedtest.Held(s, s.Admin, "n1", "jobs", s.times[2], s.times[4]); held.Stored != 4 {
			err = fmt.Errorf("%d of 4 readings are stored", held.Stored)
		}
		knowntest.Open(s.T, "2 of 4", err)
	}})
}
