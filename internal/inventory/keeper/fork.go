package keeper

import "slices"

// A change that was never acknowledged may outlive the voters that committed it, on one node that was away while the
// others gave its revision to another change. Keeping that node out would cost its shards a sound replica.

const toldBranches = 16

// leaveDeadBranch takes a starting node back to the last revision that it shares with a caller that has a leader, if
// what it drops meant nothing to its replicas. A voter's Raft log would bring the same revisions again.
func (k *Keeper) leaveDeadBranch() {
	s := k.Current()
	if slices.Contains(s.Voters, k.cfg.Name) || len(k.group.Voters()) > 0 {
		return
	}
	var shared uint64
	c, forked := k.callers.find(func(c caller) (parts bool) {
		shared, parts = s.Parting(c.Revision, c.Branches)
		return parts && c.Led && c.cluster == s.ID
	})
	if earlier := k.ledger.At(shared); forked && earlier != nil && s.KeepsReadingsOf(earlier) && k.ledger.Rewind(shared) == nil {
		k.log.Warn("dropped changes to the inventory that the voters have lost, and that touched no machine; "+
			"check the retention, the tokens and the members", "from", shared+1, "to", s.Revision, "told_by", c.name)
	}
}
