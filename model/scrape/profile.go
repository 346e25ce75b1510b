package scrape

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/model/exact"
)

// Rule allows some metrics in a profile, and limits each of them.
type Rule struct {
	// A rule has either a Metric, or a Pattern: a regular expression that must match all of a name.
	Metric  string `json:"metric,omitempty"`
	Pattern string `json:"pattern,omitempty"`
	// Except is a pattern for names that the rule leaves out.
	Except string `json:"except,omitempty"`
	// Min and Max limit each sample.
	Min *float64 `json:"min,omitempty"`
	Max *float64 `json:"max,omitempty"`
	// TotalMax limits the sum of a metric's samples in one scrape. It needs a Min of 0 or more.
	TotalMax *float64 `json:"total_max,omitempty"`
	// MaxSeries limits their number.
	MaxSeries int `json:"max_series,omitzero"`
}

// Limits is what a target's holes can hide of a metric. Each is infinite unless it is declared, and once it is broken.
type Limits struct{ Min, Max, TotalMax, MaxSeries float64 }

// Unlimited has no limit at all.
var Unlimited = Limits{math.Inf(-1), math.Inf(1), math.Inf(1), math.Inf(1)}

func (r *Rule) limits() Limits {
	return Limits{
		*cmp.Or(r.Min, &Unlimited.Min), *cmp.Or(r.Max, &Unlimited.Max),
		*cmp.Or(r.TotalMax, &Unlimited.TotalMax), cmp.Or(float64(r.MaxSeries), Unlimited.MaxSeries),
	}
}

func (l Limits) narrowedBy(o Limits) Limits {
	return Limits{max(l.Min, o.Min), min(l.Max, o.Max), min(l.TotalMax, o.TotalMax), min(l.MaxSeries, o.MaxSeries)}
}

// Breach is a set of broken limits. Its bits are in the order of limitNames.
type Breach uint8

var limitNames = []string{"min", "max", "total_max", "max_series"}

// Names spells the limits as a rule does.
func (b Breach) Names() (names []string) {
	for i, name := range limitNames {
		if b&(1<<i) != 0 {
			names = append(names, name)
		}
	}
	return names
}

// BreachOf undoes Names, and tells whether all are names of limits.
func BreachOf(names []string) (b Breach, known bool) {
	for _, name := range names {
		i := slices.Index(limitNames, name)
		if i < 0 {
			return 0, false
		}
		b |= 1 << i
	}
	return b, true
}

// BrokenBy returns the limits that a metric's values in one scrape break.
func (l Limits) BrokenBy(values []float64) (b Breach) {
	least, greatest := math.Inf(1), math.Inf(-1)
	for _, v := range values {
		if IsKnown(v) {
			least, greatest = min(least, v), max(greatest, v)
		}
	}
	overTotal := !math.IsInf(l.TotalMax, 1) && exact.Of(l.TotalMax).Less(exact.Total(slices.DeleteFunc(slices.Clone(values), isUnknown)))
	for i, broken := range [...]bool{least < l.Min, greatest > l.Max, overTotal, float64(len(values)) > l.MaxSeries} {
		if broken {
			b |= 1 << i
		}
	}
	return b
}

// IsKnown tells whether a sample's value is finite.
func IsKnown(v float64) bool { return math.Abs(v) <= math.MaxFloat64 }

func isUnknown(v float64) bool { return !IsKnown(v) }

// Without returns the limits that still hold. Once a value may be negative, a total bounds no part of it.
func (l Limits) Without(b Breach) Limits {
	if b&1 != 0 {
		l.Min, l.TotalMax = Unlimited.Min, Unlimited.TotalMax
	}
	for i, limit := range [...]*float64{&l.Max, &l.TotalMax, &l.MaxSeries} {
		if b&(2<<i) != 0 {
			*limit = math.Inf(1)
		}
	}
	return l
}

// MaxRules is the most that a profile may have.
const MaxRules = 1024

// Profile is the metrics that a target may give, with their limits. It never changes.
type Profile struct {
	rules    []Rule
	named    map[string]Limits
	patterns []patternRule
}

type patternRule struct {
	pattern, except string
	limits          Limits
}

