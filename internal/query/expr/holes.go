package expr

import (
	"cmp"
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// termHoles is the holes of one source, of which there is at least one.
type termHoles struct {
	view.Rules
	holes []model.Hole
}

func (t *termHoles) end() int64 { return t.holes[len(t.holes)-1].To }

// addHoles adds those of a source, as far as they lie before end. Each absent reading may have any value within the
// stream's limits, unless those are broken. The stream may be nil.
func (h *history) addHoles(holes []model.Hole, stream *catalog.Stream, broken bool, end int64) {
	if len(holes) == 0 {
		return
	}
	reading := bounds.Point{Lower: math.Inf(-1), Upper: math.Inf(1), Missing: 1}
	reading.Presence = bounds.Possible
	if stream != nil && !broken {
		reading.Lower, reading.Upper = stream.Min, stream.Max
	}
	term := termHoles{view.RulesOf(stream), holes}
	h.terms = append(h.terms, term)
	for _, whole := range holes {
		for part, tail := range term.Parts(whole, model.Span{To: end}) {
			doubt := bounds.Doubt{Point: reading, First: part.From, Last: part.To - 1, Count: int(whole.Count)}
			if tail {
				doubt.Count = math.MaxInt
			}
			h.holes = append(h.holes, hole{doubt, term.SlotLength()})
		}
	}
}

// holesOf returns those that a report lists, in time order.
func holesOf(report *wire.Report) []model.Hole {
	holes := make([]model.Hole, 0, len(report.Gaps)+len(report.Tails))
	for _, gap := range report.Gaps {
		holes = append(holes, model.Hole{From: gap.From, To: gap.To, Count: gap.Last - gap.First + 1})
	}
	for _, tail := range report.Tails {
		holes = append(holes, model.Hole{From: tail.From, To: cmp.Or(tail.To, model.Forever)})
	}
	slices.SortFunc(holes, func(a, b model.Hole) int { return cmp.Compare(a.From, b.From) })
	return holes
}
