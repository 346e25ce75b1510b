package expr

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query/points"
)

// The labels that are no machine's.
const (
	NameLabel = points.NameLabel
	// VariantLabel marks a companion series. Its values are the variants other than Plain.
	VariantLabel = catalog.VariantLabel
)

// Variant is one of the figures of a point. To Prometheus's clients each is a series of its own.
type Variant string

// The variants. Certain and Possible are 1 where a point certainly, or at least possibly, is in the result.
const (
	Plain    Variant = ""
	Lower    Variant = "lower"
	Upper    Variant = "upper"
	Missing  Variant = "missing"
	Certain  Variant = "certain"
	Possible Variant = "possible"
)

// IsBound reports whether v is Lower or Upper.
func (v Variant) IsBound() bool { return v == Lower || v == Upper }

// Selector is a PromQL selector's matchers, sorted by what they choose.
type Selector struct {
	Names, Machines catalog.Matchers
	variants        catalog.Matchers
	// targets are those that may have its series, once it is compiled.
	targets []catalog.Selected
	// toldOfSeries takes their place on a replica.
	toldOfSeries bool
}

// NewSelector takes matchers that [Parse] has checked.
func NewSelector(matchers []*labels.Matcher) (s Selector) {
	for _, text := range matchers {
		m, err := new(catalog.MatcherSet).New(text.Type, text.Name, text.Value)
		if err != nil {
			panic(err)
		}
		switch m.Name {
		case NameLabel:
			s.Names = append(s.Names, m)
		case VariantLabel:
			s.variants = append(s.variants, m)
		default:
			s.Machines = append(s.Machines, m)
		}
	}
	return s
}

// Metric returns the one metric that the selector names, or "".
func (s Selector) Metric() string {
	if len(s.Names) != 1 || s.Names[0].Type != labels.MatchEqual {
		return ""
	}
	return s.Names[0].Value
}

// name returns its metric, or else its matchers for those.
func (s Selector) name() string {
	if s.Metric() != "" {
		return s.Metric()
	}
	return s.Names.String()
}

// Variants returns those that an expression chooses, by its first selector with a matcher on [VariantLabel].
// What is not in the result's unit must be asked for, since a threshold would be applied to it too.
func Variants(e parser.Expr) []Variant { return variantsOf(e, NewSelector) }

func variantsOf(e parser.Expr, selector func([]*labels.Matcher) Selector) []Variant {
	for _, matchers := range parser.ExtractSelectors(e) {
		if choosesVariants(matchers) {
			return selector(matchers).chosenVariants()
		}
	}
	return []Variant{Plain, Lower, Upper}
}

func choosesVariants(matchers []*labels.Matcher) bool {
	return slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return m.Name == VariantLabel })
}

// chosenVariants is for a selector with a matcher on [VariantLabel].
func (s Selector) chosenVariants() []Variant {
	choices := []Variant{Plain, Lower, Upper, Missing}
	if s.variants[0].Type == labels.MatchEqual {
		choices = append(choices, Certain, Possible)
	}
	return slices.DeleteFunc(choices, func(v Variant) bool { return !s.variants.Pass(string(v)) })
}

// EachLabel calls visit for every label of a machine that is not empty, site and machine included.
func EachLabel(m *catalog.Machine, visit func(name, value string)) {
	visit(catalog.MachineLabel, m.Name)
	visit(catalog.SiteLabel, m.Site)
	for _, l := range m.Labels {
		if l.Value != "" {
			visit(l.Name, l.Value)
		}
	}
}
