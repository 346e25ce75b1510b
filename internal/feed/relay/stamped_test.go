package relay

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/knowntest"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

// stamped returns a slot's scrape, whose jobs have a time so much after it.
func (s selector) stamped(slot int, after int64, jobs string) []prompb.TimeSeries {
	return slices.Concat(s.samples(s.at(slot)+after, "", jobs), s.scrape(s.at(slot), "", jobs, "other 1")[1:])
}

// sendStamped sends the scrapes of some slots at the sender's pace. Each has as many jobs as the number of its slot.
func (s selector) sendStamped(from, to int, after int64) {
	for slot := from; slot < to; slot++ {
		s.send(s.stamped(slot, after, fmt.Sprint("jobs ", slot))...)
		s.pass(interval * time.Millisecond)
	}
}

var storiesOfOwnTimes = map[string]func(selector){
	"a sample from before its scrape joins that": func(s selector) {
		s.sendStamped(0, 4, -7000)
		s.expectTotals("jobs", 0, 1, 2, 3)
		s.expect("target/node/aside", "-", "-", "-", "-")
		s.expectNothingWaits()
	},
	"so does one that is stamped during its scrape, also under --whole-after": func(s selector) {
		s.trustDelivery()
		s.sendStamped(0, 4, 20)
		s.expectTotals("jobs", 0, 1, 2, 3)
		s.expectNothingWaits()
	},
	"one that comes again changes nothing, also after a restart": func(s selector) {
		s.sendStamped(0, 3, -7000)
		s.send(s.stamped(1, -7000, "jobs 1")...)
		s.pass(20 * time.Second)
		s.restart("")
		s.send(s.stamped(2, -7000, "jobs 2")[0])
		s.pass(20 * time.Second)
		s.sendStamped(3, 5, -7000)
		s.pass(5 * time.Minute)
		s.expectTotals("jobs", 0, 1, 2, 3, 4)
		s.expectComplete(0, 4)
	},
	"a recording rule's sample does not stand in for one that is lost": func(s selector) {
		for slot := range 4 {
			s.send(s.samples(s.at(slot)-7000, "", "rule 1", "a:rule 1")...)
			s.send(s.scrape(s.at(slot), "", "jobs 8", "other 1")[slot/3:]...)
			s.pass(interval * time.Millisecond)
		}
		s.expectTotals("jobs", 8, 8, 8, none)
	},
	"a sum that has a part of another time is unknown": func(s selector) {
		s.restart("sum(jobs)")
		for slot := range 3 {
			s.send(slices.Concat(s.samples(s.at(slot)-25_000, "", `jobs{a="1"} 1`), s.scrape(s.at(slot), "", "lost 1", `jobs{a="2"} 2`)[1:])...)
			s.pass(interval * time.Millisecond)
		}
		s.expectSums(none, none, none)
	},
	"a counter's first zero leaves its metric unknown in one scrape": func(s selector) {
		s.with("jobs", "other")
		s.send(s.scrape(s.at(0), "", "other 1")...)
		s.send(slices.Concat(s.samples(s.at(1)-13_000, "", "jobs 0"), s.scrape(s.at(1), "", "jobs 500", "other 1"), s.scrape(s.at(2), "", "jobs 500", "other 1"))...)
		s.expectNothingWaits()
		s.expectTotals("jobs", 0, none, 500)
		s.expectComplete(0, 2)
	},
	"if that zero comes late, its time is retracted at once": func(s selector) {
		s.send(slices.Concat(s.scrape(s.at(0), "", "jobs 7"), s.scrape(s.at(1), "", "jobs 500"), s.scrape(s.at(2), "", "jobs 500"))...)
		s.send(s.samples(s.at(1)-13_000, "", "jobs 0")...)
		s.wait(settling)
		s.awaitUnknownIn("jobs", 0, 1)
	},
}

func (s selector) awaitUnknownIn(metric string, from, to int) {
	s.t.Helper()
	waittest.Eventually(s.t, "a hole in "+metric, func() bool { return !s.total(metric, from, to).Complete })
}

