package store

import (
	"iter"
	"math"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/store/series"
	"github.com/lacuna-archive/lacuna/model"
)

const (
	factBytes  = 240 // the memory of a fact in the head, with slack for growing slices
	dirtyBytes = 12  // that of a source in the list of those with a head
	shortRun   = 32  // a run of up to this many readings is joined to the one before
)

// source is what memory holds of one source. Its slices only grow, so a copy is a snapshot.
// Each fact of the head lies within one day.
type source struct {
	dirty      bool
	endsWhole  bool    // nothing need be loaded for the time to which the timeline is limited
	least, top float64 // of every stored value
	headDays   daySet  // of the facts in the head
	// filedTo is a time from which a dirty source has all its readings in the head.
	filedTo  int64
	timeline model.Timeline
	sealed   *sealed    // if the timeline lacks holes
	open     model.Fact // the newest run, if it has readings
	id       model.SourceID
	frozen   pile // being written to files
	closed   pile
	scrapes  *series.Head // the samples of a target's readings in the head
}

func newSource(id model.SourceID) *source {
	return &source{id: id, least: math.Inf(1), top: math.Inf(-1)}
}

// extend joins a short run to the open one, if it follows on.
func (s *source) extend(f *model.Fact) bool {
	o := &s.open
	n := o.Len()
	if n == 0 || f.Kind != model.Run || f.Len() > shortRun ||
		f.Epoch != o.Epoch || f.Seq != o.Seq+int64(n) || day(f.Time) != day(o.Time) {
		return false
	}
	if n == 1 && o.Times == nil {
		o.Step = f.Time - o.Time
	}
	for i := range f.Len() {
		t := f.At(i)
		if o.Times == nil && t != o.At(n+i) {
			times := make([]int64, n+i, 2*(n+i))
			for j := range times {
				times[j] = o.At(j)
			}
			o.Times = times
		}
		if o.Times != nil {
			o.Times = append(o.Times, t)
		}
	}
	for _, v := range f.Values {
		o.Values, s.least, s.top = append(o.Values, v), min(s.least, v), max(s.top, v)
	}
	return true
}

// begin adds a fact of its own to the head, and returns the memory that this takes. The open run has its place in the source.
func (s *source) begin(f *model.Fact) (bytes int) {
	kept := keep(f)
	s.headDays.add(day(f.Time))
	s.least, s.top = codec.Extremes(f.Values, s.least, s.top)
	closed := len(s.closed.facts)
	if f.Kind == model.Run && f.Len() <= shortRun {
		s.close()
		s.open = kept.fact
	} else {
		s.closed.add(&kept)
	}
	return kept.bytes() + dirtyBytes + factBytes*(len(s.closed.facts)-closed)
}

func (s *source) close() {
	if s.open.Len() > 0 {
		s.closed.add(&keptFact{fact: s.open, last: s.open.Last()})
		s.open = model.Fact{}
	}
}

// freeze moves the whole head to frozen, where an earlier flush that failed may have left some.
func (s *source) freeze() {
	s.filedTo = s.timeline.Tail().From
	s.close()
	if s.frozen.facts == nil {
		s.frozen = s.closed
	} else {
		for i := range s.closed.facts {
			s.frozen.add(&s.closed.facts[i])
		}
	}
	s.closed = pile{}
}

// head yields every fact that is in no file yet.
func (s *source) head() iter.Seq[*keptFact] {
	return func(yield func(*keptFact) bool) {
		for _, facts := range [...][]keptFact{s.frozen.facts, s.closed.facts} {
			for i := range facts {
				if !yield(&facts[i]) {
					return
				}
			}
		}
		if s.open.Len() > 0 {
			yield(&keptFact{fact: s.open, last: s.open.Last()})
		}
	}
}

// eachRun visits, in no order, the head's runs that reach into a span. They may be cut to it, and their
// values last only until visit returns.
func (s *source) eachRun(span model.Span, visit func(*model.Fact)) {
	s.frozen.eachRun(span, visit)
	s.closed.eachRun(span, visit)
	if o := &s.open; o.Len() > 0 && o.Time < span.To && o.Last() >= span.From {
		visit(o)
	}
}

// prefetchHead asks for what eachRun looks at first.
func (s *source) prefetchHead(span model.Span) {
	const few = 32
	if o := &s.open; o.Time < span.To {
		vector.Prefetch(o.Values[:min(o.Len(), few)])
	}
	vector.Prefetch(s.closed.facts[max(len(s.closed.facts)-2, 0):])
}
