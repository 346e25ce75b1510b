package sim

import (
	"fmt"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/catalog"
)

// Group is the sources that share the values of a query's by labels.
type Group struct {
	Values  []string
	Sources []Source
}

// Select returns the groups of a query, in the order of its answer's series.
func (f *Federation) Select(q client.Query) ([]Group, error) {
	stream, found := f.Stream(Metric(q.Metric))
	if !found {
		return nil, fmt.Errorf("%q is not simulated here; choose from %v", q.Metric, f.metrics())
	}
	matchers, err := catalog.ParseMatchers(q.Match)
	if err != nil {
		return nil, err
	}
	var groups []Group
	index := map[string]int{}
	values := make([]string, len(q.By))
	for _, m := range f.candidates(matchers) {
		src, exists := m.Source(stream)
		if !exists || !m.matches(matchers) {
			continue
		}
		for i, name := range q.By {
			values[i] = m.Label(name)
		}
		key := strings.Join(values, "\x00")
		i, seen := index[key]
		if !seen {
			i, index[key] = len(groups), len(groups)
			groups = append(groups, Group{Values: slices.Clone(values)})
		}
		groups[i].Sources = append(groups[i].Sources, src)
	}
	slices.SortFunc(groups, func(a, b Group) int { return slices.Compare(a.Values, b.Values) })
	return groups, nil
}

// candidates returns machines that include all that match: fewer, if a grid, a site or a machine is named.
func (f *Federation) candidates(matchers catalog.Matchers) []*Machine {
	for _, m := range matchers {
		if m.Type.String() != "=" {
			continue
		}
		if machine := f.byName[m.Value]; m.Name == "machine" && machine != nil {
			return []*Machine{machine}
		}
		if first := f.byName["n0000."+m.Value]; m.Name == "site" && first != nil {
			return first.Site.Machines
		}
		for machines := range slices.Chunk(f.AllMachines, f.Machines/f.Grids) {
			if m.Name == "grid" && f.Grids > 1 && machines[0].Site.grid == m.Value {
				return machines
			}
		}
	}
	return f.AllMachines
}

func (m *Machine) matches(matchers catalog.Matchers) bool {
	for _, matcher := range matchers {
		if !matcher.Matches(m.Label(matcher.Name)) {
			return false
		}
	}
	return true
}
