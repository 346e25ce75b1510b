package relay

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
)

// selector is a site whose relay has --series. Its one machine has the name of the site.
type selector struct {
	*site
	machine string
}

func newSelector(t *testing.T, cluster *nodetest.Cluster, machine string, specs ...string) selector {
	s := selector{&site{t: t, cluster: cluster, dir: t.TempDir(), spool: spool.Config{Site: machine}}, machine}
	s.origin = model.Floor(time.Now().UnixMilli(), interval) - 20*interval
	s.start()
	s.with(specs...)
	return s
}

func (s selector) with(specs ...string) {
	set, err := selection.ParseAll(specs)
	if err != nil {
		s.t.Fatal(err)
	}
	s.flags = func(cfg *Config) {
		cfg.Series, cfg.Unnamed = set, "unnamed@"+s.machine
		cfg.Now = func() time.Time { return time.UnixMilli(s.at(20)).Add(s.ahead) }
	}
	s.restart(s.rule)
}

func (s selector) trustDelivery() {
	s.wholeAfter = 6 * client.Second
	s.restart(s.rule)
}

func (s selector) at(slot int) int64 { return s.origin + int64(slot)*interval + 4000 }

// samples returns a series for each line, such as `jobs{a="b"} 3`, with the labels of a target. The value "stale" is a marker.
func (s selector) samples(t int64, target string, lines ...string) (all []prompb.TimeSeries) {
	for _, line := range lines {
		text, number, _ := strings.Cut(line, " ")
		merged := map[string]string{"job": "node", "instance": s.machine + ":9100"}
		for _, part := range []string{"{" + target + "}", text} {
			parsed, err := parser.NewParser(parser.Options{}).ParseMetric(part)
			if err != nil {
				s.t.Fatal(err)
			}
			parsed.Range(func(l labels.Label) { merged[l.Name] = l.Value })
		}
		ts := prompb.TimeSeries{Samples: []prompb.Sample{{Timestamp: t, Value: math.Float64frombits(value.StaleNaN)}}}
		_, _ = fmt.Sscan(number, &ts.Samples[0].Value) // a marker stays
		for _, name := range slices.Sorted(maps.Keys(merged)) {
			ts.Labels = append(ts.Labels, label(name, merged[name]))
		}
		all = append(all, ts)
	}
	return all
}

// scrape is samples, followed by an up and a count.
func (s selector) scrape(t int64, target string, lines ...string) []prompb.TimeSeries {
	return s.samples(t, target, append(slices.Clip(lines), "up 1", fmt.Sprint(countName, " ", len(lines)))...)
}

func inVersion2(ts prompb.TimeSeries) *http.Request {
	symbols := writev2.NewSymbolTable()
	series := writev2.TimeSeries{Samples: []writev2.Sample{{Timestamp: ts.Samples[0].Timestamp, Value: ts.Samples[0].Value}}}
	for _, l := range ts.Labels {
		series.LabelsRefs = append(series.LabelsRefs, symbols.Symbolize(l.Name), symbols.Symbolize(l.Value))
	}
	body, _ := (&writev2.Request{Symbols: symbols.Symbols(), Timeseries: []writev2.TimeSeries{series}}).Marshal()
	request := rawRequest(snappy.Encode(nil, body))
	request.Header.Set("Content-Type", "application/x-protobuf;proto="+protoV2)
	return request
}

func (s selector) stored(target string, slots int) []string {
	texts := slices.Repeat([]string{"-"}, slots)
	for t, text := range feedtest.Scrapes(s.t, s.cluster.Client(), s.machine, target, s.origin, s.origin+int64(slots)*interval) {
		texts[(t-s.origin)/interval] = strings.ReplaceAll(text, `instance="`+s.machine+`:9100",job="node"`, "…")
	}
	return texts
}

// expect checks a target's scrape in each slot. "-" is none.
func (s selector) expect(target string, want ...string) {
	s.t.Helper()
	s.Drained()
	if got := s.stored(target, len(want)); !slices.Equal(got, want) {
		s.t.Errorf("%s has\n%q, want\n%q", target, got, want)
	}
}

func (s selector) hasHole(machine, target string, from, to int) bool {
	held, err := s.cluster.Client().Readings(context.Background(),
		client.Selection{Metric: target, Match: client.MatchMachines(machine), From: s.at(from), To: s.at(to) + 1})
	return err == nil && slices.ContainsFunc(held.Sources, func(one client.SourceReadings) bool { return one.Missing > 0 })
}

func (s selector) awaitHole(target string, slot int) {
	s.t.Helper()
	waittest.Eventually(s.t, "a hole in "+target, func() bool { return s.hasHole(s.machine, target, slot, slot) })
}

