package view

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/model"
)

// Reach says which time before its span a question rests on.
type Reach uint8

const (
	// OwnSpan is none, as with over.
	OwnSpan Reach = iota
	// HeldSpan is that from which a reading may still stand, as in a level.
	HeldSpan
	// AnySpan also has the slot before a target's. That is enough for any part of an expression.
	AnySpan
)

// Pending is those of some sources whose holes in a span may yet fill. Holes only shrink, so it forgets each source that has none.
type Pending struct {
	Declared *inventory.Snapshot
	// Sources are of one shard, and in the order of their ids.
	Sources []catalog.Source
	Span    model.Span
	Reach   Reach
}

// Watch hears of changes to pending sources.
type Watch struct {
	// Changed has room for one signal.
	Changed chan struct{}
	stops   []func()
}

// Stop ends all that it watches. It may be used again.
func (w *Watch) Stop() {
	for _, stop := range w.stops {
		stop()
	}
	w.stops = nil
}

// Look watches the first so many sources that are still pending. It returns a checksum of their holes, which is the same on
// every replica with the same facts, or 0 if none is left.
func (p *Pending) Look(shard Shard, most int, w *Watch) (digest uint64, _ error) {
	if len(p.Sources) == 0 {
		return 0, nil
	}
	span := p.Span
	for i := range p.Sources {
		span.From = min(span.From, p.window(&p.Sources[i]).From)
	}
	var r Reader
	if err := r.Open(shard, p.Sources, span); err != nil {
		return 0, err
	}
	defer r.Close()
	var watched []int
	var left []catalog.Source
	next := 0
	for ; next < len(p.Sources) && len(watched) < most; next++ {
		own, err := p.lookAt(&r, next, w)
		if err != nil {
			return 0, err
		}
		if own != 0 {
			digest, watched, left = digest+own, append(watched, next), append(left, p.Sources[next])
		}
	}
	if len(left) < next {
		p.Sources = append(left, p.Sources[next:]...)
	}
	if len(watched) == 0 {
		return 0, nil
	}
	w.stops = append(w.stops, r.store.Watch(watched, w.Changed))
	return digest | 1, nil
}

func (p *Pending) window(s *catalog.Source) model.Span {
	from := p.Span.From
	if p.Reach != OwnSpan {
		from -= s.Reach()
	}
	if p.Reach == AnySpan && s.Target != nil {
		from -= s.Period
	}
	return model.Span{From: max(from, p.Declared.Horizon, 0), To: p.Span.To}
}

// lookAt returns a checksum of the holes of source i, or 0 if none may fill. Those of the term before count while its level rests on them.
func (p *Pending) lookAt(r *Reader, i int, w *Watch) (digest uint64, _ error) {
	s := &p.Sources[i]
	window := p.window(s)
	var room [4]model.Hole
	if holes := r.Sources[i].Holes(room[:0], window); p.mayFill(s, holes, window) {
		digest = digestOf(s, holes, window)
	}
	if p.Reach == OwnSpan {
		return digest, nil
	}
	blind, err := r.Blind(i, s, window, p.Declared)
	if !blind || err != nil {
		return digest, err
	}
	held, earlier, _ := p.Declared.HeldInto(s)
	held.From = max(held.From, p.Declared.Horizon, 0)
	for j := range earlier {
		before := Pending{Declared: p.Declared, Sources: earlier[j : j+1], Span: held}
		own, err := before.Look(r.shard, 1, w)
		if err != nil {
			return 0, err
		}
		digest += own
	}
	return digest, nil
}

func (p *Pending) mayFill(s *catalog.Source, holes []model.Hole, window model.Span) bool {
	if len(holes) == 0 {
		return false
	}
	losses := LossesOf(p.Declared, s)
	return slices.ContainsFunc(holes, func(h model.Hole) bool {
		part := h.Span().Intersect(window)
		return !part.Empty() && losses.GivenUp(part)+losses.Retracted(part) < part.Length()
	})
}

// digestOf changes only with what some holes may hide in a window.
func digestOf(s *catalog.Source, holes []model.Hole, window model.Span) (digest uint64) {
	for _, h := range holes {
		part, counts := h.Span().Intersect(window), h.Counts(s.Period, window)
		b := make([]byte, 0, 48)
		for _, n := range [...]int64{int64(s.ID), part.From, part.To, counts.AtLeast, counts.InGaps, counts.InTail} {
			b = binary.LittleEndian.AppendUint64(b, uint64(n))
		}
		digest += xxh3.Hash(b)
	}
	return digest | 1
}
