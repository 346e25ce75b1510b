package expr

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/catalog"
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
			switch name := e.Func.Name; {
			case slices.Contains(counterFunctions, name):
				use.Counter = name
			case name == "label_replace":
				need(textOf(e.Args[3]))
				made = append(made, textOf(e.Args[1]))
			case name == "label_join":
				for _, source := range e.Args[3:] {
					need(textOf(source))
				}
				made = append(made, textOf(e.Args[1]))
			}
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

func textOf(e parser.Expr) string {
	if text, ok := Unwrap(e).(*parser.StringLiteral); ok {
		return text.Val
	}
	return ""
}
