package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/internal/feed/naming"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

// alsoWith restarts the relay with some more flags.
func (s selector) alsoWith(more func(*Config)) {
	flags := s.flags
	s.flags = func(cfg *Config) { flags(cfg); more(cfg) }
	s.restart(s.rule)
}

func TestAScrapeThatWaitsBringsNoOldIntervalBack(t *testing.T) {
	t.Parallel()
	s := newSelector(t, nodetest.Start(t, 3), "n1", "jobs")
	s.send(slices.Concat(s.scrape(s.at(0), "", "jobs 1"), s.scrape(s.at(1), "", "jobs 1")[1:])...)
	s.alsoWith(func(cfg *Config) { cfg.Interval = 2 * interval })
	s.sendFrom("192.0.2.2", s.scrape(s.at(2), "", "jobs 1")...)
	for range 2 {
		s.pass(5 * time.Minute)
		s.Each(func(_ string, source *spool.Source) {
			if int64(source.Interval) != cadence.Hold(2*interval) {
				t.Errorf("%s has a hold of %v", source.Metric, source.Interval)
			}
		})
		s.expectSources("[target/node]")
		s.restart("")
	}
}

func TestTwoSpellingsOfAMachineInOneJobAreTwoTargets(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	for machine, want := range map[string][2]string{
		"jobs": {"target/node-2", "jobs{} 2"}, "up": {"target/node-2/up", "up{} 1"}, "parts": {"target/node-2", "load_parts{} 2"},
	} {
		s := newSelector(t, cluster, machine, machine)
		if machine == "parts" {
			s.dir = t.TempDir()
			s.storeParts()
		}
		s.alsoWith(func(cfg *Config) { cfg.Names.Alike = naming.Same })
		for slot := range 3 {
			short, long := s.scrape(s.at(slot), "", "jobs 1"), s.scrape(s.at(slot), `instance="`+machine+`.example.org:9200"`, "jobs 2")
			s.send(slices.Concat(short[1:], long[1:])...)
			s.send(short[0], long[0])
			if s.pass(time.Minute); slot == 1 {
				s.restart(s.rule)
			}
		}
		s.expect(want[0], want[1], want[1], want[1])
	}
}
