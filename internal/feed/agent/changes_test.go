package agent_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/backup"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func (s *scraper) amend(entry client.Machine) {
	s.Helper()
	entry.Name = "n1"
	_, err := s.Admin.Declare(s.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{entry}})
	s.must(err)
}

func (s *scraper) retire(metric string) {
	s.Helper()
	s.amend(client.Machine{Streams: map[string]client.Stream{metric: {End: new(time.Now().UnixMilli())}}})
}

// reinstall gives the next start a new spool.
func (s *scraper) reinstall() {
	s.spool.Drained()
	s.spool.Stop()
	s.must(os.RemoveAll(s.dir))
}

const first, second = `{instance="n1:9000"}`, `{instance="n1:9100"}`

// startTwo has two exporters of one job scraped once, and leaves the first out of the next start.
func (s *scraper) startTwo() {
	s.earlierURLs = []string{"http://127.0.0.1:9000"}
	s.start("jobs", "up")
	s.scrape("jobs 1")
	s.earlierURLs = nil
}

var changes = map[string]func(*scraper){
	"a relayed scrape that fails": func(s *scraper) {
		s.doomArchive()
		for i, page := range []string{"load 1", "load 2", ""} {
			s.flags = func(cfg *spool.Config) {
				cfg.Labels, cfg.OwnMachine, s.agent.Relayed = map[string]string{"gpu": fmt.Sprint(i % 2)}, false, func(*spool.Source) {}
			}
			s.start("load")
			s.scrape(page)
			s.Link.Down.Store(true)
		}
		s.scrape("load 3")
		s.Link.Down.Store(false)
		s.expectUnder("0", "1-?3")
	},
	"selectors that came and went count after a declaration that has stalled": func(s *scraper) {
		s.doomArchive()
		s.start("load", "free")
		s.scrape("free 1")
		s.Link.Down.Store(true)
		s.start("load")
		s.scrape("free 2")
		s.spool.Stop()
		via, until := s.Link.Via, time.UnixMilli(s.nextTick()+500)
		s.Link.Via = transport(func(r *http.Request) (*http.Response, error) {
			time.Sleep(time.Until(until))
			return via.RoundTrip(r)
		})
		s.Link.Down.Store(false)
		s.start("load", "free")
		s.scrape("free 3")
		s.expectTotals("free", "1", "-", "3")
	},
	"a failed scrape leaves a tail for an added metric": func(s *scraper) {
		s.start("load")
		s.scrape("load 1")
		s.Link.Down.Store(true)
		s.start("load", "jobs")
		s.scrape("")
		s.Link.Down.Store(false)
		time.Sleep(30 * time.Second)
		s.expectTotals("jobs", "-", "?")
	},
	"an exporter that is left out stays a tail, and takes its name back": func(s *scraper) {
		s.startTwo()
		s.start("jobs", "up")
		s.scrape("jobs 2")
		s.earlierURLs, s.url = []string{s.url}, "http://127.0.0.1:9000"
		s.start("jobs", "up")
		s.scrape("jobs 3")
		s.expectTotalsOf("jobs", first, "1", "?", "3")
		s.expectTotalsOf("jobs", second, "1", "2", "3")
		s.expectTotalsOf("up", second, "1", "1", "1")
	},
	"an exporter goes on when its sibling is retired": func(s *scraper) {
		s.startTwo()
		s.retire("target/node")
		s.start("jobs", "up")
		s.scrape("jobs 2", "jobs 3")
		s.expectTotals("jobs", "2", "2", "3")
		s.expect("target/node-2", "jobs{} 1", "jobs{} 2", "jobs{} 3")
	},
	"a new spool takes an exporter's name from the listing": func(s *scraper) {
		s.startTwo()
		s.reinstall()
		for _, page := range []string{"jobs 2", "jobs 3"} {
			s.start("jobs", "up")
			s.scrape(page)
		}
		s.earlierURLs = []string{"http://127.0.0.1:9000"}
		s.start("jobs", "up")
		s.scrape("jobs 4")
		s.expectTotalsOf("jobs", first, "1", "?", "?", "4")
		s.expectTotalsOf("jobs", second, "1", "2", "3", "4")
		s.expectTotalsOf("up", second, "1", "1", "1", "1")
	},
	"scrapes from before the term of their labels leave a tail with those": func(s *scraper) {
		feedtest.ForbidBackdating(s, s.Admin)
		s.start("jobs")
		s.scrape("jobs 1")
		s.Link.Down.Store(true)
		s.url = "http://127.0.0.1:9000"
		s.start("jobs")
		s.scrape("jobs 2")
		s.Link.Down.Store(false)
		s.expectTotalsOf("jobs", first, "-", "?")
	},
	"a full spool leaves a tail for the added metrics that it drops, also over a restart": func(s *scraper) {
		s.start("load")
		s.scrape("load 1")
		s.Link.Down.Store(true)
		s.flags = func(cfg *spool.Config) { cfg.Limit = 1 }
		s.start("load", "jobs")
		s.scrape("jobs 2", "jobs 3", "jobs 4")
		s.start("load")
		s.scrape("load 5")
		s.Link.Down.Store(false)
		s.expectTotalsOf("jobs", second, "-", "?", "?", "?", "-")
	},
	"so does a relay's for those that it does not take": func(s *scraper) {
		s.flags = func(cfg *spool.Config) { cfg.Limit, cfg.OwnMachine, s.agent.Relayed = 1, false, func(*spool.Source) {} }
		s.start("load")
		s.scrape("load 1")
		s.Link.Down.Store(true)
		s.scrape("load 2")
		s.earlierURLs = []string{"http://127.0.0.1:9000"}
		s.start("load", "jobs")
		s.scrape("jobs 3", "jobs 4")
		s.Link.Down.Store(false)
		s.expectTotalsOf("jobs", first, "-", "-", "?", "?")
		s.expectTotalsOf("jobs", second, "-", "-", "?", "?")
	},
	"a relay's reports of a dead machine do not undo its retirement": func(s *scraper) {
		s.doomArchive()
		s.flags = func(cfg *spool.Config) { cfg.OwnMachine, s.agent.Relayed = false, func(*spool.Source) {} }
		s.start("jobs", "up", "scrape_duration_seconds")
		s.scrape("jobs 1", "")
		s.amend(client.Machine{End: new(time.Now().UnixMilli())})
		s.scrape("", "", "")
		s.spool.Drained()
		s.scrape("jobs 6", "jobs 7")
		s.expectTotals("jobs", "1", "?", "-", "-", "-", "6", "7")
		s.expectTotals("up", "1", "0", "-", "-", "-", "1", "1")
	},
	"a retired stream returns with its flag, and the time between stays complete": func(s *scraper) {
		s.start("stream", "load")
		s.scrape("load 1")
		s.start("load")
		s.retire("jobs")
		s.scrape("load 2", "load 3", "load 4")
		s.start("stream", "load")
		s.scrape("load 5", "load 6")
		s.expectTotals("jobs", "7", "-", "-", "-", "7", "7")
		s.expectTotals("load", "1", "2", "3", "4", "5", "6")
	},
	"a retired target returns when its exporter does": func(s *scraper) {
		feedtest.ForbidBackdating(s, s.Admin)
		s.start("jobs")
		s.scrape("jobs 1", "")
		s.retire("target/node")
		s.scrape("", "", "jobs 5", "jobs 6", "jobs 7")
		s.expectTotals("jobs", "1", "?", "-", "-", "?", "6", "7")
		s.admitResumed()
		s.expectTotals("jobs", "1", "?", "-", "-", "5", "6", "7")
	},
	"a target returns from its first scrape beside a stream that has gone on": func(s *scraper) {
		s.doomArchive()
		s.start("stream", "load", "jobs")
		s.scrape("load 1", "")
		s.retire("target/node")
		s.scrape("load 3\njobs 3")
		s.expectTotals("load", "1", "?", "3")
		s.expectTotals("jobs", "7", "7", "7")

		s.spool.Stop()
		via := s.Link.Via
		s.Link.Via = transport(func(r *http.Request) (*http.Response, error) {
			r.Header.Set("Accept", strings.ReplaceAll(r.Header.Get("Accept"), wire.SinceListings, ""))
			return via.RoundTrip(r)
		})
		if _, err := backup.Write(s.Context(), s.Writer, io.Discard, func(_, _ int64) {}); err == nil || !strings.Contains(err.Error(), "would leave out") {
			s.Errorf("an earlier version's backup ends with %v", err)
		}
	},
	"selectors that came and went without a link count, also after each kind of restore": func(s *scraper) {
		for _, isInBackup := range []bool{false, true} {
			backUp, restore := s.doomArchive()
			s.dir, s.times = s.TempDir(), nil
			s.start("stream", "load", "free")
			s.scrape("load 1\nfree 1")
			if !isInBackup {
				backUp()
			}
			s.Link.Down.Store(true)
			for _, specs := range []string{"stream load", "stream load free", "stream free used"} {
				s.start(strings.Fields(specs)...)
				s.scrape("load 2\nfree 2\nused 2")
			}
			s.Link.Down.Store(false)
			if s.spool.Drained(); isInBackup {
				backUp()
			}
			restore()
			s.Link.Down.Store(isInBackup)
			s.start("stream", "free", "used")
			s.expect("target/node", "free{} 1; load{} 1", "load{} 2", "free{} 2; load{} 2", "free{} 2; used{} 2")
			s.vouch()
			s.expectTotals("load", "1", "2", "2", "-")
			s.expectTotals("free", "1", "-", "2", "2")
			s.expectTotals("used", "-", "-", "-", "2")
		}
	},
	"with an administrator's token, it returns from its first scrape": func(s *scraper) {
		s.doomArchive()
		s.start("jobs")
		s.scrape("jobs 1", "")
		s.retire("target/node")
		s.scrape("", "", "jobs 5", "jobs 6")
		s.expectTotals("jobs", "1", "?", "-", "-", "5", "6")
	},
}

