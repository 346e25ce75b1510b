package replica

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/peer"
	"github.com/lacuna-archive/lacuna/model"
)

// deafInventory has the revision that it is given, and learns no other.
type deafInventory struct {
	fixedInventory
	revision atomic.Uint64
}

func (d *deafInventory) Durable() uint64 { return 1 + d.revision.Load() }

func TestAWriteReportsAChangeThatOnlyThePeersHave(t *testing.T) {
	c, others := newTrio(t, 1), new(deafInventory)
	for _, i := range []int{1, 2} {
		c.nodes[i].Close()
		c.configs[i].Inventory = others
		c.start(i)
		c.awaitReady(0, 1, 2)
	}
	for _, step := range []struct {
		name     string
		fact     model.Fact
		conflict bool
	}{{"a new fact", run(1, 1, 5), false}, {"one that is saved", run(1, 1, 5), false}, {"a rival", run(1, 1, 6), true}} {
		others.revision.Add(1)
		verdicts, revision := c.nodes[0].Write(t.Context(), peer.Live, []ShardFacts{{0, []model.Fact{step.fact}}})
		if _, conflict := errors.AsType[*model.Conflict](verdicts[0][0]); conflict != step.conflict || !conflict && verdicts[0][0] != nil {
			t.Errorf("%s: %v", step.name, verdicts[0][0])
		}
		if revision != others.Durable() {
			t.Errorf("%s: the revision is %d, not %d", step.name, revision, others.Durable())
		}
	}

	c.nodes[1].Close()
	c.nodes[2].Close()
	if err := c.write(0, run(1, 1, 5))[0]; !errors.Is(err, ErrUnavailable) {
		t.Errorf("a replica that is alone says of a saved fact: %v", err)
	}
}
