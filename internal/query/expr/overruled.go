package expr

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/model"
)

// useOwnLabels points the matchers that evidently mean a series' own site or machine at the exported label, and refuses what
// could mean either. It changes the selectors of the expression in place, but not their matchers.
func (e *evaluation) useOwnLabels() (err error) {
	if !e.Inventory.Current().MayHaveTargets() || len(parser.ExtractSelectors(e.Expr)) > maxSelectors {
		return nil
	}
	c := e.newCompiler()
	parser.Inspect(e.Expr, func(node parser.Node, path []parser.Node) error {
		if selector, ok := node.(*parser.VectorSelector); ok {
			err = e.useOwnLabelsOf(selector, path, c.spanOf(selector, path))
		}
		return err
	})
	return err
}

// spanOf returns the time that a selector reads.
func (c *compiler) spanOf(selector *parser.VectorSelector, path []parser.Node) model.Span {
	moved, window := c.reachOf(selector, path, 1)
	ends := moved.of(c.At)
	return model.Span{From: ends.First - window, To: ends.last() + 1}
}

func (e *evaluation) useOwnLabelsOf(selector *parser.VectorSelector, path []parser.Node, span model.Span) error {
	s := NewSelector(selector.LabelMatchers)
	choice := query.SeriesChoice{Asker: e.Asker, Names: s.Names, Matchers: s.Machines, Span: span}
	overruled, err := e.Archive.OverruledMatchers(e.ctx, choice)
	for _, i := range overruled {
		m := s.Machines[i]
		s.Machines[i] = m.OnExported()
		selector.LabelMatchers = slices.Clone(selector.LabelMatchers)
		k := slices.IndexFunc(selector.LabelMatchers, func(text *labels.Matcher) bool {
			return text.Type == m.Type && text.Name == m.Name && text.Value == m.Value
		})
		selector.LabelMatchers[k] = &labels.Matcher{Type: m.Type, Name: s.Machines[i].Name, Value: m.Value}
	}
	for _, label := range []string{catalog.MachineLabel, catalog.SiteLabel} {
		if err == nil && !e.LacunasLabels && !namesLabel(e.written, catalog.Exported+label) {
			err = e.Archive.CheckUnambiguous(e.ctx, choice, label, groupsBy(label, selector, path))
		}
	}
	return err
}

// groupsBy tells whether an operator groups a selector's series by a label, or copies its value. The outermost comes first in path.
func groupsBy(label string, selector parser.Node, path []parser.Node) bool {
	operand := selector
	for _, node := range slices.Backward(path) {
		switch e := node.(type) {
		case *parser.AggregateExpr:
			listed := slices.Contains(e.Grouping, label)
			if ranks := e.Op == parser.TOPK || e.Op == parser.BOTTOMK; listed && !e.Without || !ranks && listed == e.Without {
				return listed && !e.Without
			}
		case *parser.BinaryExpr:
			if m := e.VectorMatching; m != nil && !givesLabels(e, operand) {
				return slices.Contains(m.Include, label)
			} else if m != nil && slices.Contains(m.Include, label) {
				return false
			}
		case *parser.Call:
			if read := slices.Contains(labelsRead(e), label); read || labelSet(e) == label {
				return read
			}
		}
		operand = node
	}
	return false
}

// givesLabels tells whether the results of an operator between two vectors have the labels of one operand's series.
func givesLabels(e *parser.BinaryExpr, operand parser.Node) bool {
	return e.Op == parser.LOR || (operand == e.RHS) == (e.VectorMatching.Card == parser.CardOneToMany)
}

// namesLabel tells whether an expression has the name of a label in a matcher, a grouping, a matching or a function of labels.
func namesLabel(e parser.Expr, label string) (names bool) {
	parser.Inspect(e, func(node parser.Node, _ []parser.Node) error {
		var named []string
		switch e := node.(type) {
		case *parser.VectorSelector:
			for _, m := range e.LabelMatchers {
				named = append(named, m.Name)
			}
		case *parser.AggregateExpr:
			named = e.Grouping
		case *parser.BinaryExpr:
			m := cmp.Or(e.VectorMatching, new(parser.VectorMatching))
			named = slices.Concat(m.MatchingLabels, m.Include)
		case *parser.Call:
			named = labelsRead(e)
		}
		names = names || slices.Contains(named, label)
		return nil
	})
	return names
}
