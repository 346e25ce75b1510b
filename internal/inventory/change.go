package inventory

import (
	"cmp"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
)

// Change leads from one snapshot to the next. It holds results, not requests, so applying it
// decides nothing and gives the same snapshot in every version of the program.
type Change struct {
	// Revision is that of the resulting snapshot.
	Revision uint64
	// Whole says that the change starts from nothing, not from the revision before.
	Whole bool
	// Parent is the branch of the revision before, or 0 if that is not known.
	Parent uint64

	catalog.Change
	Ending  []model.Fact       // always replaces the snapshot's
	Cluster *placement.Cluster // nil: unchanged

	Tokens        []Token    // added, or replacing those with the same hash
	DroppedTokens [][32]byte // hashes; they leave before any is added
	Branches      []Branch   // added
	Decisions     []Decision // added
}

// Found returns the first revision of a cluster of at least three founders.
func Found(id string, founders []placement.Node, horizon int64) *Change {
	return FoundInCells(id, founders, horizon, "")
}

// FoundInCells is Found for a cluster that is divided into cells, unless cellLabel is empty.
func FoundInCells(id string, founders []placement.Node, horizon int64, cellLabel string) *Change {
	return &Change{Revision: 1, Whole: true, Change: catalog.Change{Horizon: horizon}, Cluster: placement.Found(id, founders, cellLabel)}
}

// Next returns a change that only raises the revision and ends any intent, for the caller to fill in.
func (s *Snapshot) Next() *Change { return s.With(s.Catalog.Next()) }

// With returns the next revision's change, given that of its catalog. It returns nil for nil.
func (s *Snapshot) With(c *catalog.Change) *Change {
	if c == nil {
		return nil
	}
	return &Change{Revision: s.Revision + 1, Change: *c, Ending: s.Ending}
}

// Whole returns the change that makes this snapshot from nothing.
func (s *Snapshot) Whole() *Change {
	return &Change{
		Revision: s.Revision, Whole: true, Change: *s.Catalog.Whole(), Ending: s.Ending, Cluster: s.Cluster,
		Tokens: s.tokens, Branches: s.branches, Decisions: s.decisions,
	}
}

// Apply returns the snapshot after a change, which must be whole or made for this revision. The
// change must not be modified afterwards.
func (s *Snapshot) Apply(c *Change) *Snapshot {
	if c.Whole {
		s = Empty()
	}
	next := *s
	next.Revision, next.Ending, next.Cluster = c.Revision, c.Ending, cmp.Or(c.Cluster, s.Cluster)
	next.Catalog = *s.Catalog.In(next.Cluster).Apply(&c.Change)
	next.counted = new(atomic.Pointer[Snapshot])
	next.putTokens(c.Tokens, c.DroppedTokens)
	next.addBranches(c.Branches)
	next.addDecisions(c.Decisions)
	return &next
}

// SpreadRegion returns the change of [placement.Cluster.Spread], or nil.
func (s *Snapshot) SpreadRegion(region string, cells int) (*Change, error) {
	spread, err := s.Spread(s.Placed(), region, cells)
	if spread == nil {
		return nil, err
	}
	c := s.Next()
	c.Cluster = spread
	return c, nil
}

// Ends is [catalog.Catalog.EndFacts] for the next revision.
func (s *Snapshot) Ends(changed []*catalog.Machine) []model.Fact {
	return s.EndFacts(changed, s.Revision+1)
}

// SwitchOn returns the change that raises the cluster's features, and migrates what they need.
func (s *Snapshot) SwitchOn(features placement.Features, now int64) *Change {
	c := s.With(s.Catalog.SwitchOn(features, now))
	c.Cluster = s.Clone()
	c.Cluster.Features = features
	return c
}
