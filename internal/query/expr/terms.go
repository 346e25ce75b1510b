package expr

import (
	"maps"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/model"
)

// To Prometheus a series is its labels. So a machine's terms are one series while those stay the same,
// and a change of site or labels begins another.

// byMachine returns the labels that tell the series of single machines apart: the name, and those
// that change from one term to another.
func (e *evaluation) byMachine(p *plan) []string {
	changing := slices.DeleteFunc(e.changingLabels(p, anyTime), func(name string) bool {
		return p.without && slices.Contains(p.grouping, name)
	})
	return append([]string{catalog.MachineLabel}, changing...)
}

// changingLabels returns, in order, the labels that differ between two terms of a selected machine in a span.
func (e *evaluation) changingLabels(p *plan, span model.Span) []string {
	snapshot, matchers := e.Inventory.Current(), p.Machines
	sites, limited := query.SitesOf(e.ctx)
	if matchers.Costly() {
		matchers = nil // more labels than are needed do no harm
	}
	changing, seen := map[string]bool{}, map[string]bool{}
	for _, selected := range snapshot.Select(p.Metric(), matchers) {
		if !selected.Terms || limited && !slices.Contains(sites, selected.Slice.Site) {
			continue
		}
		for i := range selected.Sources {
			source := &selected.Sources[i]
			if source.Machine.Term() == 1 && source.Machine.End == catalog.NoEnd { // so it has no other
				continue
			}
			if terms := snapshot.Terms(source.Machine.Name); len(terms) > 1 && !seen[source.Machine.Name] {
				seen[source.Machine.Name] = true
				noteChanges(changing, terms, source.Metric, span)
			}
		}
	}
	return slices.Sorted(maps.Keys(changing))
}

// noteChanges adds the labels that change from one of a machine's terms to the next, but for those whose stream
// of a metric lies outside a span.
func noteChanges(changing map[string]bool, terms []*catalog.Machine, metric uint32, span model.Span) {
	var before *catalog.Machine
	for _, m := range terms {
		if source, has := m.Source(metric); has && (source.Start >= span.To || source.EndedBy(span.From)) {
			continue
		}
		if before != nil && (before.Site != m.Site || !slices.Equal(before.Labels, m.Labels)) {
			note := func(name, _ string) {
				if m.Label(name) != before.Label(name) {
					changing[name] = true
				}
			}
			EachLabel(m, note)
			EachLabel(before, note)
		}
		before = m
	}
}

// hiddenSeams returns the labels that tell a machine's series apart, and that a plan's groups do not. The scan
// would reduce the readings of such series together. p may be nil.
func (c *compiler) hiddenSeams(p *plan, s scope) []string {
	if p == nil || c.inPart || p.over == "" || p.across == "" {
		return nil
	}
	span := (&leaf{plan: p, scope: s}).span(c.At)
	if c.Settling != AsAsked {
		span.From -= longestAwaited + query.MostDelivery + clockSlack
	}
	hidden := slices.DeleteFunc(c.changingLabels(p, span), func(name string) bool {
		return slices.Contains(p.grouping, name) != p.without
	})
	c.assumed = append(c.assumed, hidden...)
	return hidden
}

// keepingApart returns an aggregation in two steps, of which the first has groups for some more labels.
func keepingApart(e *parser.AggregateExpr, names []string) *parser.AggregateExpr {
	// A mean of means is none, so that takes each machine's series, as do too many names.
	if len(names) == 0 || e.Op == parser.AVG || len(names) > maxGroupingNames {
		return e
	}
	inner, outer := *e, *e
	if inner.Grouping = slices.Concat(e.Grouping, names); e.Without {
		inner.Grouping = slices.DeleteFunc(inner.Grouping, func(name string) bool { return slices.Contains(names, name) })
	}
	if outer.Expr = &inner; e.Op == parser.COUNT {
		outer.Op = parser.SUM
	}
	return &outer
}

// termWith returns a term of the machine that has some labels, or nil.
func termWith(snapshot *inventory.Snapshot, labels map[string]string) *catalog.Machine {
terms:
	for _, m := range snapshot.Terms(labels[catalog.MachineLabel]) {
		for name, value := range labels {
			if m.Label(name) != value {
				continue terms
			}
		}
		return m
	}
	return nil
}