func TestSamplesWithTimesOfTheirOwn(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	for i, name := range slices.Sorted(maps.Keys(storiesOfOwnTimes)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			storiesOfOwnTimes[name](newSelector(t, cluster, fmt.Sprint("m", i), "jobs"))
		})
	}
}

// Prometheus counts a sample whose time has not changed, and sends nothing of it.
func TestOpenAScrapeThatRepeatsAStampedSampleIsAHole(t *testing.T) {
	t.Parallel()
	s := newSelector(t, nodetest.Start(t, 3), "n1", "jobs", "other")
	s.sendStamped(0, 2, -7000)
	s.send(s.stamped(2, 0, "jobs 1")[1:]...)
	s.sendStamped(3, 5, -7000)
	s.expectTotals("jobs", 0, 1, none, 3, 4)
	var found error
	if got := s.total("other", 2, 2).Series[0]; got.Lower[0] != got.Upper[0] {
		found = errors.New("its other metrics are a hole too")
	}
	knowntest.Open(t, "are a hole", found)
}

func TestAnExporterThatChangesItsPortCountsOnce(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	for machine, target := range map[string]string{"moved": `instance="moved:9101"`, "renamed": `job="new"`, "joined": `instance="joined:9101"`} {
		s, oldGoesOn := newSelector(t, cluster, machine, "jobs"), machine == "joined"
		for slot := range 5 {
			if slot <= 2 || oldGoesOn {
				s.send(s.scrape(s.at(slot), "", "jobs 8")...)
			}
			if slot >= 2 {
				s.send(s.scrape(s.at(slot)-2000, target, "jobs 8")...)
			}
			s.pass(interval * time.Millisecond)
		}
		s.Drained()
		if got := s.total("jobs", 2, 2); got.Complete != oldGoesOn || got.Series[0].Lower[0] > 8 != oldGoesOn {
			t.Errorf("%s: got %+v", machine, got)
		}
	}
}

func TestScrapesWaitForAsLongAsTheirSenderIsHeldBack(t *testing.T) {
	t.Parallel()
	s := newSelector(t, nodetest.Start(t, 3), "n1")
	s.cramp(8192)
	const slots = 20
	next := func(n int) prompb.TimeSeries { return s.scrape(s.at(n%slots), "", "jobs 8")[n/slots] } // one series after the other
	n := 0
	for ; s.offer(next(n)); n++ {
		s.wait(time.Second)
	}
	for range 3 * mendWithin / (30 * time.Second) {
		if s.wait(30 * time.Second); s.offer(next(n)) {
			t.Fatal("room was made")
		}
	}
	s.spool.Limit = 1 << 20
	s.restart("")
	for ; n < 3*slots; n++ {
		s.send(next(n))
	}
	s.expectTotals("jobs", slices.Repeat([]float64{8}, slots)...)
}

func TestAReplyCountsOnlyWhatIsWritten(t *testing.T) {
	t.Parallel()
	s := newSelector(t, nodetest.Start(t, 3), "n1", "jobs")
	sound := s.samples(s.at(0), "", "jobs 8", "other 1")
	sound[0].Exemplars, sound[1].Histograms = []prompb.Exemplar{{Value: 1}}, []prompb.Histogram{{Timestamp: s.at(0)}}
	twice, nameless := sound[1], sound[1]
	twice.Labels, nameless.Labels = append(slices.Clip(twice.Labels), label("job", "again")), nameless.Labels[1:]
	for request, want := range map[*http.Request]string{
		post(sound...): "204 2 0 0", inVersion2(twice): "400 0 0 0", inVersion2(nameless): "400 0 0 0", rawRequest([]byte("?")): "400 0 0 0",
	} {
		reply := httptest.NewRecorder()
		s.handler.ServeHTTP(reply, request)
		count := func(what string) string { return reply.Header().Get(written(what)) }
		if got := fmt.Sprint(reply.Code, " ", count("Samples"), " ", count("Histograms"), " ", count("Exemplars")); got != want {
			t.Errorf("got %s, want %s: %s", got, want, reply.Body)
		}
	}
}

