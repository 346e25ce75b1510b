package catalog

import (
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/lacuna-archive/lacuna/internal/base/spelling"
	"github.com/lacuna-archive/lacuna/wire"
)

// LabelNames returns the sorted names of the labels that the machines at some sites have, site and machine included.
func (s *Catalog) LabelNames(at func(site string) bool) []string {
	names := map[string]bool{SiteLabel: true, MachineLabel: true}
	for _, slice := range s.slices {
		if !at(slice.Site) {
			continue
		}
		for _, l := range slice.labelIndex() {
			names[l.name] = true
		}
	}
	return slices.Sorted(maps.Keys(names))
}

// HasLabelAt tells whether a name is among the [Catalog.LabelNames] of some sites. It stops at the first slice that has it.
func (s *Catalog) HasLabelAt(name string, at func(site string) bool) bool {
	return name == SiteLabel || name == MachineLabel || slices.ContainsFunc(s.slices, func(slice *Slice) bool {
		return at(slice.Site) && len(slice.postings(name)) > 0
	})
}

// Misspelt returns the first of some matchers that wants a site or a label's value which no machine has, and the nearest
// that one has. It returns nil if there is none.
func (s *Catalog) Misspelt(matchers Matchers) (_ *Matcher, nearest string) {
	for _, m := range matchers {
		if m.Type != labels.MatchEqual || m.Value == "" {
			continue
		}
		values := map[string]bool{}
		for _, slice := range s.slices {
			if m.Name == SiteLabel {
				values[slice.Site] = true
			}
			for _, p := range slice.postings(m.Name) {
				values[p.value] = true
			}
		}
		if delete(values, ""); len(values) > 0 && !values[m.Value] {
			return m, spelling.Nearest(m.Value, slices.Sorted(maps.Keys(values)))
		}
	}
	return nil, ""
}

// CheckLabels refuses a label that is not among the known ones, and names the nearest that is. To a
// question, such a label is empty on every machine, so a typing mistake would select or group them all.
func CheckLabels(used, known []string) error {
	for _, name := range used {
		if _, found := slices.BinarySearch(known, name); found {
			continue
		}
		return wire.Invalidf("no machine has the label %.60q: the nearest is %q", name, spelling.Nearest(name, known))
	}
	return nil
}
