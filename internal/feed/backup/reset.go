package backup

import (
	"slices"

	"github.com/lacuna-archive/lacuna/client"
)

// A reset ends a term before facts that a wrong clock had stamped. A backup from before it still has those, and
// in its own archive they would go to the term that follows, and block the machine again. No other end can lie before
// a fact that the same archive has saved.

// ownEnds returns where each source of an archive ends, if the backup is of that very archive.
func (r *restorer) ownEnds(archive string, known map[string]terms) map[sourceName]life {
	if len(r.header.Archives) == 0 || r.header.Archives[0] != archive {
		return nil
	}
	var ended []client.Machine
	for _, m := range known {
		ended = append(ended, m[:len(m)-1]...)
	}
	return livesOf(ended)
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
