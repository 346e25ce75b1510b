package relay

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/goldentest"
	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model"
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
	"an exporter's own replica label makes no pair": func(s *site) {
		s.send(s.series(0, "11", label("replica", "x")), s.series(0, "99", label("replica", "y")))
		s.awaitDeclaration(s.t.Name())
		s.expect("???")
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
	"a sum goes on without a series that has long been silent": func(s *site) {
		s.restart("sum(node_load1)")
		s.send(s.series(0, "2", b))
		for i := range int64(13) {
			s.send(s.series(i, "1", a))
			s.wait(interval * time.Millisecond)
		}
		s.expect("3??????????11?")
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

func TestMachineNames(t *testing.T) {
	for given, want := range map[string]string{
		"n1:9100": "n1", "n1": "n1", "[::1]:9100": "::1", "fe80::1": "fe80::1", ":9100": ":9100", "rack:a": "rack:a",
		"https://shop.example/health": "https://shop.example/health", "http://shop.example:8080": "http://shop.example:8080",
	} {
		if got := machineName(given); got != want {
			t.Errorf("%s: got %s", given, got)
		}
	}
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

func TestMemoFormats(t *testing.T) {
	full := memo{
		stretches: []stretch{{1, 2, 3, 4, 5, 6, 7, true}}, period: 8, newest: 9, newestReplica: 10,
		pace: cadence.Follower{Last: 11, Repeats: 12, Steady: 13},
		choice: choice{
			owner: 14, since: 15, until: 16, contested: true, held: []sample{{17, 18.5, 19, 20, 0, false, nil, 0}}, alone: 21, candidateHeard: 22,
			strays: []sample{{1, 2, 3, 4, 0, false, nil, 0}}, strayArrived: 23, markers: []sample{{5, 6, 7, 8, 0, false, nil, 0}},
		},
		sums: sums{
			members: []member{{
				series: 25, first: 26, last: 27, absences: []model.Span{{From: 28, To: math.MaxInt64}},
				unheard: 29, lateFrom: 42, lateTo: 43,
			}},
			membersHeard: 30, membersChanged: 31, scrapes: []scrape{{32, 33, -34.5, []int64{35}, 36}},
		},
		beats:  beats{[]beat{{37, 38, 39, 40, 44}}, 41, 48, 49},
		losses: losses{[]model.Span{{From: 46, To: 47}}, 45, true},
	}
	second, err := os.ReadFile("testdata/memo-2.golden")
	if got := loadMemo(&spool.Source{Memo: second}); err != nil || !reflect.DeepEqual(got, full) {
		t.Errorf("version 2 reads as %+v, %v", got, err)
	}
	full.ownerTarget, full.founded, full.founders, full.mixed = 50, 51, 52, model.Span{From: 53, To: 54}
	full.pace.Tentative, full.members[0].down = true, model.Span{From: 55, To: 56}
	full.members[0].target, full.members[0].upUntil = 57, 58
	stored := goldentest.Compare(t, "memo", "3", full.bytes())
	if got := loadMemo(&spool.Source{Memo: stored}); !reflect.DeepEqual(got, full) {
		t.Errorf("got %+v", got)
	}
	for n := range stored {
		if got := loadMemo(&spool.Source{Memo: stored[:n]}); !reflect.DeepEqual(got, memo{}) {
			t.Errorf("from %d bytes, got %+v", n, got)
		}
	}

	full.lessons = []lesson{59, -60}
	full.tenures = []tenure{{
		61, 62, 63, 64, 65, 66, model.Span{From: 67, To: 68}, model.Span{From: 69, To: 70}, 71, 72, 73, 74,
		75, [2]struct{ replica, time int64 }{{76, 77}, {78, 79}}, model.Span{},
	}}
	full.early = []unplaced{{80, []uint64{81, math.MaxUint64}}}
	if got := loadMemo(&spool.Source{Memo: goldentest.Compare(t, "learnt-memo", "3", full.bytes())}); !reflect.DeepEqual(got, full) {
		t.Errorf("got %+v", got)
	}

	// Version 1 has the last time, its labels, the last unbroken time, the last contest, and the pace.
	var old []byte
	for _, field := range []int64{94_000, -77, 94_000, 4000, 30_000, 3, 30_001} {
		old = binary.AppendVarint(old, field)
	}
	got := loadMemo(
		&spool.Source{Memo: old, Counter: client.Counter{Period: 15_000, Epoch: 30_000, Seq: 3, Next: 105_000}})
	want := memo{
		stretches: []stretch{
			{first: 30_000, last: 94_000, epoch: 30_000, seq: 3, next: 105_000},
		}, period: 15_000, newest: 94_000,
		pace: cadence.Follower{Last: 30_000, Repeats: 3, Steady: 30_001}, beats: beats{forgotten: 94_000},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
	}
}
