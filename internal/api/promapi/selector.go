package promapi

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/lacuna-archive/lacuna/internal/inventory"
)

const (
	nameLabel = "__name__"
	// variantLabel marks a companion series. Its values are the variants other than plainVariant.
	variantLabel = "__lacuna__"
	// intervalLabel is on no series. Its one value is the shortest window that sees every matching source.
	intervalLabel = "__interval__"
	// holdLabel is on no series either. Its values are the matching sources' holds, and "none".
	holdLabel = "__hold__"
)

// variant is one of the series into which a group's cells are split.
type variant string

const (
	plainVariant   variant = ""
	lowerVariant   variant = "lower"
	upperVariant   variant = "upper"
	missingVariant variant = "missing"
)

// selector is a PromQL selector's matchers, sorted by what they choose.
type selector struct {
	names, variants, machines inventory.Matchers
}

// newSelector takes matchers that [parse] has checked.
func newSelector(matchers []*labels.Matcher) (s selector) {
	for _, text := range matchers {
		m, err := new(inventory.MatcherSet).New(text.Type, text.Name, text.Value)
		if err != nil {
			panic(err)
		}
		switch m.Name {
		case nameLabel:
			s.names = append(s.names, m)
		case variantLabel:
			s.variants = append(s.variants, m)
		default:
			s.machines = append(s.machines, m)
		}
	}
	return s
}

// metric returns the one metric that the selector names, or "".
func (s selector) metric() string {
	if len(s.names) != 1 || s.names[0].Type != labels.MatchEqual {
		return ""
	}
	return s.names[0].Value
}

func (p variant) isBound() bool { return p == lowerVariant || p == upperVariant }

// wanted returns the variants that the selector chooses. The missing count must be asked for: it is not in
// the metric's unit, and a threshold would be applied to it too.
func (s selector) wanted() []variant {
	if len(s.variants) == 0 {
		return []variant{plainVariant, lowerVariant, upperVariant}
	}
	return slices.DeleteFunc([]variant{plainVariant, lowerVariant, upperVariant, missingVariant}, func(p variant) bool {
		return !matchAll(s.variants, string(p))
	})
}

func matchAll(matchers inventory.Matchers, value string) bool {
	return !slices.ContainsFunc(matchers, func(m *inventory.Matcher) bool { return !m.Matches(value) })
}

// eachLabel calls visit for every label of a machine that is not empty, site and machine included.
func eachLabel(m *inventory.Machine, visit func(name, value string)) {
	visit(inventory.MachineLabel, m.Name)
	visit(inventory.SiteLabel, m.Site)
	for _, l := range m.Labels {
		if l.Value != "" {
			visit(l.Name, l.Value)
		}
	}
}
