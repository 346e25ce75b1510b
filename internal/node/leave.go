package node

import (
	"errors"
	"time"
)

const (
	// leaveTimeout is how long a node that is told to stop waits for its peers.
	leaveTimeout = 15 * time.Second
	leaveEvery   = 10 * time.Millisecond
)

// ErrAbrupt, as the cause of the end of Run's context, stops the node without waiting for its peers.
var ErrAbrupt = errors.New("the node is to stop at once")

// prepareToStop lets peers that are starting finish, and has absent ones given up at once. Otherwise this
// node's next start would wait for them. It serves meanwhile, though it says that it is not ready.
func (n *Node) prepareToStop() {
	n.stopping.Store(true)
	r := n.replica.Load()
	if r == nil {
		return
	}
	shardsDone, inventoryDone := r.PrepareToStop(), n.keeper.PrepareToStop()
	for began := time.Now(); !shardsDone() || !inventoryDone(); time.Sleep(leaveEvery) {
		if time.Since(began) > leaveTimeout {
			n.log.Warn("stopping although a peer is absent or starting; the next start may have to wait for it",
				"shards_ready", shardsDone(), "inventory_ready", inventoryDone())
			return
		}
	}
	if outcast := r.ResignedFor(); outcast != "" {
		n.keeper.Resign(outcast)
	}
}
