package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/wire"
)

// ErrForeign refuses a restore into an archive that is not known to be the right one. Nothing has been changed.
var ErrForeign = errors.New("this may be the wrong archive")

// checkKin finds out how the backup is related to the archive. Without Merge, that must be its own, one that has had
// some of its history restored, or one without machines. Names and times prove nothing, since they may be alike anywhere.
func (r *restorer) checkKin(backup []terms) error {
	origin := r.header.archive()
	r.own = origin == r.lineage.ID || origin == "" && r.sameMachines(backup)
	isAncestor := func(id string) bool { return slices.Contains(r.lineage.RestoredFrom, id) }
	r.foreign = !r.own && !slices.ContainsFunc(r.header.Archives, isAncestor) && !r.sharesMachine(backup)
	switch {
	case !r.foreign || r.Merge:
		return nil
	case len(r.lineage.RestoredFrom) > 0:
		return fmt.Errorf("%w: it was restored from a backup of another", ErrForeign)
	case len(r.target.machines) > 0:
		return fmt.Errorf("%w: it has machines already, such as %q", ErrForeign, slices.Min(slices.Collect(maps.Keys(r.target.machines))))
	}
	return nil
}

// isBlankCopy tells whether the archive has only declarations that the backup has too, and no reading, as after
// lacuna machines apply. It has no more to lose than an empty one.
func (r *restorer) isBlankCopy(ctx context.Context, backup []terms) (bool, error) {
	same, metrics := 0, map[string]bool{}
	for _, m := range backup {
		if known := r.target.machines[m.name()]; sameBeginning(m, known) {
			same++
			for source := range livesOf(known) {
				metrics[source.metric] = true
			}
		}
	}
	if same < len(r.target.machines) || len(r.lineage.Histories) > 0 {
		return false, nil
	}
	for metric := range metrics {
		all := client.Query{Metric: metric, Over: "count", Detail: client.DetailSummary, From: r.horizonOf(metric), To: time.Now().UnixMilli()}
		all.Partial = true // producers may be waiting
		answer, err := r.client.Query(ctx, all)
		if err != nil || len(answer.Series) == 0 || answer.Series[0].Stored[0] > 0 {
			return false, err
		}
	}
	return true, nil
}

func sameBeginning(m, known terms) bool {
	return known != nil && known[0].Site == m[0].Site && *known[0].Start == *m[0].Start
}

// sharesMachine tells whether an earlier restore has brought a machine of the backup, where one of the two backups names no archive.
func (r *restorer) sharesMachine(backup []terms) bool {
	archives := []string{""}
	if r.header.archive() == "" {
		archives = append(archives, r.lineage.RestoredFrom...)
	} else if !slices.ContainsFunc(r.lineage.Histories, func(h wire.Coverage) bool { return len(h.Archives) == 0 }) {
		return false // every history here has its name, and the backup's is another
	}
	return slices.ContainsFunc(backup, func(m terms) bool {
		return slices.ContainsFunc(archives, func(archive string) bool {
			return len(r.holders(m, m.identityIn(archive))) > 0
		})
	})
}

// sameMachines recognises the archive of a backup that names none: it was in use when that began, and the backup has
// every machine that it knows of in that time, at the same site and with the same start.
func (r *restorer) sameMachines(backup []terms) bool {
	if first := r.lineage.FirstDeclared; first == 0 || first >= r.header.Began {
		return false
	}
	same := map[string]bool{}
	for _, m := range backup {
		if sameBeginning(m, r.target.machines[m.name()]) {
			same[m.name()] = true
		}
	}
	for name, m := range r.target.machines {
		end := m.last().End
		expired := end != nil && *end <= r.header.backup().Horizon
		if !same[name] && !expired && *m[0].Start < r.header.Began {
			return false
		}
	}
	return len(same) > 0
}
