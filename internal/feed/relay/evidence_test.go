package relay

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/knowntest"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/feed/naming"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// without takes a label off some series.
func without(name string, all ...prompb.TimeSeries) []prompb.TimeSeries {
	for i := range all {
		all[i].Labels = slices.DeleteFunc(all[i].Labels, func(l prompb.Label) bool { return l.Name == name })
	}
	return all
}

// total asks for a metric of the machine, from one scrape to another. It is complete if there is no such source.
func (s selector) total(metric string, from, to int, matchers ...any) *client.Answer {
	s.t.Helper()
	match := fmt.Sprintf("{machine=%q,%s}", s.machine, fmt.Sprint(matchers...))
	archive := s.cluster.Client()
	defer archive.Close()
	answer, err := archive.Query(s.t.Context(), client.Query{Metric: metric, Match: match, From: s.at(from), To: s.at(to) + 1})
	if client.HasCode(err, client.CodeNoMatch) {
		return &client.Answer{Complete: true}
	}
	s.must(err)
	return answer
}

func (s selector) awaitUnknown(metric string, slot int, matchers ...any) {
	s.t.Helper()
	waittest.Eventually(s.t, "a hole in "+metric, func() bool { return !s.total(metric, slot, slot, matchers...).Complete })
}

// expectSums checks the sum in each slot. NaN is none.
func (s selector) expectSums(want ...float64) {
	s.t.Helper()
	s.Drained()
	got := slices.Repeat([]float64{math.NaN()}, len(want))
	if held := feedtest.Held(s.t, s.cluster.Client(), s.machine, "load", s.origin, s.origin+int64(len(want))*interval); held != nil {
		for _, run := range held.Runs {
			for i, t := range run.Times {
				got[(t-s.origin)/interval] = run.Values[i]
			}
		}
	}
	if fmt.Sprint(got) != fmt.Sprint(want) {
		s.t.Errorf("the sums are %v, want %v", got, want)
	}
}

// pass lets some time pass, in steps.
func (s *site) pass(d time.Duration) {
	for range 10 {
		s.wait(d / 10)
	}
}

// lateSeries sends two scrapes without counts. A series begins in the second, and comes only after some trouble.
func (s selector) lateSeries(trouble func(late []prompb.TimeSeries), afterwards ...prompb.TimeSeries) {
	s.rule = "sum(jobs)"
	s.dir = s.t.TempDir()
	s.trustDelivery()
	s.send(s.samples(s.at(0), "", "jobs 3", "up 1")...)
	s.pass(time.Minute)
	s.Drained()
	s.send(s.samples(s.at(1), "", "jobs 3", "up 1")...)
	late := s.samples(s.at(1), "", `jobs{a="1"} 40`)
	trouble(late)
	s.send(late...)
	s.pass(3 * time.Minute)
	if len(afterwards) > 0 {
		s.send(afterwards...)
		s.wait(time.Second)
	}
	s.expect("target/node", "jobs{} 3", `jobs{} 3; jobs{a="1"} 40`)
	s.expectSums(3, 43)
}

func (s *site) sendFrom(address string, series ...prompb.TimeSeries) {
	request := post(series...)
	request.RemoteAddr = address + ":1234"
	expectReply(s.t, s.handler, request, http.StatusNoContent, "")
}

// cramp gives the relay a small spool, half of which is all its room, and the sender a backlog of 100 scrapes.
func (s selector) cramp(limit int64) {
	s.spool.Limit, s.origin, s.ahead = limit, s.origin-80*interval, s.ahead+80*interval*time.Millisecond
	s.with("jobs")
	s.handler.leastRoom = 0
}

var none = math.NaN()

