package keeper

import (
	"context"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/internal/base/marker"
	"github.com/lacuna-archive/lacuna/internal/placement"
)

// proof is what the marker says about the ledger. It is settled before the node catches up.
type proof struct {
	marker atomic.Pointer[marker.Marker]
	// holds says that the ledger has all that it ever had.
	holds bool
	// lacks is the revision that it once had, if it is now behind that.
	lacks uint64
}

// Marker returns the marker of the data folder. It is the real one once Await has returned.
func (k *Keeper) Marker() *marker.Marker {
	if m := k.proof.marker.Load(); m != nil {
		return m
	}
	return marker.Blank()
}

// takeMarker compares the ledger and the Raft state with the marker, as soon as the cluster is known.
func (k *Keeper) takeMarker() {
	s := k.Current()
	if s.ID == "" || k.proof.marker.Load() != nil {
		return
	}
	m := k.openMarker(s.Cluster)
	cell := m.Ledger()
	if k.Durable() < cell.Reach() {
		k.proof.lacks = cell.Reach()
	} else {
		k.ledger.NoteIn(cell)
	}
	// Until that set is on, an earlier program may have run in between, and left the marker behind.
	if k.proof.lacks > 0 || k.wasBehind || s.Features < placement.ToldFeatures {
		m.Doubt()
	}
	k.proof.holds = cell.Current()
	if !k.proof.holds || m.Unbroken().Reach() == 0 {
		m.Unbroken().Note(uint64(max(k.wall().Millis(), k.now())))
	}
	k.group.UseMarker(m.Raft(), k.proofStands)
	k.proof.marker.Store(m)
}

// proofStands tells whether the proofs of the ledger and the Raft state may be used. They would be untrue if the node had
// run on another machine since, which only the replicas can find out from their peers.
func (k *Keeper) proofStands() bool { return k.cfg.ProofStands != nil && k.cfg.ProofStands() }

func (k *Keeper) openMarker(c *placement.Cluster) *marker.Marker {
	if k.cfg.Markers == nil {
		return marker.Blank()
	}
	m, err := marker.Open(k.cfg.Markers, c.ID, k.cfg.Name, len(c.Shards), k.cfg.FS, filepath.Dir(k.cfg.Dir))
	if err != nil {
		k.log.Warn("this node has no marker, so each of its restarts counts as a reboot; see --marker-dir", "error", err)
		return marker.Blank()
	}
	return m
}

// leaveProof lets the next process count as caught up, once what this one has caught up on is saved.
func (k *Keeper) leaveProof() {
	if k.caughtUp.Load() && k.save(k.ctx) == nil {
		k.Marker().Ledger().SetCurrent(true)
	}
}

// awaitWhatItHad keeps a node whose folder is behind the marker out of service, until others have given it all that was
// acknowledged. An old copy needs their word even if it has the latest revision: old copies alone could acknowledge a
// change, which would be lost when the latest folders are put back.
func (k *Keeper) awaitWhatItHad() error {
	old := k.cfg.OldReplicas != nil && k.cfg.OldReplicas()
	if k.proof.lacks == 0 && !old {
		return nil
	}
	k.waitFor("stopped: its data folder is old, and lacks what this node has saved since the machine booted. " +
		"Put its latest folder back, or start the nodes that have the rest. If those are lost for good, restart this node " +
		"once with --trust-disk (or run lacuna node trust there), to go on without what came later")
	enough := func(replies map[string]probeReply) bool {
		return !old && k.Current().Revision >= k.proof.lacks || k.hasAllFromOthers(replies)
	}
	for !k.cfg.TrustDisk && k.ctx.Err() == nil {
		ctx, cancel := context.WithTimeout(k.ctx, helloTimeout)
		_, done := k.canvass(ctx, k.Current().Cluster, func(probeReply) bool { return false }, enough)
		cancel()
		if done {
			break
		}
	}
	k.ledger.NoteIn(k.Marker().Ledger())
	return k.ctx.Err()
}

func (k *Keeper) hasAllFromOthers(replies map[string]probeReply) bool {
	s, self := k.Current(), k.cfg.Name
	knows := func(node string) bool { return node != self && replies[node].CaughtUp }
	// If a shard's third replica is fenced out, the other holder has saved every acknowledged change too.
	isAlone := func(shard placement.Shard) bool {
		return shard.SeatOf(self) >= 0 && slices.ContainsFunc(shard.Holders(), func(node string) bool {
			standing := replies[node].Doubts[shard.ID]
			return knows(node) && standing.Serving && len(standing.Out) > 0 && !slices.Contains(standing.Out, self)
		})
	}
	return s.Quorums(knows) > 0 || slices.ContainsFunc(s.Shards, isAlone)
}
