package keeper

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"github.com/lacuna-archive/lacuna/internal/inventory"
)

// A node's disk and --peers name only the members that there once were. Nodes on empty or old disks could therefore
// take each other for the whole cluster. But the present members dial a node that is down five times a second, and
// their greetings name their cluster and revision. So a starting node listens before it believes its own kind.

const (
	listenFirst = time.Second
	// callerPatience is how long a start waits for the later revision of a member that it knows. Beyond that, the
	// rules for catching up find whatever was acknowledged.
	callerPatience = 3 * time.Second
)

// callers is what the nodes that have dialed this one said last.
type callers struct {
	since  time.Time
	latest sync.Map // node → caller
}

type caller struct {
	introduction
	name, cluster string
}

func (c *callers) isListening() bool { return time.Since(c.since) < listenFirst }

func (c *callers) find(matches func(caller) bool) (found caller, ok bool) {
	c.latest.Range(func(_, value any) bool {
		found = value.(caller)
		ok = matches(found)
		return !ok
	})
	return found, ok
}

func (k screen) Called(node, cluster string, text json.RawMessage) {
	c := caller{name: node, cluster: cluster}
	if json.Unmarshal(text, &c.introduction) != nil {
		return
	}
	s := k.Current()
	if s.ID == "" || cluster == "" || cluster == s.ID {
		k.callers.latest.Store(node, c)
	}
	k.noteClaim(s, c)
}

func (k screen) Alternatives(node string, text json.RawMessage) []string {
	var theirs introduction
	_ = json.Unmarshal(text, &theirs) // without one, no address is announced
	return k.Current().Alternatives(k.cfg.self(), node, theirs.Addr)
}

// awaitCallers returns once the members that this node's ledger may not know have had time to call, and the node has
// what they named. A member that has caught up has been through this already, and so ends the wait.
func (k *Keeper) awaitCallers() error {
	for k.ctx.Err() == nil {
		ctx, cancel := context.WithTimeout(k.ctx, helloTimeout)
		_, done := k.canvass(ctx, k.Current().Cluster, func(r probeReply) bool { return r.CaughtUp }, k.hasHeardCallers)
		if cancel(); done {
			return nil
		}
	}
	return k.ctx.Err()
}

func (k *Keeper) hasHeardCallers(replies map[string]probeReply) bool {
	k.leaveDeadBranch()
	for _, r := range replies {
		if r.CaughtUp {
			return true
		}
	}
	if k.callers.isListening() {
		return false
	}
	s := k.Current()
	c, ahead := k.callers.find(func(c caller) bool { return c.cluster == s.ID && c.Revision > s.Revision && k.mustAwait(s, c) })
	if ahead {
		k.waitFor(fmt.Sprintf("it has revision %d of the inventory, and waits for %s to bring revision %d", s.Revision, c.name, c.Revision))
	}
	return !ahead
}

func (k *Keeper) mustAwait(s *inventory.Snapshot, c caller) bool {
	_, member := s.Node(c.name)
	return !member || time.Since(k.callers.since) < listenFirst+callerPatience
}
