package usage

import (
	"cmp"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/wire"
)

// Report returns the node's share of a [wire.Top] for the last while, and the rest of the minute in which that begins.
func (l *Ledger) Report(last time.Duration) wire.Top {
	first := time.Now().Add(-last).Unix() / 60
	l.mu.Lock()
	var own wire.Top
	for _, m := range l.minutes {
		if m.number < first {
			continue
		}
		for _, used := range m.askers {
			own.Askers = append(own.Askers, *used)
		}
	}
	for q, waiting := range l.open {
		used := wire.Usage{Running: 1}
		if waiting {
			used = wire.Usage{Waiting: 1}
		}
		used.Asker, _ = identify(q.name)
		own.Askers = append(own.Askers, used)
	}
	own.Slow = slices.DeleteFunc(slices.Clone(l.latest), func(s wire.SlowQuestion) bool { return s.Time < first*int64(wire.Minute) })
	l.mu.Unlock()
	return Merge([]wire.Top{own}, true)
}

// Merge adds reports up, to a row for each token, or for each of its users.
func Merge(reports []wire.Top, byUser bool) wire.Top {
	all := wire.Top{Askers: []wire.Usage{}, Slow: []wire.SlowQuestion{}}
	rows := map[wire.Asker]int{}
	for _, report := range reports {
		all.Slow, all.Unheard = append(all.Slow, report.Slow...), append(all.Unheard, report.Unheard...)
		for _, used := range report.Askers {
			if !byUser {
				used.User = ""
			}
			if row, known := rows[used.Asker]; known {
				add(&all.Askers[row], &used)
			} else {
				rows[used.Asker], all.Askers = len(all.Askers), append(all.Askers, used)
			}
		}
	}
	slices.SortFunc(all.Askers, func(a, b wire.Usage) int {
		return cmp.Or(cmp.Compare(b.WorkSeconds, a.WorkSeconds), cmp.Compare(a.Token, b.Token), cmp.Compare(a.User, b.User))
	})
	slices.SortStableFunc(all.Slow, func(a, b wire.SlowQuestion) int { return cmp.Compare(b.Time, a.Time) })
	all.Slow = all.Slow[:min(len(all.Slow), keptSlow)]
	return all
}

func add(sum, more *wire.Usage) {
	sum.Questions += more.Questions
	sum.Refused += more.Refused
	sum.Failed += more.Failed
	sum.Slow += more.Slow
	sum.WorkSeconds += more.WorkSeconds
	sum.Seconds += more.Seconds
	sum.Bytes += more.Bytes
	sum.Running += more.Running
	sum.Waiting += more.Waiting
}
