package relay

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/prompb"
)

// Each of these set-ups once gave a wrong sum, or lost one. Untold, the relay must leave a hole and name the flag.

// target gives the series of one target, from a slot on. Its labels are pairs of a name and a value.
func (s *site) target(slot int64, parts, ups string, pairs ...string) []prompb.TimeSeries {
	var labels []prompb.Label
	for ; len(pairs) > 0; pairs = pairs[2:] {
		labels = append(labels, label(pairs[0], pairs[1]))
	}
	both := []prompb.TimeSeries{s.series(slot, parts, labels...), s.up(slot, ups, labels...)}
	return slices.DeleteFunc(both, func(ts prompb.TimeSeries) bool { return len(ts.Samples) == 0 })
}

// sendLate sends some series a while after their slots.
func (s *site) sendLate(ms int64, series []prompb.TimeSeries) {
	for i := range series {
		series[i] = later(ms, series[i])
	}
	s.send(series...)
}

// sendGenerations has a sender scrape modules whose labels change, in one slot. A part of 0 is a failure.
func (s *site) sendGenerations(slot, offset int64, now, before int, has, had int, pairs ...string) {
	if slot > 0 && (now != before || had > 0 && has == 0) {
		part, up := strings.Repeat("s", min(had, 1)), strings.Repeat("s", int(one(now != before)))
		s.sendLate(offset, s.target(slot, part, up, append(pairs, "gen", fmt.Sprint(before))...))
	}
	part := strings.Trim(fmt.Sprint(has), "0")
	s.sendLate(offset, s.target(slot, part, fmt.Sprint(min(has, 1)), append(pairs, "gen", fmt.Sprint(now))...))
}

func (s *site) expectBetween(from int64, picture string) {
	s.t.Helper()
	s.rest()
	s.awaitDeclaration(s.t.Name())
	if picture[0] == '?' { // its start may have yet to move back
		s.awaitTail(s.t.Name(), from)
	}
	s.origin += from * interval
	s.expect(picture)
	if !strings.Contains(picture, "?") {
		s.expectComplete(0, int64(len(picture)-1))
	}
	s.origin -= from * interval
}

// expectMended checks that some slots are a hole, and have a value once the log's flag is given.
func (s *site) expectMended(mend func() string, flag string, from int64, n int, value string) {
	s.t.Helper()
	s.expectBetween(from, strings.Repeat("?", n))
	s.follow(mend(), flag)
	s.expectBetween(from, strings.Repeat(value, n))
}

func steadily(value string, n int) string { return strings.Repeat(value, n) }

