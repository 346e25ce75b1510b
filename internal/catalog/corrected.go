package catalog

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Corrected is what a machine's corrections say of one stream. Each list has whole slots, in order and apart. It is
// replaced, never changed.
type Corrected struct {
	// Retracted includes Unfounded.
	Retracted, Unfounded, GivenUp, Doubted []model.Span
}

// shownKinds are the kinds that a [Corrected] has.
var shownKinds = [...]wire.CorrectionKind{wire.Retracted, wire.Unfounded, wire.GivenUp, wire.Doubted}

func (c *Corrected) of(kind wire.CorrectionKind) *[]model.Span {
	return [...]*[]model.Span{&c.Retracted, &c.Unfounded, &c.GivenUp, &c.Doubted}[slices.Index(shownKinds[:], kind)]
}

var uncorrected Corrected

func (s *Stream) corrected() *Corrected { return cmp.Or(s.Corrected, &uncorrected) }

// Lost returns the spans from which the stream's producer will send nothing more.
func (s *Stream) Lost() []model.Span { return s.corrected().GivenUp }

func (s *Stream) retracted() []model.Span { return s.corrected().Retracted }

func (c *Corrected) equals(other *Corrected) bool {
	a, b := cmp.Or(c, &uncorrected), cmp.Or(other, &uncorrected)
	return !slices.ContainsFunc(shownKinds[:], func(kind wire.CorrectionKind) bool { return !slices.Equal(*a.of(kind), *b.of(kind)) })
}

func (c *Corrected) spans() int {
	if c == nil {
		return 0
	}
	return len(c.Retracted) + len(c.Unfounded) + len(c.GivenUp) + len(c.Doubted)
}

// strays tells whether some span may belong to another term than the stream's.
func (c *Corrected) strays(s *Stream) bool {
	return c != nil && slices.ContainsFunc(shownKinds[:], func(kind wire.CorrectionKind) bool {
		spans := *c.of(kind)
		return len(spans) > 0 && (spans[0].From < s.Start || spans[len(spans)-1].To > s.reachOf(kind))
	})
}

// reachOf returns up to when corrections of a kind are the stream's. The facts of a later term speak for their own pauses.
func (s *Stream) reachOf(kind wire.CorrectionKind) int64 {
	if kind == wire.Doubted && s.Resumes != 0 {
		return min(s.End, s.Resumes)
	}
	return s.Until()
}

// show returns what some corrections of one stream come to, or nil if there are none.
func show(list []Correction) *Corrected {
	if len(list) == 0 {
		return nil
	}
	shown := new(Corrected)
	for _, c := range list {
		spans := shown.of(c.Kind)
		*spans = append(*spans, c.Span)
	}
	if len(shown.Unfounded) > 0 { // records have room for one span
		shown.Retracted = append(shown.Retracted, shown.Unfounded...)
		shown.Unfounded = model.Union(shown.Unfounded, 1)
	}
	for _, kind := range shownKinds {
		spans := shown.of(kind)
		*spans = model.Union(*spans, math.MaxInt)
	}
	return shown
}

// timedSource is a source with the index of its term, and the time whose corrections are its own.
type timedSource struct {
	Source
	term int
	own  model.Span
}

// timesOf divides all time among the sources of a metric. Each has the time until the next takes the metric up, and
// the first all before it, so that no correction is lost if a term begins there later.
func timesOf(terms []*Machine, metric uint32) (sources []timedSource) {
	var own model.Span
	for at, m := range terms {
		if source, ok := m.Source(metric); ok {
			own.From, own.To = own.To, max(own.To, source.Until())
			sources = append(sources, timedSource{source, at, own})
		}
	}
	return sources
}

// fileByTime cuts corrections at the seams, widens them to whole slots, and returns those of each source. Where a source has
// over [wire.MaxRetracted] of a kind, the nearest are joined.
func fileByTime(list []Correction, sources []timedSource) [][]Correction {
	filed := make([][]Correction, len(sources))
	for _, c := range list {
		first := sort.Search(len(sources), func(i int) bool { return sources[i].own.To > c.From })
		for i := first; i < len(sources) && sources[i].own.From < c.To && (i == first || c.Kind != wire.Doubted); i++ {
			part, own := c, sources[i].own
			own.To = min(own.To, sources[i].reachOf(c.Kind), model.MaxTime)
			if part.Span = c.Intersect(own); !part.Empty() {
				part.Span = part.Whole(sources[i].Period).Intersect(own)
				filed[i] = append(filed[i], part)
			}
		}
	}
	for i := range filed {
		filed[i] = joinedToLimit(withoutNeedless(filed[i]))
	}
	return filed
}

// joinedToLimit joins the nearest of some sorted corrections, of each kind that has too many. A joined one has the latest date.
func joinedToLimit(sorted []Correction) (joined []Correction) {
	for len(sorted) > 0 {
		n := sort.Search(len(sorted), func(i int) bool { return sorted[i].Kind != sorted[0].Kind })
		alike := sorted[:n]
		if sorted = sorted[n:]; n <= wire.MaxRetracted {
			joined = append(joined, alike...)
			continue
		}
		spans := make([]model.Span, n)
		for i, c := range alike {
			spans[i] = c.Span
		}
		for _, span := range model.Union(spans, wire.MaxRetracted) {
			c := alike[0]
			for c.Span = span; len(alike) > 0 && alike[0].From < span.To; alike = alike[1:] {
				c.Made = max(c.Made, alike[0].Made)
			}
			joined = append(joined, c)
		}
	}
	return joined
}
