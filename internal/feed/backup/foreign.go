package backup

import (
	"errors"

	"github.com/lacuna-archive/lacuna/client"
)

// ErrForeign refuses a restore into what looks like another archive. Nothing has been changed.
var ErrForeign = errors.New("the archive had machines when this backup was made, " +
	"but shares no machine and no site with it, so it may be the wrong one")

// foreign tells whether an archive's machines have nothing to do with those of a backup that began at some
// time. A backup names no cluster, since the usual place to restore it is a new one. Such a one is empty, or has
// machines that the backup has too, or that started after it.
func foreign(backup []client.Machine, began int64, archive map[string]terms) bool {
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
	return older && len(backup) > 0
}
