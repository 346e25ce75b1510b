package view

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/model"
)

// Follower hears of the time in which the facts of some sources change. Whoever keeps what it has worked out from facts
// asks a follower, after the barrier, what no longer holds.
type Follower = store.Follower

// Change is some time in which the facts of a source have changed.
type Change = store.Change

// Follow returns a follower of some sources. It must be stopped.
func Follow(shard Shard, sources []catalog.Source) (*Follower, error) {
	r, err := shard.Read(nil, model.Span{From: model.MaxTime, To: model.MaxTime})
	if err != nil {
		return nil, err
	}
	defer r.Close()
	ids := make([]model.SourceID, len(sources))
	for i := range sources {
		ids[i] = sources[i].StoredAs()
	}
	return r.Follow(ids), nil
}

// Followed tells whether a follower, which may be nil, has heard of all changes to a shard, and whether the shard leaves the
// holes of some time on disk. It fails wherever a read from that time on would be refused.
func Followed(shard Shard, f *Follower, from int64) (followed, sealed bool, _ error) {
	r, err := shard.Read(nil, model.Span{From: from, To: from})
	if err != nil {
		return false, false, err
	}
	defer r.Close()
	return f != nil && r.FollowedBy(f), from < r.SealedTo(), nil
}

// FollowedBy tells whether a follower has heard of all changes up to the reader's snapshot.
func (r *Reader) FollowedBy(f *Follower) bool { return r.store.FollowedBy(f) }

// CountAlike tells whether the same facts count alike for two declarations of a source, wherever their starts and ends have no say.
func CountAlike(a, b *catalog.Source) bool {
	return a.Period == b.Period && a.Hold == b.Hold && a.Interval == b.Interval && a.Admitted() == b.Admitted() &&
		slices.Equal(a.Amendments().Retracted, b.Amendments().Retracted)
}

// EndAlike tells whether two declarations of a source hide the same facts at its end, and cut its last hold alike.
func EndAlike(a, b *catalog.Source) bool {
	return a.End == b.End && a.Resumes == b.Resumes && a.Vouched == b.Vouched
}
