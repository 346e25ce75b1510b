package selection

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// Matchers returns those by which another archive finds the selector's series.
func (s *Selector) Matchers() []*labels.Matcher { return slices.Concat(s.names, s.others) }

// Reports returns up, and the other reports that any selector may pass.
func (set Set) Reports() []string {
	return slices.DeleteFunc(slices.Clone(reports), func(report string) bool {
		return report != Up && !slices.ContainsFunc(set, func(s *Selector) bool { return s.mayGive(report) })
	})
}
