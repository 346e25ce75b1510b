package catalog

import "github.com/prometheus/prometheus/model/labels"

// InstanceLabel is the label of Prometheus after which a relay names machines, unless it is given another.
const InstanceLabel = "instance"

// IsAlwaysFixed tells whether every machine has a label, so that it overrules that of any series.
func IsAlwaysFixed(label string) bool { return label == SiteLabel || label == MachineLabel }

// HasLabel tells whether any machine has a label.
func (s *Catalog) HasLabel(name string) bool {
	if IsAlwaysFixed(name) {
		return true
	}
	for _, slice := range s.slices {
		if len(slice.postings(name)) > 0 {
			return true
		}
	}
	return false
}

// HasMachine tells whether any machine passes some matchers.
func (s *Catalog) HasMachine(matchers Matchers) (has bool) {
	s.match(matchers, func(*Slice, members) { has = true })
	return has
}

// Positive returns the matcher that passes the values which m names, whether m passes or fails those. m must not be narrowed.
func (m *Matcher) Positive() *Matcher {
	positive := *m
	switch m.Type {
	case labels.MatchEqual, labels.MatchNotEqual:
		positive.Type = labels.MatchEqual
	case labels.MatchRegexp, labels.MatchNotRegexp:
		positive.Type = labels.MatchRegexp
	}
	return &positive
}

// Negative returns the matcher that fails the values which m names. m must not be narrowed.
func (m *Matcher) Negative() *Matcher {
	negative := m.Positive()
	if negative.Type == labels.MatchEqual {
		negative.Type = labels.MatchNotEqual
	} else {
		negative.Type = labels.MatchNotRegexp
	}
	return negative
}

// OnExported returns the same test of a series' own label, where a fixed label has overruled that. m must not be narrowed.
func (m *Matcher) OnExported() *Matcher {
	exported := *m
	exported.Name = Exported + m.Name
	return &exported
}