// labelled starts the agent with a label.
func (s *scraper) labelled(gpu string) {
	s.flags = func(cfg *spool.Config) { cfg.Labels = map[string]string{"gpu": gpu} }
	s.start("stream", "load")
}

func (s *scraper) admit() {
	terms := s.terms()
	for _, m := range terms {
		entry := client.Machine{Term: m.Term, Streams: map[string]client.Stream{}}
		for metric, stream := range m.Streams {
			if m.Term > 1 {
				entry.Since = cmp.Or(entry.Since, stream.Waiting)
			} else if stream.Waiting != nil {
				entry.Streams[metric] = client.Stream{History: stream.Waiting}
			}
		}
		s.amend(entry)
	}
}

// admitResumed admits the scrapes that wait before the latest term.
func (s *scraper) admitResumed() {
	terms := s.terms()
	since := terms[len(terms)-1].Streams["target/node"].Waiting
	s.amend(client.Machine{Streams: map[string]client.Stream{"target/node": {Since: since}}})
}

// relabelOffline gives the agent each label in turn for four ticks, with no link. It then has two ticks with the link.
func (s *scraper) relabelOffline(gpus ...string) {
	s.Link.Down.Store(true)
	for _, gpu := range gpus {
		s.labelled(gpu)
		s.scrape("load 2", "load 2", "load 2", "load 2")
	}
	s.Link.Down.Store(false)
	s.scrape("load 3", "load 3")
}

