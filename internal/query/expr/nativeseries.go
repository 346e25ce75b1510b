package expr

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
	"github.com/lacuna-archive/lacuna/internal/query/points"
	"github.com/lacuna-archive/lacuna/wire"
)

// readSeriesGroups is readGroups for a plan with targets. A level's cell does not tell whether its group is there: a sum
// is 0 either way, and a sample that is held may have ended in a hole. So a second question counts the series.
func (e *evaluation) readSeriesGroups(p *plan, request query.Request, f filler) (vector, error) {
	answer, err := e.Archive.Answer(e.ctx, request)
	if err != nil {
		return nil, err
	}
	defer memory.Shrink(e.ctx, query.AnswerBytes(answer))
	key := func(cells *wire.Series) string { return fmt.Sprintf("%t%q", cells.Unseen, cells.Labels) }
	countsOf := map[string]*wire.Series{}
	if p.then != "" && !p.isAlwaysThere() && slices.ContainsFunc(answer.Series, hasZeroOrHole) {
		request.Across, request.Then = "count", "max"
		counts, err := e.Archive.Answer(e.ctx, request)
		if err != nil {
			return nil, err
		}
		defer memory.Shrink(e.ctx, query.AnswerBytes(counts))
		for i := range counts.Series {
			countsOf[key(&counts.Series[i])] = &counts.Series[i]
		}
	}
	v, err := e.newVector(len(answer.Series), f.ends.Count)
	if err != nil {
		return nil, err
	}
	countless := slices.Repeat([]float64{math.Inf(1)}, f.ends.Count)
	err = e.each(len(v), f.ends.Count+2*labelPoints, func(i int) {
		cells, own := &answer.Series[i], f
		own.counts = countsOf[key(cells)]
		own.fill(v[i].Points, cells, 0)
		var open []string
		maps.DeleteFunc(cells.Labels, func(name, value string) bool {
			if cells.Unseen && value == wire.Unseen {
				open = append(open, name)
			}
			return slices.Contains(open, name)
		})
		if cells.Unseen && catalog.StandsForMany(cells.Labels[catalog.MachineLabel]) {
			open = append(open, catalog.MachineLabel)
		}
		v[i].Labels, v[i].unseen = p.labelsOf(new(labels.ScratchBuilder), nil, cells.Labels), opening(points.Only(open...), countless)
	})
	if err == nil {
		err = e.leaveToUnseen(v)
	}
	if err == nil {
		v, err = e.withUnseenMachines(v, countless)
	}
	v = v.withoutAbsent()
	e.noteFound(p, v)
	return v, err
}

// withUnseenMachines moves the incomplete points of each listed group whose machine stands for many to an unseen series.
func (e *evaluation) withUnseenMachines(v vector, most []float64) (vector, error) {
	for _, s := range v {
		if s.isUnseen() || !catalog.StandsForMany(s.Labels.Get(catalog.MachineLabel)) || !lacksReadings(s) {
			continue
		}
		if err := e.reserve(len(v), 1, len(s.Points)); err != nil {
			return nil, err
		}
		many := Series{Labels: s.Labels, Points: make([]bounds.Point, len(s.Points)), unseen: opening(points.Only(catalog.MachineLabel), most)}
		for step, p := range s.Points {
			if p.Missing > 0 && p.Presence != bounds.Absent {
				p.Presence = bounds.Possible
				many.Points[step], s.Points[step] = p, bounds.Point{}
			}
		}
		v = append(v, many)
	}
	return v, nil
}

// leaveToUnseen drops the points of listed groups that an unseen series has too. Whether such a group is listed depends on the range.
func (e *evaluation) leaveToUnseen(v vector) error {
	listed, hidden := v.parted()
	met, err := e.meeting(listed, hidden, everyLabel.set())
	if err != nil || len(hidden) == 0 {
		return err
	}
	return e.each(len(listed), len(hidden[0].Points), func(i int) {
		for step, p := range listed[i].Points {
			if p.Presence == bounds.Possible && slices.ContainsFunc(met[i], func(j int) bool { return hidden[j].Points[step] == p }) {
				listed[i].Points[step] = bounds.Point{}
			}
		}
	})
}

func hasZeroOrHole(cells wire.Series) bool {
	return !cells.Unseen && (slices.Contains(cells.Observed, 0) || slices.Max(cells.Missing) > 0)
}

// isAlwaysThere tells whether each group of a plan with targets has a point even without a series. So has the total of a
// subquery, if the inventory alone says which groups there are.
func (p *plan) isAlwaysThere() bool {
	isOpen := func(s catalog.Source) bool {
		return slices.ContainsFunc(p.grouping, func(name string) bool { return name != NameLabel && s.FixedLabel(name) == "" })
	}
	return p.isTotalThroughTime() &&
		!slices.ContainsFunc(p.targets, func(in catalog.Selected) bool { return slices.ContainsFunc(in.Sources, isOpen) })
}

// presence corrects that of a cell's point by the count of its series, if there is one.
func (f filler) presence(p bounds.Point, cells *wire.Series, i int) bounds.Point {
	switch {
	case p.Presence == bounds.Absent:
	case cells.Unseen && (cells.Missing[i] == 0 || f.observed):
		return bounds.Point{}
	case cells.Unseen:
		p.Presence = bounds.Possible
	case f.counts == nil:
	case f.observed && !(f.counts.Observed[i] > 0), !(f.counts.Upper[i] > 0):
		return bounds.Point{}
	case f.observed || f.counts.Lower[i] > 0:
		p.Presence = bounds.Certain
	default:
		p.Presence = bounds.Possible
	}
	return p
}