func (s selector) expectComplete(from, to int) {
	s.t.Helper()
	if s.hasHole(s.machine, "target/node", from, to) {
		s.t.Errorf("there is a hole from %d to %d", from, to)
	}
}

func (s selector) expectNothingWaits() {
	s.t.Helper()
	s.wait(settling)
	s.wait(settling)
	s.restart(s.rule)
	if s.handler.parcelBytes != 0 || len(s.handler.spentNotes) > 0 {
		s.t.Errorf("%d bytes and %d notes are left", s.handler.parcelBytes, len(s.handler.spentNotes))
	}
}

func (s selector) terms(machine string) []client.Machine {
	listing, err := s.cluster.Client().Machines(s.t.Context(), client.MatchMachines(machine))
	if err != nil {
		return nil
	}
	return listing.Machines
}

var storiesOfScrapes = map[string]func(selector){
	"series come and go, in any order, twice, and over restarts": func(s selector) {
		var all []prompb.TimeSeries
		for slot, lines := range [][]string{{`jobs{a="1"} 1`, `jobs{a="2"} 2`, "other 1"}, {`jobs{a="2"} NaN`, "other 1"}, {"other 1"}, {`jobs{a="3"} 4`}} {
			all = append(all, s.scrape(s.at(slot), `rack="r"`, lines...)...)
		}
		random := rand.New(rand.NewPCG(1, 2))
		for n, i := range slices.Concat(random.Perm(len(all)), random.Perm(len(all))) {
			s.send(all[i], all[i])
			if n%7 == 0 {
				s.restart("")
			}
		}
		s.expectNothingWaits()
		s.expect("target/node", `jobs{a="1"} 1; jobs{a="2"} 2`, `jobs{a="2"} NaN`, "", `jobs{a="3"} 4`)
		s.expect("target/node/up", "up{} 1", "up{} 1", "up{} 1", "up{} 1")
		s.expect("target/node/aside", "-", "-", "-", "-")
		s.expectComplete(0, 3)
	},
	"a restart with another selector takes all of a scrape that had begun": func(s selector) {
		all := s.scrape(s.at(0), "", "load 1", "jobs 2")
		expectReply(s.t, s.handler, inVersion2(all[0]), http.StatusNoContent, "")
		s.with("jobs", "load")
		s.send(all[1:]...)
		s.expect("target/node", "jobs{} 2; load{} 1")
	},
	"a target that is down is a hole, also from the start": func(s selector) {
		s.send(s.samples(s.at(0), "", "up 0", countName+" 0")...)
		s.awaitHole("target/node", 0)
		s.send(slices.Concat(s.scrape(s.at(1), "", "jobs 1"), s.samples(s.at(2), "", "jobs stale", "up 0"), s.scrape(s.at(3), "", "jobs 3"))...)
		s.expect("target/node", "-", "jobs{} 1", "-", "jobs{} 3")
		s.expect("target/node/up", "up{} 0", "up{} 1", "up{} 0", "up{} 1")
		s.awaitHole("target/node", 2)
		s.expectNothingWaits()
	},
	"a short scrape is a hole, and its samples are set aside": func(s selector) {
		s.send(s.scrape(s.at(0), "", "other 1", "jobs 1")[1:]...)
		s.wait(settling)
		s.awaitHole("target/node", 0)
		s.send(s.scrape(s.at(2), "", "jobs 3")...)
		s.wait(settling)
		s.wait(mendWithin / 2)
		s.send(s.scrape(s.at(3), "", "jobs 3")...)
		s.wait(mendWithin/2 + time.Second)
		s.expect("target/node", "-", "-", "jobs{} 3")
		s.expect("target/node/aside", "jobs{…} 1", "-", "-")
		s.expectNothingWaits()
	},
	"short scrapes are stored once the flag is given": func(s selector) {
		s.send(slices.Concat(s.scrape(s.at(0), "", "other 1", "jobs 1")[1:], s.scrape(s.at(1), "", "other 1", "jobs 2")[1:])...)
		s.wait(time.Minute)
		s.expect("target/node", "-", "-")
		s.trustDelivery()
		s.wait(time.Minute)
		s.expect("target/node", "jobs{} 1", "jobs{} 2")
		s.expectComplete(0, 1)
	},
	"without a count, a known series needs a sample, a marker or its ends_after": func(s selector) {
		s.trustDelivery()
		for slot, lines := range [][]string{{`jobs{a="1"} 1`, `jobs{a="2"} 1`}, {`jobs{a="1"} stale`, `jobs{a="2"} 2`}, {}, {`jobs{a="2"} 4`}, {}, {}, {}} {
			s.send(s.samples(s.at(slot), "", append(lines, "up 1")...)...)
			s.wait(time.Minute)
			s.restart("")
		}
		s.wait(time.Minute)
		s.expect("target/node", `jobs{a="1"} 1; jobs{a="2"} 1`, `jobs{a="2"} 2`, "-", `jobs{a="2"} 4`, "-", "-", "-")
		s.with("jobs,ends_after=70s", "up")
		s.wait(time.Minute)
		s.expect("target/node", `jobs{a="1"} 1; jobs{a="2"} 1`, `jobs{a="2"} 2`, "-", `jobs{a="2"} 4`, "", "", "")
	},
	"a late sample retracts its scrape, and a retry does not": func(s selector) {
		s.trustDelivery()
		for slot := range 3 {
			s.send(s.samples(s.at(slot), "", "jobs 1", `jobs{a="1"} 2`, "up 1")...)
		}
		s.wait(time.Minute)
		s.send(slices.Concat(s.samples(s.at(0), "", "jobs 1"), s.samples(s.at(2), "", `jobs{a="2"} 3`))...)
		s.wait(time.Minute)
		s.expect("target/node/aside", "-", "-", `jobs{a="2",…} 3`)
		s.awaitHole("target/node", 2)
		s.expectComplete(0, 1)
	},
	"a spool that is not the site's first may lack part of its first scrapes": func(s selector) {
		s.trustDelivery()
		s.send(s.samples(s.at(0), "", `jobs{a="1"} 1`)...)
		s.dir = s.t.TempDir()
		s.restart("")
		s.send(s.samples(s.at(0), "", `jobs{a="2"} 1`, "up 1")...)
		s.wait(time.Minute)
		s.awaitHole("target/node", 0)
		s.expect("target/node", "-")
	},
	"nor may a scrape pass for whole that began under other selectors": func(s selector) {
		s.with("up")
		s.trustDelivery()
		s.send(slices.Concat(s.samples(s.at(0), "", "up 1"), s.samples(s.at(1), "", `jobs{a="1"} 1`))...)
		s.with("up", "jobs")
		s.send(slices.Concat(s.samples(s.at(1), "", "jobs 1", "up 1"), s.samples(s.at(2), "", `jobs{a="1"} 2`, "jobs 2", "up 1"))...)
		s.wait(time.Minute)
		s.expect("target/node", "-", "-", `jobs{} 2; jobs{a="1"} 2`)
	},
	"nor one whose requests come from two addresses": func(s selector) {
		s.trustDelivery()
		other := post(s.samples(s.at(0), "", `jobs{a="1"} 1`)...)
		other.RemoteAddr = "192.0.2.2:1234"
		expectReply(s.t, s.handler, other, http.StatusNoContent, "")
		s.send(s.samples(s.at(0), "", "jobs 1", "up 1")...)
		s.wait(time.Minute)
		s.awaitHole("target/node", 0)
		s.expect("target/node", "-")
	},
	"a sender without up has a target for each machine": func(s selector) {
		s.trustDelivery()
		s.send(slices.Concat(s.samples(s.at(0), "", `jobs{a="1"} 1`, "other 1"), s.samples(s.at(1), "", `jobs{a="1"} 2`))...)
		s.wait(time.Minute)
		s.expect("target/node", `jobs{a="1"} 1`, `jobs{a="1"} 2`)
	},
	"twins give each scrape once, and make up for each other": func(s selector) {
		for slot, fails := range []string{"", "a", "b", ""} {
			for _, twin := range []string{"a", "b"} {
				all := s.scrape(s.at(slot), `replica="`+twin+`"`, "other 1", fmt.Sprint("jobs ", slot))
				s.send(all[one(twin == fails):]...)
			}
		}
		s.wait(settling)
		s.wait(longMemory + 2*mendWithin)
		s.expect("target/node", "jobs{} 0", "jobs{} 1", "jobs{} 2", "jobs{} 3")
		s.expectComplete(0, 3)
		if streams := s.terms(s.machine)[0].Streams; len(streams) != 2 {
			s.t.Errorf("got %+v", streams)
		}
	},
	"an exporter's own label stays, also in place of its sender's": func(s selector) {
		s.send(s.scrape(s.at(0), `cluster="x"`, `jobs{replica="1"} 1`, `jobs{replica="2"} 2`, `jobs{cluster="y"} 3`)...)
		s.wait(settling)
		s.expect("target/node", `jobs{cluster="x",replica="1"} 1; jobs{cluster="x",replica="2"} 2; jobs{cluster="y"} 3`)
	},
	"targets that share a job and an instance both count": func(s selector) {
		for slot := range 2 {
			s.send(s.scrape(s.at(slot), `module="a"`, "jobs 1")...)
			s.send(s.scrape(s.at(slot)+5000, `module="b"`, "jobs 2")...)
			s.restart("")
		}
		s.wait(settling)
		s.expect("target/node", "jobs{} 1", "jobs{} 1")
		s.expect("target/node-2", "jobs{} 2", "jobs{} 2")
	},
	"a target whose other labels change begins a term": func(s selector) {
		s.send(s.scrape(s.at(17), `rack="a"`, "jobs 1")...)
		s.Drained()
		s.send(slices.Concat(s.scrape(s.at(18), `rack="b"`, "jobs 2"), s.scrape(s.at(19), `rack="b"`, "jobs 3"))...)
		s.Drained()
		waittest.Eventually(s.t, "a term", func() bool { return len(s.terms(s.machine)) == 2 })
		got := fmt.Sprint(s.stored("target/node", 20)[17:], s.stored("target/node/aside", 20)[17:],
			s.terms(s.machine)[1].Streams["target/node"].Target.Labels["rack"])
		if got != `[jobs{} 1 jobs{} 2 jobs{} 3] [- - -]b` {
			s.t.Errorf("got %s", got)
		}
	},
	"siblings keep their targets when the labels of all change": func(s selector) {
		for slot, targets := range [][]string{{`m="a"`, `m="b"`}, {`m="a"`, `m="b"`}, {}, {`m="b",rack="r"`}, {`m="b",rack="r"`}} {
			for _, target := range targets {
				s.send(s.scrape(s.at(15+slot), target, "jobs 1")...)
				s.Drained()
			}
		}
		waittest.Eventually(s.t, "a term", func() bool { return len(s.terms(s.machine)) > 1 })
		streams := s.terms(s.machine)[1].Streams
		if a, b := streams["target/node"].Target.Labels, streams["target/node-2"].Target.Labels; a["m"] != "a" || b["rack"] != "r" {
			s.t.Errorf("got %v and %v, so the first is certainly absent until its own labels have changed", a, b)
		}
	},
	"a twin that comes back with the old labels is no second target": func(s selector) {
		s.send(s.scrape(s.at(0), `rack="a",replica="1"`, "jobs 0")...)
		s.Drained()
		s.send(slices.Concat(s.scrape(s.at(2), `rack="b",replica="1"`, "jobs 2"), s.scrape(s.at(3), `rack="b",replica="1"`, "jobs 3"))...)
		s.restart("")
		for slot := range 4 {
			s.send(s.scrape(s.at(slot)+1000, `rack="a",replica="2"`, fmt.Sprint("jobs ", slot))...)
		}
		s.expect("target/node", "jobs{} 0", "jobs{} 1", "jobs{} 2", "jobs{} 3")
		s.expect("target/node-2", "-", "-", "-", "-")
	},
	"a recording rule's series is not taken to be absent": func(s selector) {
		for slot := range 4 {
			s.send(slices.Concat(s.scrape(s.at(slot), "", "other 1"), s.samples(s.at(slot)+7000, "", "jobs 5"))...)
			s.wait(30 * time.Second)
		}
		s.awaitHole("target/node/jobs", 0)
		s.wait(longMemory + 2*mendWithin)
		s.expect("target/node/aside", "jobs{…} 5", "jobs{…} 5", "jobs{…} 5", "jobs{…} 5")
		s.expectComplete(0, 3)
	},
	"only selected series without a machine make a tail": func(s selector) {
		nameless := func(line string) prompb.TimeSeries {
			ts := s.samples(s.at(0), "", line)[0]
			ts.Labels = ts.Labels[:1]
			return ts
		}
		s.send(nameless("ALERTS 1"))
		s.wait(time.Minute)
		s.Each(func(machine string, _ *spool.Source) { s.t.Errorf("%s has a source", machine) })
		s.send(nameless("jobs 1"))
		s.wait(time.Minute)
		waittest.Eventually(s.t, "the stand-in", func() bool { return len(s.terms("unnamed@"+s.machine)) == 1 })
	},
	"a selected series that cannot be stored is refused, and its scrape is a hole": func(s selector) {
		long := strings.Repeat("x", 20_000)
		s.with("jobs")
		s.send(s.scrape(s.at(0), "", `other{a="`+long+`"} 1`, "jobs 1")...)
		expectReply(s.t, s.handler, post(s.scrape(s.at(1), "", `jobs{a="`+long+`"} 1`)...), http.StatusBadRequest, "shorten its labels")
		s.send(s.scrape(s.at(2), "", "jobs 3")...)
		s.wait(settling)
		s.expect("target/node", "jobs{} 1", "-", "jobs{} 3")
		s.awaitHole("target/node", 1)
	},
}

func TestScrapes(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	for i, name := range slices.Sorted(maps.Keys(storiesOfScrapes)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			storiesOfScrapes[name](newSelector(t, cluster, fmt.Sprint("m", i), "jobs", "up"))
		})
	}
}
