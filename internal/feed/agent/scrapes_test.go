package agent_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/agent"
	"github.com/lacuna-archive/lacuna/internal/feed/backup"
	"github.com/lacuna-archive/lacuna/internal/feed/exporter"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

const scrapePeriod = 4000

type transport func(*http.Request) (*http.Response, error)

func (f transport) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// scraper is an agent with one exporter, and a write token, in virtual time.
type scraper struct {
	*testing.T
	feedtest.Secured
	agent.Linux
	spool  *feedtest.Forwarder
	agent  *agent.Agent
	dir    string
	url    string
	origin int64
	// earlierURLs are of more exporters of the job, and flags changes the spool's, if it is set.
	earlierURLs []string
	flags       func(*spool.Config)
	// page is what the exporter sends. It fails if that is empty.
	page string
	// times has that of each tick.
	times []int64
	// suspended is for how long the machine has been.
	suspended int64
}

func (s *scraper) Now() agent.Moment {
	now := time.Now().UnixMilli()
	return agent.Moment{Wall: now, Boot: "1", Up: now, Awake: now - s.suspended}
}

func (s *scraper) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// start starts the agent anew, with some selectors. The word "stream" stands for a collector of jobs.
func (s *scraper) start(specs ...string) {
	s.prepare(specs...)
	s.agent.Announce(s.nextTick())
}

// prepare does what start does, but leaves the agent to announce itself when it runs.
func (s *scraper) prepare(specs ...string) {
	if s.spool != nil {
		s.spool.Stop()
	}
	cfg := spool.Config{Dir: s.dir, OwnMachine: true, Kernel: s.dir, Limits: map[string]spool.Limits{}}
	s.agent = &agent.Agent{Machine: "n1", Period: scrapePeriod, Host: s, Log: feedtest.Log(s)}
	if specs[0] == "stream" {
		specs, cfg.Limits["jobs"] = specs[1:], spool.Limits{}
		s.agent.Collectors = []agent.Collector{{Metric: "jobs", Read: func(context.Context) (float64, error) { return 7, nil }}}
	}
	set, err := selection.ParseAll(specs)
	s.must(err)
	var scraped []string
	for _, url := range append(slices.Clip(s.earlierURLs), s.url) {
		scraped = append(scraped, "node="+url)
	}
	s.agent.Exporters, err = exporter.All(scraped, "n1", func(string) string { return "n1" }, set, selection.NewAdviser(set))
	s.must(err)
	exporters := &http.Client{Transport: transport(func(*http.Request) (*http.Response, error) {
		reply := httptest.NewRecorder()
		if s.page == "" {
			reply.WriteHeader(http.StatusInternalServerError)
		}
		fmt.Fprintln(reply, s.page+"\n# EOF")
		return reply.Result(), nil
	})}
	for _, e := range s.agent.Exporters {
		e.Client = exporters
	}
	if s.flags != nil {
		s.flags(&cfg)
	}
	s.spool = feedtest.Forward(s, cfg, s.Writer)
	exporter.KeepNames(s.agent.Exporters, s.spool.Spool)
	s.agent.Spool = s.spool.Spool
}

func (s *scraper) nextTick() int64 {
	return model.Floor(time.Now().UnixMilli(), scrapePeriod) + scrapePeriod + 100
}

// scrape ticks once for each page.
func (s *scraper) scrape(pages ...string) {
	for _, s.page = range pages {
		t := s.nextTick()
		time.Sleep(time.Until(time.UnixMilli(t)))
		s.agent.Tick(s.Context(), t)
		s.times = append(s.times, t)
	}
	time.Sleep(time.Second)
}

// stored returns what a target has of each tick, or "-".
func (s *scraper) stored(target string) (texts []string) {
	held := feedtest.Scrapes(s, s.Admin, "n1", target, s.origin, s.origin+model.Hour)
	for _, t := range s.times {
		text, has := held[t]
		if !has {
			text = "-"
		}
		texts = append(texts, fmt.Sprintf("%.100s", text))
	}
	return texts
}