var storiesOfEvidence = map[string]func(selector){
	"a sum that is added within a scrape gets the earlier parts": func(s selector) {
		s.restart("sum(other)")
		all := s.scrape(s.at(0), "", `jobs{a="1"} 100`, `jobs{a="2"} 20`)
		s.send(all[0])
		s.restart("sum(jobs)")
		s.send(all[1:]...)
		s.pass(time.Minute)
		s.expectSums(120)
	},
	"a sum that is widened within a scrape gets the earlier parts, also without counts": func(s selector) {
		s.rule, s.dir = `sum(jobs{a="2"})`, s.t.TempDir()
		s.trustDelivery()
		s.send(s.samples(s.at(0), "", `jobs{a="2"} 20`, "up 1")...)
		s.pass(time.Minute)
		s.send(s.samples(s.at(1), "", `jobs{a="1"} 100`)...)
		s.restart("sum(jobs)")
		s.send(s.samples(s.at(1), "", `jobs{a="2"} 20`, "up 1")...)
		s.pass(time.Minute)
		s.expectSums(20, 120)
	},
	"a first sum takes no scrape of which a part was ignored": func(s selector) {
		s.with("up")
		s.trustDelivery()
		s.send(s.samples(s.at(0), "", `jobs{a="1"} 100`, "up 1")...)
		s.restart("sum(jobs)")
		s.send(slices.Concat(s.samples(s.at(0), "", `jobs{a="2"} 20`), s.samples(s.at(1), "", `jobs{a="1"} 100`, `jobs{a="2"} 20`, "up 1"))...)
		s.pass(time.Minute)
		s.expectSums(none, 120)
	},
	"a new sum takes no scrape of which an exporter was done with": func(s selector) {
		s.send(s.scrape(s.at(0), `job="gpu"`, "jobs 100")...)
		s.restart("sum(jobs)")
		s.send(s.scrape(s.at(0), "", "jobs 20")...)
		s.pass(interval * time.Millisecond)
		s.send(slices.Concat(s.scrape(s.at(1), `job="gpu"`, "jobs 100"), s.scrape(s.at(1), "", "jobs 20"))...)
		s.pass(time.Minute)
		s.expectSums(none, 120)
	},
	"series that are only counted wait as long as the others": func(s selector) {
		s.dir = s.t.TempDir()
		s.restart("sum(jobs)")
		all := s.scrape(s.at(0), "", "other 1", "jobs 8")
		s.send(append(s.scrape(s.at(2), "", "jobs 9"), all[0])...)
		s.pass(50 * time.Minute)
		s.send(all[1:]...)
		s.pass(time.Minute)
		s.expect("target/node", "jobs{} 8", "-", "jobs{} 9")
		s.expectSums(8, none, 9)
	},
	"a target is kept while its scrapes wait, however far another queue is ahead": func(s selector) {
		all := s.scrape(s.at(0)-30*interval, "", "jobs 5", `jobs{a="1"} 3`)
		s.send(append(s.samples(s.at(19), "", "jobs 5"), all[1:]...)...)
		s.restart("")
		s.wait(time.Second)
		s.send(slices.Concat(s.samples(s.at(19), "", "up 1"), all[:1])...)
		s.origin -= 30 * interval
		s.expect("target/node", `jobs{} 5; jobs{a="1"} 3`)
	},
	"a retry in other batches meets no count, also after a restart": func(s selector) {
		s.dir = s.t.TempDir()
		s.restart("sum(jobs)")
		all := s.scrape(s.at(0), "", `jobs{a="1"} 40`, "other 1", "jobs 3")
		s.send(all[1:]...)
		s.restart(s.rule)
		s.send(all[1])
		s.pass(2 * time.Minute)
		s.send(all[0])
		s.pass(time.Minute)
		s.expectSums(43)
	},
	"a sum begins with its machine's first scrape, though all parts of that are lost": func(s selector) {
		s.dir = s.t.TempDir()
		s.restart("sum(jobs)")
		s.send(slices.Concat(s.scrape(s.at(0), "", "jobs 40")[1:], s.scrape(s.at(3), "", "jobs 40"))...)
		s.send(s.scrape(s.at(3), `instance="`+s.machine+`-new"`, "jobs 40")[1:]...)
		s.pass(2 * time.Minute)
		s.awaitUnknown("load", 0)
		s.machine += "-new"
		s.awaitUnknown("load", 3)
	},
	"a plain stream begins with its machine's first scrape, though its sample of that is lost": func(s selector) {
		s.restart("other")
		s.send(slices.Concat(s.scrape(s.at(0), "", "other 40")[1:], s.scrape(s.at(3), "", "other 40"))...)
		s.pass(2 * time.Minute)
		s.awaitUnknown("load", 0)
	},
	"no time settles a scrape while the relay is frozen": func(s selector) {
		s.lateSeries(func([]prompb.TimeSeries) {
			s.handler.clock.looked = s.handler.Now().UnixMilli() // as Run does
			s.wait(20 * time.Second)
			s.pass(5 * time.Second)
			s.handler.clock.looked = 0
		})
	},
	"a queue that is far ahead is held back, and the others get in": func(s selector) {
		s.spool.Limit = 8192
		s.with("jobs")
		s.handler.leastRoom = 0
		s.origin -= 40 * interval
		part := func(slot int) []prompb.TimeSeries { return s.scrape(s.at(slot), "", "jobs 5", `jobs{a="1"} 3`) }
		ahead := 0
		for ; ahead < 40 && s.offer(part(ahead)[0]); ahead++ {
			s.wait(time.Second)
		}
		s.pass(10 * time.Minute)
		expectReply(s.t, s.handler, post(part(ahead)[0]), http.StatusServiceUnavailable, "raise --spool-size")
		for slot := ahead - 1; slot >= 0; slot-- {
			s.send(part(slot)[1:]...)
			s.Drained()
		}
		s.wait(time.Second)
		s.send(part(ahead)...)
		s.expect("target/node", slices.Repeat([]string{`jobs{} 5; jobs{a="1"} 3`}, ahead+1)...)
	},
	"an exporter is still wanted after a restart, though its selected series are late": func(s selector) {
		s.cramp(8192)
		s.send(s.scrape(s.at(0), "", "jobs 8", "other 1")...)
		s.restart("")
		s.handler.leastRoom = 0
		for slot := 1; slot < 7; slot++ {
			s.send(slices.Concat(s.scrape(s.at(slot), "", "jobs 8", "other 1")[1:], s.scrape(s.at(slot), `job="small"`, "other 1"))...)
		}
		for slot := 7; slot < 13; slot++ {
			s.offer(s.scrape(s.at(slot), `job="small"`, "other 1")...)
			s.wait(interval * time.Millisecond)
		}
		for slot := 1; slot < 7; slot++ {
			s.send(s.samples(s.at(slot), "", "jobs 8")...)
		}
		s.expect("target/node", slices.Repeat([]string{"jobs{} 8"}, 7)...)
	},
	"no scrape makes room while a queue is heard that is behind it": func(s selector) {
		s.cramp(8192)
		for slot := 30; slot < 36; slot++ {
			s.send(slices.Concat(s.scrape(s.at(slot), "", "jobs 8", "other 1")[1:], s.scrape(s.at(slot), `job="small"`, "other 1"))...)
		}
		for slot := range 20 {
			s.send(s.scrape(s.at(slot), `job="slow"`, "other 1")...)
			s.wait(20 * time.Second)
			s.Drained()
		}
		for slot := 30; slot < 36; slot++ {
			s.send(s.samples(s.at(slot), "", "jobs 8")...)
		}
		s.origin += 30 * interval
		s.expect("target/node", slices.Repeat([]string{"jobs{} 8"}, 6)...)
	},
	"a scrape waits for a sender that is cut off with its queues out of step": func(s selector) {
		for slot := range 4 {
			s.send(s.scrape(s.at(slot), "", "other 1", "jobs 8")[1:]...)
		}
		s.pass(2 * mendWithin)
		s.send(s.scrape(s.at(4), "", "jobs 8")...)
		s.wait(10 * time.Second)
		for slot := range 4 {
			s.send(s.samples(s.at(slot), "", "other 1")...)
		}
		s.expect("target/node", slices.Repeat([]string{"jobs{} 8"}, 5)...)
	},
	"one short target keeps only its own samples, and holds up no other": func(s selector) {
		s.spool.Limit = 64 << 10
		s.with("jobs")
		s.handler.leastRoom = 0
		var many []string
		for i := range 500 {
			many = append(many, fmt.Sprintf(`other{id="%x"} 1`, hashOf("", fmt.Sprint(i))))
		}
		for slot := range 16 {
			s.send(slices.Concat(s.scrape(s.at(slot), "", "other 1", "jobs 8")[1:], s.scrape(s.at(slot), `job="large"`, many...))...)
			s.pass(interval * time.Millisecond)
		}
		s.restart("")
		for slot := range 16 {
			s.send(s.samples(s.at(slot), "", "other 1")...)
		}
		s.expect("target/node", slices.Repeat([]string{"jobs{} 8"}, 16)...)
	},
	"series of no scrape that nobody wants never fill the room": func(s selector) {
		s.spool.Limit = 8192
		s.with("jobs")
		s.handler.leastRoom = 16 << 10
		for slot := range 19 {
			s.send(s.scrape(s.at(slot), "", "jobs 8")...)
			for late := range int64(5) {
				s.send(s.samples(s.at(slot)+7000+late, "", "rule 1")...)
			}
			s.pass(interval * time.Millisecond)
			s.Drained()
		}
	},
	"a sender's backlog retracts none of the relay's own scrapes": func(s selector) {
		set, _ := selection.ParseAll([]string{"jobs"})
		labels := map[string]string{"job": "node", "instance": s.machine + ":9100"}
		series, _ := scrape.NewSeries("jobs")
		own, _ := scrape.New(scrape.Sample{Series: series, Value: 8})
		s.must(s.Offer(func(tx *spool.Tx) { // as its agent does
			source := tx.SourceBeyondLimit(s.machine, "target/node", interval)
			source.Interval, source.Memo = interval, []byte("{}")
			tx.Define(source, spool.NewTarget(labels, set.Profile(labels)))
			tx.Restart(source, s.at(0))
			for slot := range 4 {
				s.must(tx.TakeScrape(source, s.at(slot), own))
			}
		}))
		s.Drained()
		s.with("jobs")
		for slot := range 6 {
			s.send(s.scrape(s.at(slot)+9000, `env="prod"`, "jobs 9")...)
		}
		s.expect("target/node", "jobs{} 8", "jobs{} 8", "jobs{} 8", "jobs{} 8", `jobs{env="prod"} 9`, `jobs{env="prod"} 9`)
		s.send(s.scrape(s.at(5)+9000, `env="prod"`, "jobs 1")...) // one retraction shows that any before it have arrived
		waittest.Eventually(s.t, "a retraction", func() bool { return len(s.terms(s.machine)[0].Retracted) > 0 })
		s.expectComplete(0, 3)
	},
	"an exporter that is always short, and has nothing selected, holds up no other": func(s selector) {
		s.spool.Limit = 8192
		s.with("jobs")
		s.handler.leastRoom = 16 << 10
		for slot := range 19 {
			all := slices.Concat(s.scrape(s.at(slot), "", "jobs 8"), s.scrape(s.at(slot), `job="own"`, "other 1")[1:])
			for late := range int64(5) {
				all = append(all, s.samples(s.at(slot)-7000+late, `job="own"`, "other 1")...)
			}
			s.send(all...)
			s.wait(time.Second)
			s.Drained()
		}
	},
	"siblings both leave a dropped label off": func(s selector) {
		for i, module := range []string{"a", "b"} {
			all := s.scrape(s.at(0)+int64(i), `env="prod",module="`+module+`"`, "jobs 8")
			without("env", all[:1]...)
			s.send(append(all, s.samples(s.at(1)+int64(i), `env="prod",module="`+module+`"`, "up 1")...)...)
		}
		s.pass(time.Minute)
		s.expect("target/node-2", "jobs{} 8")
		if labels := s.terms(s.machine)[0].Streams["target/node-2"].Target.Labels; labels["env"] != "" {
			s.t.Errorf("the second has %v", labels)
		}
	},
	"a series that lacks a label of a declared target costs no scrape": func(s selector) {
		s.send(s.scrape(s.at(0), `env="prod"`, "jobs 8")...)
		s.Drained()
		all := s.scrape(s.at(1), `env="prod"`, `jobs{a="1"} 9`)
		without("env", all[:1]...)
		s.send(all...)
		s.pass(time.Minute)
		s.restart("")
		s.send(s.scrape(s.at(2), `env="prod"`, "jobs 7")...)
		s.expect("target/node", "jobs{} 8", `jobs{a="1"} 9`, `jobs{env="prod"} 7`)
	},
	"a sibling's report that comes before its up is no sample": func(s selector) {
		s.send(s.scrape(s.at(0), "", `jobs{a="1"} 4`, "jobs 4")[1:]...)
		s.send(s.samples(s.at(0), `module="b"`, "scrape_duration_seconds 1")...)
		s.send(s.scrape(s.at(0), `module="b"`, "jobs 1")...)
		s.send(s.samples(s.at(0), "", `jobs{a="1"} 4`)...)
		s.pass(time.Minute)
		s.expect("target/node", `jobs{} 4; jobs{a="1"} 4`)
		s.expect("target/node-2", "jobs{} 1")
	},
	"a twin's series whose up is late count for no other, and make no tail": func(s selector) {
		s.trustDelivery()
		for slot := range 3 {
			s.send(s.samples(s.at(slot), `replica="a"`, "jobs 8", "up 1")...)
		}
		s.send(slices.Concat(s.samples(s.at(0)+7000, `replica="b"`, `jobs{a="1"} 8`), s.samples(s.at(2), `replica="b"`, "jobs 8"))...)
		s.pass(time.Minute)
		if s.Drained(); strings.Contains(s.stored("target/node", 3)[2], ";") {
			s.t.Error("both count")
		}
		s.expectSources("[target/node target/node/up]")
	},
	"a twin's backlog counts once, though the other has new labels and a new address": func(s selector) {
		s.send(s.scrape(s.at(0), `replica="a"`, "jobs 5")...)
		s.sendFrom("192.0.2.2", s.scrape(s.at(0), `replica="b"`, "jobs 5")...)
		s.sendFrom("192.0.2.3", slices.Concat(s.scrape(s.at(2), `rack="r",replica="b"`, "jobs 5"), s.scrape(s.at(3), `rack="r",replica="b"`, "jobs 5"))...)
		for slot := 1; slot < 4; slot++ {
			s.send(s.scrape(s.at(slot), `replica="a"`, "jobs 5")...)
		}
		s.expect("target/node-2", "-", "-", "-", "-")
	},
	"a pair counts once while it is restarted in turn, with new addresses and labels": func(s selector) {
		s.sendFrom("192.0.2.2", s.scrape(s.at(0), `replica="b"`, "jobs 5")...)
		for slot := 1; slot < 5; slot++ {
			s.send(s.scrape(s.at(slot), `replica="a"`, "jobs 5")...)
			s.sendFrom("192.0.2.3", s.scrape(s.at(slot), `rack="r",replica="b"`, "jobs 5")...)
		}
		s.expect("target/node-2", "-", "-", "-", "-", "-")
	},
	"an exporter that is whole now and then holds up no other": func(s selector) {
		s.cramp(8192)
		for slot, refusals := 0, 0; slot < 70; s.Drained() {
			filtered := s.scrape(s.at(slot), `job="filtered"`, "other 1", "jobs 1")[one(slot%5 > 0):]
			if s.offer(slices.Concat(s.scrape(s.at(slot), "", "jobs 8"), filtered)...) {
				slot++
			} else if refusals++; refusals > 60 { // the first five minutes
				s.t.Fatal("the sender is held back again")
			}
			s.wait(5 * time.Second)
		}
	},
	"a twin without a replica label may move before it follows the other's labels": func(s selector) {
		s.send(s.scrape(s.at(0), "", "jobs 5")...)
		for slot := range 7 {
			s.sendFrom(fmt.Sprint("192.0.2.", 2+slot/3), s.scrape(s.at(slot)+int64(slot/3)*2*interval, "", "jobs 5")...)
			s.send(slices.Concat(s.scrape(s.at(2*slot+1), `rack="r"`, "jobs 5"), s.scrape(s.at(2*slot+2), `rack="r"`, "jobs 5"))...)
		}
		s.expect("target/node-2", slices.Repeat([]string{"-"}, 12)...)
	},
	"a name that feeds nothing joins no two machines": func(s selector) {
		s.flags = func(cfg *Config) { cfg.Names.Alike = naming.Same }
		s.restart("jobs")
		s.send(s.scrape(s.at(0), `job="probe"`, "other 1")...)
		for _, domain := range []string{".a", ".b"} {
			s.send(s.samples(s.at(0), `instance="`+s.machine+domain+`"`, "jobs 4")...)
		}
		s.machine += ".b"
		s.expectSums(4)
	},
	"a pair may differ in a label with a dot": func(s selector) {
		for slot := range 2 {
			s.send(s.scrape(s.at(slot), `"prometheus.replica"="a"`, "jobs 5")...)
			s.sendFrom("192.0.2.2", s.scrape(s.at(slot), `"prometheus.replica"="b"`, "jobs 5")...)
		}
		s.expect("target/node-2", "-", "-")
	},
	"a new sender counts, though it has labels that another has given up": func(s selector) {
		s.send(slices.Concat(s.scrape(s.at(0), "", "jobs 5"), s.scrape(s.at(1), `probe="east"`, "jobs 5"))...)
		for slot := 2; slot < 5; slot++ {
			s.send(s.scrape(s.at(slot), `probe="east"`, "jobs 5")...)
			s.sendFrom("192.0.2.2", s.scrape(s.at(slot), "", "jobs 3")...)
		}
		s.expect("target/node-2", "-", "-", "jobs{} 3", "jobs{} 3", "jobs{} 3")
	},
	"a sender that was away while another began is a target of its own": returnBesideAnother,
	"so is one that had another address before": func(s selector) {
		s.sendFrom("192.0.2.9", s.scrape(s.at(-1), `probe="east"`, "jobs 5")...)
		returnBesideAnother(s)
	},
	"siblings that differ in a label which no target may have both count, also after a restart": func(s selector) {
		for slot, order := range []string{"ab", "ab", "ba"} {
			for _, service := range order {
				s.send(s.scrape(s.at(slot)+int64(service-'a')*interval/2, `"service.name"="`+string(service)+`"`, "jobs 1")...)
			}
			s.wait(settling)
			s.restart("")
		}
		s.expect("target/node", slices.Repeat([]string{`jobs{service.name="a"} 1`}, 3)...)
		s.expect("target/node-2", slices.Repeat([]string{`jobs{service.name="b"} 1`}, 3)...)
	},
	"a label that says whether a database is a replica marks no sender": func(s selector) {
		s.send(s.scrape(s.at(0), `is_replica="true"`, "jobs 1")...)
		if s.Drained(); s.total("jobs", 0, 0, `is_replica!="true"`).Stored != 0 {
			s.t.Error("the label is dropped")
		}
	},
	"one long label costs no other series of a request": func(s selector) {
		expectReply(s.t, s.handler, inVersion2(s.samples(s.at(0), "", `other{a="`+strings.Repeat("x", 70_000)+`"} 1`)[0]), http.StatusNoContent, "")
		s.send(s.scrape(s.at(0), "", "other 1", "jobs 1")[1:]...)
		s.expect("target/node", "jobs{} 1")
	},
	"a target that gets another label in a spool's first seconds strands no counted sum": func(s selector) {
		s.backlog, s.dir = true, s.t.TempDir()
		s.restart("sum(jobs)")
		first := s.at(20) - 10_000
		s.send(s.scrape(first, "", "jobs 8")...)
		s.pass(20 * time.Second)
		s.send(s.scrape(first+interval, `zone="west"`, "jobs 9")...)
		s.pass(time.Minute)
		s.send(s.samples(first+interval, "", "jobs stale", "up stale")...)
		s.pass(2 * time.Minute)
		s.origin += 19 * interval
		s.expectSums(8, 9)
	},
	"two spellings of one machine make one sum": func(s selector) {
		flags := s.flags
		s.flags, s.dir = func(cfg *Config) { flags(cfg); cfg.Names.Alike = naming.Same }, s.t.TempDir()
		short, long := `instance="`+s.machine+`"`, `job="gpu",instance="`+s.machine+`.example.org"`
		for slot := range 2 {
			s.restart("sum(jobs)")
			s.send(slices.Concat(s.scrape(s.at(slot), short, "jobs 4"), s.scrape(s.at(slot), long, "jobs 4"))...)
			s.pass(2 * time.Minute)
			short, long = long, short
		}
		s.expectSums(8, 8)
	},
	"a count does not speak for the series of a sender that is no twin": func(s selector) {
		s.dir = s.t.TempDir()
		s.restart("sum(jobs)")
		for slot := range 3 {
			s.sendFrom("192.0.2.2", s.scrape(s.at(slot), `probe="west"`, "jobs 3")...)
			s.send(s.scrape(s.at(slot)+1000, "", "jobs 5")...)
		}
		s.pass(2 * time.Minute)
		s.expectSums(none, none, none)
	},
	"a series keeps its own value of a label, though no selector names that": func(s selector) {
		s.send(s.scrape(s.at(0), `cluster="prod"`, `jobs{cluster="hpc"} 8`)...)
		s.pass(time.Minute)
		if s.Drained(); s.total("jobs", 0, 0, `cluster="hpc"`).Stored != 1 {
			s.t.Error("the total by that value lacks the series")
		}
	},
	"siblings both leave off the only label that tells them apart": func(s selector) {
		for slot, order := range []string{"ab", "ab", "ba", "ab"} {
			for _, module := range order {
				all := s.scrape(s.at(slot)+int64(module-'a')*5000, `module="`+string(module)+`"`, fmt.Sprint("jobs ", module-'a'))
				without("module", all[:1]...)
				s.send(all...)
			}
			s.pass(time.Minute)
			s.restart("")
		}
		s.expect("target/node", slices.Repeat([]string{"jobs{} 0"}, 4)...)
		s.expect("target/node-2", slices.Repeat([]string{"jobs{} 1"}, 4)...)
		if labels := s.terms(s.machine)[0].Streams["target/node-2"].Target.Labels; labels["module"] != "" {
			s.t.Errorf("the second has %v", labels)
		}
	},
	"short freezes only put the settling off": func(s selector) {
		s.dir = s.t.TempDir()
		s.trustDelivery()
		s.send(slices.Concat(s.samples(s.at(0), "", "jobs 8", "up 1"), s.samples(s.at(1), "", "jobs 8", "up 1"))...)
		s.handler.clock.looked = s.handler.Now().UnixMilli() // as Run does
		for range 4 {
			s.wait(3 * time.Second)
			s.pass(4 * time.Second)
		}
		s.expect("target/node", "jobs{} 8", "jobs{} 8")
	},
	"a series that begins in a spool's first seconds retracts no counted sum": func(s selector) {
		s.backlog, s.dir = true, s.t.TempDir()
		s.restart("sum(jobs)")
		s.send(s.scrape(s.at(20), "", "jobs 8")...)
		s.pass(80 * time.Second)
		s.send(s.scrape(s.at(21), "", "jobs 8", `jobs{a="1"} 1`)...)
		s.pass(time.Minute)
		if strings.Contains(s.metrics(), `outcome="refused"} 1`) {
			s.t.Error("the first sum is retracted")
		}
	},
	"a long label that many series share is refused at once": func(s selector) {
		request := writev2.Request{Symbols: []string{"", nameLabel, "other", "text", strings.Repeat("a", 60_000)}}
		request.Timeseries = slices.Repeat([]writev2.TimeSeries{{LabelsRefs: []uint32{1, 2, 3, 4}, Samples: []writev2.Sample{{Timestamp: s.at(0)}}}}, 2000)
		body, err := request.Marshal()
		s.must(err)
		long := rawRequest(snappy.Encode(nil, body))
		long.Header.Set("Content-Type", "application/x-protobuf;proto="+protoV2)
		expectReply(s.t, s.handler, long, http.StatusRequestEntityTooLarge, "written out")
	},
	"no time settles a scrape while the relay is down": func(s selector) {
		s.lateSeries(func([]prompb.TimeSeries) {
			s.Stop()
			s.ahead += 20 * time.Second
			s.start()
			s.pass(15 * time.Second)
		}, s.samples(s.at(2), "", "up 1")...) // that shows the late series, which came on a new connection, to be no other sender's
	},
	"no time settles a scrape until a sender that pauses for long has tried again": func(s selector) {
		s.lateSeries(func([]prompb.TimeSeries) {
			s.Stop()
			s.ahead += time.Hour
			s.start()
			other := post(s.samples(s.at(1), "", "up 1")...)
			other.Header.Set("User-Agent", "vmagent")
			expectReply(s.t, s.handler, other, http.StatusNoContent, "")
			s.pass(time.Minute)
		})
	},
	"no time settles a scrape while the spool is full": func(s selector) {
		s.spool.Limit = 1024
		s.lateSeries(func(late []prompb.TimeSeries) {
			s.Drained() // or a write that is under way would make room again
			s.link.Down.Store(true)
			for n := 0; s.offer(s.samples(s.at(0), fmt.Sprintf(`instance="%s-%d"`, s.machine, n), "up 1")...); {
				n++
			}
			for range 3 {
				expectReply(s.t, s.handler, post(late...), http.StatusServiceUnavailable, "the spool is full")
				s.pass(5 * time.Second)
			}
			s.link.Down.Store(false)
			s.Drained()
			s.wait(4 * time.Second)
			s.Drained()
		})
	},
	"a series that is only behind has not ended": func(s selector) {
		s.dir = s.t.TempDir()
		s.with("jobs,ends_after=1m")
		s.trustDelivery()
		for slot := range 8 {
			s.send(s.samples(s.at(slot), "", "jobs 3", "up 1")...)
		}
		for slot := range 8 {
			s.send(s.samples(s.at(slot), "", `jobs{a="1"} 40`)...)
			s.pass(4 * time.Second)
		}
		s.pass(time.Minute)
		s.expect("target/node", slices.Repeat([]string{`jobs{} 3; jobs{a="1"} 40`}, 8)...)
	},
	"a first spool allows for a sender's clock that is ahead": func(s selector) {
		s.rule, s.backlog, s.dir = "sum(jobs)", true, s.t.TempDir()
		s.trustDelivery()
		first := s.at(20) + 20_000 // a lost spool has the rest of that scrape
		s.send(s.samples(first, "", "jobs 5", "up 1")...)
		for t := first + interval; t < first+4*interval; t += interval {
			s.pass(interval * time.Millisecond)
			s.send(s.samples(t, "", "jobs 5", `jobs{a="1"} 3`, "up 1")...)
		}
		s.origin += 20 * interval
		s.expectSums(none, 8)
		s.expect("target/node", "-", `jobs{} 5; jobs{a="1"} 3`)
	},
	"a series that lacks a label of its up is of that target": func(s selector) {
		s.dir = s.t.TempDir()
		s.restart("sum(jobs)")
		for slot := range 2 {
			all := s.scrape(s.at(slot), `owner="ops"`, "jobs 8")
			without("owner", all[:1]...)
			s.send(all[:3-slot]...)
			s.pass(time.Minute)
			s.trustDelivery()
		}
		s.pass(2 * time.Minute)
		s.expect("target/node", "jobs{} 8", "jobs{} 8")
		s.expectSums(8, 8)
		s.awaitUnknown("jobs", 5, `owner=""`)
	},
	"a series that may be of two targets keeps both from being whole": func(s selector) {
		s.trustDelivery()
		for slot := range 2 {
			s.send(s.samples(s.at(slot), "", `up{module="a"} 1`, `up{module="b"} 1`, "jobs 8")...)
		}
		s.pass(time.Minute)
		s.expect("target/node", "-", "-")
		s.expect("target/node-2", "-", "-")
		s.awaitUnknown("jobs", 0)
	},
	"a label of up rules no selector out once a series has its own value": func(s selector) {
		s.dir, s.rule = s.t.TempDir(), `sum(jobs{cluster="hpc"})`
		s.with(`jobs{cluster="hpc"}`)
		all := s.scrape(s.at(0), `cluster="prod"`, `jobs{cluster="hpc"} 8`, `jobs{cluster="test"} 1`, "other 1")
		s.send(all[1:]...)
		s.pass(10 * time.Second)
		s.send(all[0])
		s.pass(time.Minute)
		s.restart(s.rule)
		s.send(s.scrape(s.at(1), `cluster="prod"`, "other 1")...)
		s.expect("target/node", `jobs{cluster="hpc"} 8`, "")
		s.expectSums(8)
		s.awaitUnknown("jobs", 5, `cluster="hpc"`)
	},
	"an exporter's series counts, though it is named like a report": func(s selector) {
		s.dir = s.t.TempDir()
		s.restart("sum(jobs)")
		for slot := range 2 {
			all := s.scrape(s.at(slot), "", `scrape_duration_seconds{collector="queue"} 1`, "scrape_errors_total 0", "jobs 8")
			for _, one := range append(s.samples(s.at(slot), "", "scrape_duration_seconds 2"), all...) {
				s.send(one)
			}
			s.restart(s.rule)
		}
		s.pass(time.Minute)
		s.expect("target/node", "jobs{} 8", "jobs{} 8")
		s.expectSums(8, 8)
		s.expectSources("[load target/node target/node/up]")
	},
	"a rule's series is unknown from its first sample on, whatever labels it lacks": func(s selector) {
		s.send(s.samples(s.at(0)+7000, "", "jobs 5")...)
		for slot := range 19 {
			s.send(s.scrape(s.at(slot), `rack="r"`, "other 1")...)
		}
		s.pass(10 * time.Second)
		s.Drained()
		s.awaitUnknown("jobs", 0, `rack=""`)
		s.expectComplete(0, 18)
	},
}

