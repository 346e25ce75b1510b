package keeper

import (
	"context"
	"time"

	"github.com/lacuna-archive/lacuna/internal/peer"
	"github.com/lacuna-archive/lacuna/internal/placement"
)

func (k *Keeper) setPeers(c *placement.Cluster) {
	if c.ID == "" {
		k.peers.SetPeers(k.cfg.Peers)
	} else {
		k.peers.SetPeers(c.Addresses(k.cfg.self(), k.cfg.Peers))
	}
}

// relocate is a leader's first change if no member is where the inventory has it. The whole cluster
// has then moved, or this is a copy of it. Forgetting the old addresses before any new one is
// recorded keeps a copy from ever dialing the original, also a node that its --peers leaves out.
func (l *leader) relocate() error {
	c, self := l.Current().Cluster, l.cfg.self()
	if c.Records(self) {
		return nil
	}
	for name, addr := range l.cfg.Peers {
		if c.Records(placement.Node{Name: name, Addr: addr}) {
			return nil
		}
	}
	// --peers may name proxies, so the members themselves say where they are.
	ctx, cancel := context.WithTimeout(l.lasting, helloTimeout)
	defer cancel()
	for _, h := range callAll[hello](ctx, l.Keeper, c.Names(), peer.Live, methodHello, struct{}{}) {
		if c.Records(h.Node) {
			return nil
		}
	}
	l.log.Warn("every node has a new address; forgetting the old ones, so a member that stayed needs the new --peers")
	_, err := l.editCluster(func(c *placement.Cluster) (*placement.Cluster, error) { return c.Relocate(self), nil })
	return err
}

// stayRegistered gives this node's address, zone and kind of key again whenever the inventory has others, or none.
func (k *Keeper) stayRegistered() error {
	for tick := time.Tick(keyEvery); k.ctx.Err() == nil; {
		s, changed := k.ledger.Watch()
		if n, member := s.Node(k.cfg.Name); member && (n.Addr != k.cfg.Addr || n.Zone != k.cfg.Zone || n.Key != s.KeyToRecord(k.key())) {
			if err := k.register(); err != nil {
				return err
			}
		}
		select {
		case <-changed:
		case <-tick:
		case <-k.ctx.Done():
		}
	}
	return nil
}
