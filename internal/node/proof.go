package node

import (
	"context"
	"errors"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/replica"
)

const (
	// A barrier is tried every proveEvery, and has proveWithin to pass.
	proveEvery  = 250 * time.Millisecond
	proveWithin = 750 * time.Millisecond
)

var errUnproven = errors.New("this node reaches no second replica of any of its shards in time: " +
	"check the network, and whether the other nodes run")

// proof rests a node's readiness on real work. Heartbeats do not show that it can serve: it may reach
// only nodes that share no shard with it, or its link may be full.
//
// One shard is enough. If a shard had lost two replicas and its third said "not ready", a load
// balancer would take away nodes that serve every other shard.
type proof struct {
	barrier func(ctx context.Context, shards []int) []replica.View
	// serving lists the shards that this node serves.
	serving func() []int
	// failures has a bit for each of the last tries, the latest lowest.
	failures atomic.Uint32
}

// err returns nil unless three of the last four tries have failed. Two passes in a row mend that.
func (p *proof) err() error {
	if bits.OnesCount32(p.failures.Load()&0b1111) >= 3 {
		return errUnproven
	}
	return nil
}

// run tries the shard that passed last, or after a failure all of them, until ctx ends.
func (p *proof) run(ctx context.Context) {
	passed := -1
	for sleep.For(ctx, proveEvery) == nil {
		shards := p.serving()
		if slices.Contains(shards, passed) {
			shards = []int{passed}
		}
		limited, cancel := context.WithTimeout(ctx, proveWithin)
		i := slices.IndexFunc(p.barrier(limited, shards), func(v replica.View) bool { return v.Err == nil })
		cancel()
		failures := p.failures.Load() << 1
		switch passed = -1; {
		case i >= 0:
			passed = shards[i]
		case len(shards) > 0:
			failures |= 1
		default: // the replicas themselves say why none serves
			failures = 0
		}
		p.failures.Store(failures)
	}
}

// prove keeps the node's proof current.
func (n *Node) prove(r *replica.Set) error {
	n.proof.barrier = r.Barrier
	n.proof.serving = func() (shards []int) {
		for i := range n.keeper.Current().Shards {
			if r.Serving(i) {
				shards = append(shards, i)
			}
		}
		return shards
	}
	n.proof.run(n.ctx)
	return nil
}
