package api

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/internal/query/expr"
	"github.com/lacuna-archive/lacuna/wire"
)

// This file looks for misspelt labels in an expression.

// openLabels returns those that an expression groups or matches by, and that no machine has. Unless it selects series,
// any such label is refused.
func (s *server) openLabels(r *http.Request, parsed parser.Expr) ([]string, error) {
	selecting, grouping := labelsIn(parsed)
	used := slices.Concat(selecting, grouping)
	if !slices.ContainsFunc(used, s.lacksLabel(r)) {
		return nil, nil
	}
	known, err := s.knownLabels(r, used)
	if err == nil || !s.selectsSeries(r, parsed) {
		return nil, err
	}
	return slices.DeleteFunc(grouping, func(name string) bool { return slices.Contains(known, name) }), nil
}

// lacksLabel returns the test for a label that no machine has which the caller may see.
func (s *server) lacksLabel(r *http.Request) func(name string) bool {
	snapshot, visible := s.Keeper.Current(), callerOf(r).CanRead
	return func(name string) bool { return name != expr.NameLabel && !snapshot.HasLabelAt(name, visible) }
}

// selectsSeries tells whether an expression has a metric that targets may give, with any labels.
func (s *server) selectsSeries(r *http.Request, parsed parser.Expr) bool {
	return slices.ContainsFunc(parser.ExtractSelectors(parsed), func(matchers []*labels.Matcher) bool {
		targets, _ := s.Queries.Targets(r.Context(), asker(r), s.Keeper.Current(), expr.NewSelector(matchers).Names, nil)
		return len(targets) > 0
	})
}

// labelsIn returns the machines' labels that an expression selects by, and those that it groups or matches by. It returns
// none if the expression makes labels of its own.
func labelsIn(parsed parser.Expr) (selecting, grouping []string) {
	relabels := false
	parser.Inspect(parsed, func(node parser.Node, _ []parser.Node) error {
		switch node := node.(type) {
		case *parser.VectorSelector:
			for _, m := range node.LabelMatchers {
				selecting = append(selecting, m.Name)
			}
		case *parser.AggregateExpr:
			relabels = relabels || node.Op == parser.COUNT_VALUES
			if !node.Without {
				grouping = append(grouping, node.Grouping...)
			}
		case *parser.BinaryExpr:
			if m := node.VectorMatching; m != nil && m.On {
				grouping = append(grouping, m.MatchingLabels...)
			}
		case *parser.Call:
			relabels = relabels || strings.HasPrefix(node.Func.Name, "label_")
		}
		return nil
	})
	isNoMachines := func(name string) bool { return relabels || name == expr.NameLabel || name == expr.VariantLabel }
	return slices.DeleteFunc(selecting, isNoMachines), slices.DeleteFunc(grouping, isNoMachines)
}

// warnOfMatchers names a label that nothing has, where its matcher passes all series for that. The result cannot tell.
func (s *server) warnOfMatchers(r *http.Request, parsed parser.Expr, result *expr.Result) {
	isUnknown := s.lacksLabel(r)
	for _, matchers := range parser.ExtractSelectors(parsed) {
		if !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return isUnknown(m.Name) }) {
			continue
		}
		selector, last := expr.NewSelector(matchers), result.At.At(result.At.Count-1)
		if selector.Metric() == "" || !slices.ContainsFunc(selector.Machines, func(m *catalog.Matcher) bool { return isUnknown(m.Name) && m.Matches("") }) {
			continue
		}
		first, end := promql.FindMinMaxTime(&parser.EvalStmt{
			Expr: parsed, Start: time.UnixMilli(result.At.First), End: time.UnixMilli(last), LookbackDelta: time.Millisecond,
		})
		selection := wire.Selection{Metric: selector.Metric(), Match: selector.Machines.String(), From: end, To: end + 1}
		warnings := s.warningsOf(r, selection)
		if len(warnings) > 0 && first < end { // most labels are found in the last instant
			selection.From = first
			warnings = s.warningsOf(r, selection)
		}
		for _, warning := range warnings {
			result.Warn("%s", warning)
		}
	}
}

// warningsOf returns the warnings that a query gives about a match on series. An answer is not lost for them, so a failure gives none.
func (s *server) warningsOf(r *http.Request, in wire.Selection) []string {
	if in.Match == "" || !s.hasSeries(r, in.Metric) {
		return nil
	}
	q := wire.Query{Metric: in.Metric, Match: in.Match, From: in.From, To: in.To, Across: "count", Detail: wire.DetailSummary}
	answer, err := s.Queries.Answer(r.Context(), query.Request{Query: q, Asker: asker(r)})
	if err != nil {
		return nil
	}
	return answer.Warnings
}
