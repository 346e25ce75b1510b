package agent_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// overtake scrapes twice with each set of selectors and no link. An administrator then begins a term, so that none can be put before it.
func (s *scraper) overtake(page string, sets ...[]string) {
	s.spool.Drained()
	s.Link.Down.Store(true)
	for _, specs := range sets {
		s.start(specs...)
		s.scrape(page, page)
	}
	s.amend(client.Machine{Term: 2, Since: new(model.Ceil(time.Now().UnixMilli(), scrapePeriod)), Labels: map[string]string{"rack": "r1"}})
	s.Link.Down.Store(false)
	s.scrape(page, page)
}

// overtakeAddedMetric has the third and the fourth scrape with a metric that their term lacks.
func (s *scraper) overtakeAddedMetric() {
	s.start("load")
	s.scrape("load 1", "load 1")
	s.overtake("load 2\nfree 3", []string{"load", "free"})
}

func (s *scraper) takeIn(by *client.Client) []client.Correction {
	list, err := by.TakeIn(s.Context(), client.TakeIn{})
	s.must(err)
	return list.Corrections
}

// substituteOf returns the name of a source's substitute in the first term.
func (s *scraper) substituteOf(source string) string {
	for name := range s.terms()[0].Streams {
		if named, is := wire.ParseSubstitute(name); is && named.For == source {
			return name
		}
	}
	s.Fatalf("%s has no substitute%s", source, s.listing())
	return ""
}

var substitutions = map[string]func(*scraper){
	"an added metric counts, and answers name that": func(s *scraper) {
		s.overtakeAddedMetric()
		s.expectTotals("free", "-", "-", "3", "3", "3", "3")
		s.expectTotals("load", "1", "1", "2", "2", "2", "2")
		a, err := s.Admin.Query(s.Context(), client.Query{Metric: "free", From: s.times[2], To: s.times[3], Over: "max"})
		s.must(err)
		if !slices.ContainsFunc(a.Corrections, func(c client.Correction) bool { return c.Kind == wire.TakenIn }) {
			s.Errorf("the answer names %v", a.Corrections)
		}
	},
	"a dropped selector leaves only its own metric unknown": func(s *scraper) {
		s.start("load", "free")
		s.scrape("load 1\nfree 1")
		s.overtake("load 2\nfree 2", []string{"load"})
		s.expectTotals("load", "1", "2", "2", "2", "2")
		s.expectTotals("free", "1", "?", "?", "-", "-")
	},
	"scrapes count under their own labels alone": func(s *scraper) {
		s.start("load")
		s.scrape("load 1")
		s.url = "http://127.0.0.1:9000"
		s.overtake("load 2", []string{"load"})
		s.expectTotalsOf("load", first, "-", "2", "2", "2", "2")
		s.expectTotalsOf("load", second, "1", "-", "-", "-", "-")
	},
	"a metric goes to a stream and back": func(s *scraper) {
		s.start("load", "jobs")
		s.scrape("load 1\njobs 1")
		s.overtake("load 2\njobs 2", []string{"stream", "load"}, []string{"load", "jobs"})
		s.expectTotals("jobs", "1", "7", "7", "2", "2", "2", "2")
		s.expectTotals("load", "1", "2", "2", "2", "2", "2", "2")
	},
	"a metric goes to series and back": func(s *scraper) {
		s.start("stream", "load")
		s.scrape("load 1\njobs 1")
		s.overtake("load 2\njobs 2", []string{"load", "jobs"}, []string{"stream", "load"})
		s.expectTotals("jobs", "7", "2", "2", "7", "7", "7", "7")
	},
	"series never count beside a stream that is fed": func(s *scraper) {
		s.start("stream", "load")
		s.scrape("load 1\njobs 1")
		s.overtake("load 2\njobs 2\nfree 3", []string{"stream", "load", "jobs", "free"})
		s.expectTotals("free", "-", "3", "3", "3", "3")
		s.expectTotals("jobs", "7", "7", "7", "7", "7")
	},
	"they count again after each kind of restore": func(s *scraper) {
		for _, isInBackup := range []bool{false, true} {
			backUp, restore := s.doomArchive()
			s.dir, s.times = s.TempDir(), nil
			s.start("load")
			if s.scrape("load 1", "load 1"); !isInBackup {
				backUp()
			}
			s.overtake("load 2\nfree 3", []string{"load", "free"})
			s.expectTotals("free", "-", "-", "3", "3", "3", "3")
			if isInBackup {
				backUp()
			}
			restore()
			s.Link.Down.Store(isInBackup)
			s.start("load", "free")
			time.Sleep(time.Minute)
			s.vouch()
			s.expectTotals("free", "-", "-", "3", "3", "3", "3")
			s.expectTotals("load", "1", "1", "2", "2", "2", "2")
			s.Link.Down.Store(false)
		}
	},
	"a void or a retraction of the target holds for them": func(s *scraper) {
		s.overtakeAddedMetric()
		s.expectTotals("free", "-", "-", "3", "3", "3", "3")
		_, err := s.Admin.Void(s.Context(), client.Void{
			Match: client.MatchMachines("n1"), Metric: "target/node", From: s.times[2], To: s.times[2] + 1, Reason: "a test",
		})
		s.must(err)
		s.amend(client.Machine{Retracted: map[string][]client.Span{"target/node": {{From: s.times[3], To: s.times[3] + 1}}}})
		s.expectTotals("load", "1", "1", "-", "?", "2", "2")
		s.expectTotals("free", "-", "-", "?", "?", "3", "3")
	},
	"beyond a write token's span, they wait for an administrator": func(s *scraper) {
		feedtest.ForbidBackdating(s, s.Admin)
		s.overtakeAddedMetric()
		s.spool.Drained()
		if made := s.takeIn(s.Writer); len(made) > 0 {
			s.Errorf("a write token has made %v", made)
		}
		s.times = s.times[:4]
		s.expectTotals("free", "-", "-", "?", "?")
		s.takeIn(s.Admin)
		s.expectTotals("free", "-", "-", "3", "3")
	},
	"a write token cannot put other readings in the place of stored ones": func(s *scraper) {
		s.start("stream", "load")
		s.scrape("load 1", "load 1")
		s.spool.Drained()
		name, from := wire.Substitute{For: "jobs"}.Name(1), model.Floor(s.times[0], scrapePeriod)
		entry := client.Machine{Name: "n1", Streams: map[string]client.Stream{name: {Period: scrapePeriod, Hold: scrapePeriod, Start: &from}}}
		_, err := s.Writer.Declare(s.Context(), client.Declaration{Machines: []client.Machine{entry}})
		s.must(err)
		result, err := s.Writer.Write(s.Context(), &client.Write{Runs: []client.Run{{
			Machine: "n1", Metric: name, Epoch: from, Seq: 1, Time: from, Step: scrapePeriod, Values: []float64{0, 0},
		}}})
		s.must(err)
		s.must(result.Err())
		s.takeIn(s.Writer)
		entry = client.Machine{Name: "n1", Corrections: []client.Correction{{Kind: wire.TakenIn, Metric: name, From: from, To: from + 2*scrapePeriod}}}
		if _, err := s.Writer.Declare(s.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{entry}}); !client.HasCode(err, client.CodeForbidden) {
			s.Errorf("the correction ends with %v", err)
		}
		s.expectTotals("jobs", "7", "7")
	},
}

func TestWholeReadingsThatAreSetAsideCountOnce(t *testing.T) { playScrapeStories(t, substitutions) }
