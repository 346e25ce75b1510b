package backup

import (
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/listings"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// A later backup need not have all that an earlier one had: its archive may have gone back to old disks, or be half restored.
// Neither ids nor lineage can tell. So a backup is given up only after its readings have been found in a later one.

// Lack is the first thing found that a backup has, and a later one does not.
type Lack struct{ What string }

func (l *Lack) Error() string { return l.What }

// snapshot is what a backup says apart from its facts.
type snapshot struct {
	*Header
	// machines are by their [givenName].
	machines map[string][]terms
	// horizon is that of its archive.
	horizon int64
}

func snapshotOf(header *Header, entries []client.Machine) *snapshot {
	s := &snapshot{header, map[string][]terms{}, header.backup().Horizon}
	for _, m := range byMachine(entries) {
		s.machines[givenName(m.name())] = append(s.machines[givenName(m.name())], m)
	}
	return s
}

// reaches notes that the backup has some metric from a time on. Its header leaves out the time that a restore left forgotten.
func (s *snapshot) reaches(from int64) { s.horizon = min(s.horizon, from) }

var aliasSuffix = regexp.MustCompile(`(@\d{8}T\d{6}Z)+$`)

// givenName undoes [terms.alias].
func givenName(name string) string { return aliasSuffix.ReplaceAllString(name, "") }

// succession is a backup and a later one.
type succession struct{ earlier, later *snapshot }

// expiredBefore returns the time before which the later backup need not have a metric. Another archive may have been
// given too short a retention by mistake, so there the earlier one's must have run out too.
func (s succession) expiredBefore(metric string) int64 {
	was, is := max(s.earlier.horizon, s.earlier.Horizons[metric]), max(s.later.horizon, s.later.Horizons[metric])
	switch {
	case s.later.SameArchive(s.earlier.Header) || s.earlier.archive() == "":
		return is
	case was == 0:
		return 0
	}
	return min(is, was+s.later.Began-s.earlier.Began+model.Day)
}

// checkMachines returns a [Lack] unless the later backup has all that the earlier declares.
func (s succession) checkMachines() error {
	for _, name := range slices.Sorted(maps.Keys(s.earlier.machines)) {
		var now [][]client.Machine
		for _, m := range s.later.machines[name] {
			now = append(now, m)
		}
		for _, m := range s.earlier.machines[name] {
			if lost := listings.Lost(m, now, listings.Known{From: s.expiredBefore, To: s.earlier.Began}); len(lost) > 0 {
				return &Lack{lost[0]}
			}
		}
	}
	return nil
}

// checkFound returns a [Lack] unless a reset has dropped all the readings of a metric that were not found.
func (s succession) checkFound(metric string, left sought) error {
	for _, name := range slices.Sorted(maps.Keys(left)) {
		var resets []wire.Correction
		for _, m := range s.later.machines[name] {
			resets = append(resets, m.beyond(slices.Concat(s.earlier.machines[name]...), wire.ResetAway)...)
		}
		for _, r := range left[name] {
			if !slices.ContainsFunc(resets, func(c wire.Correction) bool { return c.Metric == metric && c.From <= r.time && r.time < c.To }) {
				return &Lack{fmt.Sprintf("the reading of %s of %s at %s", metric, name, spellTime(r.time))}
			}
		}
	}
	return nil
}

func spellTime(t int64) string { return time.UnixMilli(t).UTC().Format(time.RFC3339) }

// sought has readings of one metric that are yet to be found in another copy, by the [givenName] of their machines.
type sought map[string][]reading

type reading struct {
	time  int64
	value float64
}

func (r reading) equals(other reading) bool {
	return r.time == other.time && (r.value == other.value || math.IsNaN(r.value) && math.IsNaN(other.value))
}

func (s sought) add(machine string, runs []client.StoredRun, from int64) {
	name := givenName(machine)
	all := s[name]
	for _, run := range runs {
		for i, t := range run.Times {
			if t >= from {
				all = append(all, reading{t, run.Values[i]})
			}
		}
	}
	if len(all) > 0 {
		slices.SortFunc(all, func(a, b reading) int { return int(a.time - b.time) })
		s[name] = all
	}
}

// finder strikes out what is sought among some runs of a machine.
type finder func(machine string, runs []client.StoredRun)

// find strikes out the readings of some runs, which are in order.
func (s sought) find(machine string, runs []client.StoredRun) {
	name, i := givenName(machine), 0
	s[name] = slices.DeleteFunc(s[name], func(r reading) bool {
		for len(runs) > 0 {
			if i == len(runs[0].Times) {
				runs, i = runs[1:], 0
			} else if runs[0].Times[i] < r.time {
				i++
			} else {
				return r.equals(reading{runs[0].Times[i], runs[0].Values[i]})
			}
		}
		return false
	})
	if len(s[name]) == 0 {
		delete(s, name)
	}
}
