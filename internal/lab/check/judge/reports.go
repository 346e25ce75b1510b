package judge

import (
	"fmt"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/check/record"
)

func plus(a, b client.Counts) client.Counts {
	return client.Counts{Stored: a.Stored + b.Stored, Missing: a.Missing + b.Missing, AtLeast: a.AtLeast + b.AtLeast,
		InGaps: a.InGaps + b.InGaps, InTail: a.InTail + b.InTail}
}

// span returns the least and the greatest sum that a count can have over the sources' states.
func span(sources []*outlook, count func(*view) int64) (lo, hi int64) {
	for _, o := range sources {
		least, greatest := count(o.views[0]), count(o.views[0])
		for _, v := range o.views[1:] {
			least, greatest = min(least, count(v)), max(greatest, count(v))
		}
		lo, hi = lo+least, hi+greatest
	}
	return lo, hi
}

// bracket checks that counts lie between those of the least and the greatest states.
func (j *judge) bracket(e *record.Event, where string, sources []*outlook, got client.Counts, of func(*view) *client.Counts) bool {
	leastStored, mostStored := span(sources, func(v *view) int64 { return of(v).Stored })
	leastMissing, mostMissing := span(sources, func(v *view) int64 { return of(v).Missing })
	leastTail, mostTail := span(sources, func(v *view) int64 { return of(v).InTail })
	whole := e.Kind != record.PromQL
	switch {
	case whole && got.Stored < leastStored:
		j.fail(Saved, e, "%s: stored is %d, but %d were acknowledged or shown before", where, got.Stored, leastStored)
	case whole && got.Stored > mostStored:
		j.fail(Once, e, "%s: stored is %d, but only %d had been sent and not refused", where, got.Stored, mostStored)
	case got.Missing < leastMissing, whole && got.InTail < leastTail:
		j.fail(Honest, e, "%s: missing is %d with %d in tails, but all that was sent leaves %d with %d", where, got.Missing, got.InTail, leastMissing, leastTail)
	case got.Missing > mostMissing, whole && got.InTail > mostTail:
		j.fail(Saved, e, "%s: missing is %d with %d in tails, but what was acknowledged leaves %d with %d", where, got.Missing, got.InTail, mostMissing, mostTail)
	default:
		return true
	}
	return false
}

// checkCounts checks the counts of some sources for the whole range.
func (j *judge) checkCounts(e *record.Event, where string, sources []*outlook, got client.Counts) bool {
	if got.Missing != got.InGaps+got.InTail || got.AtLeast > got.InGaps {
		j.fail(Honest, e, "%s: the counts %+v do not add up", where, got)
		return false
	}
	return j.bracket(e, where, sources, got, func(v *view) *client.Counts { return &v.report.Counts })
}

func (j *judge) checkTotals(e *record.Event, all []*outlook, got client.Counts, complete bool) {
	j.count(Saved, "answers", 1)
	if complete {
		j.count(Honest, "complete answers", 1)
	}
	// No range is complete before the cluster's time has passed its end.
	mayBeUnended := len(j.wrongClocks) > 0 || e.Query.To > j.events[0].Wall.Add(e.Begin).UnixMilli()
	if complete != (got.Missing == 0) && (complete || !mayBeUnended) {
		j.fail(Honest, e, "complete is %v, and missing is %d", complete, got.Missing)
	}
	if !j.checkCounts(e, "the totals", all, got) {
		return
	}
	if !slices.ContainsFunc(all, func(o *outlook) bool { return len(o.views) > 1 }) {
		if want, _ := span(all, func(v *view) int64 { return v.report.AtLeast }); got.AtLeast != want {
			j.fail(Honest, e, "at_least is %d instead of %d", got.AtLeast, want)
		}
	}
	j.show(e, "the totals", all, showing{series: &client.Series{Stored: []int64{got.Stored}, Missing: []int64{got.Missing}, InTail: []int64{got.InTail}}})
}

