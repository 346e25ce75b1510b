package level

import (
	"slices"
	"sort"

	"github.com/lacuna-archive/lacuna/model"
)

// Track is the level of some sources over all the buckets of a share, in pieces of about a day.
type Track interface {
	// end returns when the piece that has a time ends.
	end(t int64) int64
	// addTo adds the sources to a builder whose span lies within one piece.
	addTo(b *builder)
}

// Curves is a track to which the tasks of a scan add. Its zero value has no source.
type Curves struct{ pieces []*curve } // in time order, without overlap

func (t *Curves) pieceAt(at int64) int {
	return sort.Search(len(t.pieces), func(i int) bool { return t.pieces[i].To > at })
}

func (t *Curves) end(at int64) int64     { return t.pieces[t.pieceAt(at)].To }
func (t *Curves) addTo(b *builder)       { b.add(t.pieces[t.pieceAt(b.From)]) }
func (t *Curves) insert(i int, c *curve) { t.pieces = slices.Insert(t.pieces, i, c) }

// add adds the sources of a curve, which it takes over, and returns by how many bytes the track grew.
func (t *Curves) add(c *curve) (grown int64) {
	grown = t.cut(c.From) + t.cut(c.To)
	for at, i := c.From, t.pieceAt(c.From); at < c.To; at, i = t.pieces[i].To, i+1 {
		if i == len(t.pieces) || t.pieces[i].From > at {
			free := model.Span{From: at, To: c.To}
			if i < len(t.pieces) {
				free.To = min(free.To, t.pieces[i].From)
			}
			if free == c.Span {
				t.insert(i, c)
				return grown + c.fitted()
			}
			t.insert(i, newCurve(c.across, free, 0))
		} else {
			grown -= t.pieces[i].bytes()
		}
		t.pieces[i].absorb(c)
		grown += t.pieces[i].fitted()
	}
	c.release()
	return grown
}

// cut splits the piece that a time lies inside.
func (t *Curves) cut(at int64) (grown int64) {
	i := t.pieceAt(at)
	if i == len(t.pieces) || t.pieces[i].From >= at {
		return 0
	}
	whole := t.pieces[i]
	before := newCurve(whole.across, model.Span{From: whole.From, To: at}, 0)
	after := newCurve(whole.across, model.Span{From: at, To: whole.To}, 0)
	before.absorb(whole)
	after.absorb(whole)
	t.pieces[i] = after
	t.insert(i, before)
	grown = before.fitted() + after.fitted() - whole.bytes()
	whole.release()
	return grown
}

func (t *Curves) release() {
	for _, c := range t.pieces {
		c.release()
	}
	t.pieces = nil
}
