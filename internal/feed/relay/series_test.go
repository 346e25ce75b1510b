package relay

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
)

var a, b, c = label("disk", "a"), label("disk", "b"), label("disk", "c")

// relabelTwins has two senders go from the series a to b and on to a last, one of them a scrape after the other.
func (s *site) relabelTwins(last prompb.Label) {
	labels := []prompb.Label{a, a, a, b, b, b, b, last, last, last, last, last, last, last, last, last}
	for slot := int64(0); slot+1 < int64(len(labels)); slot++ {
		for lag, twin := range []prompb.Label{label("replica", "x"), label("replica", "y")} {
			at := slot + 1 - int64(lag)
			scrape := []prompb.TimeSeries{later(int64(lag)*1000, s.series(slot, "1", labels[at], twin))}
			if at > 0 && labels[at].Value != labels[at-1].Value {
				scrape = append(scrape, later(int64(lag)*1000, s.series(slot, "s", labels[at-1], twin)))
			}
			s.send(scrape...)
		}
		if slot == 8 {
			s.restart("")
		}
		s.wait(interval * time.Millisecond)
	}
	s.expect("111111?11111111?")
	s.expectComplete(3, 5)
}

// outlastContest has one series go on alone for seven scrapes.
func (s *site) outlastContest(from int64, l prompb.Label) {
	for slot := from; slot < from+7; slot++ {
		s.send(s.series(slot, "3", l))
		s.wait(interval * time.Millisecond)
	}
}

var storiesOfSeveralSeries = map[string]func(*site){
	"two series of one scrape are both unknown": func(s *site) {
		s.send(s.series(0, "11", a), s.series(0, "99", b))
		s.awaitDeclaration(s.t.Name())
		s.expect("???")
	},
	"series are never mixed, whichever is ahead": func(s *site) {
		s.send(s.series(0, "111", a))
		s.send(s.series(3, "999", b))
		s.send(s.series(3, "111", a))
		s.send(s.series(0, "999", b))
		s.send(s.series(6, "999", b))
		s.send(s.series(6, "111", a))
		s.expect("111??????")
		s.expectRetracted("xxx")
	},
	"the series that is left takes over, with what it sent meanwhile": func(s *site) {
		s.send(s.series(0, "12", a))
		s.send(s.series(2, "88", a), s.series(2, "99", b))
		for i, c := range "345678" {
			s.send(s.series(int64(4+i), string(c), a))
			s.wait(interval * time.Millisecond)
		}
		s.expect("12??345678?")
	},
	"a sender that was away does not end a contest": func(s *site) {
		s.send(s.series(0, "11", a), s.series(0, "99", b))
		s.ahead = time.Hour
		s.send(s.series(2, "999999999", b))
		s.send(s.series(2, "111111111", a))
		s.awaitDeclaration(s.t.Name())
		s.expect("???????????")
	},
	"labels change, with the stale marker first, last or lost": func(s *site) {
		s.send(s.series(0, "12s", a))
		s.send(s.series(2, "34", b))
		s.send(s.series(4, "56", c))
		s.restart("")
		s.send(s.series(4, "s", b))
		for i, c := range "789123" {
			s.send(s.series(int64(6+i), string(c), a))
			s.wait(interval * time.Millisecond)
		}
		s.expect("123456789123?")
		s.expectComplete(0, 11)
	},
	"labels change, and change back, in a backlog that comes in any order": func(s *site) {
		random := rand.New(rand.NewPCG(3, 4))
		status := []prompb.Label{a, a, b, b, c, c, a, a, c, c}
		for round := range int64(20) {
			var requests []prompb.TimeSeries
			for i, now := range status {
				slot := 10*round + int64(i)
				if before := status[(i+9)%10]; before.Value != now.Value && slot > 0 {
					requests = append(requests, s.series(slot, "s", before))
				}
				requests = append(requests, s.series(slot, "1", now))
			}
			for _, i := range random.Perm(len(requests)) {
				s.send(requests[i])
			}
		}
		s.expect(strings.Repeat("1", 200) + "?")
		s.expectComplete(0, 199)
	},
	"a rival from before the first reading leaves a hole": func(s *site) {
		s.send(s.series(3, "11", a))
		s.Drained()
		s.send(s.series(0, "99999", b))
		s.awaitHole(s.origin + 4000)
		s.expect("???11?")
		s.expectRetracted("   xx")
	},
	"two jobs that scrape at different times are rivals": func(s *site) {
		for i := range int64(4) {
			s.send(s.series(i, "1", a))
			s.send(later(10_000, s.series(i, "9", b)))
		}
		s.expect("1????")
	},
	"either of a pair is enough": func(s *site) {
		for i := range int64(8) {
			if i < 3 || i > 5 {
				s.send(s.series(i, "1", label("replica", "a")))
			}
			if i < 6 {
				s.send(later(11_000, s.series(i, "2", label("replica", "b"))))
			}
		}
		s.expect("11122211?")
		s.expectComplete(0, 7)
	},
	"a pair without a label is told apart by address": func(s *site) {
		for i := range int64(4) {
			s.send(s.series(i, "1"))
			other := post(later(500, s.series(i, "2")))
			other.RemoteAddr = "192.0.2.77:4000"
			expectReply(s.t, s.handler, other, 204, "")
		}
		s.expect("1111?")
		s.expectComplete(0, 3)
	},
	"twins that are relabelled apart, and soon again, lose only the overlaps": func(s *site) {
		s.relabelTwins(c)
	},
	"so it is if the labels change back": func(s *site) {
		s.relabelTwins(a)
	},
	"a rival that comes late voids its part of what lay between two relabellings": func(s *site) {
		s.send(s.series(0, "11s", a), s.series(1, "2", b))
		s.send(s.series(2, "22222s", b))
		s.send(s.series(7, "3", c))
		s.send(s.series(3, "99", label("disk", "d")))
		s.outlastContest(8, c)
		s.expect("1?2??2233333333?")
	},
	"a slow rival that has not ended leaves no time to the other": func(s *site) {
		s.send(s.series(0, "1", a), s.series(0, "9", b))
		s.send(s.series(1, "111", a))
		s.send(s.series(4, "9", b))
		s.send(s.series(4, "1", a))
		s.outlastContest(5, a)
		s.expect("?????3333333?")
	},
	"a selector chooses": func(s *site) {
		s.restart(`node_load1{disk=~"b|x,y"}`)
		s.send(s.series(0, "11", a), s.series(0, "23", b))
		s.expect("23?")
	},
	"a sum waits for all its series": func(s *site) {
		s.restart(`sum(node_load1{disk!="c"})`)
		s.send(s.series(0, "111", a), s.series(0, "999", c))
		s.send(s.series(0, "111", a))
		s.send(s.series(0, "23", b))
		s.wait(settling)
		s.expect("34??")
		s.restart(s.rule)
		s.send(s.series(2, "4s", b), s.series(3, "12", a))
		s.wait(settling)
		s.expect("34512?")
		s.expectComplete(0, 4)
	},
	"a failed scrape excuses no series from a sum": func(s *site) {
		s.restart("sum(node_load1)")
		s.send(s.series(0, "1s1", a), s.series(0, "2s", b))
		s.wait(settling)
		s.expect("3??")
		s.send(s.series(2, "4", b))
		s.wait(settling)
		s.expect("3?5?")
	},
	"a target that is down from the start is a hole": func(s *site) {
		up := func(machine, job, values string) prompb.TimeSeries {
			ts := s.series(0, values, label("job", job))
			ts.Labels[0].Value, ts.Labels[1].Value = "up", machine
			return ts
		}
		s.send(up("never-up", "node", "0"), up("unrelated", "web", "0000"), up("fine", "web", "1111"),
			up("lacks-it", "node", "1000"))
		s.send(s.series(0, "12", label("job", "node")), up("never-up", "node", " 0"), up("all-down", "batch", "000"))
		s.awaitDeclaration("never-up")
		s.awaitDeclaration("all-down")
		feedtest.Expect(s.t, s.cluster.Client(), "never-up", "load", s.origin, interval, "??")
		if s.isDeclared("unrelated") || s.isDeclared("lacks-it") {
			s.t.Error("a target that would not have the metric was declared")
		}
	},
}

