package totals

import (
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
)

// adopt turns the book to a later roster, and forgets the records that this makes untrue. The changes that the follower
// had heard of go to the maker. The book's next catching up reads all limits.
func (b *book) adopt(m *maker, shard view.Shard, next *Roster) error {
	if b.roster != nil && !next.continues(b.roster) {
		b.reset()
	}
	old := b.roster
	b.roster, b.redeclared = next, true
	if old == nil || len(next.sources) > len(old.sources) {
		follower, err := view.Follow(shard, next.sources)
		if err != nil {
			return err
		}
		follower, b.follower = b.follower, follower
		if follower != nil {
			lost := follower.Lost()
			follower.Stop()
			m.changes = follower.Take(m.changes)
			if lost {
				return errUnserved
			}
		}
	}
	for lane := 0; old != nil && lane < len(old.sources); lane++ {
		was, is := &old.sources[lane], &next.sources[lane]
		switch {
		case !old.fit.Has(lane):
		case !next.fit.Has(lane) || !view.CountAlike(was, is):
			b.forget(lane, model.Always)
		case was.Start != is.Start || !view.EndAlike(was, is):
			err := b.forgetEnds(&m.Reader, shard, lane, was, is)
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// forgetEnds forgets the days that a lane's new start or end may alter. Those reach through the hole that either cuts.
func (b *book) forgetEnds(r *view.Reader, shard view.Shard, lane int, was, is *catalog.Source) error {
	kept := b.kept(model.Span{})
	if b.recorded.Empty() {
		return nil
	}
	start, end := max(was.Start, is.Start, kept.From), min(was.End, is.End, kept.To)
	before, after := model.Span{To: start + 1}, model.Span{From: end - 1, To: model.Forever}
	for _, s := range [...]*catalog.Source{was, is} {
		err := r.Open(shard, []catalog.Source{*s}, kept)
		if err != nil {
			return err
		}
		for _, h := range r.Sources[0].Holes(nil, model.Span{From: start, To: start + 1}.Intersect(kept)) {
			if !h.IsTail() {
				before.To = max(before.To, h.To)
			}
		}
		for _, h := range r.Sources[0].Holes(nil, model.Span{From: end - 1, To: end}.Intersect(kept)) {
			after.From = min(after.From, h.From)
		}
		r.Close()
	}
	if was.Start != is.Start {
		b.forget(lane, model.Span{To: before.To + is.Reach()})
	}
	if !view.EndAlike(was, is) {
		b.forget(lane, after)
	}
	return nil
}
