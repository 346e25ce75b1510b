package catalog

import (
	"maps"
	"slices"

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
		slice.indexOnce.Do(slice.buildIndex)
		for name := range slice.index {
			names[name] = true
		}
	}
	return slices.Sorted(maps.Keys(names))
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
