package view

import (
	"slices"
	"sync"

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
	// AnySpan also has the slot before a target's, which gives its level in an expression until the next scrape.
	AnySpan
)

// Pending is the holes of some sources in a span, for whose readings a question waits.
type Pending struct {
	Declared *inventory.Snapshot
	// Sources are of one shard, and in the order of their ids.
	Sources []catalog.Source
	Span    model.Span
	Reach   Reach
	// closed counts the first sources that were found to have no hole that may fill. Holes only shrink.
	closed int
}

// Watch hears of changes to pending sources.
type Watch struct {
	// Changed has room for one signal.
	Changed chan struct{}
	stops   []func()
}

func (w *Watch) add(r *Reader, sources []int) {
	if len(sources) > 0 {
		w.stops = append(w.stops, r.store.Watch(sources, w.Changed))
	}
}

// Stop ends all that it watches. It may be used again.
func (w *Watch) Stop() {
	for _, stop := range w.stops {
		stop()
	}
	w.stops = nil
}

// MayFill tells whether any hole may still fill. It watches one source that has such a hole, which is enough to hear when none is left.
func (p *Pending) MayFill(shard Shard, w *Watch) (found bool, _ error) {
	err := p.read(shard, p.Sources[p.closed:], func(r *Reader, sources []catalog.Source) error {
		for i := range sources {
			s := &sources[i]
			found = p.mayFill(s, r.Sources[i].Holes(nil, p.window(s)))
			err := p.eachEarlier(r, i, s, func(earlier *Pending) (err error) {
				if !found {
					found, err = earlier.MayFill(shard, w)
				}
				return err
			})
			if found || err != nil {
				w.add(r, []int{i})
				return err
			}
			p.closed++
		}
		return nil
	})
	return found, err
}

// Digest returns a checksum of the holes, which is the same on every replica with the same facts. It watches all sources that have any.
func (p *Pending) Digest(shard Shard, w *Watch) (digest uint64, _ error) {
	err := p.read(shard, p.Sources, func(r *Reader, sources []catalog.Source) error {
		var holes []model.Hole
		holed := make([]int, 0, len(sources))
		for i := range sources {
			s, before := &sources[i], digest
			holes = r.Sources[i].Holes(holes[:0], p.window(s))
			digest += digestOf(s, holes, p.window(s))
			err := p.eachEarlier(r, i, s, func(earlier *Pending) error {
				own, err := earlier.Digest(shard, w)
				digest += own
				return err
			})
			if err != nil {
				return err
			}
			if digest != before {
				holed = append(holed, i)
			}
		}
		w.add(r, holed)
		return nil
	})
	return digest, err
}

func (p *Pending) read(shard Shard, sources []catalog.Source, use func(*Reader, []catalog.Source) error) error {
	if len(sources) == 0 {
		return nil
	}
	span := p.Span
	for i := range sources {
		s := &sources[i]
		span = model.Span{From: min(span.From, p.window(s).From), To: max(span.To, model.Ceil(p.Span.To, s.Period))}
	}
	r := pendingReaders.Get().(*Reader)
	defer pendingReaders.Put(r)
	if err := r.Open(shard, sources, span); err != nil {
		return err
	}
	defer r.Close()
	return use(r, sources)
}

var pendingReaders = sync.Pool{New: func() any { return new(Reader) }}

func (p *Pending) window(s *catalog.Source) model.Span {
	return model.Span{From: max(p.Span.From-p.reachOf(s), p.Declared.HorizonOf(s.Metric), 0), To: p.Span.To}
}

// reachOf returns how much time before the span counts for a source.
func (p *Pending) reachOf(s *catalog.Source) (reach int64) {
	if p.Reach != OwnSpan {
		reach = s.Reach()
	}
	if p.Reach == AnySpan && s.Target != nil {
		reach += s.Period
	}
	return reach
}

// eachEarlier visits the terms before source i, for as long as its level rests on their holes.
func (p *Pending) eachEarlier(r *Reader, i int, s *catalog.Source, visit func(*Pending) error) error {
	if p.Reach == OwnSpan {
		return nil
	}
	blind, err := r.Blind(i, s, p.window(s), p.Declared)
	if !blind || err != nil {
		return err
	}
	held, earlier, _ := p.Declared.HeldInto(s)
	held.From = max(held.From, p.Declared.HorizonOf(s.Metric), 0)
	for j := range earlier {
		if err := visit(&Pending{Declared: p.Declared, Sources: earlier[j : j+1], Span: held}); err != nil {
			return err
		}
	}
	return nil
}

func (p *Pending) mayFill(s *catalog.Source, holes []model.Hole) bool {
	if len(holes) == 0 || p.Reach == HeldSpan && s.HeldTo() <= p.Span.From { // a later term may cut its last hold short
		return false
	}
	losses := LossesOf(p.Declared, s)
	return slices.ContainsFunc(holes, func(h model.Hole) bool {
		part := h.Span().Intersect(p.window(s))
		return !part.Empty() && losses.GivenUp(part)+losses.Retracted(part) < part.Length()
	})
}

// digestOf changes only with what some holes may hide in a window.
func digestOf(s *catalog.Source, holes []model.Hole, window model.Span) (digest uint64) {
	for _, h := range holes {
		part, counts := h.Span().Intersect(window), h.Counts(s.Period, window)
		digest += hashOf(int64(s.ID), part.From, part.To, counts.AtLeast, counts.InGaps, counts.InTail)
	}
	return digest
}