// troubledLog is a sender's log of an exporter whose collector fails at times, and which stamps the samples of another.
type troubledLog struct {
	*senderLog
	// truth has the total of each metric in each slot, and failed the slots in which the collector did.
	truth  map[string][]float64
	failed map[int]bool
}

// scrapeAt returns the samples of the next slot. Series come and go, also while their collector fails.
func (l *troubledLog) scrapeAt(slot int, random *rand.Rand) []prompb.TimeSeries {
	l.failed[slot] = slot > 0 && random.IntN(8) < 1+4*int(one(l.failed[slot-1]))
	lines := []string{`node_scrape_collector_success{collector="bonding"} 0`, fmt.Sprint(`node_scrape_collector_success{collector="hwmon"} `, one(!l.failed[slot]))}
	var stamped []prompb.TimeSeries
	for _, metric := range []string{"node_hwmon_fans", "containers"} {
		total := 0
		for id := range 3 {
			value := 1 + random.IntN(9)
			line := fmt.Sprintf(`%s{id="%d"} %d`, metric, id, value)
			switch {
			case (slot/5+id)%3 == 0:
				continue
			case metric == "containers":
				stamped = append(stamped, l.samples(l.at(slot)+500-random.Int64N(20_000), "", line)...)
			case !l.failed[slot] || random.IntN(3) == 0:
				lines = append(lines, line)
			}
			total += value
		}
		l.truth[metric] = append(l.truth[metric], float64(total))
	}
	return append(stamped, l.samples(l.at(slot), "", append(lines, "up 1", fmt.Sprint(countName, " ", len(lines)+len(stamped)))...)...)
}

// Every sample is acknowledged in the end, so only what the failed collector did not give may be unknown.
func TestBoundsHoldWhatATroubledExporterHad(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	for n := range *logs {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			t.Parallel()
			l, random := &troubledLog{newSenderLog(t, cluster, n), map[string][]float64{}, map[int]bool{}}, rand.New(rand.NewPCG(*seed+1, n))
			l.rule, l.queues, l.spool.Limit = "", nil, 1<<20
			l.flags = func(cfg *Config) {
				cfg.Series, _ = selection.ParseAll([]string{`{__name__=~"node_.+|containers"},min=0`})
			}
			l.start()
			l.send(l.scrapeAt(0, random)...)
			l.pass(time.Minute)
			const slots = 30
			var queues [3][]prompb.TimeSeries
			for slot := 1; slot < slots; slot++ {
				for _, ts := range l.scrapeAt(slot, random) {
					at := hashOf("", labelSet(ts.Labels).String()) % 3
					queues[at] = append(queues[at], ts)
				}
			}
			for _, queue := range queues {
				l.queues = append(l.queues, slices.Collect(slices.Chunk(queue, 3+random.IntN(10))))
			}
			l.deliver()
			l.link.Down.Store(false)
			l.pass(10 * time.Minute)
			l.Drained()
			archive := cluster.Client()
			defer archive.Close()
			for metric, truth := range l.truth {
				got, err := archive.Evaluate(t.Context(), client.Expression{
					Expr: fmt.Sprintf("sum(%s{machine=%q})", metric, l.machine), From: l.at(0), To: l.at(slots - 1), Step: interval,
				})
				l.must(err)
				for slot, total := range got.Series[0].Lower {
					upper, mayLack := got.Series[0].Upper[slot], metric != "containers" && (l.failed[slot] || l.failed[slot-1])
					if !(total <= truth[slot] && truth[slot] <= upper) || total != upper && !mayLack {
						t.Errorf("%s was %v in slot %d, and is from %v to %v", metric, truth[slot], slot, total, upper)
					}
				}
			}
		})
	}
}
