package relay

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
)

const nameLabel = selection.NameLabel

// Rule says which of the sender's series feed one metric of the archive.
type Rule struct {
	// Name is the metric's name at the sender, and As its name in the archive.
	Name, As string
	// Matchers choose among its series.
	Matchers []*labels.Matcher
	// Sum adds up a machine's series. Without it, a machine must have only one.
	Sum bool
	// EndsAfter, if set, says that a series or a target which has been silent for so long has ended.
	EndsAfter client.Duration
	Limits    spool.Limits

	// target is set in a rule that stands for one, whose readings are scrapes.
	target *spool.Target
	// view, if set, is what feeds that.
	view *view
}

// ParseRule reads NAME, NAME{MATCHERS} or sum(NAME{MATCHERS}), followed by any of ,as=NAME ,min=X
// ,max=X and ,ends_after=DURATION.
func ParseRule(spec string) (Rule, error) {
	var r Rule
	selector, options := selection.Split(spec)
	if err := r.parseSelection(selector); err != nil {
		return r, err
	}
	r.As = r.Name
	for _, option := range options {
		key, text, _ := strings.Cut(strings.TrimSpace(option), "=")
		number, err := strconv.ParseFloat(text, 64)
		switch {
		case key == "as":
			r.As = text
		case key == "min" && err == nil:
			r.Limits.Min = new(client.Float(number))
		case key == "max" && err == nil:
			r.Limits.Max = new(client.Float(number))
		case key == "ends_after":
			r.EndsAfter, err = client.ParseDuration(text)
			if err != nil || r.EndsAfter <= 0 || !r.Sum {
				return r, fmt.Errorf("%q: give a sum a length such as ends_after=5m", option)
			}
		default:
			return r, fmt.Errorf("%q is none of as=NAME, min=NUMBER, max=NUMBER and ends_after=DURATION: give each metric its own --metric", option)
		}
	}
	return r, nil
}

func (r *Rule) parseSelection(text string) error {
	const remedy = `give NAME, NAME{label="value"} or sum(NAME{label="value"}), and make anything else a recording rule`
	r.Name = strings.TrimSpace(text)
	if selection.IsPlainName(r.Name) {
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

// flag returns the flag that gives a sum's rule, as a shell takes it. Its quotes are those that a log leaves as they are.
func (r *Rule) flag() string {
	quote := func(text string) string {
		if strconv.CanBackquote(text) {
			return "`" + text + "`"
		}
		return strconv.Quote(text)
	}
	name, matchers := r.Name, []string{}
	if !model.LegacyValidation.IsValidMetricName(name) {
		name, matchers = "", append(matchers, nameLabel+"="+quote(name))
	}
	for _, m := range r.Matchers {
		label := m.Name
		if !model.LegacyValidation.IsValidLabelName(label) {
			label = quote(label)
		}
		matchers = append(matchers, label+m.Type.String()+quote(m.Value))
	}
	if len(matchers) > 0 {
		name += "{" + strings.Join(matchers, ",") + "}"
	}
	spec := "sum(" + name + ")"
	if r.As != r.Name {
		spec += ",as=" + r.As
	}
	if r.Limits.Min != nil {
		spec += ",min=" + r.Limits.Min.String()
	}
	if r.Limits.Max != nil {
		spec += ",max=" + r.Limits.Max.String()
	}
	if r.EndsAfter != 0 {
		spec += ",ends_after=" + r.EndsAfter.String()
	}
	return "--metric '" + strings.ReplaceAll(spec, "'", `'\''`) + "'"
}