// expect waits until a target has just some scrapes.
func (s *scraper) expect(target string, want ...string) {
	s.Helper()
	for range 150 {
		if slices.Equal(s.stored(target), want) {
			return
		}
		time.Sleep(time.Second)
	}
	s.Fatalf("%s has\n%q, want\n%q", target, s.stored(target), want)
}

func (s *scraper) terms() []client.Machine {
	listing, err := s.Admin.Machines(s.Context(), client.MatchMachines("n1"))
	s.must(err)
	return listing.Machines
}

// flood returns a page with too many series.
func flood() string {
	var page strings.Builder
	for i := range wire.DefaultQuota + 1 {
		fmt.Fprintf(&page, "jobs{id=\"%0100d\"} 1\n", i)
	}
	return page.String()
}

// holes returns how many readings a source may lack, from one tick to another.
func (s *scraper) holes(metric string, from, to int) (missing int64) {
	held, err := s.Admin.Readings(s.Context(), client.Selection{Metric: metric, From: s.times[from], To: s.times[to] + 1})
	s.must(err)
	for _, source := range held.Sources {
		missing += source.Missing
	}
	return missing
}

// expectTotals waits until a metric has some total in the slot of each tick. A "?" is not complete.
func (s *scraper) expectTotals(metric string, want ...string) {
	s.Helper()
	s.expectTotalsOf(metric, "", want...)
}

func (s *scraper) expectTotalsOf(metric, match string, want ...string) {
	s.Helper()
	var got []string
	for range 150 {
		got = nil
		for _, t := range s.times {
			from := model.Floor(t, scrapePeriod)
			a, err := s.Admin.Query(s.Context(), client.Query{Metric: metric, Match: match, From: from, To: from + scrapePeriod})
			if match != "" && client.HasCode(err, client.CodeNoMatch) {
				a, err = &client.Answer{Complete: true}, nil
			}
			s.must(err)
			switch {
			case !a.Complete:
				got = append(got, "?")
			case a.Stored == 0:
				got = append(got, "-")
			default:
				got = append(got, fmt.Sprint(a.Series[0].Lower[0]))
			}
		}
		if slices.Equal(got, want) {
			return
		}
		time.Sleep(time.Second)
	}
	s.Fatalf("the totals of %s are %q, want %q%s", metric, got, want, s.listing())
}

