package inventory

import (
	"maps"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/wire"
)

// LabelNames returns the sorted names of the labels that machines have, site and machine included.
func (s *Snapshot) LabelNames() []string {
	names := map[string]bool{SiteLabel: true, MachineLabel: true}
	for _, slice := range s.slices {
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
		typed := strings.ToLower(name[:min(len(name), wire.MaxNameBytes)])
		nearest, least := "", 2*wire.MaxNameBytes
		for _, other := range known {
			if edits := editDistance(typed, strings.ToLower(other)); edits < least {
				nearest, least = other, edits
			}
		}
		return wire.Invalidf("no machine has the label %.60q: the nearest is %q", name, nearest)
	}
	return nil
}

// editDistance counts the bytes that must be added, dropped or changed to turn a into b.
func editDistance(a, b string) int {
	row := make([]int, len(b)+1) // from the part of a so far to each beginning of b
	for j := range row {
		row[j] = j
	}
	for i := range len(a) {
		diagonal := row[0]
		row[0]++
		for j := range len(b) {
			diagonal, row[j+1] = row[j+1], min(row[j]+1, row[j+1]+1, diagonal+one(a[i] != b[j]))
		}
	}
	return row[len(b)]
}