func TestEvidence(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	for i, name := range slices.Sorted(maps.Keys(storiesOfEvidence)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			storiesOfEvidence[name](newSelector(t, cluster, fmt.Sprint("m", i), "jobs", "up"))
		})
	}
}

func TestASeriesKeepsItsLabelsOnADeclaredTarget(t *testing.T) {
	t.Parallel()
	s := newSelector(t, nodetest.Start(t, 3), "n1", "jobs")
	s.send(s.scrape(s.at(0), `env="prod"`, "jobs 8")...)
	all := s.scrape(s.at(1), `env="prod"`, `jobs{a="1"} 9`)
	without("env", all[:1]...)
	s.send(append(all, s.scrape(s.at(2), `env="prod"`, "jobs 8")...)...)
	s.pass(time.Minute)
	s.Drained()
	if got := s.total("jobs", 1, 1, `env=""`); !got.Complete || len(got.Series) == 0 || got.Series[0].Lower[0] != 9 {
		t.Errorf("the total without that label is %+v", got)
	}
}

func TestOpenATargetsOwnReplicaLabelIsLeftOff(t *testing.T) {
	t.Parallel()
	s := newSelector(t, nodetest.Start(t, 3), "n1", "jobs")
	s.send(s.scrape(s.at(0), `replica="1"`, "jobs 8")...)
	var found error
	if s.Drained(); s.total("jobs", 0, 0, `replica!="1"`).Stored != 0 {
		found = errors.New("it counts as if it lacked the label")
	}
	knowntest.Open(t, "lacked the label", found)
}

