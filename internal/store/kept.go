package store

import (
	"slices"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
)

// keptFact is a fact in the head. A long run's values are packed if they can be, since most of what a backlog
// costs is the fresh memory that it fills.
type keptFact struct {
	fact   model.Fact // without the values, if they are packed
	last   int64      // as Fact.Last gives it
	packed codec.Packed
}

// keep returns a copy of a fact that shares no memory with it, and has no scrapes.
func keep(f *model.Fact) keptFact {
	k := keptFact{fact: *f, last: f.Last()}
	k.fact.Values, k.fact.Scrapes, k.fact.Times = nil, nil, slices.Clone(f.Times)
	if f.Len() > shortRun {
		k.packed = codec.Pack(f.Values)
	}
	if k.packed.Len() == 0 {
		k.fact.Values = slices.Clone(f.Values)
	}
	return k
}

// bytes returns the memory of the readings.
func (k *keptFact) bytes() int { return k.packed.Bytes() + 8*(len(k.fact.Values)+len(k.fact.Times)) }

// whole returns the fact. Packed values are unpacked into the beginning of room.
func (k *keptFact) whole(room []float64) model.Fact {
	f := k.fact
	if n := k.packed.Len(); n > 0 {
		f.Values = room[:n:n]
		k.packed.Unpack(f.Values, 0)
	}
	return f
}

// shownRun is the memory in which a packed run is shown.
type shownRun struct {
	run    model.Fact
	values []float64
}

var shownRuns = sync.Pool{New: func() any { return new(shownRun) }}

// show visits a run, or at least those of its readings that lie in a span.
func (k *keptFact) show(span model.Span, visit func(*model.Fact)) {
	if k.packed.Len() == 0 {
		visit(&k.fact)
		return
	}
	s := shownRuns.Get().(*shownRun)
	defer shownRuns.Put(s)
	s.values = buffers.Sized(s.values, k.packed.Len())
	s.run = k.fact
	s.run.Values = s.values
	if i, j := s.run.Before(span.From), s.run.Before(span.To); i < j {
		s.run = s.run.Slice(i, j)
		k.packed.Unpack(s.run.Values, i)
		visit(&s.run)
	}
}