var scrapeStories = map[string]func(*scraper){
	"a failed scrape is a gap, and an up of 0": func(s *scraper) {
		s.start("jobs", "up")
		s.scrape("jobs{account=\"cms\"} 1\nother 5", "", "jobs{account=\"cms\"} 1\njobs 2 3 4", "other 5")
		s.expect("target/node", `jobs{account="cms"} 1`, "-", "-", "")
		s.expect("target/node/up", "up{} 1", "up{} 0", "up{} 0", "up{} 1")
		if got := s.holes("target/node", 0, 3); got != 2 {
			s.Errorf("%d are missing", got)
		}
	},
	"scrapes outlast a cut link and a restart": func(s *scraper) {
		s.start("jobs")
		s.scrape("jobs 1")
		s.Link.Down.Store(true)
		s.scrape("jobs 2", `jobs{a="b"} NaN`, "jobs 0.1")
		s.start("jobs")
		s.scrape("jobs 5")
		s.Link.Down.Store(false)
		s.expect("target/node", "jobs{} 1", "jobs{} 2", `jobs{a="b"} NaN`, "jobs{} 0.1", "jobs{} 5")
		s.spool.Drained()
		if len(s.terms()) != 1 || s.holes("target/node", 0, 4) != 0 {
			s.Errorf("got %+v", s.terms())
		}
	},
	"before the term of a wider profile, the old metrics count and the new are set aside": func(s *scraper) {
		feedtest.ForbidBackdating(s, s.Admin)
		s.start("jobs")
		s.scrape("jobs 1\nload 1")
		s.Link.Down.Store(true)
		s.start("load", "jobs")
		s.scrape("jobs 2\nload 2")
		s.Link.Down.Store(false)
		s.spool.Drained()
		time.Sleep(4 * time.Second)
		s.scrape("jobs 3\nload 3")
		s.expect("target/node", "jobs{} 1", "jobs{} 2", "jobs{} 3; load{} 3")
		s.expect(s.substituteOf("target/node"), "-", "jobs{} 2; load{} 2", "-")
		s.expectTotals("jobs", "1", "2", "3")
		s.expectTotals("load", "-", "?", "3")
		for name := range s.terms()[0].Streams {
			if strings.Contains(name, "/uncounted/") {
				late := client.Run{Machine: "n1", Metric: name, Epoch: s.times[1], Seq: 1, Time: s.times[1], Scrapes: make([]scrape.Scrape, 1)}
				if result, err := s.Admin.Write(s.Context(), &client.Write{Runs: []client.Run{late}}); err != nil || result.Saved != 0 {
					s.Errorf("a scrape in the tail gives %+v, %v", result, err)
				}
			}
		}
	},
	"a pattern that comes and goes without a link leaves a tail, and the old metrics count": func(s *scraper) {
		feedtest.ForbidBackdating(s, s.Admin)
		s.start("stream", "load")
		s.scrape("load 1\nfree 1")
		s.Link.Down.Store(true)
		s.start("stream", "load", `{__name__=~"load|free|jobs|x.*"}`)
		s.scrape("load 2\nfree 2", "load 3\nfree 3")
		s.start("stream", "load", "used")
		s.scrape("load 4\nfree 4\nused 4")
		s.Link.Down.Store(false)
		s.spool.Drained()
		time.Sleep(4 * time.Second)
		s.scrape("load 5\nused 5")
		s.expectTotals("load", "1", "2", "3", "4", "5")
		s.expectTotals("jobs", "7", "7", "7", "7", "7")
		s.expectTotals("free", "-", "?", "?", "-", "-")
		s.expectTotals("used", "-", "-", "-", "?", "5")
	},
	"a lost spool's stream ends only with the term in which series take over": func(s *scraper) {
		s.start("stream", "jobs")
		s.scrape("jobs 1")
		s.spool.Drained()
		s.spool.Stop()
		s.must(os.RemoveAll(s.dir))
		s.spool = nil
		s.start("jobs")
		s.scrape("jobs 2", "jobs 3")
		s.expect("target/node", "jobs{} 1", "jobs{} 2", "jobs{} 3")
		ended := map[string]client.Stream{"jobs": {End: new(model.Ceil(s.times[0], scrapePeriod))}}
		_, err := s.Admin.Declare(s.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{{Name: "n1", Streams: ended}}})
		if err == nil || !strings.Contains(err.Error(), "lacuna machines retire n1 --metric jobs") {
			s.Fatalf("got %v", err)
		}
		s.Link.Down.Store(true)
		s.handOver("jobs", model.Floor(s.nextTick(), scrapePeriod))
		s.scrape("jobs 4")
		s.expectTotals("jobs", "7", "?", "?", "?")
		s.Link.Down.Store(false)
		s.expectTotals("jobs", "7", "?", "?", "4")
	},
	"an added metric is a tail for as long as its term is refused": func(s *scraper) {
		s.Link.DropsTakeIns.Store(true)
		end := s.blockTerms()
		s.start("load", "jobs", "free")
		s.scrape("load 2\nfree 2\njobs 2", "load 3\nfree 3\njobs 3")
		s.spool.Drained()
		s.Link.Down.Store(true)
		s.start("load", "jobs", "free")
		s.scrape("load 4\nfree 4\njobs 4")
		s.expectTotals("free", "-", "?", "?", "?")
		s.Link.Down.Store(false)
		s.expectTotals("load", "1", "2", "3", "4")

		time.Sleep(time.Until(time.UnixMilli(end - 100_000)))
		s.scrape(slices.Repeat([]string{"load 0"}, 5)...)
		s.Link.Down.Store(true)
		time.Sleep(time.Until(time.UnixMilli(end)))
		s.times = nil
		s.scrape("load 5\nfree 5\njobs 5")
		s.expectTotals("jobs", "?")
		s.Link.Down.Store(false)
		s.expectTotals("free", "5")
		s.expectTotals("jobs", "5")
	},
	"a term that has all the streams it may still takes a tail": func(s *scraper) {
		feedtest.ForbidBackdating(s, s.Admin)
		s.start("load")
		s.scrape("load 1")
		s.spool.Drained()
		full := client.Machine{Name: "n1", Streams: map[string]client.Stream{}}
		for i := range 1024 - len(s.terms()[0].Streams) {
			full.Streams[fmt.Sprint("other", i)] = client.Stream{Period: client.Second}
		}
		_, err := s.Admin.Declare(s.Context(), client.Declaration{Machines: []client.Machine{full}})
		s.must(err)
		s.Link.Down.Store(true)
		s.start("load", "free")
		s.scrape("load 2\nfree 2")
		s.Link.Down.Store(false)
		time.Sleep(time.Minute)
		s.Link.Down.Store(true) // the sample that is set aside finds no room, so the spool does not drain
		s.expectTotals("load", "1", "2")
		s.expectTotals("free", "-", "?")
	},
	"that tail outlives a restore": func(s *scraper) {
		s.Link.DropsTakeIns.Store(true)
		backUp, restore := s.doomArchive()
		s.blockTerms()
		backUp()
		s.start("load", "free")
		s.scrape("load 2\nfree 2")
		restore()
		s.start("load", "free")
		s.scrape("load 3\nfree 3")
		s.expect("target/node", "load{} 1", "load{} 2", "load{} 3")
		s.vouch()
		s.expectTotals("free", "-", "?", "?")
	},
	"or while a term is planned beyond the token's reach": func(s *scraper) {
		s.Link.DropsTakeIns.Store(true)
		s.start("stream", "load")
		s.scrape("load 1")
		since := model.Ceil(s.times[0]+20*60_000, scrapePeriod)
		_, err := s.Admin.Declare(s.Context(), client.Declaration{Machines: []client.Machine{{Name: "n1", Term: 2, Since: &since}}})
		s.must(err)
		s.start("load", "jobs", "free")
		s.scrape("load 2", "load 3")
		s.expectTotals("load", "1", "2", "3")
		s.Link.Down.Store(true)
		s.handOver("jobs", since+scrapePeriod)
		s.times = append(s.times, since+2*scrapePeriod)
		s.expectTotals("free", "-", "?", "?", "?")
		s.expectTotals("jobs", "7", "?", "?", "?")
	},
	"a stream that is declared with an older target is a tail beside it": func(s *scraper) {
		s.doomArchive()
		s.Link.Down.Store(true)
		s.start("jobs")
		s.scrape("jobs 1", "jobs 2", "jobs 3")
		s.start("stream", "jobs")
		s.scrape("jobs 4")
		s.Link.Down.Store(false)
		s.spool.Drained()
		s.expectTotals("jobs", "?", "?", "?", "7")
	},
	"an added metric is a tail until its stream begins": func(s *scraper) {
		feedtest.ForbidBackdating(s, s.Admin)
		s.start("load")
		s.scrape("load 1\njobs 1")
		s.spool.Drained()
		s.Link.Down.Store(true)
		s.start("load", "jobs")
		s.scrape("load 2\njobs 2", "load 3\njobs 3")
		s.start("stream", "load", "jobs")
		s.scrape("load 4\njobs 4", "load 5\njobs 5")
		s.Link.Down.Store(false)
		s.expectTotals("load", "1", "2", "3", "4", "5")
		s.expectTotals("jobs", "-", "?", "?", "?", "?")
	},
	"an added metric is a tail from the end of its stream": func(s *scraper) {
		s.Link.DropsTakeIns.Store(true)
		s.endStreamWithoutLink()
		s.expectTotals("load", "1", "2", "3", "4")
		s.expectTotals("free", "-", "?", "?", "?")
		s.expectTotals("jobs", "7", "?", "?", "?")
	},
	"the tail of an added metric comes back from a backup": func(s *scraper) {
		s.Link.DropsTakeIns.Store(true)
		backUp, restore := s.doomArchive()
		s.addLoadWithoutLink(func() {})
		backUp()
		restore()
		s.spool.Stop()
		s.vouch()
		s.expectTotals("jobs", "1", "2", "3")
		s.expectTotals("load", "-", "?", "3")
	},
	"the tail of an added metric outlives the restore of an earlier backup": func(s *scraper) {
		s.Link.DropsTakeIns.Store(true)
		backUp, restore := s.doomArchive()
		s.addLoadWithoutLink(backUp)
		restore()
		s.start("jobs", "load")
		s.scrape("jobs 4\nload 4")
		s.expect("target/node", "jobs{} 1", "jobs{} 2", "jobs{} 3; load{} 3", "jobs{} 4; load{} 4")
		s.vouch()
		s.expectTotals("jobs", "1", "2", "3", "4")
		s.expectTotals("load", "-", "?", "3", "4")
	},
	"a lost term comes back with the tail that follows its stream": func(s *scraper) {
		s.Link.DropsTakeIns.Store(true)
		backUp, restore := s.doomArchive()
		s.start("stream", "load", "used")
		s.scrape("load 0")
		backUp()
		s.start("stream", "load")
		s.scrape("load 0", "load 0", "load 0")
		s.times = nil
		s.endStreamWithoutLink()
		s.expectTotals("jobs", "7", "?", "?", "?")
		restore()
		s.start("load", "jobs", "free")
		s.expect("target/node", "load{} 1", "load{} 2", "load{} 3", "load{} 4")
		s.vouch()
		s.expectTotals("free", "-", "?", "?", "?")
		s.expectTotals("jobs", "7", "?", "?", "?")
	},
	"before the term of a narrower profile, a scrape waits to be admitted": func(s *scraper) {
		feedtest.ForbidBackdating(s, s.Admin)
		s.start("jobs", "load")
		s.scrape("jobs 1\nload 1")
		s.Link.Down.Store(true)
		s.start("jobs")
		s.scrape("jobs 2\nload 2")
		s.Link.Down.Store(false)
		time.Sleep(time.Minute)
		s.scrape("jobs 3\nload 3")
		s.expect("target/node", "jobs{} 1; load{} 1", "-", "jobs{} 3")
		s.expectTotals("jobs", "1", "?", "3")
		s.admitResumed()
		s.expectTotals("jobs", "1", "2", "3")
		s.expectTotals("load", "1", "-", "-")
	},
	"other labels and narrower limits begin a term, and wider limits do not": func(s *scraper) {
		s.start("jobs,max=5")
		s.scrape("jobs 1")
		s.start("jobs,max=9")
		s.scrape("jobs 2")
		s.start("jobs,max=4")
		s.scrape("jobs 3")
		s.url = "http://localhost:9200"
		s.start("jobs,max=4")
		s.scrape("jobs 4")
		s.expect("target/node", "jobs{} 1", "jobs{} 2", "jobs{} 3", "jobs{} 4")
		var got []string
		for _, term := range s.terms() {
			target := term.Streams["target/node"].Target
			got = append(got, fmt.Sprint(target.Labels["instance"], " ", *target.Profile[0].Max))
		}
		if !slices.Equal(got, []string{"n1:9100 9", "n1:9100 4", "n1:9200 4"}) || s.holes("target/node", 0, 3) != 0 {
			s.Errorf("got %q, and %d are missing", got, s.holes("target/node", 0, 3))
		}
	},
	"a metric goes from a stream to a target and back": func(s *scraper) {
		for _, specs := range [][]string{{"stream", "load"}, {"load", "jobs"}, {"stream", "load", "jobs"}, {"load", "jobs"}, {"stream", "load"}} {
			s.start(specs...)
			s.scrape("jobs 7", "jobs 7")
		}
		s.spool.Drained()
		var got []string
		for _, term := range s.terms() {
			stream, has := term.Streams["jobs"]
			got = append(got, fmt.Sprint(has, stream.End != nil, term.Streams["target/node"].Target.LeftOut))
		}
		want := []string{"true true []", "false false []", "true true [jobs]", "false false []", "true false []"}
		if !slices.Equal(got, want) || s.holes("jobs", 0, 9)+s.holes("target/node", 0, 9) != 0 {
			s.Errorf("got %q, with %d and %d missing", got, s.holes("jobs", 0, 9), s.holes("target/node", 0, 9))
		}
	},
	"a reading after its stream has handed over is refused": func(s *scraper) {
		s.start("stream", "jobs")
		s.scrape("jobs 7")
		s.start("jobs")
		s.scrape("jobs 7", "jobs 7")
		late := client.Run{Machine: "n1", Metric: "jobs", Epoch: s.times[2], Seq: 1, Time: s.times[2], Values: []float64{1}}
		if result, err := s.Admin.Write(s.Context(), &client.Write{Runs: []client.Run{late}}); err != nil || result.Saved != 0 {
			s.Errorf("got %+v, %v", result, err)
		}
	},
	"a stream's readings are set aside while a target still answers": func(s *scraper) {
		feedtest.ForbidBackdating(s, s.Admin)
		s.start("jobs")
		s.scrape("jobs 1")
		s.Link.Down.Store(true)
		s.start("stream", "jobs")
		s.scrape("jobs 2")
		s.Link.Down.Store(false)
		s.spool.Drained()
		time.Sleep(4 * time.Second)
		s.scrape("jobs 3")
		s.expect("target/node", "jobs{} 1", "jobs{} 2", "jobs{} 3")
		s.expectTotals("jobs", "1", "2", "7")
		held, err := s.Admin.Readings(client.AsStored(s.Context()), client.Selection{Metric: s.substituteOf("jobs"), From: s.times[1], To: s.times[1] + 1})
		if err != nil || held.Stored != 1 {
			s.Errorf("the substitute has %+v, %v", held, err)
		}
		if terms := s.terms(); len(terms) != 2 || terms[1].Streams["jobs"].Waiting != nil || s.holes("jobs", 2, 2) != 0 {
			s.Errorf("got %+v", terms)
		}
	},
	"a flood waits for its quota, and holds up nothing": func(s *scraper) {
		s.start("jobs")
		s.scrape("jobs 1")
		s.Link.Down.Store(true)
		s.scrape("jobs 2", flood(), "jobs 4")
		s.Link.Down.Store(false)
		s.expect("target/node", "jobs{} 1", "jobs{} 2", "-", "jobs{} 4")
		_, err := s.Admin.Declare(s.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{
			{Name: "n1", Streams: map[string]client.Stream{"target/node": {Target: &client.Target{Quota: 2 * wire.DefaultQuota}}}},
		}})
		s.must(err)
		s.expect("target/node", "jobs{} 1", "jobs{} 2", flood()[:100], "jobs{} 4")
	},
	"a kept flood returns as soon as its lost quota does": func(s *scraper) {
		amend := func(stream client.Stream) {
			_, err := s.Admin.Declare(s.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{
				{Name: "n1", Streams: map[string]client.Stream{"target/node": stream}},
			}})
			s.must(err)
		}
		raised := client.Stream{Target: &client.Target{Quota: 2 * wire.DefaultQuota}}
		s.start("jobs")
		s.scrape("jobs 1")
		amend(raised)
		s.scrape(flood())
		s.expect("target/node", "jobs{} 1", flood()[:100])
		lost := feedtest.ArchiveID(s, s.Admin)
		s.Secured = feedtest.StartSecured(s)
		feedtest.NoRestore(s, s.Admin, lost)
		var writes atomic.Int32
		via := s.Link.Via
		s.Link.Via = transport(func(r *http.Request) (*http.Response, error) {
			reply, err := via.RoundTrip(r)
			if err == nil && r.URL.Path == "/v1/write" {
				writes.Add(1)
			}
			return reply, err
		})
		s.start("jobs")
		time.Sleep(10 * time.Second)
		amend(client.Stream{History: new(model.Floor(s.times[0], scrapePeriod))})
		for writes.Load() < 4 { // the next audit is then at least 160 seconds away
			time.Sleep(time.Second)
		}
		amend(raised)
		s.expect("target/node", "jobs{} 1", flood()[:100])
	},

	"a clone is a stand-in's tail, and then takes another name with its target": func(s *scraper) {
		s.start("jobs")
		s.scrape("jobs 1")
		clone := &scraper{T: s.T, Secured: s.Secured, dir: s.TempDir(), url: s.url}
		clone.start("jobs")
		var both sync.WaitGroup
		both.Go(func() { clone.scrape(slices.Repeat([]string{"jobs 2"}, 9)...) })
		s.scrape(slices.Repeat([]string{"jobs 1"}, 9)...)
		both.Wait()
		answer, err := s.Admin.Query(s.Context(), client.Query{Metric: "jobs", From: s.times[1], To: s.times[9], Step: scrapePeriod})
		s.must(err)
		if c := answer.Series[0]; slices.Max(c.Lower) > 3 || slices.Min(c.Upper) < 3 || c.Observed[7] != 3 {
			s.Errorf("got %+v", c)
		}
	},
	"two feeders of a target do not take turns at terms": func(s *scraper) {
		s.start("jobs")
		s.scrape("jobs 1")
		other := &scraper{T: s.T, Secured: s.Secured, dir: s.TempDir(), url: s.url, origin: s.origin}
		other.start("load")
		for range 12 {
			var both sync.WaitGroup
			both.Go(func() { s.scrape("jobs 1") })
			both.Go(func() { other.scrape("load 2") })
			both.Wait()
		}
		if terms := len(s.terms()); terms > 5 {
			s.Errorf("there are %d terms", terms)
		}
		if s.holes("jobs", 10, 11) != 0 || s.holes("load", 10, 11) == 0 {
			s.Error("the first should keep the target, and the other be a tail")
		}
	},
	"a restored archive gets a lost term and its scrapes again": func(s *scraper) {
		backUp, restore := s.doomArchive()
		s.start("jobs")
		s.scrape("jobs 1")
		backUp()
		s.scrape(`jobs{a="b"} 2`)
		s.start("jobs", "load")
		s.scrape("jobs 3\nload 3")
		restore()
		s.start("jobs", "load")
		s.scrape("load 4")
		s.expect("target/node", "jobs{} 1", `jobs{a="b"} 2`, "jobs{} 3; load{} 3", "load{} 4")
	},
	"and a target that began beside the stream which it then took over": func(s *scraper) {
		backUp, restore := s.doomArchive()
		s.start("stream", "up")
		s.scrape("load 1")
		backUp()
		s.start("stream", "up", "jobs", "load")
		s.scrape("load 2", "load 3")
		s.start("up", "jobs", "load")
		s.scrape("load 4", "load 5", "load 6")
		restore()
		s.start("up", "jobs", "load")
		s.scrape("load 7")
		s.expect("target/node", "-", "load{} 2", "load{} 3", "load{} 4", "load{} 5", "load{} 6", "load{} 7")
	},
}