func TestAStreamOfAnExporterThatIsNotGatheredBeginsWithItsFirstScrape(t *testing.T) {
	t.Parallel()
	s := newSelector(t, nodetest.Start(t, 3), "n1")
	s.restart("jobs")
	s.send(slices.Concat(s.scrape(s.at(0), "", "jobs 40")[1:], s.scrape(s.at(3), "", "jobs 40"))...)
	s.pass(2 * time.Minute)
	s.awaitUnknown("load", 0)
}

func TestAnExporterWhoseScrapesAreNeverWholeHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	s := newSelector(t, nodetest.Start(t, 3), "n1")
	s.cramp(32 << 10)
	const slots = 60
	for slot := range slots {
		s.send(slices.Concat(s.scrape(s.at(slot), "", "jobs 8"), s.scrape(s.at(slot), `job="filtered"`, "other 1", "jobs 1")[1:])...)
		s.wait(interval * time.Millisecond)
		if s.Drained(); slot == 40 {
			s.restart("")
			s.handler.leastRoom = 0
		}
	}
	s.expect("target/node", slices.Repeat([]string{"jobs{} 8"}, slots)...)
	s.trustDelivery()
	s.pass(2 * time.Minute)
	s.Drained()
	counted, kept := s.stored("target/filtered", slots), s.stored("target/filtered/aside", slots)
	for slot := range slots {
		if counted[slot] == "-" && (kept[slot] == "-" || slot > slots-10) {
			t.Errorf("the samples of %d are lost, or did not wait for the flag", slot)
		}
	}
}

