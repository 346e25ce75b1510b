package inventory

import (
	"fmt"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
)

// maxMatchBytes leaves room for a list of all the machines of a large federation.
const maxMatchBytes = 1 << 20

// Matchers select machines by site, name and labels. None at all select every machine.
type Matchers []*labels.Matcher

// ParseMatchers reads Prometheus label matchers, such as {site="ayr",gpu=~"a.*"}. The braces may
// be left out. The error is fit to show to whoever wrote the text.
func ParseMatchers(text string) (Matchers, error) {
	text = strings.TrimSpace(text)
	switch {
	case text == "":
		return nil, nil
	case len(text) > maxMatchBytes:
		return nil, fmt.Errorf("match has %d bytes, limit %d; select by site or label, or split the request", len(text), maxMatchBytes)
	case !strings.Contains(strings.SplitN(text, `"`, 2)[0], "{"):
		text = "{" + text + "}"
	}
	matchers, err := parser.NewParser(parser.Options{}).ParseMetricSelector(text)
	if err != nil {
		return nil, fmt.Errorf(`match is not a list of label matchers such as {site="ayr",gpu=~"a.*"}: %w`, err)
	}
	for _, m := range matchers {
		if m.Name == "__name__" {
			return nil, fmt.Errorf(`match holds the bare name %q; it takes label matchers only, such as {site="ayr"}`, m.Value)
		}
	}
	return matchers, nil
}

// String returns text that ParseMatchers reads back.
func (ms Matchers) String() string {
	parts := make([]string, len(ms))
	for i, m := range ms {
		parts[i] = m.String()
	}
	return "{" + strings.Join(parts, ",") + "}"
}

// Match reports whether one machine matches.
func (ms Matchers) Match(machine *Machine) bool {
	for _, m := range ms {
		if !m.Matches(machine.Label(m.Name)) {
			return false
		}
	}
	return true
}

// only returns a list of values outside which the label cannot match, or nil if none is known.
func (ms Matchers) only(label string) []string {
	for _, m := range ms {
		switch {
		case m.Name != label:
		case m.Type == labels.MatchEqual:
			return []string{m.Value}
		case m.Type == labels.MatchRegexp && len(m.SetMatches()) > 0:
			return m.SetMatches()
		}
	}
	return nil
}
