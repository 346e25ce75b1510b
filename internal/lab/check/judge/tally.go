package judge

import (
	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/check/record"
)

// checkTally holds the counts of a reply of /v1/readings to what it lists. It is for those that are not compared with one exact state.
func (j *judge) checkTally(p Promise, e *record.Event) {
	var sum client.Counts
	for _, s := range e.Readings.Sources {
		sum = plus(sum, s.Counts)
		if listed := len(storedAtoms(s.Runs)); s.Stored != int64(listed) {
			j.fail(p, e, "%s lists %d readings, and stored is %d", s.Machine, listed, s.Stored)
		}
		if e.Readings.Complete && (s.Missing > 0 || len(s.Gaps)+len(s.Tails) > 0) {
			j.fail(p, e, "%s has a hole, and the answer is called complete", s.Machine)
		}
	}
	if sum != e.Readings.Counts {
		j.fail(p, e, "the sources add up to %+v, and the totals are %+v", sum, e.Readings.Counts)
	}
}