func TestOpenASenderInNoOrderOfTimeIsHeldUp(t *testing.T) {
	t.Parallel()
	s := newSelector(t, nodetest.Start(t, 3), "n1")
	s.cramp(8192)
	var found error
	for n := 0; n < 3*20 && found == nil; n++ { // one series after the other
		if !s.offer(s.scrape(s.at(n%20), "", "jobs 8")[n/20]) {
			found = errors.New("the request that is next in its only queue is refused")
		}
		s.wait(time.Second)
	}
	knowntest.Open(t, "is refused", found)
}

func TestOpenAnExporterThatIsNeverWholeHoldsUpItsSenderOnce(t *testing.T) {
	t.Parallel()
	s := newSelector(t, nodetest.Start(t, 3), "n1")
	s.cramp(8192)
	var waited time.Duration
	for slot := range 60 {
		for !s.offer(slices.Concat(s.scrape(s.at(slot), `job="short"`, "other 1", "jobs 1")[1:], s.scrape(s.at(slot), "", "jobs 8"))...) {
			if waited += 5 * time.Second; waited > 2*mendWithin {
				t.Fatal("the sender is held up for good")
			}
			s.wait(5 * time.Second)
		}
		s.Drained()
		s.wait(time.Second)
	}
	var found error
	if waited > longestStall/2 {
		found = fmt.Errorf("its sound scrapes were held up for %v", waited)
	}
	knowntest.Open(t, "were held up", found)
}

