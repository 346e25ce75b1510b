package inventory

import (
	"errors"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
)

// Raft gives each revision one content only while a majority of its voters keep their disks. If
// they do not, or if a copy of the data folders is run on its own, two histories can share a
// revision's number. Nodes compare only numbers, so they would take each other's inventory for their
// own. Each leader therefore puts a random name on the revisions that it makes.

// Branch is the revisions from First up to the next branch, which one leader made in one reign.
type Branch struct {
	First uint64
	ID    uint64
}

// keptBranches is how many branches a snapshot remembers.
const keptBranches = 256

// ErrForked is wrapped by the error about two inventories that have different histories.
var ErrForked = errors.New("the inventory has forked")

// Branch returns the id of the branch that made this revision, or 0 if none has been named yet.
func (s *Snapshot) Branch() uint64 {
	if len(s.branches) == 0 {
		return 0
	}
	return s.branches[len(s.branches)-1].ID
}

// Contradicts reports whether this snapshot's history has another branch at some revision. It
// cannot tell about a later revision, nor about one from before the branches that it remembers.
func (s *Snapshot) Contradicts(revision, branch uint64) bool {
	own, known := s.branchAt(revision)
	return known && own != branch
}

func (s *Snapshot) branchAt(revision uint64) (branch uint64, known bool) {
	if revision > s.Revision {
		return 0, false
	}
	for _, b := range slices.Backward(s.branches) {
		if b.First <= revision {
			return b.ID, true
		}
	}
	return 0, len(s.branches) < keptBranches
}

// Stamp marks a change that follows this snapshot as made on a branch.
func (s *Snapshot) Stamp(c *Change, branch uint64) {
	c.Parent = s.Branch()
	if branch != c.Parent {
		c.Branches = []Branch{{First: c.Revision, ID: branch}}
	}
}

// Leads reports whether next, which a change has made of this snapshot, continues its history.
func (s *Snapshot) Leads(c *Change, next *Snapshot) bool {
	if c.Whole {
		return !next.Contradicts(s.Revision, s.Branch())
	}
	return c.Parent == 0 || c.Parent == s.Branch()
}

func (s *Snapshot) addBranches(added []Branch) {
	if len(added) > 0 {
		all := slices.Concat(s.branches, added)
		s.branches = all[max(0, len(all)-keptBranches):]
	}
}

// LatestBranches returns up to so many of the last branches.
func (s *Snapshot) LatestBranches(n int) []Branch { return s.branches[max(0, len(s.branches)-n):] }

// Parting returns the last revision that this snapshot's history shares with another, of which the revision and the
// latest branches are given. It returns false if the two do not differ, or parted before those branches.
func (s *Snapshot) Parting(revision uint64, branches []Branch) (shared uint64, ok bool) {
	end := min(revision, s.Revision)
	for shared = end; len(branches) > 0; {
		switch b := branches[len(branches)-1]; {
		case shared < b.First:
			branches = branches[:len(branches)-1]
		case s.Contradicts(shared, b.ID):
			shared--
		default:
			return shared, shared < end
		}
	}
	return 0, false
}

// KeepsSeatsOf tells whether a later snapshot of the same history has a node's shards placed as an earlier one does.
func (s *Snapshot) KeepsSeatsOf(earlier *Snapshot, node string) bool {
	holds := func(shard placement.Shard) bool { return shard.SeatOf(node) >= 0 || shard.Former == node }
	return slices.EqualFunc(s.Shards, earlier.Shards, func(now, was placement.Shard) bool {
		return !holds(now) && !holds(was) || now.Seats == was.Seats && now.Former == was.Former && now.Pardons == was.Pardons
	})
}

// AddsSource tells whether a later snapshot of the same history has a source that an earlier one lacks.
func (s *Snapshot) AddsSource(earlier *Snapshot, id model.SourceID) bool {
	has := func(s *Snapshot) (ok bool) {
		if m := s.MachineByID(id.Machine()); m != nil {
			_, ok = m.Source(id.Metric())
		}
		return ok
	}
	return has(s) && !has(earlier)
}
