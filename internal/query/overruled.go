package query

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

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
	if len(c.Matchers) == 0 {
		return nil, nil
	}
	if targets, err := e.Targets(ctx, c.Asker, snapshot, c.Names, nil); len(targets) == 0 {
		return nil, err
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

// mostProbedDays bounds the targets × days whose series are searched for a value. That takes far longer than a query that uses stored
// totals. So beyond it, only the range's last day is searched, unless a sample of the targets has some value of its own.
const mostProbedDays = 50_000

// hasExported tells whether a chosen target, or a series that it has stored, has its own value that passes a matcher.
func (e *Service) hasExported(ctx context.Context, snapshot *inventory.Snapshot, c SeriesChoice, m *catalog.Matcher) (bool, error) {
	anyValue, label := c, m.Name
	c.Matchers = append(slices.Clip(c.Matchers), m.OnExported())
	targets, err := e.targetsInService(ctx, snapshot, &c)
	if slices.ContainsFunc(targets, func(s catalog.Source) bool { return s.FixedLabel(catalog.Exported+label) != "" }) {
		return true, nil
	}
	if len(targets) == 0 {
		return false, err
	}
	var days float64
	end := min(c.Span.To, time.Now().UnixMilli())
	for _, s := range targets {
		days += float64(max(min(s.End, end)-max(s.Start, c.Span.From), 0)) / float64(model.Day)
	}
	if days > mostProbedDays {
		lastDay := c
		lastDay.Span.From = max(c.Span.From, end-model.Day)
		if found, err := e.findOwn(ctx, lastDay, label); err != nil || found.other {
			return found.other, err
		}
		if found, err := e.sampleOwn(ctx, anyValue, label); err != nil || !found.other {
			return false, err
		}
	}
	found, err := e.findOwn(ctx, c, label)
	return found.other, err
}

// CheckUnambiguous refuses an expression that could mean Lacuna's site or machine, or the series' own. It is given a selector whose
// overruled matchers have been replaced, and whether its series are grouped by the label.
func (e *Service) CheckUnambiguous(ctx context.Context, c SeriesChoice, label string, grouped bool) (err error) {
	var ambiguous bool
	if grouped {
		var found ownValues
		found, err = e.sampleOwn(ctx, c, label)
		ambiguous = found.other && (found.same || !found.none) // a label that only a few series have is not what was grouped by
	}
	for i, m := range c.Matchers {
		if err == nil && !ambiguous && m.Name == label && m.Value != "" && !m.TakesAnyValue() {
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

// mayMeanOwn tells whether series have their own label with the value that matcher i names, though a machine has that value too.
func (e *Service) mayMeanOwn(ctx context.Context, c SeriesChoice, i int) (bool, error) {
	positive := c.Matchers[i].Positive()
	if checkSitesNamed(ctx, catalog.Matchers{positive}) != nil {
		return false, nil
	}
	c.Matchers = slices.Clone(c.Matchers)
	c.Matchers[i] = positive
	found, err := e.sampleOwn(ctx, c, positive.Name)
	if err != nil || found.same && found.other {
		return err == nil, err
	}
	// Another machine may report on the named ones.
	c.Matchers[i] = positive.Negative()
	c.Matchers = append(c.Matchers, positive.OnExported())
	found, err = e.sampleOwn(ctx, c, positive.Name)
	return found.other, err
}

// mostProbed is how many targets are asked for their labels. Of more, one of each name is.
const mostProbed = 64

// sampleOwn is findOwn for a sample of the chosen targets, since the exporters of one job mostly give the same labels.
func (e *Service) sampleOwn(ctx context.Context, c SeriesChoice, label string) (ownValues, error) {
	targets, err := e.targetsInService(ctx, e.Inventory.Current().Counted(), &c)
	if len(targets) == 0 {
		return ownValues{}, err
	}
	var sample []catalog.Source
	var machines []string
	for _, s := range targets {
		isLike := func(o catalog.Source) bool { return o.Metric == s.Metric }
		if len(targets) <= mostProbed || len(sample) < mostProbed && !slices.ContainsFunc(sample, isLike) {
			sample, machines = append(sample, s), append(machines, s.Machine.Name)
		}
	}
	var all ownValues
	if len(targets) > mostProbed {
		all, err = e.findOwnAmong(ctx, c, label, machines...)
	} else {
		all, err = e.findOwn(ctx, c, label)
	}
	if !wire.HasCode(err, wire.CodeTooLarge) {
		return all, err
	}
	// Other machines' series must not get a small question refused, so each machine is asked about in turn.
	for _, machine := range slices.Compact(machines) {
		one, err := e.findOwnAmong(ctx, c, label, machine)
		if err != nil {
			return all, err
		}
		all = ownValues{all.none || one.none, all.same || one.same, all.other || one.other}
	}
	return all, nil
}

// findOwnAmong is findOwn for some of the chosen machines.
func (e *Service) findOwnAmong(ctx context.Context, c SeriesChoice, label string, machines ...string) (ownValues, error) {
	few, err := catalog.MatchAny(catalog.MachineLabel, machines)
	if err != nil {
		return ownValues{}, err
	}
	c.Matchers = append(slices.Clip(c.Matchers), few)
	return e.findOwn(ctx, c, label)
}

// targetsInService returns the chosen targets that live in the span. It widens the span by their holds, and cuts it to what is kept.
func (e *Service) targetsInService(ctx context.Context, snapshot *inventory.Snapshot, c *SeriesChoice) (found []catalog.Source, _ error) {
	selection, err := e.Targets(ctx, c.Asker, snapshot, c.Names, c.Matchers)
	var lag int64
	for _, selected := range selection {
		for _, s := range selected.Sources {
			if s.Start < c.Span.To && s.HeldTo() > c.Span.From {
				found, lag = append(found, s), max(lag, Lag(&s))
			}
		}
	}
	c.Span = model.Span{From: max(c.Span.From-lag, snapshot.Horizon, 0), To: min(c.Span.To, wire.MaxTime)}
	if c.Span.Empty() {
		return nil, err
	}
	return found, err
}

// ownValues tells what some series have of their own for a fixed label: no value, the fixed one, or another.
type ownValues struct{ none, same, other bool }

// findOwn asks about the chosen series that are stored. During an upgrade it finds none.
func (e *Service) findOwn(ctx context.Context, c SeriesChoice, label string) (found ownValues, _ error) {
	if e.Inventory.Current().Features < placement.DatedFeatures {
		return found, nil
	}
	q := &points.Question{
		Grid:    model.Grid{Span: c.Span, Step: c.Span.Length(), Width: c.Span.Length(), Buckets: 1},
		Metrics: c.Names, Matchers: c.Matchers, Function: points.OwnLabel, By: points.Only(label), MaxRows: 3,
	}
	// No figure rests on this question, so its corrections are not the answer's.
	err := e.Points(context.WithValue(ctx, basisKey{}, nil), c.Asker, q, func(rows []points.Row) error {
		kinds := map[string]bool{}
		for _, row := range rows {
			set, _ := row.Labels(new(labels.ScratchBuilder))
			kinds[set.Get(label)] = true
		}
		found = ownValues{kinds[points.OwnNone], kinds[points.OwnSame], kinds[points.OwnOther]}
		return nil
	})
	if wire.HasCode(err, wire.CodeNoMatch) {
		return found, nil
	}
	return found, err
}
