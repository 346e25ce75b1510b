package backup

import (
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// A reset ends a term before facts that a wrong clock had stamped. A backup from before it still has those, and they
// would go to the term that follows, and block the machine again.

// resetAt returns the time from which the archive has dropped a source's facts, if it has ended the term since. In
// another archive that is no earlier than the backup, since the facts lay ahead then.
func (r *restorer) resetAt(machine string, source sourceName) int64 {
	if r.restarted[source.machine] || r.superseded[termName{source.machine, source.term}] {
		return r.header.Began
	}
	known := r.target.machines[machine]
	term := known.term(source.term)
	later := slices.IndexFunc(known, func(m client.Machine) bool { return m.Term > source.term })
	if later < 0 {
		return model.Forever
	}
	if term == nil { // a producer has brought back only the term that it was in
		return max(model.Ceil(*known[later].Since, r.lives[source].period), r.header.Began)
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

// isRestartOf tells whether one machine is another after a reset has moved its start, which lay ahead at some time, back
// to the present. Both must be of one archive.
func (t terms) isRestartOf(before terms, then int64) bool {
	return t != nil && then <= *t[0].Start && *t[0].Start < *before[0].Start
}

// hasRestarted tells whether the archive has a machine of the backup as a reset of its start has left it: in its own
// inventory, from a later backup, or as the machine's producer has declared it again.
func (r *restorer) hasRestarted(m, namesake terms) bool {
	if !namesake.isRestartOf(m, r.header.Began) {
		return false
	}
	// A start further ahead was planned, and can have no facts.
	return r.own || r.isAnother(m, namesake) || sharesSite(m, namesake) && *m[0].Start <= r.header.Began+client.MaxAhead
}

// mayLackPast tells whether a machine whose start lay ahead has a history from before the backup, which its namesake
// need not have because only a producer has declared that.
func (r *restorer) mayLackPast(m, namesake terms) bool {
	return !r.own && !r.isAnother(m, namesake) && slices.ContainsFunc(m, func(term client.Machine) bool {
		for metric := range term.Streams {
			if r.lives[sourceName{term.Name, metric, term.Term}].begin < r.header.Began {
				return true
			}
		}
		return false
	})
}

// hasReset tells whether one of the terms follows another at once and changes nothing, as that of a reset does. It may
// have gained streams since, and lack those that had ended.
func (t terms) hasReset() bool {
	for i := 1; i < len(t); i++ {
		before, m := &t[i-1], &t[i]
		if before.End != nil && *before.End == *m.Since && before.Site == m.Site && maps.Equal(before.Labels, m.Labels) &&
			sharedAreAlike(before.Streams, m.Streams) && !addsStream(before, m) {
			return true
		}
	}
	return false
}

// addsStream tells whether a term began with a stream that the one before lacks.
func addsStream(before, m *client.Machine) bool {
	for metric, s := range m.Streams {
		if _, had := before.Streams[metric]; !had && (s.Start == nil || *s.Start == *m.Since) {
			return true
		}
	}
	return false
}

// sharedAreAlike tells whether the streams that two terms both have keep their periods and holds.
func sharedAreAlike(before, after map[string]client.Stream) bool {
	for metric, a := range before {
		if b, has := after[metric]; has && (a.Period != b.Period || a.Hold != b.Hold) {
			return false
		}
	}
	return true
}

// hasLaterState tells whether the archive knows what became of the backup's machines: it is their own, or has had a newer
// backup of that restored. It also returns the time from which that state has their facts.
func (r *restorer) hasLaterState() (from int64, has bool) {
	for _, h := range r.lineage.Histories {
		if h.Newest.Archive == r.header.archive() && h.Newest.Began > r.header.Began {
			from, has = max(from, h.Newest.Horizon), true
		}
	}
	return from, has || r.own
}

// previousBackup returns when the latest earlier backup of the same archive began that has been restored, or zero.
func (r *restorer) previousBackup() (began int64) {
	for _, h := range r.lineage.Histories {
		if h.Newest.Archive == r.header.archive() && h.Newest.Began < r.header.Began {
			began = max(began, h.Newest.Began)
		}
	}
	return began
}

// addUpTo adds the facts of another write, as far as they lie before an end. It returns how many readings do not.
func (w *facts) addUpTo(other *facts, end int64) (dropped int64) {
	for _, run := range other.runs {
		n, _ := slices.BinarySearch(run.Times, end)
		if dropped += int64(len(run.Times) - n); n > 0 {
			run.Times, run.Values = run.Times[:n], run.Values[:n]
			w.runs = append(w.runs, run)
		}
	}
	w.pauses = append(w.pauses, slices.DeleteFunc(other.pauses, func(p pause) bool { return p.Through > end })...)
	return dropped
}
