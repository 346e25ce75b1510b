package ingest

import (
	"context"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// misfiled tells whether a fact of a judged write went to a source that no longer covers its time, or to which
// the sender may no longer write, or which is being reset. This node's inventory is then new enough to resolve the write again.
//
// A change is acknowledged once two replicas of every shard have it, and two replicas have judged each fact.
// So a revision that they report is no older than any change that the write must respect.
func (s *Service) misfiled(ctx context.Context, b *resolvedWrite) (bool, error) {
	var revision uint64
	for i := range b.writes {
		revision = max(revision, b.writes[i].revision)
	}
	if revision <= b.snapshot.Revision {
		return false, nil
	}
	current, err := s.catchUp(ctx, revision)
	if err != nil || current.Version == b.snapshot.Version && current.Resetting() == "" {
		return false, err
	}
	shortened := false
	for _, p := range b.writes {
		for i := range p.facts {
			if !stillCovers(b.snapshot, current, &p.facts[i]) {
				return true, nil
			}
			shortened = shortened || changedUnderShortHold(b.snapshot, current, p.facts[i].Source)
		}
	}
	return shortened && len(s.resolveOn(current, b.write, b.request).undoubted) > 0, nil
}

// changedUnderShortHold tells whether a source may have lost some doubt, as when that is taken back.
func changedUnderShortHold(before, after *inventory.Snapshot, id model.SourceID) bool {
	m := after.MachineByID(id.Machine())
	if m == before.MachineByID(id.Machine()) {
		return false
	}
	source, _ := m.Source(id.Metric())
	return source.HoldShortened()
}

// catchUp returns an inventory that has a revision, or at least all of it that has been acknowledged.
func (s *Service) catchUp(ctx context.Context, revision uint64) (*inventory.Snapshot, error) {
	if s.inventory.Current().Revision < revision {
		if _, err := s.inventory.Refresh(ctx); err != nil && s.inventory.Current().Revision < revision {
			return nil, wire.Unavailablef("this node's inventory is behind, and it cannot catch up (%v): send the request again", err)
		}
	}
	return s.inventory.Current(), nil
}

// stillCovers tells whether a fact that was resolved on one inventory belongs to the same source in a later one.
func stillCovers(before, after *inventory.Snapshot, f *model.Fact) bool {
	was, is := before.MachineByID(f.Source.Machine()), after.MachineByID(f.Source.Machine())
	switch {
	case is == nil, is.Name == after.Resetting():
		return false
	case is == was && is.End == catalog.NoEnd:
		return true
	}
	source, _ := is.Source(f.Source.Metric())
	return f.Time >= source.Start && !liesBeyond(f, source.End) && before.Machine(was.Name).Site == after.Machine(is.Name).Site
}

// liesBeyond tells whether a source that ends at some time cannot have produced a fact.
func liesBeyond(f *model.Fact, end int64) bool {
	last := f.Last()
	return last > end || last == end && f.Kind == model.Run
}
