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
	j.checkTally(Restores, e)
	rest := slices.Clone(e.Readings.Sources)
	for _, o := range all {
		same := func(s client.SourceReadings) bool { return s.Machine == o.machine.name }
		if i := slices.IndexFunc(rest, same); i >= 0 {
			least := between(o.least().readings, horizon, forever)
			j.checkRestoredSource(e, &rest[i], least, o.greatest().readings, o.truth)
			rest = slices.Delete(rest, i, i+1)
		} else if !o.least().absent {
			j.fail(Restores, e, "%v was declared before the backup began, and is not restored", o)
		}
	}
	if len(rest) > 0 {
		j.fail(Restores, e, "%s is not selected, or is there twice", rest[0].Machine)
	}
}

// checkRestoredMover checks all the terms of a machine together, once its other events have been read.
func (j *judge) checkRestoredMover(e *record.Event, m *mover) {
	early := mover{terms: m.terms}
	for _, w := range m.writes {
		if w.End < e.Begin {
			early.note(w)
		}
	}
	if e.Status == 200 && len(e.Readings.Sources) > 0 {
		j.checkTally(Restores, e)
		j.count(Restores, "terms restored", len(e.Readings.Sources))
		j.checkRestoredSource(e, joinTerms(e.Readings.Sources), early.saved, m.saved, m.taken)
	} else if len(early.saved) > 0 {
		j.fail(Restores, e, "%s had readings before the backup began, and got %d: %s", e.Mover, e.Status, e.Error)
	}
}

// checkRestoredSource checks that a source has at least some readings and at most some others, and a
// hole for the rest of the truth.
func (j *judge) checkRestoredSource(e *record.Event, got *client.SourceReadings, least, most, truth []atom) {
	name := e.Query.Metric + " of " + got.Machine
	has := func(atoms []atom, a atom) bool {
		_, found := slices.BinarySearchFunc(atoms, a, compareAtoms)
		return found
	}
	stored := storedAtoms(got.Runs)
	j.count(Restores, "readings restored", len(stored))
	for i, a := range stored {
		if i > 0 && compareAtoms(stored[i-1], a) >= 0 {
			j.fail(Restores, e, "%v: %v is repeated, or out of order", name, a)
			return
		}
		if !has(most, a) {
			j.fail(Restores, e, "%v: %v is restored, but was not saved before the backup ended", name, a)
			return
		}
	}
	var absent int64
	for _, a := range between(truth, e.Query.From, e.Query.To) {
		switch {
		case has(stored, a):
		case has(least, a):
			j.fail(Restores, e, "%v: %v was saved before the backup began, and is not restored", name, a)
			return
		case !inHole(&got.Report, a.time) || e.Readings.Complete:
			j.fail(Restores, e, "%v: %v was taken and is absent, but no hole says so", name, a)
			return
		default:
			absent++
			j.count(Restores, "absent readings found in holes", 1)
		}
	}
	if got.Missing < absent {
		j.fail(Restores, e, "%v: %d readings are absent, but missing is %d", name, absent, got.Missing)
	}
}
