package relay

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

// expectTotals checks the total of a metric at the scrape of each slot. NaN is one that is not known.
func (s selector) expectTotals(metric string, want ...float64) {
	s.t.Helper()
	s.Drained()
	got := slices.Repeat([]float64{math.NaN()}, len(want))
	for slot := range got {
		if answer := s.total(metric, slot, slot); len(answer.Series) > 0 && answer.Series[0].Lower[0] == answer.Series[0].Upper[0] {
			got[slot] = answer.Series[0].Lower[0]
		}
	}
	if fmt.Sprint(got) != fmt.Sprint(want) {
		s.t.Errorf("the totals of %s are %v, want %v", metric, got, want)
	}
}

func TestAPlainStreamDoesNotCountTheZeroOfAFailedCollector(t *testing.T) {
	t.Parallel()
	cluster, unknown := nodetest.Start(t, 3), math.NaN()
	for _, order := range []string{"together", "word-first", "value-first", "word-restart", "value-restart"} {
		t.Run(order, func(t *testing.T) {
			t.Parallel()
			s := newSelector(t, cluster, order)
			s.restart("slurm_queue_running")
			for slot, failed := range []int{1, 0, 1, 1, 0, 0} {
				all := s.scrape(s.at(slot), "", fmt.Sprint("slurm_queue_running ", 8-8*failed),
					fmt.Sprint(`slurm_exporter_collect_error{collector="queue"} `, failed), `slurm_exporter_collect_error{collector="gpus"} 1`)
				if order == "together" {
					s.send(all...)
					continue
				}
				first, second := all[:1], all[1:]
				if strings.HasPrefix(order, "word") {
					first, second = second, first
				}
				s.send(first...)
				if s.Drained(); strings.HasSuffix(order, "restart") {
					s.restart("slurm_queue_running")
				}
				s.send(second...)
			}
			s.expectTotals("load", unknown, 8, unknown, unknown, 8, 8)
			q := client.Query{Metric: "load", Match: client.MatchMachines(order), From: s.at(0), To: s.at(5), Then: "min"}
			answer, err := cluster.Client().Query(t.Context(), q)
			if s.must(err); answer.Series[0].Upper[0] != 8 {
				t.Errorf("between the scrapes, the least total is at most %v", answer.Series[0].Upper[0])
			}
		})
	}
}

func TestAnExportersWordOutlastsARestartAndOtherRules(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	for i, ruleBefore := range []string{"slurm_queue_running", "other"} {
		t.Run(ruleBefore, func(t *testing.T) {
			t.Parallel()
			s := newSelector(t, cluster, fmt.Sprint("n", i))
			s.restart(ruleBefore)
			all := s.scrape(s.at(0), "", "slurm_queue_running 0", `slurm_exporter_collect_error{collector="queue"} 1`)
			s.send(all[1:]...)
			s.restart("slurm_queue_running")
			s.send(all[0])
			s.send(s.scrape(s.at(1), "", "slurm_queue_running 8", `slurm_exporter_collect_error{collector="gpus"} 1`)...)
			s.expectTotals("load", math.NaN(), 8)
		})
	}
}

func TestANewSpoolAsksWhetherASilentExporterHadSlurm(t *testing.T) {
	t.Parallel()
	cluster, unknown := nodetest.Start(t, 3), math.NaN()
	for i, c := range []struct {
		metric, alsoSelected string
		isSum                bool
		// silent is the total while the exporter gives nothing, and later the same after it has given the metric again.
		silent, later float64
	}{
		{"slurm_cpus_total", "", false, unknown, unknown},
		{"slurm_queue_running", "", false, unknown, unknown},
		{"slurm_queue_running", "", true, unknown, unknown},
		{"slurm_job_memory_usage", "", false, unknown, 0},
		{"slurm_job_memory_usage", "slurm_cpus_total", false, 0, 0},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			s, stored := newSelector(t, cluster, fmt.Sprint("n", i), strings.Fields(c.metric+" "+c.alsoSelected)...), c.metric
			if c.isSum {
				rules := []Rule{{Name: c.metric, As: "renamed", Sum: true}}
				s.dir, stored = t.TempDir(), "renamed_parts"
				s.also(func(cfg *Config) { cfg.Rules, cfg.Series = rules, Parts(rules) })
			}
			for slot, gives := range []bool{true, false, false, false, true, false} {
				line := map[bool]string{true: c.metric + " 8", false: "go_threads 1"}[gives]
				s.send(s.scrape(s.at(slot), "", line)...)
				s.pass(2 * interval * time.Millisecond)
				s.Drained()
				if slot == 0 {
					s.dir = t.TempDir()
					s.restart(s.rule)
				}
			}
			if !c.isSum {
				s.expectTotals(stored, 8, c.silent, c.silent, c.silent, 8, c.later)
				return
			}
			// The target of parts begins only in slot 4, which is retracted too if the archive's answer comes after it.
			for _, metric := range []string{"renamed", stored} {
				s.expectTotals(metric, 8, unknown, unknown, unknown)
				s.awaitUnknown(metric, 5)
			}
		})
	}
}

