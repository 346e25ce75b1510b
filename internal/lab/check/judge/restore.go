package judge

import (
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/check/record"
)

// checkRestored checks what a second archive shows after a restore. The event has the backup's times.
// Its holes may be wider than the original's, so it is held to the truth and not to one exact state.
func (j *judge) checkRestored(e *record.Event) {
	horizon := j.horizonBy(e)
	switch {
	case e.Query == nil:
		j.fail(Restores, e, "the restore failed: %s", e.Error)
		return
	case e.Code == expired && e.Query.From < horizon:
		j.count(Restores, "questions refused as expired", 1)
		return
	case e.Status != 200:
		j.fail(Restores, e, "a sound question got %d: %s", e.Status, e.Error)
		return
	}
	all, ok := j.outlooks(e, []int64{e.Query.From, e.Query.To})
	if !ok {
		return
	}
	for _, o := range all {
		same := func(s client.SourceReadings) bool { return s.Machine == o.machine.name }
		if i := slices.IndexFunc(e.Readings.Sources, same); i >= 0 {
			j.checkRestoredSource(e, o, &e.Readings.Sources[i], horizon)
		} else if !o.least().absent {
			j.fail(Restores, e, "%v was declared before the backup began, and is not restored", o)
		}
	}
}

func (j *judge) checkRestoredSource(e *record.Event, o *outlook, got *client.SourceReadings, horizon int64) {
	has := func(atoms []atom, a atom) bool {
		_, found := slices.BinarySearchFunc(atoms, a, compareAtoms)
		return found
	}
	stored := storedAtoms(got.Runs)
	j.count(Restores, "readings restored", len(stored))
	for _, a := range stored {
		if !has(o.greatest().readings, a) {
			j.fail(Restores, e, "%v: %v is restored, but was not saved before the backup ended", o, a)
			return
		}
	}
	for _, a := range between(o.truth, e.Query.From, e.Query.To) {
		switch {
		case has(stored, a):
		case a.time >= horizon && has(o.least().readings, a):
			j.fail(Restores, e, "%v: %v was saved before the backup began, and is not restored", o, a)
			return
		case !inHole(&got.Report, a.time) || e.Readings.Complete:
			j.fail(Restores, e, "%v: %v was taken and is absent, but no hole says so", o, a)
			return
		default:
			j.count(Restores, "absent readings found in holes", 1)
		}
	}
}
