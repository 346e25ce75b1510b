package query

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/peer"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestReplicasAreAskedAgainAfterLostMessages(t *testing.T) {
	c := newCluster(t, 3)
	c.declare(machine("m", "ayr", minute, 0, 9))
	asked := c.nodes[0]
	asked.barrier.Store(nil)
	var losses atomic.Int32
	for _, n := range c.nodes[1:] {
		n.Transport.HandleLent(methodScan, func(ctx context.Context, from string, payload []byte) ([]byte, error) {
			if losses.Add(-1) >= 0 {
				return nil, fmt.Errorf("%w: connection timed out", peer.ErrUnreachable)
			}
			return n.serveScan(ctx, from, payload)
		})
	}
	losses.Store(6)
	if a := asked.answer(t, hours(1), Binary); a.SourceCount != 1 {
		t.Fatalf("%+v", a)
	}

	// Replicas that refuse are asked once.
	var barriers atomic.Int32
	for _, n := range c.nodes[1:] {
		n.setFault(func(context.Context, int) error { barriers.Add(1); return errStarting })
	}
	if _, err := asked.Query(t.Context(), hours(1), JSON); !wire.HasCode(err, wire.CodeUnavailable) || barriers.Load() > 4 {
		t.Errorf("after %d barriers: %v", barriers.Load(), err)
	}
}
