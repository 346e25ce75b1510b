package backup

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/wire"
)

// A machine leaves an archive only once its end has expired. So one that a backup has, and a later state of the same
// archive lacks, had ended by the horizon of that state. Without that end it would be a tail for ever.

var errVanished = errors.New("this archive does not have the machine, as if it had expired, but the backup has later " +
	"readings of it: add --merge if the archive has gone back to an earlier state")

// endAbsent ends a machine of the backup that the archive does not have, if that knows of a later state.
func (r *restorer) endAbsent(m terms) {
	var end int64
	doubtful := r.own && !r.Merge && r.mayHaveGoneBack()
	if doubtful && m.last().End == nil && begins(m[len(m)-1:]) < r.horizon {
		r.revived = append(r.revived, m.name())
	} else if r.own && !r.Merge {
		end = r.horizon
	}
	for _, h := range r.lineage.Histories {
		switch newest := h.Newest; {
		case newest.Archive == "" || newest.Archive != r.header.archive():
		case newest.Began > r.header.Began:
			end = max(end, newest.Horizon, r.horizon)
		case newest.Began == r.header.Began:
			end = max(end, r.horizon)
		}
	}
	if last := m.last(); last.End == nil && begins(m[len(m)-1:]) < end {
		last.End, r.vanished[m.name()] = &end, end
	}
}

// mayHaveGoneBack tells whether the archive has had a break since the backup. What it lacks may then be lost, and not expired.
func (r *restorer) mayHaveGoneBack() bool {
	last := r.latest.Load().Break
	return last == 0 || last >= r.header.Began
}

// outlives tells whether a source has readings, from some time on, that lie beyond the end which its machine was given.
func (r *restorer) outlives(s *client.SourceReadings, from int64) bool {
	end, ended := r.vanished[s.Machine]
	return ended && slices.ContainsFunc(s.Runs, func(run client.StoredRun) bool {
		return len(run.Times) > 0 && run.Times[len(run.Times)-1] >= max(end, from)
	})
}

// endVanished ends the machines that earlier backups of the same archive have brought, and that this one lacks. One
// whose producer has come back refuses that.
func (r *restorer) endVanished(ctx context.Context, machines []terms) error {
	this := r.header.backup()
	if r.own || this.Archive == "" || !slices.ContainsFunc(r.lineage.Histories, func(h wire.Coverage) bool {
		return h.Newest.Archive == this.Archive && h.Newest.Began < this.Began
	}) {
		return nil
	}
	gone := r.target.restoredFrom(this.Archive)
	for _, m := range machines {
		for _, name := range r.homes(m) {
			delete(gone, name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(gone)) {
		if last := gone[name].last(); last.End == nil && *last.Start < this.Horizon {
			err := r.step(ctx, wire.Restore{}, client.Machine{Name: name, Term: last.Term, End: &this.Horizon})
			if err == nil {
				last.End = &this.Horizon
			} else if !disagrees(err) {
				return err
			}
		}
	}
	return nil
}