// A spool in which nothing has waited lacks the time of its stop, as that of an earlier release does.
func TestOpenScrapesWaitAMinuteBehindVmagentAfterAStart(t *testing.T) {
	t.Parallel()
	s := newSelector(t, nodetest.Start(t, 3), "n1", "jobs")
	s.trustDelivery()
	for slot := range 3 {
		s.send(s.scrape(s.at(slot), "", "jobs 8")...)
	}
	s.pass(2 * time.Minute)
	s.restart("")
	uncounted := post(s.samples(s.at(3), "", "jobs 8", "up 1")...)
	uncounted.Header.Set("User-Agent", "vmagent")
	expectReply(t, s.handler, uncounted, http.StatusNoContent, "")
	s.pass(30 * time.Second)
	var found error
	if s.Drained(); s.stored("target/node", 4)[3] == "-" {
		found = errors.New("the scrape still waits")
	}
	s.pass(3 * time.Minute)
	s.expect("target/node", slices.Repeat([]string{"jobs{} 8"}, 4)...)
	knowntest.Open(t, "still waits", found)
}

func TestSamplesThatWaitForAnAdministratorHoldUpNoOthers(t *testing.T) {
	t.Parallel()
	secured, settings := nodetest.Secured(t)
	settings.URLs = nodetest.Start(t, 3, secured).URLs()
	s := &site{t: t, origin: time.Now().UnixMilli() - 1000*interval}
	admin, err := client.New(settings)
	s.must(err)
	settings.Token, err = admin.CreateToken(t.Context(), client.Token{Name: "ayr", Role: "write", Sites: []string{"ayr"}})
	s.must(err)
	feedtest.ForbidBackdating(t, admin)
	writer, err := client.New(settings)
	s.must(err)
	s.Forwarder = feedtest.Forward(t, spool.Config{Dir: t.TempDir(), Limit: 256}, writer)
	s.handler = New(config(t, s.Spool))
	s.send(s.series(0, strings.Repeat("123", 300)))
	held := func() *client.SourceReadings {
		return feedtest.Held(t, admin, t.Name(), "load", s.origin, s.origin+1010*interval)
	}
	waittest.Eventually(t, "the declaration", func() bool { return held() != nil })
	waittest.Eventually(t, "a live sample to be taken", func() bool { return s.offer(s.series(1002, "1")) })
	waittest.Eventually(t, "and stored", func() bool { return held().Stored == 1 })
	expectReply(t, s.handler, post(s.series(900, "1")), http.StatusServiceUnavailable, "lacuna machines admit")
	var found error
	if !s.offer(s.series(900, "1"), s.series(1003, "1")) {
		found = errors.New("a live sample is refused with one that must wait")
	}
	_, err = admin.Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{
		{Name: t.Name(), Streams: map[string]client.Stream{"load": {History: &s.origin}}},
	}})
	s.must(err)
	waittest.Eventually(t, "all that was acknowledged", func() bool { return held().Stored >= 900 })
	knowntest.Open(t, "is refused", found)
}

