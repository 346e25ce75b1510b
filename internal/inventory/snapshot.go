// Package inventory joins what a cluster knows apart from readings: the catalog of machines, their placement, and tokens.
// It numbers the revisions, and has the records in which they are stored and sent.
//
// The package is pure. A Snapshot never changes; planning yields a Change, and applying it yields
// the next Snapshot, which shares all that the Change left alone. Package keeper orders Changes
// and brings them to every node.
package inventory

import (
	"net/http"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Snapshot is the inventory at one revision. Neither it nor anything reached from it may be
// modified.
type Snapshot struct {
	// Revision counts every change. Equal revisions have equal content on all nodes.
	Revision uint64
	// Ending holds the End facts that may have been saved for retirements that have not taken effect.
	Ending []model.Fact
	catalog.Catalog
	*placement.Cluster

	branches  []Branch
	decisions []Decision
	tokens    []Token
	// counted, if set, keeps what Counted has returned.
	counted *atomic.Pointer[Snapshot]
}

// Empty returns the inventory of a cluster that has not formed.
func Empty() *Snapshot {
	return &Snapshot{Catalog: *catalog.Empty(), Cluster: new(placement.Cluster)}
}

// Counted returns the snapshot with [catalog.Catalog.Counted], on which questions are planned.
func (s *Snapshot) Counted() *Snapshot {
	if s.counted != nil {
		known := s.counted.Load()
		if known != nil && known.Uncounted() == &s.Catalog { // and not that of a copy
			return known
		}
	}
	machines := s.Catalog.Counted()
	if machines == &s.Catalog {
		return s
	}
	counted := *s
	counted.Catalog, counted.counted = *machines, nil
	if s.counted != nil {
		s.counted.Store(&counted)
	}
	return &counted
}

// Cells describes what each cell holds, or returns nil if there are none.
func (s *Snapshot) Cells() []wire.NodeCell { return s.DescribeCells(s.Placed()) }

func conflictf(format string, args ...any) *wire.Error {
	return wire.Errorf(http.StatusConflict, wire.CodeConflict, format, args...)
}
