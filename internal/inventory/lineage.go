package inventory

import (
	"slices"

	"github.com/lacuna-archive/lacuna/wire"
)

// A restore cannot be undone, so it must be able to tell the archive that a backup belongs in from any other. Names
// of machines cannot: they may be alike anywhere. So the inventory remembers whose history it holds.

const (
	maxAncestors = 1000
	maxIDBytes   = 64
)

// Lineage returns whose history the archive holds, and since when.
func (s *Snapshot) Lineage() wire.Lineage {
	l := wire.Lineage{ID: s.ID, RestoredFrom: s.ancestors, FirstDeclared: s.firstDeclared}
	if s.Version > 0 { // the first version did not record it
		l.FirstDeclared = max(l.FirstDeclared, 1)
	}
	return l
}

// descendFrom notes that a backup with the history of some archives is restored.
func (d *Draft) descendFrom(ids []string) {
	for _, id := range ids {
		all := slices.Concat(d.base.ancestors, d.ancestors)
		if id != d.base.ID && !slices.Contains(all, id) && len(all) < maxAncestors {
			d.ancestors = append(d.ancestors, id)
		}
	}
}

func validateAncestors(d *wire.Declaration) error {
	tooLong := func(id string) bool { return len(id) > maxIDBytes }
	switch ids := d.RestoredFrom; {
	case len(ids) > 0 && len(d.Restored) == 0:
		return wire.Invalidf(`"restored_from" goes with "restored"; give both, or neither`)
	case len(ids) > maxAncestors+1 || slices.ContainsFunc(ids, tooLong):
		return wire.Invalidf(`"restored_from" may have %d ids of %d bytes; give those of GET /v1/cluster`,
			maxAncestors+1, maxIDBytes)
	}
	return nil
}