func returnBesideAnother(s selector) {
	s.also(func(cfg *Config) { cfg.DistinctLabels = []string{"probe"} })
	east := func(slot int) { s.sendFrom("192.0.2.2", s.scrape(s.at(slot), `probe="east"`, "jobs 5")...) }
	east(0)
	s.send(slices.Concat(s.scrape(s.at(2), `probe="west"`, "jobs 3"), s.scrape(s.at(3), `probe="west"`, "jobs 3"))...)
	for slot := 1; slot < 4; slot++ {
		east(slot)
	}
	s.expect("target/node-2", "-", "-", "jobs{} 5", "jobs{} 5")
}

// Two targets of one job and instance come from one address, and one begins while the other is away.
func TestOpenATargetThatIsAwayPassesForRelabelled(t *testing.T) {
	t.Parallel()
	s := newSelector(t, nodetest.Start(t, 3), "probed", "jobs")
	s.send(s.scrape(s.at(0), `probe="east"`, "jobs 5")...)
	for slot := 2; slot < 6; slot++ {
		s.send(s.scrape(s.at(slot)+9000, `probe="west"`, "jobs 3")...)
	}
	s.Drained()
	meanwhile := s.total("jobs", 3, 4)
	for slot := 1; slot < 6; slot++ {
		s.send(s.scrape(s.at(slot), `probe="east"`, "jobs 5")...)
	}
	s.Drained()
	if after := s.total("jobs", 3, 4); !after.Complete || after.Series[0].Lower[0] != 8 {
		t.Errorf("after the backlog: %+v", after)
	}
	var err error
	if meanwhile.Series[0].Upper[0] < 8 && !s.total("jobs", 1, 2).Complete {
		err = errors.New("the total lacked one target, which now has a hole")
	}
	knowntest.Open(t, "lacked one target", err)
}
