package relay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
)

// sendLogin has the job node put the machine in the partition login.
func (s selector) sendLogin(slot int) {
	s.send(s.scrape(s.at(slot)+10_000, `partition="login"`, "load 1")...)
}

// expectByPartition checks the exact total of jobs in each partition at the time of a scrape.
func (s selector) expectByPartition(slot int, want map[string]float64) {
	s.t.Helper()
	s.Drained()
	for partition, jobs := range want {
		got, total := s.total("jobs", slot, slot, fmt.Sprintf("partition=%q", partition)), 0.0
		if len(got.Series) > 0 && got.Stored > 0 {
			total = got.Series[0].Lower[0]
		}
		if !got.Complete || total != jobs {
			s.t.Errorf("in slot %d, %s has %+v, want a complete %v", slot, partition, got.Series, jobs)
		}
	}
}

var storiesOfOwnLabels = map[string]func(selector){
	"series keep their own values, whichever exporter comes first, and after a restart": func(s selector) {
		for slot := range 4 {
			s.send(s.scrape(s.at(slot), `job="slurm"`, `jobs{partition="batch"} 9`, `jobs{partition="gpu"} 1`)...)
			s.sendLogin(slot)
			s.restart("")
		}
		s.expectByPartition(0, map[string]float64{"batch": 9, "gpu": 1, "login": 0})
		s.expectByPartition(2, map[string]float64{"batch": 9, "gpu": 1, "login": 0})
		if terms := s.terms(s.machine); terms[len(terms)-1].Labels["partition"] != "login" {
			s.t.Errorf("the machine has %+v", terms)
		}
	},
	"a series with its own value may begin later": func(s selector) {
		for slot := range 6 {
			s.sendLogin(slot)
			s.send(s.scrape(s.at(slot), `job="slurm"`, []string{"jobs 3", `jobs{partition="batch"} 9`}[slot/3])...)
			s.Drained()
		}
		s.expectByPartition(1, map[string]float64{"batch": 0, "login": 3})
		s.expectByPartition(3, map[string]float64{"batch": 9, "login": 0})
	},
	"a target keeps its own value": func(s selector) {
		for slot := range 3 {
			s.send(slices.Concat(s.scrape(s.at(slot), `partition="login"`, "jobs 1"), s.scrape(s.at(slot), `job="slurm",partition="batch"`, "jobs 9"))...)
		}
		s.expectByPartition(0, map[string]float64{"batch": 9, "login": 1})
	},
	"a target keeps its value when its machine's changes": func(s selector) {
		s.goLive()
		for slot := range 9 {
			s.awaitSlot(slot)
			s.send(s.scrape(s.at(slot)-10_000, fmt.Sprintf("partition=%q", []string{"batch", "login", "login"}[slot/3]), "load 1")...)
			s.send(s.scrape(s.at(slot), `job="slurm",partition="batch"`, "jobs 9")...)
		}
		s.expectByPartition(7, map[string]float64{"batch": 9, "login": 0})
	},
}

func TestAPassedLabelOverrulesNoSeries(t *testing.T) {
	t.Parallel()
	for name, story := range storiesOfOwnLabels {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			waittest.InVirtualTime(t, func(t *testing.T) {
				s := newSelectorInMemory(t, "jobs", "load", "up")
				s.also(func(cfg *Config) { cfg.PassLabels = []string{"partition"} })
				story(s)
			})
		})
	}
}

// newSelectorInMemory is newSelector for virtual time, with a cluster of its own.
func newSelectorInMemory(t *testing.T, specs ...string) selector {
	s := selector{&site{t: t, cluster: nodetest.StartInMemory(t, 3), dir: t.TempDir(), spool: spool.Config{Site: "n1"}}, "n1"}
	s.origin, s.link.Via = model.Floor(time.Now().UnixMilli(), interval)-20*interval, s.cluster.Transport
	s.start()
	s.with(specs...)
	return s
}

// goLive lets the slots begin with the next whole interval, and the relay go by the true clock.
func (s selector) goLive() {
	s.origin = model.Ceil(time.Now().UnixMilli(), interval) + interval
	s.also(func(cfg *Config) { cfg.Now = time.Now })
}

func (s selector) awaitSlot(slot int) { time.Sleep(time.Until(time.UnixMilli(s.at(slot)))) }
