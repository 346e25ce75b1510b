package keeper

import (
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/internal/inventory/ledger"
)

// carriedBytes is the most records that travel with a probe or its reply. More would hold up the
// barriers that share their lane.
const carriedBytes = 32 << 10

// link is this keeper's dealings with another.
type link struct {
	// unbroken is what the node said at the last exchange; see [inventory.Receipt].
	unbroken  atomic.Uint64
	exchanges sharedCall[probeReply]
	// revision is what the other had at the last exchange, or 0. It only guides what a probe carries.
	revision atomic.Uint64
}

func (k *Keeper) linkTo(node string) *link {
	l, ok := k.links.Load(node)
	if !ok {
		l, _ = k.links.LoadOrStore(node, new(link))
	}
	return l.(*link)
}

// carried returns the records after a revision if they are few, so that an ordinary change crosses in
// the round trip that finds it missing.
func (k *Keeper) carried(revision uint64) []byte {
	if records := k.ledger.Latest(revision, carriedBytes); len(records) > 0 {
		return ledger.AppendRecords(nil, records)
	}
	return nil
}

// learnCarried takes in what came with a probe or its reply, and tells whether there was any. If that
// fails, the revisions still differ, and the pull or push that follows reports why.
func (k *Keeper) learnCarried(cluster string, records []byte) bool {
	return len(records) > 0 && cluster == k.Current().ID && k.learn(records) == nil
}