// expectUnder takes a character for each tick.
func (s *scraper) expectUnder(gpu, want string) {
	s.Helper()
	s.expectTotalsOf("load", fmt.Sprintf("{gpu=%q}", gpu), strings.Split(want, "")...)
}

var relabellings = map[string]func(*scraper){
	"a slot begins while a starting agent waits for the archive's time": func(s *scraper) {
		s.labelled("a100")
		s.scrape("load 1")
		s.Link.Down.Store(true)
		first := s.nextTick()
		time.Sleep(time.Until(time.UnixMilli(first - 200)))
		s.flags = func(cfg *spool.Config) { cfg.Labels = map[string]string{"gpu": "l4"} }
		s.prepare("stream", "load")
		twoTicks, stop := context.WithTimeout(s.Context(), 2*scrapePeriod*time.Millisecond)
		defer stop()
		s.page, s.times = "load 2", append(s.times, first, first+scrapePeriod)
		s.agent.Run(twoTicks)
		s.Link.Down.Store(false)
		s.expectUnder("l4", "-22")
		s.expectTotalsOf("jobs", `{gpu="l4"}`, "-", "7", "7")
	},
	"labels that change before a planned end get a stand-in": func(s *scraper) {
		s.doomArchive()
		s.labelled("a100")
		s.scrape("load 1")
		s.amend(client.Machine{End: new(s.origin + 7*model.Day)})
		s.labelled("l4")
		s.scrape("load 2", "load 3")
		s.expectUnder("l4", "-23")
		s.expectUnder("a100", "1??")
	},
	"so do the metrics that are added in its time": func(s *scraper) {
		s.doomArchive()
		s.flags = func(cfg *spool.Config) { cfg.Labels = map[string]string{"gpu": "a100"} }
		s.start("load")
		s.scrape("load 1")
		s.amend(client.Machine{End: new(s.origin + 7*model.Day)})
		s.flags = func(cfg *spool.Config) { cfg.Labels = map[string]string{"gpu": "l4"} }
		s.start("load")
		s.scrape("load 2")
		s.start("stream", "load", "free")
		s.scrape("load 3\nfree 4")
		s.expectUnder("l4", "-23")
		s.expectTotalsOf("jobs", `{gpu="l4"}`, "-", "-", "7")
		s.expectTotalsOf("free", `{gpu="l4"}`, "-", "-", "?")
	},
	"a machine returns under the labels that it had then": func(s *scraper) {
		s.doomArchive()
		s.labelled("a100")
		s.scrape("load 1")
		s.spool.Drained()
		s.spool.Stop()
		s.amend(client.Machine{End: new(model.Ceil(s.times[0], scrapePeriod))})
		s.relabelOffline("a100", "l4")
		s.expectUnder("a100", "12222------")
		s.expectUnder("l4", "-----222233")
	},
	"labels that change before the first reading leave the first term empty": func(s *scraper) {
		backUp, restore := s.doomArchive()
		time.Sleep(time.Until(time.UnixMilli(s.nextTick())))
		s.labelled("a100")
		time.Sleep(time.Second)
		s.relabelOffline("l4")
		s.expectUnder("l4", "222233")
		backUp()
		restore()
		s.scrape("load 4")
		s.spool.Drained()
		time.Sleep(time.Minute)
		s.vouch()
		s.expectUnder("l4", "2222334")
	},
	"a reading that is taken before its term can begin waits to be admitted": func(s *scraper) {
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
		s.expectUnder("l4", "-?")
		s.expectUnder("a100", "1-")
		s.admit()
		s.expectUnder("l4", "-2")
	},
	"a new spool gives the labels of its flags, and leaves the others": func(s *scraper) {
		s.flags = func(cfg *spool.Config) { cfg.Labels = map[string]string{"gpu": "a100", "rack": "r1"} }
		s.start("stream", "load")
		s.scrape("load 1")
		s.reinstall()
		s.labelled("l4")
		s.scrape("load 2", "load 3")
		s.expectUnder("a100", "1--")
		s.expectTotalsOf("load", `{gpu="l4",rack="r1"}`, "-", "2", "3")
	},
	"so does one on another machine, once the earlier has been silent": func(s *scraper) {
		s.labelled("a100")
		s.scrape("load 1")
		s.reinstall()
		s.dir = s.TempDir()
		s.labelled("l4")
		s.scrape("load 2", "load 3", "load 4", "load 5")
		s.times = s.times[4:]
		s.expectUnder("l4", "5")
	},
	"a clone leaves its original's labels alone": func(s *scraper) {
		s.labelled("a100")
		s.scrape("load 1", "load 1")
		clone := &scraper{T: s.T, Secured: s.Secured, dir: s.TempDir(), url: s.url}
		clone.labelled("l4")
		var both sync.WaitGroup
		both.Go(func() { clone.scrape(slices.Repeat([]string{"load 2"}, 8)...) })
		s.scrape(slices.Repeat([]string{"load 1"}, 8)...)
		both.Wait()
		if terms := s.terms(); len(terms) > 1 {
			s.Errorf("got %+v", terms)
		}
		s.times = s.times[9:]
		s.expectUnder("l4", "2")
	},
	"readings that were taken without a link wait under their own labels": func(s *scraper) {
		feedtest.ForbidBackdating(s, s.Admin)
		s.labelled("a100")
		s.scrape("load 1")
		s.relabelOffline("l4")
		s.expectUnder("a100", "1------")
		s.times = s.times[:5]
		s.expectUnder("l4", "-????")
		s.admit()
		s.expectUnder("l4", "-2222")
	},
	"an administrator's token gives each change its term": func(s *scraper) {
		s.doomArchive()
		s.labelled("a100")
		s.scrape("load 1")
		s.relabelOffline("l4", "a100")
		s.expectUnder("a100", "1----222233")
		s.expectUnder("l4", "-2222------")
	},
	"and so it does if there has never been a link": func(s *scraper) {
		s.doomArchive()
		s.relabelOffline("a100", "l4")
		s.expectUnder("a100", "2222------")
		s.expectUnder("l4", "----222233")
	},
	"a write token waits for both to be admitted": func(s *scraper) {
		feedtest.ForbidBackdating(s, s.Admin)
		s.relabelOffline("a100", "l4")
		s.times = s.times[:8]
		s.expectUnder("a100", "????----")
		s.expectUnder("l4", "----????")
		s.admit()
		s.expectUnder("a100", "2222----")
		s.expectUnder("l4", "----2222")
	},
	"labels that came and went without a link get a stand-in": func(s *scraper) {
		feedtest.ForbidBackdating(s, s.Admin)
		s.labelled("a100")
		s.scrape("load 1")
		s.relabelOffline("l4", "a100")
		s.expectUnder("a100", "1????222233")
		s.expectUnder("l4", "-????------")
	},
	"so do those in whose time another producer has fed the machine": func(s *scraper) {
		s.doomArchive()
		s.labelled("a100")
		s.scrape("load 1")
		s.amend(client.Machine{Streams: map[string]client.Stream{"other": {Period: scrapePeriod}}})
		at := s.nextTick() + 2*scrapePeriod
		result, err := s.Admin.Write(s.Context(), &client.Write{Runs: []client.Run{
			{Machine: "n1", Metric: "other", Epoch: at, Seq: 1, Times: []int64{at}, Values: []float64{1}},
		}})
		s.must(errors.Join(err, result.Err()))
		s.relabelOffline("l4")
		s.expectUnder("l4", "-222233")
		s.times = s.times[:5]
		s.expectUnder("a100", "1????")
	},
}