func TestParseRule(t *testing.T) {
	for spec, want := range map[string]string{
		"cpu.usage-idle,min=0":            "cpu.usage-idle cpu.usage-idle [] false",
		`free{a="x,}",b!="y"},as=f,max=1`: `free f [a="x,}" b!="y"] false`,
		`sum({__name__="a:b"})`:           "a:b a:b [] true",
		"rate(x[1m])":                     "recording rule",
		"sum by (cpu) (x)":                "by machine",
		"x offset 1m":                     "recording rule",
		`{job="node"}`:                    "names no metric",
		`free{a=x}`:                       "parse error",
		"sum(a),ends_after=0s":            "such as ends_after=5m",
		"a,ends_after=1m":                 "give a sum",
		"a,b":                             "its own --metric",
	} {
		r, err := ParseRule(spec)
		got := fmt.Sprint(r.Name, " ", r.As, " ", r.Matchers, r.Sum)
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, want) {
			t.Errorf("%s: got %s", spec, got)
		}
	}
}

func TestARuleThatMatchesNothingIsLogged(t *testing.T) {
	var log bytes.Buffer
	cfg := config(t, openSpool(t))
	picky, _ := ParseRule(`node_load1{disk="z"},as=other`)
	cfg.Log, cfg.Rules = slog.New(slog.NewTextHandler(&log, nil)), []Rule{{Name: "node_laod1", As: "load"}, picky}
	s := &site{t: t, handler: New(cfg), origin: time.Now().UnixMilli() - 9*interval}
	if s.send(s.series(0, "1")); log.Len() > 0 {
		t.Errorf("one scrape is too soon to say: %s", &log)
	}
	s.send(s.series(1, "23"))
	for _, want := range []string{"metric=node_laod1 nearest=node_load1", "no series of it passes"} {
		if !strings.Contains(log.String(), want) {
			t.Errorf("the log lacks %q: %s", want, &log)
		}
	}
}
