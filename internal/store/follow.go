package store

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/internal/base/sourcemap"
	"github.com/lacuna-archive/lacuna/model"
)

// Follower hears of the time in which the readings or the holes of some sources change. Its memory does not grow with
// the changes. It is safe for concurrent use.
type Follower struct {
	ids []model.SourceID
	// following is nil once the follower has been stopped, or has lost track.
	following atomic.Pointer[Shard]
	changed   atomic.Bool

	mu    sync.Mutex
	spans [][followedSpans]model.Span // of each source; those in use come first
	dirty []int                       // the sources that have any
}

// followedSpans is how many changes of a source are kept apart: live readings, a backlog, and two late ones.
const followedSpans = 4

// Change is some time in which a source, given by its index, has changed.
type Change struct {
	Source int
	model.Span
}

// followers has the followers of each source. The shard's mu guards it.
type followers struct {
	bySource sourcemap.Map[*followed]
	all      []*Follower
}

// followed links a source to a follower, with the index that the follower has for it.
type followed struct {
	*Follower
	index int
	next  *followed
}

// Follow returns a follower of some sources in the reader's shard, which hears of all changes from now on. It outlives
// the reader, and must be stopped.
func (r *Reader) Follow(ids []model.SourceID) *Follower {
	s, f := r.shard, &Follower{ids: ids, spans: make([][followedSpans]model.Span, len(ids))}
	links := make([]followed, len(ids))
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, id := range ids {
		links[i] = followed{f, i, s.followers.bySource.Find(id)}
		s.followers.bySource.Set(id, &links[i])
	}
	s.followers.all = append(s.followers.all, f)
	f.following.Store(s)
	return f
}

// FollowedBy tells whether a follower has heard of every change to the reader's shard. Expiry, thinning and whole files
// from a peer make it lose track.
func (r *Reader) FollowedBy(f *Follower) bool { return f.following.Load() == r.shard }

// SealedTo returns the time before which the shard leaves holes on disk.
func (r *Reader) SealedTo() int64 { return r.shard.sealedTo.Load() }

// Lost tells whether the follower hears of nothing any more.
func (f *Follower) Lost() bool { return f.following.Load() == nil }

// Stop ends the following. The changes so far can still be taken.
func (f *Follower) Stop() {
	s := f.following.Load()
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if f.following.Swap(nil) == nil {
		return
	}
	all := &s.followers
	all.all = slices.DeleteFunc(all.all, func(other *Follower) bool { return other == f })
	for _, id := range f.ids {
		all.remove(id, f)
	}
}

func (all *followers) remove(id model.SourceID, f *Follower) {
	first := all.bySource.Find(id)
	for link := &first; *link != nil; {
		if (*link).Follower == f {
			*link = (*link).next
		} else {
			link = &(*link).next
		}
	}
	if first == nil {
		all.bySource.Delete(id)
	} else {
		all.bySource.Set(id, first)
	}
}

// lose ends all following, since facts have changed in a way that no span tells.
func (all *followers) lose() {
	for _, f := range all.all {
		f.following.Store(nil)
	}
	*all = followers{}
}

// noteChange tells all who wait for a source, or follow it, that its readings or counts have changed in a span.
func (s *Shard) noteChange(id model.SourceID, span model.Span) {
	s.watches.note(id, span)
	if len(s.followers.all) == 0 || span.Empty() {
		return
	}
	for link := s.followers.bySource.Find(id); link != nil; link = link.next {
		link.note(link.index, span)
	}
}

// note keeps a span by itself if it touches no other and there is room. Otherwise it widens the nearest.
func (f *Follower) note(source int, span model.Span) {
	f.mu.Lock()
	defer f.mu.Unlock()
	spans := &f.spans[source]
	if spans[0].Empty() {
		f.dirty = append(f.dirty, source)
		f.changed.Store(true)
	}
	nearest, least := &spans[0], int64(model.Forever)
	for i := 0; i < len(spans) && least > 0; i++ {
		if spans[i].Empty() {
			spans[i] = span
			return
		}
		apart := max(spans[i].From-span.To, span.From-spans[i].To)
		if apart < least {
			nearest, least = &spans[i], apart
		}
	}
	*nearest = model.Span{From: min(nearest.From, span.From), To: max(nearest.To, span.To)}
}

// Changed tells whether there is any change to take.
func (f *Follower) Changed() bool { return f.changed.Load() }

// Peek appends the changes since the last Take. They may overlap, and cover more than has changed.
func (f *Follower) Peek(changes []Change) []Change {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.appendChanges(changes)
}

// Take is Peek, and then forgets the changes.
func (f *Follower) Take(changes []Change) []Change {
	f.mu.Lock()
	defer f.mu.Unlock()
	changes = f.appendChanges(changes)
	for _, source := range f.dirty {
		clear(f.spans[source][:])
	}
	f.dirty = f.dirty[:0]
	f.changed.Store(false)
	return changes
}

func (f *Follower) appendChanges(changes []Change) []Change {
	for _, source := range f.dirty {
		for _, span := range &f.spans[source] {
			if !span.Empty() {
				changes = append(changes, Change{source, span})
			}
		}
	}
	return changes
}
