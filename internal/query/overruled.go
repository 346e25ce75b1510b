package query

import (
	"context"
	"net/http"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/internal/query/points"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// A machine's site, name and labels overrule a series' own labels of the same name, which become exported_NAME. This file
// finds the questions that evidently mean the series' own. See journal/added-labels.md.

// SeriesChoice is the series that a question selects.
type SeriesChoice struct {
	Asker           string
	Names, Matchers catalog.Matchers
	Span            model.Span
}

// OverruledMatchers returns the indexes of the matchers whose values occur only in the series' own site or machine. Those are meant
// for exported_site and exported_machine. A matcher that means another overruled label is refused, since some series may have
// that label under its own name.
func (e *Service) OverruledMatchers(ctx context.Context, c SeriesChoice) (indexes []int, _ error) {
	snapshot := e.Inventory.Current().Counted()
	if len(c.Matchers) == 0 || !snapshot.MayHaveTargets() {
		return nil, nil
	}
	var plain catalog.Matchers
	var suspects []int
	for i, m := range c.Matchers {
		foreign, err := e.asksForForeignValue(ctx, snapshot, c, m)
		switch {
		case err != nil:
			return nil, err
		case foreign:
			suspects = append(suspects, i)
		default:
			plain = append(plain, m)
		}
	}
	if len(suspects) == 0 {
		return nil, nil
	}
	if targets, err := e.Targets(ctx, c.Asker, snapshot, c.Names, nil); len(targets) == 0 {
		return nil, err
	}
	for _, i := range suspects {
		own, name := c, c.Matchers[i].Name
		own.Matchers = plain
		occurs, err := e.hasExported(ctx, snapshot, own, c.Matchers[i].Positive())
		switch {
		case err != nil:
			return nil, err
		case occurs && !catalog.IsAlwaysFixed(name):
			return nil, wire.Errorf(http.StatusUnprocessableEntity, wire.CodeInvalid,
				"no machine has the value %.60q for the label %.60q, which overrules the series' own that has it: match on %s%.60[2]s",
				c.Matchers[i].Value, name, catalog.Exported)
		case occurs:
			indexes = append(indexes, i)
		}
	}
	return indexes, nil
}

// asksForForeignValue tells whether a matcher is on a label of machines, and names only values that no machine has. A site
// counts only if it has the metric, since one exporter may report on other sites.
func (e *Service) asksForForeignValue(ctx context.Context, snapshot *inventory.Snapshot, c SeriesChoice, m *catalog.Matcher) (bool, error) {
	positive := catalog.Matchers{m.Positive()}
	if m.Value == "" || positive[0].TakesAnyValue() || !snapshot.HasLabel(m.Name) || checkSitesNamed(ctx, positive) != nil {
		return false, nil
	}
	narrowed, err := e.Narrow(ctx, c.Asker, snapshot, positive, nil)
	if err != nil || m.Name != catalog.SiteLabel {
		return err == nil && !snapshot.HasMachine(narrowed), err
	}
	targets, err := e.Targets(ctx, c.Asker, snapshot, c.Names, positive)
	hasStreams := func(metric string) bool { return len(snapshot.Select(metric, narrowed)) > 0 }
	return err == nil && len(targets) == 0 && !slices.ContainsFunc(snapshot.StreamMetrics(c.Names), hasStreams), err
}

// hasExported tells whether a chosen target, or a series that it has stored, has its own value that passes a matcher.
func (e *Service) hasExported(ctx context.Context, snapshot *inventory.Snapshot, c SeriesChoice, m *catalog.Matcher) (bool, error) {
	c.Matchers = append(slices.Clip(c.Matchers), m.OnExported())
	targets, _, err := e.targetsInService(ctx, snapshot, c)
	if len(targets) == 0 {
		return false, err
	}
	if slices.ContainsFunc(targets, func(s catalog.Source) bool { return s.FixedLabel(catalog.Exported+m.Name) != "" }) {
		return true, nil
	}
	return e.hasOwn(ctx, c, m.Name, points.OwnOther)
}

// CheckUnambiguous refuses an expression that could mean Lacuna's site or machine, or the series' own. It is given a selector whose
// overruled matchers have been replaced, and whether its series are grouped by the label.
func (e *Service) CheckUnambiguous(ctx context.Context, c SeriesChoice, label string, grouped bool) (err error) {
	isNamed := func(m *catalog.Matcher) bool { return m.Name == label && m.Value != "" && !m.TakesAnyValue() }
	if !grouped && !slices.ContainsFunc(c.Matchers, isNamed) || e.isKnownToLackOwn(ctx, c, label) {
		return nil
	}
	var ambiguous bool
	if grouped {
		ambiguous, err = e.mayGroupByOwn(ctx, c, label)
	}
	for i, m := range c.Matchers {
		if err == nil && !ambiguous && isNamed(m) {
			ambiguous, err = e.mayMeanOwn(ctx, c, i)
		}
	}
	if !ambiguous {
		return err
	}
	return wire.Errorf(http.StatusUnprocessableEntity, wire.CodeInvalid,
		`series of %.100s have a label %s of their own, which is answered as %s%[2]s where it differs from Lacuna's: `+
			`write that in its place, or add the matcher %[3]s%[2]s=~".*" to go by Lacuna's`, c.Names, label, catalog.Exported)
}

// isKnownToLackOwn tells whether the node's inventory shows that no series of the metrics has its own site, or machine. That may be
// out of date, so the caller must ask again if its questions bring another version.
func (e *Service) isKnownToLackOwn(ctx context.Context, c SeriesChoice, label string) bool {
	snapshot := e.Inventory.Current().Counted()
	from := snapshot.OwnNotedFrom(label, c.Names)
	if from == 0 || from > c.Span.From {
		return from == 0
	}
	c.Matchers = nil
	_, span, err := e.targetsInService(ctx, snapshot, c)
	return err == nil && from <= span.From
}

// mayGroupByOwn tells whether a grouping could mean the series' own label. It could not if only some series have that, and none of
// them with Lacuna's value.
func (e *Service) mayGroupByOwn(ctx context.Context, c SeriesChoice, label string) (bool, error) {
	other, err := e.hasOwn(ctx, c, label, points.OwnOther)
	if !other {
		return false, err
	}
	lacking, err := e.hasOwn(ctx, c, label, points.OwnNone)
	if !lacking {
		return err == nil, err
	}
	return e.hasOwn(ctx, c, label, points.OwnSame)
}

// mayMeanOwn tells whether series have their own label with the value that matcher i names, though a machine has that value too.
func (e *Service) mayMeanOwn(ctx context.Context, c SeriesChoice, i int) (bool, error) {
	positive := c.Matchers[i].Positive()
	if checkSitesNamed(ctx, catalog.Matchers{positive}) != nil {
		return false, nil
	}
	c.Matchers = slices.Clone(c.Matchers)
	c.Matchers[i] = positive
	mixed, err := e.hasOwn(ctx, c, positive.Name, points.OwnSame)
	if mixed {
		mixed, err = e.hasOwn(ctx, c, positive.Name, points.OwnOther)
	}
	if mixed || err != nil {
		return mixed, err
	}
	// Another machine may report on the named ones.
	c.Matchers[i] = positive.Negative()
	c.Matchers = append(c.Matchers, positive.OnExported())
	return e.hasOwn(ctx, c, positive.Name, points.OwnOther)
}

// targetsInService returns the chosen targets that live in the span. It also returns the span, widened by their holds and cut to what is kept.
func (e *Service) targetsInService(ctx context.Context, snapshot *inventory.Snapshot, c SeriesChoice) (found []catalog.Source, _ model.Span, _ error) {
	selection, err := e.Targets(ctx, c.Asker, snapshot, c.Names, c.Matchers)
	var lag int64
	for _, selected := range selection {
		for _, s := range selected.Sources {
			if s.Start < c.Span.To && s.HeldTo() > c.Span.From {
				found, lag = append(found, s), max(lag, Lag(&s))
			}
		}
	}
	span := model.Span{From: max(c.Span.From-lag, snapshot.Horizon, 0), To: min(c.Span.To, wire.MaxTime)}
	if span.Empty() {
		return nil, span, err
	}
	return found, span, err
}

// hasOwn tells whether any chosen series that is stored has a kind of value of its own for a label, such as [points.OwnOther].
// During an upgrade it finds none.
func (e *Service) hasOwn(ctx context.Context, c SeriesChoice, label, kind string) (has bool, _ error) {
	snapshot := e.Inventory.Current().Counted()
	if snapshot.Features < placement.DatedFeatures {
		return false, nil
	}
	targets, span, err := e.targetsInService(ctx, snapshot, c)
	if len(targets) == 0 {
		return false, err
	}
	q := &points.Question{
		Grid:    model.Grid{Span: span, Step: span.Length(), Width: span.Length(), Buckets: 1},
		Metrics: c.Names, Matchers: c.Matchers, Function: kind, By: points.Only(label), MaxRows: 1,
	}
	// No figure rests on this question, so its corrections are not the answer's.
	err = e.Points(withOptions(ctx, func(o *options) { o.basis = nil }), c.Asker, q, func(rows []points.Row) error {
		has = len(rows) > 0
		return nil
	})
	if wire.HasCode(err, wire.CodeNoMatch) {
		return false, nil
	}
	return has, err
}
