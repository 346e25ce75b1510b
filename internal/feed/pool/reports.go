package pool

import (
	"maps"

	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/model"
)

// A roster says only that a member went between two polls. Its senders' stale markers say whether they scraped it once more.

// Report is a sample of a member's up, or its stale marker.
type Report struct {
	Machine string
	// Target is a hash of its labels.
	Target uint64
	Time   int64
	// IsUp is for a scrape that succeeded. IsPrompt is for a marker that has the time of the removal, and not that of the next scrape.
	IsUp, IsMarker, IsPrompt bool
}

// reports has the time of a target's last scrape, and whether its sender has said that it took no later one.
type reports struct {
	last       int64
	hasStopped bool
}

// Hear takes in a report.
func (k *Keeper) Hear(r Report) {
	k.heardMu.Lock()
	defer k.heardMu.Unlock()
	k.heard = append(k.heard, r)
	if k.Command != "" && !r.IsUp && !r.IsMarker {
		k.failed[r.Machine] = max(k.failed[r.Machine], r.Time)
	} else if r.IsMarker {
		delete(k.failed, r.Machine)
	}
}

// DueSince returns from when a machine's scrapes were due, given the time of the first that failed. It is zero while the machine is off.
func (k *Keeper) DueSince(machine string, first int64) int64 {
	k.heardMu.Lock()
	defer k.heardMu.Unlock()
	switch since, isListed := k.listed[machine]; {
	case first == 0 || k.failed[machine] == 0:
		return first
	case isListed && k.failed[machine] >= since:
		return max(first, since)
	}
	return 0
}

// publish gives [Keeper.DueSince] a roster that the ledger has.
func (k *Keeper) publish(r Roster) {
	listed := map[string]int64{}
	for name := range r.Members {
		listed[name] = k.members[name].Since
	}
	k.heardMu.Lock()
	defer k.heardMu.Unlock()
	k.listed = listed
}

func (k *Keeper) noteReports() {
	k.heardMu.Lock()
	heard := k.heard
	k.heard = nil
	k.heardMu.Unlock()
	for _, r := range heard {
		if r.IsUp || k.members[r.Machine] != nil {
			k.hear(k.member(r.Machine), r)
		}
	}
}

func (l *ledger) hear(m *member, r Report) {
	if m.targets == nil {
		m.targets = map[uint64]*reports{}
	}
	target := m.targets[r.Target]
	switch {
	case !r.IsMarker && (target == nil || r.Time > target.last):
		m.targets[r.Target] = &reports{last: r.Time}
	case r.IsMarker && target != nil && r.Time > target.last:
		target.hasStopped = r.Time-target.last < l.interval || !r.IsPrompt && !cadence.Silent(r.Time-target.last, l.interval)
	}
	for _, a := range m.Absences {
		if r.IsUp && a.HasEnded && a.Due == 0 && r.Time >= a.End { // the reading brings it back
			*a, l.changed[m.Name] = Absence{Listed: r.Time, From: max(r.Time, a.To), To: a.To}, true
		}
		if r.Time <= max(a.From, a.Due)+2*l.interval {
			a.retry = retry{}
		}
	}
}

// noteStop gives a member's absences the last scrape of its targets, once all that ran to the end have stopped.
func (l *ledger) noteStop(m *member) {
	newest, first := int64(0), int64(model.Forever)
	for _, target := range m.targets {
		newest = max(newest, target.last)
	}
	maps.DeleteFunc(m.targets, func(_ uint64, t *reports) bool { return t.hasStopped && t.last+l.interval <= newest })
	for _, target := range m.targets {
		if !target.hasStopped {
			return
		}
		first = min(first, target.last)
	}
	for _, a := range m.Absences {
		if a.Stopped == 0 && first <= a.From {
			a.Stopped, a.Latest, l.changed[m.Name] = first, newest, true
		}
	}
}