// addLoadWithoutLink makes three scrapes. After the first and some step, load is added. The last lies in its term.
func (s *scraper) addLoadWithoutLink(step func()) {
	s.start("jobs")
	s.scrape("jobs 1\nload 1")
	s.spool.Drained()
	step()
	s.Link.RefusesBackdating.Store(true)
	defer s.Link.RefusesBackdating.Store(false)
	s.Link.Down.Store(true)
	s.start("jobs", "load")
	s.scrape("jobs 2\nload 2")
	s.Link.Down.Store(false)
	s.spool.Drained()
	time.Sleep(4 * time.Second)
	s.scrape("jobs 3\nload 3")
}

// endStreamWithoutLink makes four scrapes. After the first, jobs and free are added. The stream of jobs ends after the second.
func (s *scraper) endStreamWithoutLink() {
	s.start("stream", "load")
	s.scrape("load 1")
	s.spool.Drained()
	s.Link.Down.Store(true)
	s.start("load", "jobs", "free")
	s.scrape("load 2\njobs 2", "load 3\njobs 3", "load 4\njobs 4")
	ended := map[string]client.Stream{"jobs": {End: new(model.Ceil(s.times[1], scrapePeriod))}}
	_, err := s.Admin.Declare(s.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{{Name: "n1", Streams: ended}}})
	s.must(err)
	s.Link.Down.Store(false)
}

