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
// over an address, so founders stop only if most of them are. Any other may have entered the wrong cluster on an empty disk
// while its own was out of reach, and stops alone.

const (
	claimLasts      = 5 * time.Second // a member that is refused is dialed several times a second
	claimCheckEvery = 200 * time.Millisecond
	claimFarewell   = time.Second // for the others to count this node
)

// claim is such a call.
type claim struct {
	at      time.Time
	verdict error
	alone   bool // it stops this node, whatever the others hear
}

func (k *Keeper) noteClaim(s *inventory.Snapshot, c caller) {
	if _, member := s.Node(c.name); member || !c.Led || s.ID == "" || c.cluster == "" {
		return
	}
	const remedy = "back up what has been saved here while %[2]s is stopped or cut off, start them on empty folders, " +
		"and restore that; otherwise correct the --peers of %[2]s"
	_, parted := s.Parting(c.Revision, c.Branches)
	switch {
	case c.cluster != s.ID && k.hasMoved(s):
	case c.cluster != s.ID && !k.Founding():
		k.claim.Store(&claim{at: time.Now(), alone: true, verdict: fmt.Errorf("%w: node %s, of the running cluster %s, takes this "+
			"node for a member, but it has joined the cluster %s. If it belongs there, remove it from %[3]s. Otherwise back up what "+
			"%[4]s has saved, stop its nodes, start this one on an empty folder, and restore that backup",
			peer.ErrOtherCluster, c.name, c.cluster, s.ID)})
	case c.cluster != s.ID:
		k.claim.Store(&claim{at: time.Now(), verdict: fmt.Errorf("%w: node %s, of the running cluster %s, takes most nodes here for "+
			"members, but they founded the cluster %s. If that happened because they lost their disks, "+remedy,
			peer.ErrOtherCluster, c.name, c.cluster, s.ID)})
	case c.cluster == s.ID && parted:
		k.claim.Store(&claim{at: time.Now(), verdict: fmt.Errorf("%w: node %s is running in this cluster, and takes most nodes here for "+
			"members, but they have gone on without knowing it. If that happened because they were put on old disks, "+remedy,
			inventory.ErrForked, c.name)})
	}
}

// hasMoved tells whether this member has changed its address. If another cluster calls it, it has taken over one of theirs.
func (k *Keeper) hasMoved(s *inventory.Snapshot) bool {
	n, member := s.Node(k.cfg.Name)
	return member && (n.Addr != k.cfg.Addr || n.OldAddr != "" || len(n.LeftAddrs) > 0)
}

func (k *Keeper) isClaimed() bool {
	c := k.claim.Load()
	return c != nil && time.Since(c.at) < claimLasts
}

// watchForClaims fails once most members are claimed.
func (k *Keeper) watchForClaims() error {
	for sleep.Poll(k.ctx, claimCheckEvery) == nil {
		if k.isClaimed() && k.claim.Load().alone {
			return k.claim.Load().verdict
		}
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
