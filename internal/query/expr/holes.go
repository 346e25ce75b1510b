package expr

import (
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query/points"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// history is that of a series of streams.
type history struct {
	points.History
	labels  labels.Labels
	missing int64
}

// addHoles adds those of a source, whose limits may be broken. The stream may be nil.
func (h *history) addHoles(holes []model.Hole, stream *catalog.Stream, broken bool, end int64) {
	limits := model.Limits{Min: math.Inf(-1), Max: math.Inf(1)}
	if stream != nil && !broken {
		limits = model.Limits{Min: stream.Min, Max: stream.Max}
	}
	h.AddHoles(holes, view.RulesOf(stream), limits, end)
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