// blockTerms makes a scrape, and plans an end of the stream of jobs, before which no term can begin.
func (s *scraper) blockTerms() (end int64) {
	s.start("stream", "load")
	s.scrape("load 1")
	end = model.Ceil(s.times[0]+170_000, scrapePeriod)
	_, err := s.Admin.Declare(s.Context(), client.Declaration{Machines: []client.Machine{{Name: "n1", Streams: map[string]client.Stream{"jobs": {End: &end}}}}})
	s.must(err)
	return end
}

// handOver ends a stream and begins a term there.
func (s *scraper) handOver(metric string, seam int64) {
	term := len(s.terms())
	_, err := s.Admin.Declare(s.Context(), client.Declaration{Machines: []client.Machine{
		{Name: "n1", Term: term, Streams: map[string]client.Stream{metric: {End: &seam}}}, {Name: "n1", Term: term + 1, Since: &seam},
	}})
	s.must(err)
}

func (s *scraper) vouch() {
	_, err := s.Admin.Declare(s.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{}, Confirmed: []client.Span{{To: client.MaxTime}}})
	s.must(err)
}

// doomArchive gives the agent an archive that will be lost. It returns the steps that make a backup, and restore that into another.
func (s *scraper) doomArchive() (backUp, restore func()) {
	lost := nodetest.StartInMemory(s, 3)
	var present atomic.Pointer[nodetest.Cluster]
	present.Store(lost)
	s.Link.Via = transport(func(r *http.Request) (*http.Response, error) { return present.Load().Transport.RoundTrip(r) })
	s.Admin, s.Writer = lost.Client(), s.Link.Client(s, lost.URLs())
	var file bytes.Buffer
	backUp = func() {
		s.spool.Drained()
		_, err := backup.Write(s.Context(), s.Admin, &file, func(_, _ int64) {})
		s.must(err)
	}
	return backUp, func() {
		s.spool.Drained()
		next := nodetest.StartInMemory(s, 3)
		s.Admin = next.Client()
		_, err := backup.Restore(s.Context(), s.Admin, bytes.NewReader(file.Bytes()), func(_, _ int64) {})
		s.must(err)
		present.Store(next)
	}
}

func TestScrapes(t *testing.T) { playScrapeStories(t, scrapeStories) }

func playScrapeStories(t *testing.T, stories map[string]func(*scraper)) {
	t.Parallel()
	for name, story := range stories {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			waittest.InVirtualTime(t, func(t *testing.T) {
				s := &scraper{T: t, Secured: feedtest.StartSecured(t), dir: t.TempDir(), url: "http://127.0.0.1:9100/metrics"}
				time.Sleep(time.Until(time.UnixMilli(s.nextTick())))
				s.origin = time.Now().UnixMilli()
				story(s)
			})
		})
	}
}
