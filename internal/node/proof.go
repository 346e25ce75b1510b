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
	// lossMemory is how long a failed try counts against a node that loses packets.
	lossMemory = 30 * time.Second
	// lossLingers bridges the moments in which a lossy link happens to look sound.
	lossLingers = 2 * time.Second
)

var errUnproven = errors.New("this node reaches no second replica of any of its shards in time: " +
	"check the network, and whether the other nodes run")

var errLossy = errors.New("this node loses so many packets to all its peers that questions would fail: check its network link")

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
	// lossy tells whether the node loses packets, and failing that it does and has failed a try lately.
	lossy   func() bool
	failing atomic.Bool
}

// err returns nil unless three of the last four tries have failed. Two passes in a row mend that, unless the
// node loses packets: its tries then pass by luck, and the next question might not.
func (p *proof) err() error {
	if bits.OnesCount32(p.failures.Load()&0b1111) >= 3 {
		return errUnproven
	}
	if p.failing.Load() {
		return errLossy
	}
	return nil
}

// run tries the shard that passed last, or after a failure all of them, until ctx ends.
func (p *proof) run(ctx context.Context) {
	passed, lossUntil, lastFailed := -1, time.Time{}, time.Time{}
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
			failures, lastFailed = failures|1, time.Now()
		default: // the replicas themselves say why none serves
			failures = 0
		}
		p.failures.Store(failures)
		if p.lossy() {
			lossUntil = time.Now().Add(lossLingers)
		}
		p.failing.Store(time.Now().Before(lossUntil) && time.Since(lastFailed) < lossMemory)
	}
}

// prove keeps the node's proof current.
func (n *Node) prove(r *replica.Set) error {
	n.proof.barrier, n.proof.lossy = r.Barrier, func() bool {
		n.transport.SayReady(n.awaited() == nil && n.hasReadAhead.Load())
		return n.transport.Lossy()
	}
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
