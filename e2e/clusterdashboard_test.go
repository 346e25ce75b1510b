package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
)

// nodeSeries has the series that Prometheus stores of one node, by metric.
type nodeSeries map[string][]labels.Labels

func readNodeSeries(t *testing.T) nodeSeries {
	all := nodeSeries{}
	for line := range strings.Lines("up 1\n" + string(readMetrics(t))) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		series, err := parser.NewParser(parser.Options{}).ParseMetric(line[:strings.LastIndexByte(line, ' ')])
		must(t, err)
		name := series.Get("__name__")
		all[name] = append(all[name], labels.NewBuilder(series).Set("job", "$job").Set("instance", "$instance").Labels())
	}
	return all
}

// check fails unless a query parses, names only what the node has, and gives series with the wanted labels.
func (s nodeSeries) check(query string, wanted ...string) error {
	expr, err := parser.NewParser(parser.Options{}).ParseExpr(strings.ReplaceAll(query, "$__rate_interval", "1m"))
	if err != nil {
		return err
	}
	names, err := s.labelsOf(expr)
	if err != nil {
		return err
	}
	return needLabels(names, wanted...)
}

// labelsOf gives the names of the labels in an expression's result.
func (s nodeSeries) labelsOf(node parser.Node) (names []string, _ error) {
	for _, child := range parser.Children(node) {
		inner, err := s.labelsOf(child)
		if err != nil {
			return nil, err
		}
		names = append(names, inner...)
	}
	switch n := node.(type) {
	case *parser.VectorSelector:
		return s.labelsSelected(n)
	case *parser.AggregateExpr:
		err := needLabels(names, n.Grouping...)
		return slices.DeleteFunc(names, func(name string) bool { return slices.Contains(n.Grouping, name) == n.Without }), err
	case *parser.BinaryExpr:
		if n.VectorMatching != nil {
			return names, needLabels(names, slices.Concat(n.VectorMatching.MatchingLabels, n.VectorMatching.Include)...)
		}
	case *parser.Call:
		if n.Func.Name == "histogram_quantile" {
			return names, needLabels(names, "le")
		}
	}
	return names, nil
}

func (s nodeSeries) labelsSelected(selector *parser.VectorSelector) (names []string, err error) {
	all := s[selector.Name]
	if len(all) == 0 {
		return nil, fmt.Errorf("no metric %s", selector.Name)
	}
	all[0].Range(func(l labels.Label) { names = append(names, l.Name) })
	for _, m := range selector.LabelMatchers {
		err = errors.Join(err, needLabels(names, m.Name))
		// A pattern may ask for values that come only with trouble, such as a status of 503.
		literal := m.Type == labels.MatchEqual || m.Type == labels.MatchNotEqual
		if literal && !slices.ContainsFunc(all, func(l labels.Labels) bool { return l.Get(m.Name) == m.Value }) {
			err = errors.Join(err, fmt.Errorf("no value %s of %s", m.Value, m.Name))
		}
	}
	return names, err
}

func needLabels(names []string, wanted ...string) error {
	for _, name := range wanted {
		if !slices.Contains(names, name) {
			return fmt.Errorf("no label %s", name)
		}
	}
	return nil
}

func TestTheClustersDashboardAsksForWhatANodeHas(t *testing.T) {
	var dashboard struct {
		Templating struct {
			List []struct{ Name, Type, Query string }
		}
		Panels []struct {
			Title, Type string
			Targets     []struct{ Expr, LegendFormat string }
		}
	}
	text, err := os.ReadFile("../deploy/cluster-dashboard.json")
	must(t, err)
	must(t, json.Unmarshal(text, &dashboard))
	if len(dashboard.Panels) == 0 || len(dashboard.Templating.List) == 0 {
		t.Fatal("the dashboard has no panels, or no variables")
	}
	series := readNodeSeries(t)

	for _, variable := range dashboard.Templating.List {
		if variable.Type != "query" {
			continue
		}
		call := regexp.MustCompile(`^label_values\((.+), (\w+)\)$`).FindStringSubmatch(variable.Query)
		if call == nil {
			t.Fatalf("$%s is not label_values(SELECTOR, LABEL)", variable.Name)
		}
		if err := series.check(call[1], call[2]); err != nil {
			t.Errorf("$%s: %v", variable.Name, err)
		}
	}
	for _, panel := range dashboard.Panels {
		if panel.Type != "row" && len(panel.Targets) == 0 {
			t.Errorf("%s has no query", panel.Title)
		}
		for _, target := range panel.Targets {
			var legend []string
			for _, field := range regexp.MustCompile(`{{ *(\w+) *}}`).FindAllStringSubmatch(target.LegendFormat, -1) {
				legend = append(legend, field[1])
			}
			if err := series.check(target.Expr, legend...); err != nil {
				t.Errorf("%s: %s: %v", panel.Title, target.Expr, err)
			}
		}
	}

	t.Run("a mistake is found", func(t *testing.T) {
		for query, want := range map[string]string{
			`sum(lacuna_ready`:                     "parse error",
			`rate(lacuna_gone_total[1m])`:          "no metric lacuna_gone_total",
			`lacuna_ready{lane=~".+"}`:             "no label lane",
			`lacuna_write_queue_bytes{lane="old"}`: "no value old",
			`sum by (peer) (lacuna_ready)`:         "no label peer",
			`lacuna_ready * on (node) up`:          "no label node",
			`histogram_quantile(0.9, up)`:          "no label le",
			`sum(lacuna_ready)`:                    "no label instance",
		} {
			if err := series.check(query, "instance"); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("%s gave %v, want %s", query, err, want)
			}
		}
	})
}
