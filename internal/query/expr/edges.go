package expr

import (
	"net/http"
	"slices"
	"sort"
	"time"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// This file fits an evaluation to the beginning of the archive's time.

// oldest returns from when a plan's sources are known up to some time: they have not expired by their horizon, and no
// restore leaves them in doubt.
func (e *evaluation) oldest(p *plan, to, horizon int64) int64 {
	snapshot := e.Inventory.Current()
	if doubt, found := snapshot.LastDoubt(p.Metric(), p.Machines, wire.Span{To: to}); found {
		return max(horizon, doubt.To)
	}
	return max(horizon, 0)
}

// skipExpired leaves out the first steps of a dashboard that reaches back beyond the oldest day. If all
// of it does, the archive refuses it.
func (e *evaluation) skipExpired(p *program, at Instants) (Instants, error) {
	var gone int
	var day, horizon int64
	if at.Count == 1 || !slices.ContainsFunc(p.leaves, func(l *leaf) bool {
		if l.plan == nil {
			return false
		}
		oldest := e.oldest(l.plan, l.span(at).To, e.Inventory.Current().LatestHorizon())
		return oldest > 0 && (l.plan.then != "" || l.span(at).From < oldest)
	}) {
		return at, nil
	}
	err := e.eachSurvey(p, func(l *leaf) {
		oldest := e.oldest(l.plan, l.span(at).To, l.survey.horizon)
		kept := func(i int) bool { return oldest <= 0 || l.span(at.after(i)).From >= l.survey.kept }
		if n := sort.Search(at.Count, kept); n > gone {
			gone, day, horizon = n, oldest, l.survey.horizon
		}
	})
	if err != nil || gone == 0 || gone == at.Count {
		return at, err
	}
	if when := time.UnixMilli(day).UTC(); day == horizon {
		e.Warn("steps whose windows begin before %s, the oldest kept day, are left out", when.Format(time.DateOnly))
	} else {
		e.Warn("steps whose windows begin before %s are left out, since a restore leaves that time in doubt: "+
			"see lacuna machines vouch", when.Format(time.RFC3339))
	}
	return at.after(gone), nil
}

// keepAfter1970 has no window begin before 1970, where native time does, and changes no result. It
// leaves out the windows that end before any source starts, and shortens the others.
func (e *evaluation) keepAfter1970(p *plan, ends Instants) (*plan, Instants, error) {
	if from, _ := p.span(ends); from >= 0 {
		return p, ends, nil
	}
	if _, err := e.Inventory.Refresh(e.ctx); err != nil {
		return p, ends, err
	}
	start := int64(model.Forever)
	noteStart := func(source *catalog.Source) { start = min(start, source.Start) }
	if err := e.eachSource(p.Selector, noteStart); err != nil {
		return p, ends, err
	}
	if start == model.Forever {
		return p, ends, wire.Errorf(http.StatusNotFound, wire.CodeNoMatch, "no source matches")
	}
	if e.Inventory.Current().Horizon > 0 { // sources that have expired may have started earlier
		start = 0
	}
	ends = ends.after(ends.upTo(start - 1))
	if from, _ := p.span(ends); ends.Count == 0 || from >= 0 {
		return p, ends, nil
	}
	if start > 0 && ends.last()-ends.First > start {
		return p, ends, wire.Invalidf(
			"the first windows begin before 1970, and the last long after: shorten the window or the range")
	}
	shortened := *p
	shortened.window = ends.First + 1
	return &shortened, ends, nil
}

// warnOfHolds names the remedy if some sources of a level declare no hold.
func (e *evaluation) warnOfHolds(p *program) error {
	if !slices.ContainsFunc(p.leaves, func(l *leaf) bool { return l.plan != nil && l.plan.then != "" }) {
		return nil
	}
	return e.eachSurvey(p, func(l *leaf) {
		if l.survey.withoutHold > 0 {
			e.Warn("%d of the sources of %.100q declare no hold, so their level is unknown between readings; "+
				"an administrator can give them one with `lacuna machines hold`", l.survey.withoutHold, l.plan.Metric())
		}
	})
}
