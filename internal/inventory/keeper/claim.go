package keeper

import (
	"context"
	"fmt"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/peer"
)

// Nodes on empty or old disks may have begun a second archive while the rest of the first was out of reach. They find
// out when a running node that they do not know takes them for members. One node may be called so because it has taken
// over an address, so they stop only if most of them are.

const (
	claimLasts      = 5 * time.Second // a member that is refused is dialed several times a second
	claimCheckEvery = 200 * time.Millisecond
	claimFarewell   = time.Second // for the others to count this node
)

// claim is such a call.
type claim struct {
	at      time.Time
	verdict error
}

func (k *Keeper) noteClaim(s *inventory.Snapshot, c caller) {
	if _, member := s.Node(c.name); member || !c.Led || s.ID == "" || c.cluster == "" {
		return
	}
	const remedy = "back up what has been saved here while %[2]s is stopped or cut off, start them on empty folders, " +
		"and restore that; otherwise correct the --peers of %[2]s"
	_, parted := s.Parting(c.Revision, c.Branches)
	switch {
	case c.cluster != s.ID && k.isWhereItFounded(s):
		k.claim.Store(&claim{time.Now(), fmt.Errorf("%w: node %s, of the running cluster %s, takes most nodes here for "+
			"members, but they founded the cluster %s. If that happened because they lost their disks, "+remedy,
			peer.ErrOtherCluster, c.name, c.cluster, s.ID)})
	case c.cluster == s.ID && parted:
		k.claim.Store(&claim{time.Now(), fmt.Errorf("%w: node %s is running in this cluster, and takes most nodes here for "+
			"members, but they have gone on without knowing it. If that happened because they were put on old disks, "+remedy,
			inventory.ErrForked, c.name)})
	}
}

// isWhereItFounded tells whether this node may be a founder that lost its disk and began a second archive. One that has
// moved is called by another cluster because it has taken over an address.
func (k *Keeper) isWhereItFounded(s *inventory.Snapshot) bool {
	n, _ := s.Node(k.cfg.Name)
	return k.Founding() && n.Addr == k.cfg.Addr && n.OldAddr == "" && len(n.LeftAddrs) == 0
}

func (k *Keeper) isClaimed() bool {
	c := k.claim.Load()
	return c != nil && time.Since(c.at) < claimLasts
}

// watchForClaims fails once most members are claimed.
func (k *Keeper) watchForClaims() error {
	for sleep.For(k.ctx, claimCheckEvery) == nil {
		if k.isClaimed() && k.areMostClaimed() {
			_ = sleep.For(k.ctx, claimFarewell)
			return k.claim.Load().verdict
		}
	}
	return nil
}

func (k *Keeper) areMostClaimed() bool {
	ctx, cancel := context.WithTimeout(k.ctx, helloTimeout)
	defer cancel()
	members, claimed := k.Current().Names(), 0
	for _, h := range callAll[hello](ctx, k, members, peer.Live, methodHello, struct{}{}) {
		if h.Claimed {
			claimed++
		}
	}
	return claimed > len(members)/2
}
