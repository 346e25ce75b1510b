package expr

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/wire"
)

// counterFunctions take a fall for a reset.
var counterFunctions = []string{"rate", "irate", "increase", "resets"}

// checkSummed refuses an expression that needs what a sum among its sources has lost.
func (c *compiler) checkSummed() {
	snapshot := c.Inventory.Current()
	narrow := func(m catalog.Matchers) (catalog.Matchers, error) {
		return c.Archive.Narrow(c.ctx, c.Asker, snapshot, m, nil)
	}
	parser.Inspect(c.Expr, func(node parser.Node, path []parser.Node) error {
		if e, ok := node.(*parser.VectorSelector); ok && len(e.LabelMatchers) > 0 {
			c.fail(c.checkInstance(e, path))
			// The question that the selector becomes is checked for its own range.
			if use := useOf(path); len(use.Labels)+len(use.Merged) > 0 || use.Counter != "" {
				s := c.selector(e.LabelMatchers)
				for _, metric := range snapshot.StreamMetrics(s.Names) {
					c.fail(snapshot.CheckSummed(metric, s.Machines, use, narrow))
				}
			}
		}
		return nil
	})
}

// checkInstance refuses a use of the label instance on a stream that a relay may have fed. Its instance has become its machine.
func (c *compiler) checkInstance(e *parser.VectorSelector, path []parser.Node) error {
	s := c.selector(e.LabelMatchers).Selector
	isOnInstance := func(m *catalog.Matcher) bool { return m.Name == catalog.InstanceLabel && !m.TakesAnyValue() }
	if !slices.Contains(useOf(path).Labels, catalog.InstanceLabel) && !slices.ContainsFunc(s.Machines, isOnInstance) {
		return nil
	}
	snapshot, span := c.Inventory.Current(), c.spanOf(e, path)
	metrics := snapshot.StreamMetrics(s.Names)
	if len(metrics) == 0 {
		return nil
	}
	machines, err := c.Archive.Narrow(c.ctx, c.Asker, snapshot, slices.DeleteFunc(slices.Clone(s.Machines), isOnInstance), nil)
	if err != nil {
		return err
	}
	for _, metric := range metrics {
		for _, selected := range snapshot.Select(metric, machines) {
			for _, source := range selected.Sources {
				inRange := source.Start < span.To && source.HeldTo() > span.From
				if inRange && source.Target == nil && wire.LooksRelayed(source.Period, source.Interval) && source.Machine.Label(catalog.InstanceLabel) == "" {
					return unanswerable("%s of machine %q is a stream, which keeps no label instance: "+
						"write machine in its place, or relay the metric with --series", metric, source.Machine.Name)
				}
			}
		}
	}
	return nil
}

// useOf returns what the operators above a selector need of its sources. The outermost comes first in path.
func useOf(path []parser.Node) (use catalog.Use) {
	var made []string // labels that are no longer the source's
	grouped := false
	own := func(labels []string) []string {
		return slices.DeleteFunc(slices.Clone(labels), func(label string) bool { return grouped || slices.Contains(made, label) })
	}
	need := func(labels ...string) { use.Labels = append(use.Labels, own(labels)...) }
	for _, node := range slices.Backward(path) {
		switch e := node.(type) {
		case *parser.AggregateExpr:
			if e.Without {
				if e.Op != parser.SUM {
					use.Merged = append(use.Merged, own(e.Grouping)...)
				}
				made = append(made, e.Grouping...)
				continue
			}
			need(e.Grouping...)
			grouped = grouped || !slices.Contains([]parser.ItemType{parser.TOPK, parser.BOTTOMK, parser.LIMITK, parser.LIMIT_RATIO}, e.Op)
		case *parser.BinaryExpr:
			if e.VectorMatching == nil {
				continue
			}
			if e.VectorMatching.On {
				need(e.VectorMatching.MatchingLabels...)
			} else {
				use.Merged = append(use.Merged, own(e.VectorMatching.MatchingLabels)...)
			}
		case *parser.Call:
			if slices.Contains(counterFunctions, e.Func.Name) {
				use.Counter = e.Func.Name
			}
			need(labelsRead(e)...)
			made = append(made, labelSet(e))
		}
	}
	return use
}

// goesByLabels tells whether a value may depend on machines' labels, apart from those that selectors name.
func goesByLabels(e parser.Expr) (does bool) {
	parser.Inspect(e, func(node parser.Node, path []parser.Node) error {
		switch e := node.(type) {
		case *parser.VectorSelector:
			use := useOf(path)
			does = does || catalog.GoesByLabels(nil, use.Labels) || slices.Contains(use.Merged, catalog.MachineLabel)
		case *parser.AggregateExpr:
			does = does || e.Without && slices.Contains(e.Grouping, catalog.MachineLabel)
		}
		return nil
	})
	return does
}

// labelsRead returns the labels from which label_replace or label_join makes another. Other functions read none.
func labelsRead(e *parser.Call) (names []string) {
	switch e.Func.Name {
	case "label_replace":
		return []string{textOf(e.Args[3])}
	case "label_join":
		for _, source := range e.Args[3:] {
			names = append(names, textOf(source))
		}
	}
	return names
}

// labelSet returns the label that label_replace, label_join or count_values sets, and "" for other functions.
func labelSet(e *parser.Call) string {
	if e.Func.Name == "label_replace" || e.Func.Name == "label_join" || e.Func == labelByValue {
		return textOf(e.Args[1])
	}
	return ""
}

func textOf(e parser.Expr) string {
	if text, ok := Unwrap(e).(*parser.StringLiteral); ok {
		return text.Val
	}
	return ""
}
