package judge

import (
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/check/record"
)

// checkPauses holds an agent's source to what its machine did. The machine ran from the first sample
// to the last, but for the times that the log names. So every slot in that time needs a reading or a
// hole, whatever the agent numbered.
func (j *judge) checkPauses(e *record.Event, f *fedSource, got *client.SourceReadings) {
	if f.period == 0 {
		return
	}
	filled, first := map[int64]bool{}, int64(math.MaxInt64)
	for _, a := range storedAtoms(got.Runs) {
		filled[floor(a.time, f.period)], first = true, min(first, a.time)
	}
	for i, s := range f.samples[1:] {
		before := f.samples[i]
		if before.Off {
			j.count(Feeds, "times when a machine was off", 1)
			continue
		}
		// A source may begin later than its first sample, if nobody could declare it at the time.
		from := max(before.Time, min(first, s.Time))
		for slot := floor(from, f.period); slot < floor(s.Time, f.period); slot += f.period {
			if filled[slot] {
				continue
			}
			if !inHole(&got.Report, slot) {
				j.fail(Feeds, e, "%s: the slot at %d shows as a pause, but the machine was running", got.Machine, slot)
				return
			}
			j.count(Feeds, "slots of a running machine found in holes", 1)
		}
	}
}

func inHole(r *client.Report, t int64) bool {
	return slices.ContainsFunc(r.Gaps, func(g client.Gap) bool { return g.From <= t && t < g.To }) ||
		slices.ContainsFunc(r.Tails, func(h client.Tail) bool { return h.From <= t && (h.To == 0 || t < h.To) })
}
