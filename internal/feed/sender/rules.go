package sender

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"
)

// Loss is what a recording rule takes off the series that it is made of.
type Loss struct {
	// Labels are the labels that it names as lost. Others says that it may lose any other too.
	Labels []string
	Others bool
}

func (r *Reader) readRules(ctx context.Context) (map[string]Loss, error) {
	var list struct {
		Groups []struct {
			Rules []struct {
				Name  string `json:"name"`
				Query string `json:"query"`
				Type  string `json:"type"`
			} `json:"rules"`
		} `json:"groups"`
	}
	_, err := r.getData(ctx, "/api/v1/rules", "type=record", &list)
	if refusal := (statusError{}); errors.As(err, &refusal) && refusal.status == http.StatusUnprocessableEntity {
		return nil, nil // it runs as an agent, which has no rules
	}
	queries := map[string][]string{}
	for _, group := range list.Groups {
		for _, rule := range group.Rules {
			if rule.Type == "recording" {
				queries[rule.Name] = append(queries[rule.Name], rule.Query)
			}
		}
	}
	lossy := map[string]Loss{}
	for name := range queries {
		var loss Loss
		loss.addRules(name, queries, map[string]bool{})
		loss.Labels = slices.Compact(slices.Sorted(slices.Values(loss.Labels)))
		if loss.Others || len(loss.Labels) > 0 {
			lossy[name] = loss
		}
	}
	return lossy, err
}

// addRules adds what the rules of a metric lose, and the rules of the metrics that those read.
func (l *Loss) addRules(metric string, queries map[string][]string, seen map[string]bool) {
	if seen[metric] {
		return
	}
	seen[metric] = true
	for _, query := range queries[metric] {
		expr, err := parser.NewParser(parser.Options{}).ParseExpr(query)
		if err != nil {
			l.Others = true
			continue
		}
		parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
			switch n := node.(type) {
			case *parser.AggregateExpr:
				if n.Op != parser.TOPK && n.Op != parser.BOTTOMK {
					l.add(n.Grouping, !n.Without)
				}
			case *parser.BinaryExpr:
				if m := n.VectorMatching; m != nil && m.Card == parser.CardOneToOne {
					l.add(m.MatchingLabels, m.On)
				}
			case *parser.VectorSelector:
				l.addRules(n.Name, queries, seen)
			}
			return nil
		})
	}
}

// add takes the labels of a clause, which keeps only those or else loses only those.
func (l *Loss) add(names []string, keeps bool) {
	if keeps {
		l.Others = true
	} else {
		l.Labels = append(l.Labels, names...)
	}
}
