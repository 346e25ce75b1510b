package keeper

import (
	"encoding/json"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/model"
)

// A change that was never acknowledged may outlive the voters that committed it, on one node that was away while the
// others gave its revision to another change. Keeping that node out would cost its shards a sound replica.

const toldBranches = 16

func (k screen) Answered(node string, text json.RawMessage) {
	var theirs introduction
	if json.Unmarshal(text, &theirs) == nil {
		k.answers.Store(node, theirs)
	}
}

// leaveDeadBranch takes a starting node back to the last revision that it shares with the cluster, if what it drops
// meant nothing to its replicas. A voter's Raft log would bring the same revisions again.
//
// A copy of the cluster is on another branch too, and may call. So only members that this node has found at their
// addresses count: two holders of a shard, and one that has a leader.
func (k *Keeper) leaveDeadBranch() {
	s := k.Current()
	if slices.Contains(s.Voters, k.cfg.Name) || len(k.group.Voters()) > 0 {
		return
	}
	shared, guide, parted := uint64(0), "", map[string]bool{}
	var clusters introduction
	for _, name := range s.Names() {
		answer, _ := k.answers.Load(name)
		theirs, _ := answer.(introduction)
		revision, parts := s.Parting(theirs.Revision, theirs.Branches)
		if parted[name] = parts; parts && theirs.Led {
			shared, guide, clusters = revision, name, theirs
		}
	}
	if guide == "" || s.Quorums(func(node string) bool { return parted[node] }) == 0 {
		return
	}
	if k.mayDrop(s, shared, &clusters) && k.ledger.Rewind(shared) == nil {
		k.log.Warn("dropped changes to the inventory that the voters have lost, and that were never acknowledged; "+
			"check the machines, the retention, the tokens and the members", "from", shared+1, "to", s.Revision, "told_by", guide)
	}
}

// digestHorizons sums up those of single names. It is 0 if there are none.
func digestHorizons(s *inventory.Snapshot) (sum uint64) {
	for name, horizon := range s.Horizons() {
		sum += xxh3.HashStringSeed(name, uint64(horizon))
	}
	return sum
}

// mayDrop tells whether the replicas cannot have acted on the revisions after one. They would have by saving an End fact
// or a fact of a new source, by taking or leaving a seat, or by deleting days that the cluster keeps.
func (k *Keeper) mayDrop(s *inventory.Snapshot, shared uint64, clusters *introduction) bool {
	earlier := k.ledger.At(shared)
	if earlier == nil || !s.KeepsSeatsOf(earlier, k.cfg.Name) ||
		s.Horizon != earlier.Horizon && (clusters.Horizon == nil || *clusters.Horizon < s.Horizon) ||
		digestHorizons(s) != digestHorizons(earlier) && digestHorizons(s) != clusters.Horizons {
		return false
	}
	for revision := shared + 1; revision <= s.Revision; revision++ {
		if between := k.ledger.At(revision); between == nil || len(between.Ending) > 0 {
			return false
		}
	}
	if s.Version == earlier.Version || k.cfg.HeldSources == nil {
		return true
	}
	held, err := k.cfg.HeldSources()
	return err == nil && !slices.ContainsFunc(held, func(id model.SourceID) bool { return s.AddsSource(earlier, id) })
}