func TestAFailedCollectorOfASendersTarget(t *testing.T) {
	t.Parallel()
	cluster, unknown := nodetest.Start(t, 3), math.NaN()
	works := []string{"node_load1 8", `node_scrape_collector_success{collector="loadavg"} 1`, "node_procs_running 3"}
	fails := []string{`node_scrape_collector_success{collector="loadavg"} 0`, "node_procs_running 3"}
	t.Run("is a hole over a restart, and when it is sent again", func(t *testing.T) {
		t.Parallel()
		s := newSelector(t, cluster, "n1", "node_load1", "node_procs_running")
		for range 2 {
			for slot, lines := range [][]string{fails, works, fails, fails, works, works} {
				s.send(s.scrape(s.at(slot), `rack="r"`, lines...)...)
				s.restart("")
			}
			s.expectNothingWaits()
			s.expectTotals("node_load1", 0, 8, unknown, unknown, 8, 8)
			s.expectTotals("node_procs_running", 3, 3, 3, 3, 3, 3)
		}
	})
	t.Run("is a hole though the first scrape is whole only later", func(t *testing.T) {
		t.Parallel()
		s := newSelector(t, cluster, "n2", "node_load1")
		first := s.scrape(s.at(0), "", works...)
		s.send(slices.Concat(first[1:], s.scrape(s.at(1), "", fails...))...)
		s.wait(time.Minute)
		s.send(first[0])
		s.expectNothingWaits()
		s.expectTotals("node_load1", 8, unknown)
	})
	sumOfFileSystems := func(t *testing.T, machine string, filtered int) {
		t.Parallel()
		s := newSelector(t, cluster, machine)
		s.wholeAfter = client.Duration(filtered) * 6 * client.Second
		rule, err := ParseRule("sum(node_filesystem_size_bytes)")
		s.must(err)
		flags := s.flags
		s.flags = func(cfg *Config) {
			flags(cfg)
			cfg.Rules, cfg.Series = []Rule{rule}, Parts([]Rule{rule})
		}
		s.restart("")
		for slot, failed := range []int{0, 0, 1, 0, 0} {
			lines := []string{`node_filesystem_size_bytes{mountpoint="/"} 1`, fmt.Sprint(`node_filesystem_device_error{mountpoint="/home"} `, failed)}
			lines = append(lines, `node_filesystem_size_bytes{mountpoint="/home"} `+[]string{"2", "stale"}[failed])
			all := s.samples(s.at(slot), "", append(lines, "up 1", fmt.Sprint(countName, " ", len(lines)-failed+filtered))...)
			s.send(slices.Concat(all[:1], all[2:])...)
			s.wait(3 * time.Second)
			s.send(all[1])
			s.pass(interval * time.Millisecond)
		}
		s.expectNothingWaits()
		s.expectTotals("node_filesystem_size_bytes", 3, 3, unknown, 3, 3)
		s.expectTotals("node_filesystem_size_bytes_parts", 3, 3, unknown, 3, 3)
	}
	t.Run("leaves a sum unknown that lacks a file system", func(t *testing.T) { sumOfFileSystems(t, "n3", 0) })
	t.Run("does so behind a filter too", func(t *testing.T) { sumOfFileSystems(t, "n4", 1) })
}