// NewProfile checks rules.
func NewProfile(rules []Rule) (*Profile, error) {
	if len(rules) == 0 || len(rules) > MaxRules {
		return nil, fmt.Errorf(`a profile has 1 to %d rules, such as {"pattern": "node_.*"}`, MaxRules)
	}
	stepsLeft := maxSteps
	for i := range rules {
		if err := rules[i].check(&stepsLeft); err != nil {
			return nil, fmt.Errorf("the rule for %.100q: %w", cmp.Or(rules[i].Metric, rules[i].Pattern), err)
		}
	}
	return CheckedProfile(rules), nil
}

// CheckedProfile is NewProfile for rules that it has taken before. It compiles nothing.
func CheckedProfile(rules []Rule) *Profile {
	p := &Profile{rules: rules, named: map[string]Limits{}}
	for i := range rules {
		if r := &rules[i]; r.Metric != "" {
			p.named[r.Metric] = cmp.Or(p.named[r.Metric], Unlimited).narrowedBy(r.limits())
		} else {
			p.patterns = append(p.patterns, patternRule{r.Pattern, r.Except, r.limits()})
		}
	}
	return p
}

func (r *Rule) check(stepsLeft *int) error {
	l := r.limits()
	switch {
	case (r.Metric == "") == (r.Pattern == "") || r.Metric != "" && r.Except != "":
		return errors.New(`give either "metric", or "pattern" and perhaps "except"`)
	case len(r.Metric) > MaxNameBytes:
		return fmt.Errorf("a metric's name may have %d bytes", MaxNameBytes)
	case slices.ContainsFunc([]*float64{r.Min, r.Max, r.TotalMax}, func(v *float64) bool { return v != nil && !IsKnown(*v) }):
		return errors.New("give finite limits, or leave them out")
	case r.MaxSeries < 0:
		return errors.New("max_series is at least 1")
	case r.TotalMax != nil && l.Min < 0:
		return errors.New("total_max needs a min of 0 or more")
	case l.Min > min(l.Max, l.TotalMax):
		return fmt.Errorf("min %v is above max or total_max", l.Min)
	case r.Metric != "":
		return nil
	}
	for _, text := range [...]string{r.Pattern, r.Except} {
		if len(text) > *stepsLeft {
			return errLongPatterns
		}
		p, err := compile(text)
		if *stepsLeft -= p.steps; err != nil || *stepsLeft < 0 {
			return cmp.Or(err, errLongPatterns)
		}
	}
	return nil
}

// Rules returns those from which it was made.
func (p *Profile) Rules() []Rule { return p.rules }

// Limits returns the narrowest limits of the rules that allow a metric, and whether any does. Limits that
// contradict each other say nothing.
func (p *Profile) Limits(metric string) (Limits, bool) {
	l, allowed := p.named[metric]
	l = cmp.Or(l, Unlimited)
	for _, r := range p.patterns {
		if matches(r.pattern, metric) && !matches(r.except, metric) {
			l, allowed = l.narrowedBy(r.limits), true
		}
	}
	if l.Min > min(l.Max, l.TotalMax) {
		return Unlimited, allowed
	}
	return l, allowed
}

// Widens tells whether it has the rules of another profile, with limits that are no narrower.
func (p *Profile) Widens(old *Profile) bool {
	return slices.EqualFunc(p.rules, old.rules, func(r, was Rule) bool {
		return r.AllowsAs(was) && was.limits().narrowedBy(r.limits()) == was.limits()
	})
}

// AllowsAs tells whether two rules differ at most in their limits.
func (r *Rule) AllowsAs(other Rule) bool {
	return r.Metric == other.Metric && r.Pattern == other.Pattern && r.Except == other.Except
}

// Widest returns rules with any wider limits that the same rules have elsewhere.
func Widest(rules, other []Rule) []Rule {
	rules = slices.Clone(rules)
	for i := range min(len(rules), len(other)) {
		r, o := &rules[i], other[i]
		if !r.AllowsAs(o) {
			continue
		}
		own, theirs := r.limits(), o.limits()
		if theirs.Min < own.Min {
			r.Min = o.Min
		}
		if theirs.Max > own.Max {
			r.Max = o.Max
		}
		if theirs.TotalMax > own.TotalMax {
			r.TotalMax = o.TotalMax
		}
		if theirs.MaxSeries > own.MaxSeries {
			r.MaxSeries = o.MaxSeries
		}
	}
	return rules
}