func TestReadingsCountUnderTheLabelsWithWhichTheyWereTaken(t *testing.T) {
	playScrapeStories(t, relabellings)
}

func TestAMachineThatWasOffSaysNothingOfAnotherHostsExporter(t *testing.T) {
	stories := map[string]func(*scraper){}
	for host, want := range map[string]string{"127.0.0.1": "-", "n1": "-", "batch.example": "?"} {
		stories[host] = func(s *scraper) {
			s.url = "http://" + host + ":9100/metrics"
			s.start("stream", "load")
			s.agent.TrustShutdowns = true
			s.scrape("load 1")
			s.times, s.suspended = append(s.times, s.nextTick()), 3*scrapePeriod
			time.Sleep(3 * scrapePeriod * time.Millisecond)
			s.scrape("load 2")
			s.expectTotals("jobs", "7", "-", "7")
			s.expectTotals("load", "1", want, "2")
		}
	}
	playScrapeStories(t, stories)
}

func TestChangesLeaveNoTotalWrong(t *testing.T) { playScrapeStories(t, changes) }

var losses = map[string]func(*scraper){
	"a term that was begun just before the loss": func(s *scraper) {
		backUp, restore := s.doomArchive()
		s.labelled("a100")
		s.scrape("load 1")
		backUp()
		s.Link.Down.Store(true)
		s.labelled("l4")
		s.scrape("load 2")
		s.start("stream", "load", "free")
		s.scrape("load 3")
		s.spool.Stop()
		s.Link.Down.Store(false)
		via, isLost := s.Link.Via, new(atomic.Bool)
		s.Link.Via = transport(func(r *http.Request) (*http.Response, error) {
			if r.Method == http.MethodPost && !isLost.Load() && len(s.terms()) > 1 {
				return nil, errors.New("the archive is being lost")
			}
			return via.RoundTrip(r)
		})
		s.start("stream", "load", "free")
		time.Sleep(time.Second)
		s.spool.Stop()
		s.spool = feedtest.Forward(s, spool.Config{Dir: s.TempDir()}, s.Writer) // a restore waits for one that is empty
		restore()
		isLost.Store(true)
		s.start("stream", "load", "free")
		s.scrape("load 4")
		s.spool.Drained()
		time.Sleep(time.Minute)
		s.vouch()
		s.expectUnder("l4", "-234")
	},
	"a write token gives back the terms in which a target resumed": func(s *scraper) {
		backUp, restore := s.doomArchive()
		s.start("stream", "load", "free", "used")
		s.scrape("load 1")
		backUp()
		for _, specs := range []string{"stream load free", "stream load"} {
			s.Link.Down.Store(true)
			s.start(strings.Fields(specs)...)
			s.scrape("load 2")
			s.Link.Down.Store(false)
			s.scrape("load 3", "load 4")
		}
		s.Link.RefusesBackdating.Store(true)
		restore()
		s.scrape("load 5")
		s.expect("target/node", "load{} 1", "load{} 2", "load{} 3", "load{} 4", "load{} 2", "load{} 3", "load{} 4", "load{} 5")
	},
	"the time of a void is unknown until that is repeated": func(s *scraper) {
		backUp, restore := s.doomArchive()
		s.start("stream", "load")
		s.scrape("load 1", "load 2")
		backUp()
		void := func() string {
			made, err := s.Admin.Void(s.Context(), client.Void{Match: client.MatchMachines("n1"), From: s.times[0], To: s.times[0] + 1, Reason: "a test"})
			s.must(err)
			return made.Corrections[0].ID
		}
		void()
		s.start("stream", "load")
		s.scrape("load 3")
		restore()
		s.scrape("load 4")
		s.vouch()
		s.expectTotals("jobs", "?", "7", "7", "7")
		repeated := void()
		s.expectTotals("load", "-", "2", "3", "4")
		_, err := s.Admin.Reverse(s.Context(), client.Reversal{ID: repeated})
		s.must(err)
		s.start("stream", "load")
		s.scrape("load 5")
		s.expectTotals("load", "1", "2", "3", "4", "5")
	},
	"a void that is lost twice stays unknown until it is reversed": func(s *scraper) {
		backUp, restore := s.doomArchive()
		s.start("load")
		s.scrape("load 1", "load 2")
		backUp()
		made, err := s.Admin.Void(s.Context(), client.Void{Match: client.MatchMachines("n1"), From: s.times[0], To: s.times[0] + 1, Reason: "a test"})
		s.must(err)
		s.start("load")
		s.scrape("load 3")
		restore()
		s.scrape("load 4")
		between := feedtest.ArchiveID(s, s.Admin)
		restore()
		feedtest.NoRestore(s, s.Admin, between)
		s.scrape("load 4")
		s.vouch()
		s.expectTotals("load", "?", "2", "3", "4", "4")
		_, err = s.Admin.Reverse(s.Context(), client.Reversal{ID: made.Corrections[0].ID})
		s.must(err)
		s.expectTotals("load", "1", "2", "3", "4", "4")
	},
	"a machine that was declared by hand": func(s *scraper) {
		backUp, restore := s.doomArchive()
		s.backUpAnother(backUp)
		s.amend(client.Machine{
			Site: "ayr", Labels: map[string]string{"gpu": "a100"}, Streams: map[string]client.Stream{"jobs": {Period: scrapePeriod, Hold: scrapePeriod}},
		})
		s.start("stream", "load")
		s.scrape("load 1", "load 2")
		restore()
		s.scrape("load 3")
		s.vouch()
		s.expectTotalsOf("jobs", `{gpu="a100"}`, "7", "7", "7")
	},
	"a stream and a target from before a move": func(s *scraper) {
		backUp, restore := s.doomArchive()
		s.start("load")
		s.scrape("load 1")
		backUp()
		s.start("stream", "load", "up")
		s.scrape("load 2", "load 3")
		s.flags = func(cfg *spool.Config) { cfg.Site = "troon" }
		s.start("stream", "load", "up")
		s.scrape("load 4", "load 5")
		restore()
		s.scrape("load 6")
		s.vouch()
		s.expectTotalsOf("jobs", `{site="ayr"}`, "-", "7", "7", "-", "-", "-")
		s.expectTotalsOf("up", `{site="ayr"}`, "-", "1", "1", "-", "-", "-")
	},
	"a stream that series have replaced": func(s *scraper) {
		backUp, restore := s.doomArchive()
		s.start("load")
		s.scrape("load 1")
		backUp()
		s.start("stream", "load")
		s.scrape("load 2", "load 3")
		s.start("load", "jobs")
		s.scrape("jobs 4", "jobs 5")
		restore()
		s.scrape("jobs 6")
		s.vouch()
		s.expectTotals("jobs", "-", "7", "7", "4", "5", "6")
	},
	"an end and a history": func(s *scraper) {
		backUp, restore := s.doomArchive()
		s.times = []int64{s.nextTick() - 2*scrapePeriod}
		s.start("stream", "load")
		s.scrape("load 1")
		backUp()
		s.amend(client.Machine{Streams: map[string]client.Stream{
			"jobs": {History: new(model.Floor(s.times[0], scrapePeriod)), End: new(time.Now().UnixMilli())},
		}})
		s.start("load")
		s.scrape("load 2")
		restore()
		s.scrape("load 3")
		s.vouch()
		s.expectTotals("jobs", "?", "7", "-", "-")
	},
	"readings from before a change of permissions": func(s *scraper) {
		backUp, restore := s.doomArchive()
		s.start("load")
		s.scrape("load 1")
		backUp()
		s.scrape("load 2")
		restore()
		s.spool.Stop()
		stamp := filepath.Join(s.dir, "stamp")
		var before, after unix.Stat_t
		s.must(unix.Stat(stamp, &before))
		for after = before; after.Ctim == before.Ctim; {
			s.must(errors.Join(os.Chmod(stamp, 0o400), unix.Stat(stamp, &after)))
		}
		s.start("load")
		s.scrape("load 3")
		s.vouch()
		s.expectTotals("load", "1", "2", "3")
	},
}

