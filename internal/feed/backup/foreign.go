package backup

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/wire"
)

// ErrForeign refuses a restore into what looks like another archive. Nothing has been changed.
var ErrForeign = errors.New("this may be the wrong archive")

// checkKin returns nil if an archive is one in which a backup belongs: its own, one that it was restored into before,
// or a new one. A new one may have machines by now, since agents do not wait for the restore.
func checkKin(header *Header, backup []client.Machine, archive wire.Lineage, known map[string]terms) error {
	holds := func(id string) bool { return id == archive.ID || slices.Contains(archive.RestoredFrom, id) }
	named, wasInUse := len(header.Archives) > 0, 0 < archive.FirstDeclared && archive.FirstDeclared < header.Began
	switch {
	case len(known) == 0 || len(backup) == 0 || named && holds(header.Archives[0]):
		return nil
	case named && len(archive.RestoredFrom) > 0 && !slices.ContainsFunc(header.Archives, holds):
		return fmt.Errorf("%w: it was restored from a backup of another", ErrForeign)
	case wasInUse && (named || !sameMachines(backup, header, known)):
		return fmt.Errorf("%w: it had machines of its own when the backup was made", ErrForeign)
	case sharesNothing(backup, header.Began, known):
		return fmt.Errorf("%w: it has history, but shares no machine and no site with the backup", ErrForeign)
	}
	return nil
}

// sameMachines recognises the archive of a backup that names none, as format 1 does not: the backup has every machine
// that the archive knows of in its time, at the same site and with the same start.
func sameMachines(backup []client.Machine, header *Header, archive map[string]terms) bool {
	same := map[string]bool{}
	for _, m := range backup {
		if known := archive[m.Name]; known != nil && known[0].Site == m.Site && *known[0].Start == *m.Start {
			same[m.Name] = true
		}
	}
	for name, m := range archive {
		end := m.last().End
		expired := end != nil && len(header.Covered) > 0 && *end <= header.Covered[0].From
		if !same[name] && !expired && *m[0].Start < header.Began {
			return false
		}
	}
	return len(same) > 0
}

// sharesNothing tells whether an archive has machines from before a backup began, and none of its names and sites.
func sharesNothing(backup []client.Machine, began int64, archive map[string]terms) bool {
	sites := map[string]bool{}
	for _, m := range backup {
		if sites[m.Site] = true; archive[m.Name] != nil {
			return false
		}
	}
	older := false
	for _, machine := range archive {
		for _, m := range machine {
			if sites[m.Site] {
				return false
			}
			older = older || *m.Start < began
		}
	}
	return older
}
