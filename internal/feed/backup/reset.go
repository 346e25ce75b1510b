package backup

import (
	"slices"

	"github.com/lacuna-archive/lacuna/model"
)

// A reset ends a term before facts that a wrong clock had stamped. A backup from before it still has those, and they
// would go to the term that follows, and block the machine again.

// resetAt returns the time from which the archive has dropped a source's facts, if it has ended the term since. In
// another archive that is no earlier than the backup, since the facts lay ahead then.
func (r *restorer) resetAt(machine string, source sourceName) int64 {
	known := r.target.machines[machine]
	term := known.term(source.term)
	if term == nil || term == known.last() {
		return model.Forever
	}
	l, declared := lifeOf(term, term.Streams[source.metric])
	switch {
	case !declared:
		return model.Forever
	case r.own:
		return l.end
	}
	return max(l.end, r.header.Began)
}

// addUpTo adds the facts of another write, as far as they lie before an end.
func (w *facts) addUpTo(other *facts, end int64) {
	for _, run := range other.runs {
		if n, _ := slices.BinarySearch(run.Times, end); n > 0 {
			run.Times, run.Values = run.Times[:n], run.Values[:n]
			w.runs = append(w.runs, run)
		}
	}
	w.pauses = append(w.pauses, slices.DeleteFunc(other.pauses, func(p pause) bool { return p.Through > end })...)
}
