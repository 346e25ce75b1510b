package relay

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/internal/base/knowntest"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

// beside sends scrapes of a machine that has the metric, and of this one. Each lacks some of its first samples.
func (s selector) beside(from, to, otherLacks, lacks int, lines ...string) {
	for slot := from; slot < to; slot++ {
		s.send(s.scrape(s.at(slot), `instance="`+s.machine+`-other"`, "go 1", "watts 8")[otherLacks:]...)
		s.send(s.scrape(s.at(slot), "", lines...)[lacks:]...)
		s.pass(interval * time.Millisecond / 2)
	}
}

func (s selector) expectNoStream() {
	s.t.Helper()
	s.Each(func(machine string, source *spool.Source) {
		if machine == s.machine && source.Metric == "load" {
			s.t.Error("the machine has got the stream")
		}
	})
}

var storiesOfOnsets = map[string]func(selector){
	"a machine of which only reports come has the stream of its job": func(s selector) {
		s.beside(0, 4, 0, 1, "watts 8")
		s.awaitUnknown("load", 0)
	},
	"a filter makes no stream due, nor as it is taken away": func(s selector) {
		s.beside(0, 12, 1, 1, "go 1", "other 1")
		s.beside(12, 13, 0, 1, "go 1", "other 1")
		s.beside(13, 17, 0, 0, "go 1", "other 1")
		s.expectNoStream()
	},
	"a filter that spares the machines with the metric makes no stream due": func(s selector) {
		s.beside(0, 12, 0, 1, "zfs 1", "other 1")
		s.expectNoStream()
	},
	"lost first samples show, though their counts are late and the relay is restarted at once": func(s selector) {
		var reports []prompb.TimeSeries
		for slot := range 9 {
			all := s.scrape(s.at(slot), "", "watts 8", "other 1")
			s.send(all[one(slot < 3):2]...)
			reports = append(reports, all[2:]...)
		}
		s.send(reports...)
		s.restart(s.rule)
		s.send(s.scrape(s.at(9), "", "watts 8")...)
		s.pass(2 * time.Minute)
		s.awaitUnknown("load", 0)
	},
	"a first scrape of which the relay has missed a part makes no stream due": func(s selector) {
		s.beside(0, 1, 0, 1, "go 1", "other 1")
		s.beside(1, 12, 0, 0, "go 1", "other 1")
		s.expectNoStream()
	},
	"lost first samples are remembered over a restart, and a retry makes up for none": func(s selector) {
		for range 2 {
			s.send(s.scrape(s.at(0), "", "watts 8", "other 1")[1:]...)
		}
		s.pass(time.Minute)
		s.restart(s.rule)
		s.send(s.scrape(s.at(3), "", "watts 8")...)
		s.pass(2 * time.Minute)
		s.awaitUnknown("load", 0)
	},
}

func TestOpenFirstScrapesWithOnlyAnUpDeclareNoStream(t *testing.T) {
	t.Parallel()
	s := newSelector(t, nodetest.Start(t, 3), "n1")
	s.restart("watts")
	for slot := range 8 {
		s.send(slices.Concat(s.scrape(s.at(slot), `instance="n2"`, "watts 8"), s.samples(s.at(slot), "", "up 1"))...)
		s.pass(interval * time.Millisecond)
	}
	found := errors.New("the machine has no stream")
	s.Each(func(machine string, _ *spool.Source) {
		if machine == s.machine {
			found = nil
		}
	})
	knowntest.Open(t, "has no stream", found)
}

// A machine's first scrapes have only reports. Its metric then goes to a selector, before the relay has declared the stream.
func TestLostFirstSamplesOutlastTheirFlag(t *testing.T) {
	t.Parallel()
	// The flags change in slot 20.
	for name, first := range map[string]int{"lost samples": 18, "a filter of long standing": 18 - int(keepMember.Milliseconds()/interval)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			waittest.InVirtualTime(t, func(t *testing.T) {
				s, isFiltered := newSelectorInMemory(t), first < 18
				send := func(from, to int, lacks int64) {
					for slot := from; slot < to; slot++ {
						s.send(s.scrape(s.at(slot), `instance="other"`, "go 1", "load 8")[lacks*one(isFiltered):]...)
						s.send(s.scrape(s.at(slot), "", "load 8")[lacks:]...)
					}
				}
				s.restart("load")
				send(first, 20, 1)
				s.pass(2 * settling)
				s.Drained()
				s.rule = ""
				s.with("load")
				send(20, 22, 0)
				s.pass(time.Minute)
				time.Sleep(10 * time.Second)
				if s.total("load", first, first).Complete != isFiltered {
					t.Errorf("the first scrape is unknown: %v", isFiltered)
				}
			})
		})
	}
}

func TestOnsets(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	for i, name := range slices.Sorted(maps.Keys(storiesOfOnsets)) {
		for how, selectors := range map[string][]string{"counted": nil, "gathered": {"jobs"}} {
			t.Run(name+", "+how, func(t *testing.T) {
				t.Parallel()
				s := newSelector(t, cluster, fmt.Sprint(how, i), selectors...)
				s.restart("watts")
				storiesOfOnsets[name](s)
			})
		}
	}
}