// backUpAnother makes a backup that lacks the agent's machine.
func (s *scraper) backUpAnother(backUp func()) {
	_, err := s.Admin.Declare(s.Context(), client.Declaration{Machines: []client.Machine{
		{Name: "other", Site: "troon", Streams: map[string]client.Stream{"other": {Period: scrapePeriod}}},
	}})
	s.must(err)
	s.spool = feedtest.Forward(s, spool.Config{Dir: s.TempDir()}, s.Writer)
	backUp()
}

func TestARestoreGetsBackWhatCameAfterItsBackup(t *testing.T) { playScrapeStories(t, losses) }

// fillQuota has the archive refuse every declaration that would grow the inventory, or has some more fields, until the returned
// function is called.
func (s *scraper) fillQuota(fields ...string) (free func()) {
	pattern := strings.Join(append(fields, `"period"|"since"`), "|")
	var isFree atomic.Bool
	via := s.Link.Via
	s.spool.Stop()
	s.Link.Via = transport(func(r *http.Request) (*http.Response, error) {
		if r.Method != http.MethodPost || r.URL.Path != "/v1/machines" || isFree.Load() {
			return via.RoundTrip(r)
		}
		body, err := io.ReadAll(r.Body)
		if r.Body = io.NopCloser(bytes.NewReader(body)); !regexp.MustCompile(pattern).Match(body) {
			return via.RoundTrip(r)
		}
		reply := httptest.NewRecorder()
		reply.Header().Set("Content-Type", "application/json")
		reply.WriteHeader(http.StatusRequestEntityTooLarge)
		fmt.Fprintf(reply, `{"error": {"code": %q, "message": "the site has too many streams"}}`, client.CodeTooLarge)
		return reply.Result(), err
	})
	return func() { isFree.Store(true) }
}

