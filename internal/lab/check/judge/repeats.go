package judge

import (
	"fmt"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/check/record"
)

// showing is one series, or the totals, of one answer.
type showing struct {
	e      *record.Event
	where  string
	series *client.Series
	// magnitudes is set if the bounds are promised to narrow.
	magnitudes []float64
}

// show keeps a series, to be compared with the other answers to its question. Machines are only
// ever added, so the same number of sources means the same sources.
func (j *judge) show(e *record.Event, where string, sources []*outlook, s showing) {
	s.e, s.where = e, where
	for _, o := range sources {
		if o.least().absent {
			return
		}
		if s.magnitudes != nil && (!o.keeps(limitsOf(o.machine.stages[0].streams[o.metric])) || o.widened()) {
			s.magnitudes = nil
		}
	}
	key := fmt.Sprint(e.Kind, *e.Query, where, len(sources))
	j.shownMu.Lock()
	defer j.shownMu.Unlock()
	j.shown[key] = append(j.shown[key], s)
}

// widened reports whether the source's limits were ever changed.
func (s *source) widened() bool {
	stages := s.machine.stages
	return slices.ContainsFunc(stages, func(later *stage) bool {
		return limitsOf(later.streams[s.metric]) != limitsOf(stages[0].streams[s.metric])
	})
}

// checkRepeats compares every two answers to one question of which one ended before the other began.
func (j *judge) checkRepeats() {
	for _, showings := range j.shown {
		for _, later := range showings {
			for _, earlier := range showings {
				if earlier.e.End < later.e.Begin && !j.checkRepeat(earlier, later) {
					break
				}
			}
		}
	}
}

func (j *judge) checkRepeat(earlier, later showing) bool {
	a, b := earlier.series, later.series
	j.count(Monotonic, "pairs of series", 1)
	if !slices.Equal(a.Missing, b.Missing) || !slices.Equal(a.Stored, b.Stored) {
		j.count(Monotonic, "pairs that differ", 1)
	}
	narrows := earlier.magnitudes != nil && later.magnitudes != nil
	if narrows {
		j.count(Narrowing, "pairs of series", 1)
	}
	monotonic := true
	for i := range a.Missing {
		if monotonic && (b.Missing[i] > a.Missing[i] || a.Stored != nil && (b.Stored[i] < a.Stored[i] || b.InTail[i] > a.InTail[i])) {
			j.fail(Monotonic, later.e, "%q, bucket %d: stored %v and missing %v, after line %d had %v and %v",
				later.where, i, b.Stored, b.Missing, earlier.e.Line, a.Stored, a.Missing)
			monotonic = false
		}
		if !narrows {
			continue
		}
		was, is := cell{lower: a.Lower[i], upper: a.Upper[i]}, cell{lower: b.Lower[i], upper: b.Upper[i]}
		if !within(is, was, max(earlier.magnitudes[i], later.magnitudes[i])) {
			j.fail(Narrowing, later.e, "group %q, bucket %d: [%v, %v], after line %d had [%v, %v]",
				later.where, i, is.lower, is.upper, earlier.e.Line, was.lower, was.upper)
			return false
		}
	}
	return monotonic
}
