package relay

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
)

const nameLabel = "__name__"

// Rule says which of the sender's series feed one metric of the archive.
type Rule struct {
	// Name is the metric's name at the sender, and As its name in the archive.
	Name, As string
	// Matchers choose among its series.
	Matchers []*labels.Matcher
	// Sum adds up a machine's series. Without it, a machine must have only one.
	Sum    bool
	Limits spool.Limits
}

// ParseRule reads NAME, NAME{MATCHERS} or sum(NAME{MATCHERS}), followed by any of ,as=NAME ,min=X
// and ,max=X.
func ParseRule(spec string) (Rule, error) {
	var r Rule
	// The options begin at the first comma after the selector, which may have commas of its own.
	end := strings.LastIndexAny(spec, "})") + 1
	rest, options, hasOptions := strings.Cut(spec[end:], ",")
	if err := r.parseSelection(spec[:end] + rest); err != nil {
		return r, err
	}
	r.As = r.Name
	if !hasOptions {
		return r, nil
	}
	for option := range strings.SplitSeq(options, ",") {
		key, text, _ := strings.Cut(strings.TrimSpace(option), "=")
		number, err := strconv.ParseFloat(text, 64)
		switch {
		case key == "as":
			r.As = text
		case key == "min" && err == nil:
			r.Limits.Min = new(client.Float(number))
		case key == "max" && err == nil:
			r.Limits.Max = new(client.Float(number))
		default:
			return r, fmt.Errorf("%q is none of as=NAME, min=NUMBER and max=NUMBER: give each metric its own --metric", option)
		}
	}
	return r, nil
}

func (r *Rule) parseSelection(text string) error {
	const remedy = `give NAME, NAME{label="value"} or sum(NAME{label="value"}), and make anything else a recording rule`
	// A plain name may have dots and dashes, which PromQL would want quoted.
	if r.Name = strings.TrimSpace(text); !strings.ContainsAny(r.Name, `{}()[]"'=~*+ `) {
		return nil
	}
	expr, err := parser.NewParser(parser.Options{}).ParseExpr(text)
	if err != nil {
		return fmt.Errorf("%w: %s", err, remedy)
	}
	if sum, ok := expr.(*parser.AggregateExpr); ok && sum.Op == parser.SUM {
		if sum.Without || len(sum.Grouping) > 0 {
			return errors.New("a sum is always by machine: leave out by or without")
		}
		r.Sum, expr = true, sum.Expr
	}
	selector, ok := expr.(*parser.VectorSelector)
	if !ok || selector.OriginalOffset != 0 || selector.Timestamp != nil || selector.StartOrEnd != 0 {
		return errors.New(remedy)
	}
	r.Name = ""
	for _, m := range selector.LabelMatchers {
		if m.Name == nameLabel && m.Type == labels.MatchEqual {
			r.Name = m.Value
		} else {
			r.Matchers = append(r.Matchers, m)
		}
	}
	if r.Name == "" {
		return errors.New("the selector names no metric: " + remedy)
	}
	return nil
}

func (r *Rule) matches(series labelSet) bool {
	return !slices.ContainsFunc(r.Matchers, func(m *labels.Matcher) bool { return !m.Matches(series.get(m.Name)) })
}

// mayMatch tells whether the rule could match a series of a target, which has more labels than that.
func (r *Rule) mayMatch(target labelSet) bool {
	return !slices.ContainsFunc(r.Matchers, func(m *labels.Matcher) bool {
		value := target.get(m.Name)
		return value != "" && m.Name != nameLabel && !m.Matches(value)
	})
}