// expectRefused waits until the total of a metric at the last tick is refused, or is not.
func (s *scraper) expectRefused(metric string, want bool) {
	s.Helper()
	from := model.Floor(s.times[len(s.times)-1], scrapePeriod)
	for range 150 {
		_, err := s.Admin.Query(s.Context(), client.Query{Metric: metric, From: from, To: from + scrapePeriod})
		if want == (err != nil && strings.Contains(err.Error(), "refused to declare")) {
			return
		}
		time.Sleep(time.Second)
	}
	s.Fatalf("the total of %s is refused: %v", metric, !want)
}

var refusals = map[string]func(*scraper){
	"labels that are taken back": func(s *scraper) {
		s.labelled("a100")
		s.scrape("load 1")
		s.fillQuota()
		s.labelled("l4")
		s.scrape("load 2", "load 3")
		s.labelled("a100")
		time.Sleep(time.Minute)
		s.expectRefused("load", true)
	},
	"a clone's spare name": func(s *scraper) {
		s.start("load")
		s.scrape("load 1", "load 1")
		free := s.fillQuota()
		s.start("load")
		clone := &scraper{T: s.T, Secured: s.Secured, dir: s.TempDir(), url: s.url, flags: func(cfg *spool.Config) { cfg.Replaces = true }}
		clone.start("load")
		scrapeBoth := func(ticks int) {
			var both sync.WaitGroup
			both.Go(func() { clone.scrape(slices.Repeat([]string{"load 2"}, ticks)...) })
			s.scrape(slices.Repeat([]string{"load 1"}, ticks)...)
			both.Wait()
		}
		scrapeBoth(1)
		s.expectRefused("load", true)
		free()
		s.expectRefused("load", false)
		s.expectTotals("load", "1", "1", "?")
	},
	"a site that has been left since": func(s *scraper) {
		s.doomArchive()
		s.start("load")
		s.scrape("load 1")
		s.fillQuota()
		s.flags = func(cfg *spool.Config) { cfg.Site = "troon" }
		s.start("load")
		s.scrape("load 2", "load 3")
		s.flags = nil
		s.start("load")
		time.Sleep(time.Minute)
		cluster, err := s.Admin.CurrentCluster(s.Context())
		if s.must(err); !slices.ContainsFunc(cluster.Refused, func(r wire.Refused) bool { return r.Site == "troon" }) {
			s.Errorf("got %+v", cluster.Refused)
		}
	},
	"silence and a restart end no doubt": func(s *scraper) {
		s.start("load")
		s.scrape("load 1")
		s.fillQuota()
		s.start("stream", "load")
		s.scrape("load 2")
		for range 2 {
			time.Sleep(3 * time.Minute)
			s.times = append(s.times, time.Now().UnixMilli()-2*scrapePeriod)
			s.expectRefused("jobs", true)
			s.start("stream", "load")
		}
	},
	"a selector that is taken out again": func(s *scraper) {
		s.start("load")
		s.scrape("load 1")
		s.fillQuota()
		s.start("load", "jobs")
		s.scrape("load 2\njobs 2")
		s.start("load")
		time.Sleep(time.Minute)
		s.expectRefused("jobs", true)
		s.scrape("load 3")
		s.expectRefused("jobs", false)
	},
	"a stream that an administrator declares from now": func(s *scraper) {
		s.start("load")
		s.scrape("load 1")
		s.fillQuota(`"waiting"`)
		s.start("stream", "load")
		s.scrape("load 2", "load 3")
		s.expectRefused("jobs", true)
		s.amend(client.Machine{Streams: map[string]client.Stream{"jobs": {Period: scrapePeriod, Hold: scrapePeriod}}})
		time.Sleep(3 * time.Minute)
		s.expectRefused("jobs", true)
	},
	"a stream": func(s *scraper) {
		s.doomArchive()
		s.start("load")
		s.scrape("load 1")
		free := s.fillQuota()
		s.start("stream", "load")
		s.scrape("load 2")
		s.expectRefused("jobs", true)
		s.expectTotals("load", "1", "2")
		s.start("load")
		s.expectRefused("jobs", true)
		free()
		s.expectRefused("jobs", false)
		s.expectTotals("jobs", "-", "7")
	},
	"a selector": func(s *scraper) {
		s.start("load")
		s.scrape("load 1")
		free := s.fillQuota()
		s.start("load", "jobs")
		s.scrape("load 2\njobs 2")
		s.expectRefused("jobs", true)
		s.expectTotals("load", "1", "2")
		free()
		s.expectRefused("jobs", false)
		s.expectTotals("jobs", "-", "2")
	},
	"a label": func(s *scraper) {
		s.doomArchive()
		s.labelled("a100")
		s.scrape("load 1")
		free := s.fillQuota()
		s.labelled("l4")
		s.scrape("load 2")
		s.expectRefused("load", true)
		free()
		s.expectRefused("load", false)
		s.expectUnder("l4", "-2")
	},
}

func TestNoTotalIsAnsweredWithoutWhatAQuotaKeepsOut(t *testing.T) { playScrapeStories(t, refusals) }
