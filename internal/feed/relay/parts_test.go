package relay

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

// storeParts restarts a relay that has a sum, which from now on stores its parts too.
func (s selector) storeParts() {
	before := s.flags
	s.flags = func(cfg *Config) {
		before(cfg)
		cfg.Series = Parts(cfg.Rules)
	}
	s.restart("sum(jobs)")
}

func (s selector) expectSources(want string) {
	s.t.Helper()
	if err := s.compareSources(want); err != nil {
		s.t.Error(err)
	}
}

func (s selector) compareSources(want string) error {
	var names []string
	s.Each(func(_ string, source *spool.Source) { names = append(names, source.Metric) })
	slices.Sort(names)
	if got := fmt.Sprint(names); got != want {
		return fmt.Errorf("the spool has %s, want %s", got, want)
	}
	return nil
}

func TestThePartsOfASumDeclareNoMoreMachinesThanTheSum(t *testing.T) {
	t.Parallel()
	s := newSelector(t, nodetest.Start(t, 3), "n1")
	s.dir = t.TempDir() // which no earlier relay has used
	s.storeParts()
	s.send(slices.Concat(s.scrape(s.at(0), "", "other 1"), s.samples(s.at(1), "", "up 0"), s.scrape(s.at(2), "", "other 1"))...)
	s.rest()
	s.expectSources("[]")

	for slot, lines := range [][]string{{`jobs{a="1"} 1`}, {}, {`jobs{a="2"} 2`}} {
		s.send(slices.Concat(s.scrape(s.at(3+slot), `job="slurm"`, lines...), s.scrape(s.at(3+slot), "", "other 1"))...)
	}
	s.rest()
	s.expectSources("[load target/slurm]")
	s.expect("target/slurm", "-", "-", "-", `load_parts{a="1"} 1`, "", `load_parts{a="2"} 2`)

	s.send(slices.Concat(s.samples(s.at(6), "", "up 0", countName+" 0"), s.scrape(s.at(7), "", "other 1"))...)
	s.awaitHole("target/node", 6) // as the sum has one
	s.expect("target/node", "-", "-", "-", "-", "-", "-", "-", "")
}

func TestThePartsOfASumBringNoRetiredMachineBack(t *testing.T) {
	t.Parallel()
	s := newSelector(t, nodetest.Start(t, 3), "n1")
	s.restart("sum(jobs)")
	s.send(slices.Concat(s.scrape(s.at(0), `job="slurm"`, "jobs 1"), s.scrape(s.at(1), `job="slurm"`, "jobs 1"))...)
	s.rest()
	s.Drained()
	s.change(client.Machine{Name: "n1", End: s.site.at(4)})

	s.storeParts()
	s.send(slices.Concat(s.scrape(s.at(18), "", "other 1")[1:], s.scrape(s.at(19), "", "other 1"))...) // the restart has cut one
	s.rest()
	s.Drained()
	s.expectSources("[load]")
	if terms := s.terms("n1"); len(terms) != 1 {
		t.Errorf("it has %d terms, and its sum is a tail", len(terms))
	}
}
