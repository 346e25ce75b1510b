package catalog

import (
	"regexp"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/wire"
)

// A restore cannot be undone, so it must be able to tell the archive that a backup belongs in from any other. Names
// of machines cannot: they may be alike anywhere. So the inventory remembers whose history it holds.

const (
	maxAncestors = 1000
	maxIDBytes   = 64
)

var archiveID = regexp.MustCompile(`^\w[\w.-]{0,63}$`)

// Lineage returns whose history the archive holds, and since when.
func (s *Catalog) Lineage() wire.Lineage {
	l := wire.Lineage{ID: s.cluster.ID, RestoredFrom: s.ancestors, FirstDeclared: s.firstDeclared}
	l.Histories = s.recovered().Histories
	if s.Version > 0 { // the first version did not record it
		l.FirstDeclared = max(l.FirstDeclared, 1)
	}
	return l
}

// descendFrom notes that a backup with the history of some archives is restored.
func (d *Draft) descendFrom(ids []string) {
	for _, id := range ids {
		all := slices.Concat(d.base.ancestors, d.ancestors)
		if id != d.base.cluster.ID && !slices.Contains(all, id) && len(all) < maxAncestors {
			d.ancestors = append(d.ancestors, id)
		}
	}
}

// Identities returns what the backups that hold a machine's past know it as.
func (s *Catalog) Identities(name string) []string { return identitiesOf(s.Terms(name)) }

func identitiesOf(terms []*Machine, more ...string) []string {
	for _, m := range terms {
		more = append(slices.Clip(more), strings.Fields(m.Identities)...)
	}
	return slices.Compact(slices.Sorted(slices.Values(more)))
}

func validateAncestors(d *wire.Declaration) error {
	if len(d.RestoredFrom) > 0 && len(d.Restored) == 0 && d.Restore == nil {
		return wire.Invalidf(`"restored_from" goes with "restore" or "restored"; give both, or neither`)
	}
	return validateIDs("restored_from", d.RestoredFrom)
}

func validateIDs(field string, ids []string) error {
	if len(ids) > maxAncestors+1 || slices.ContainsFunc(ids, func(id string) bool { return len(id) > maxIDBytes }) {
		return wire.Invalidf(`%q may have %d ids of %d bytes; give those of the backup`, field, maxAncestors+1, maxIDBytes)
	}
	return nil
}