// narrow rules out the states of a source that do not fit what the reply says of it.
func (j *judge) narrow(e *record.Event, o *outlook, said string, fits func(*view) bool) {
	if !o.exhaustive {
		return
	}
	j.count(Honest, "reports matched exactly", 1)
	left := slices.DeleteFunc(slices.Clone(o.views), func(v *view) bool { return !fits(v) })
	if len(left) == 0 {
		j.fail(Honest, e, "%v: %s fits none of %d possible states, of which the least gives %+v", o, said, len(o.views), o.least().report)
		return
	}
	// Among several that fit there may be no least or greatest, so then all stay.
	if len(left) == 1 {
		o.views = left
	}
}

func sameReport(got, want *client.Report, listed bool) bool {
	if got.Machine != want.Machine || got.Counts != want.Counts || got.LimitsBroken != want.LimitsBroken ||
		got.HoldUnknown != want.HoldUnknown || got.GapCount != want.GapCount || got.TailCount != want.TailCount {
		return false
	}
	return !listed || slices.Equal(got.Gaps, want.Gaps) &&
		slices.EqualFunc(got.Tails, want.Tails, func(a, b client.Tail) bool { return a.From == b.From && a.To == b.To })
}

// checkReadings checks a reply of /v1/readings.
func (j *judge) checkReadings(e *record.Event) {
	all, ok := j.outlooks(e, []int64{e.Query.From, e.Query.To})
	if !ok {
		return
	}
	j.checkTotals(e, all, e.Readings.Counts, e.Readings.Complete)
	var sum client.Counts
	rest := e.Readings.Sources
	for _, o := range all {
		if len(rest) == 0 || rest[0].Machine != o.machine.name {
			if !o.least().absent {
				j.fail(NotSilent, e, "%v is left out, or out of order", o)
			}
			continue
		}
		got := &rest[0]
		rest, sum = rest[1:], plus(sum, got.Counts)
		if atoms := storedAtoms(got.Runs); j.checkAtoms(e, o, atoms) && j.checkCounts(e, o.String(), []*outlook{o}, got.Counts) {
			j.narrow(e, o, fmt.Sprintf("%+v", got.Report), func(v *view) bool {
				return slices.Equal(atoms, v.readings) && sameReport(&got.Report, &v.report, true)
			})
		}
	}
	if len(rest) > 0 {
		j.fail(Once, e, "%s is not selected, or is there twice", rest[0].Machine)
	} else if sum != e.Readings.Counts {
		j.fail(Honest, e, "the sources add up to %+v, and the totals are %+v", sum, e.Readings.Counts)
	}
}

// checkAtoms checks that a source's readings are all that were known, and only ones that were sent.
func (j *judge) checkAtoms(e *record.Event, o *outlook, got []atom) bool {
	j.count(Once, "readings compared bit for bit", len(got))
	for i, a := range got {
		if i > 0 && compareAtoms(got[i-1], a) >= 0 {
			j.fail(Once, e, "%v: %v is repeated, or out of order", o, a)
			return false
		}
		if _, ok := slices.BinarySearchFunc(o.greatest().readings, a, compareAtoms); !ok {
			j.fail(Once, e, "%v: %v was refused, had not been sent, or is outside the range", o, a)
			return false
		}
	}
	j.count(Saved, "readings found again", len(o.least().readings))
	for _, a := range o.least().readings {
		if _, ok := slices.BinarySearchFunc(got, a, compareAtoms); ok {
			continue
		}
		i, _ := o.find(a)
		if proof := o.atoms[i].proof; proof.Kind == record.Write {
			j.fail(Saved, e, "%v: %v is absent, but line %d acknowledged it", o, a, proof.Line)
		} else {
			j.fail(Monotonic, e, "%v: %v is absent, but line %d showed it", o, a, proof.Line)
		}
		return false
	}
	return true
}