var storiesOfSetUps = map[string]func(*site){
	"an unrelated exporter of the same job dies": func(s *site) {
		mend := s.listen(sumRule)
		s.send(s.target(0, "555", "111", "job", "node")...)
		s.send(ofJob("node", s.up(0, "111")))
		s.expectBetween(0, "555")
		s.send(append(s.target(3, "5555", "1111", "job", "node"), ofJob("node", s.up(3, "0000")))...)
		s.expectMended(mend, "--metric 'sum(node_load1{instance!=", 3, 4, "5")
	},
	"a dead target is added as another is mended under a new name": func(s *site) {
		mend := s.listen(sumRule)
		s.send(s.target(0, "55555s", "1111100000s", "job", "old")...)
		s.send(append(s.target(10, steadily("5", 20), steadily("1", 20), "job", "new"), s.up(10, steadily("0", 20), label("job", "ipmi")))...)
		s.expectMended(mend, "--metric 'sum(node_load1{job!=`ipmi`})", 10, 20, "5")
	},
	"dead targets are relabelled several times while an exporter is down": func(s *site) {
		mend := s.listen(sumRule)
		generation := func(module string, slot int64) int {
			return int(one(slot >= 12 && module == "c") + one(slot >= 17) + one(slot >= 30))
		}
		part := func(module string, slot int64) int {
			return map[string]int{"a": 5 * int(one(slot < 7 || slot >= 34)), "b": 3}[module]
		}
		for slot := range int64(48) {
			for i, m := range []string{"a", "b", "c", "d"} {
				s.sendGenerations(slot, 0, generation(m, slot), generation(m, slot-1), part(m, slot), part(m, slot-1),
					"module", m, "job", []string{"one", "two", "two", "one"}[i])
			}
		}
		s.expectMended(mend, "--metric 'sum(node_load1{module!=`c`,module!=`d`})", 34, 14, "8")
	},
	"one exporter goes and another is renamed, beside a slow dead job": func(s *site) {
		mend := s.listen(sumRule)
		s.send(s.target(0, "555555s", "111111s", "job", "cpu")...)
		s.send(s.target(0, "333333s", "111111s", "job", "gpu")...)
		s.send(s.target(6, steadily("5", 30), steadily("1", 30), "job", "cores")...)
		s.send(s.up(0, steadily("0   ", 10), label("job", "ipmi")))
		s.expectMended(mend, "--metric 'sum(node_load1{job!=`ipmi`})", 6, 30, "5")
	},
	"an exporter and two dead jobs are relabelled, of which one is slow": func(s *site) {
		mend := s.listen(sumRule)
		s.send(s.up(3, "0   0   0   s", label("job", "smart")), s.up(15, "0   0   0   0   0", label("job", "smart"), label("rack", "1")))
		s.sendLate(4000, s.target(0, "", steadily("0", 15)+"s", "job", "ipmi"))
		s.sendLate(4000, s.target(15, "", steadily("0", 17), "job", "ipmi", "rack", "1"))
		s.sendLate(18000, s.target(0, steadily("5", 15)+"s", steadily("1", 15)+"s", "job", "cpu"))
		s.sendLate(18000, s.target(15, steadily("5", 17), steadily("1", 17), "job", "cpu", "rack", "1"))
		s.origin += 18000
		s.expectMended(mend, "--metric 'sum(node_load1{job!=`ipmi`,job!=`smart`})", 0, 32, "5")
	},
	"a module is down from the start": func(s *site) {
		s.listen(sumRule)
		s.send(append(s.target(0, "555", "111", "module", "a"), s.up(0, "000", moduleB))...)
		s.expectHole("????")
	},
	"a job has never been up": func(s *site) {
		s.listen(sumRule)
		s.send(append(s.target(0, "555", "111", "job", "cpu"), later(20_000, ofJob("gpu", s.up(0, "000"))))...)
		s.expectHole("????")
	},
	"twins reload twice, each at its own time, while an exporter stays down": func(s *site) {
		s.listen(sumRule)
		generation := func(slot int64) int { return int(one(slot >= 8) + one(slot >= 11)) }
		part := func(module string, slot int64) int {
			return map[string]int{"a": 5 * int(one(slot < 3 || slot >= 12)), "b": 3 * int(one(slot < 5))}[module]
		}
		for slot := range int64(24) {
			for i, twin := range []string{"x", "y"} {
				for _, m := range []string{"a", "b", "dead"} {
					seen := slot - 2*int64(i)
					s.sendGenerations(slot, 10_000*int64(i), generation(seen), generation(seen-1), part(m, slot), part(m, slot-1), "module", m, "replica", twin)
				}
			}
		}
		s.expectBetween(3, steadily("?", 22))
		s.restart(`sum(node_load1{module!="dead"})`)
		s.expectBetween(0, "888"+steadily("?", 22))
	},
	"a collector hangs, without a marker or an up": func(s *site) {
		s.listen(sumRule)
		s.send(s.series(0, "333", b))
		for slot := range int64(30) {
			s.send(s.series(slot, "5", a))
			s.wait(interval * time.Millisecond)
		}
		s.expectHole("888" + steadily("?", 28))
	},
	"aligned twins leave up out, beside a third sender": func(s *site) {
		mend := s.listen("")
		s.send(ofJob("other", s.up(0, "1")))
		for slot := range int64(20) {
			s.send(s.series(slot, "8", replicaOf("a")))
			s.send(s.series(slot, "8", replicaOf("b")))
		}
		s.expectMended(mend, "--replica-label replica", 0, 20, "8")
	},
	"federated twins begin with a backlog of one": func(s *site) {
		mend := s.listen("")
		s.send(ofJob("federate", s.up(0, steadily("1", 24))), s.series(0, steadily("8", 24), replicaOf("a")))
		s.send(later(9000, s.series(0, steadily("8", 24), replicaOf("b"))))
		s.expectMended(mend, "--replica-label replica", 0, 24, "8")
	},
	"an exporter has a replica label, and its sender no up": func(s *site) {
		s.listen(sumRule)
		s.sendApart(0)
		s.follow("--replica-label none", "")
		s.expectBetween(0, "8888")
	},
}
