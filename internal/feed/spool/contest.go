package spool

import (
	"slices"
	"time"
)

// Two spools may feed one target under different labels or selectors, as when an agent scrapes an exporter that the site's
// Prometheus has too. Their scrapes never conflict, since each begins a term for its own, and so they would use up the
// machine's terms. A spool whose terms keep being undone therefore has a rival; see rival.go.

const (
	// A spool gives way after it has begun contestTerms for one shape within contestTime, or ten scrapes. The first
	// may follow an administrator's change.
	contestTerms = 2
	contestTime  = time.Hour
)

// contest is the terms that a spool has lately begun for a shape of a target.
type contest struct {
	shape         uint64
	terms, latest int
	// since is the beginning of the first.
	since int64
}

func (s *Source) isInContest(now int64) bool {
	return s.target != nil && s.contest.shape == s.target.shape && now-s.contest.since < max(contestTime, 10*s.step()).Milliseconds()
}

// noteRetargeted takes note of the term that has been begun for a source's target, if one has.
func (d *declarer) noteRetargeted(source *Source) {
	entry := d.begun[source.Machine]
	if entry.Streams[source.Metric].Target == nil {
		return
	}
	if !source.isInContest(d.now) || entry.Term <= source.contest.latest { // the last was lost, and not undone
		source.contest = contest{shape: source.target.shape, since: *entry.Since}
	}
	source.contest.terms, source.contest.latest = source.contest.terms+1, entry.Term
	// Nor must a label that keeps changing use the terms up.
	if time.Since(source.askAgain) > max(source.restraint, time.Hour) {
		source.restraint = 0
	}
	source.askAgain, source.restraint = time.Now().Add(source.restraint), 2*source.restraint+time.Second
}

// endContests has the sources give way that have lost one, and takes them out of the copies.
func (d *declarer) endContests() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.copies = slices.DeleteFunc(d.copies, func(copied Source) bool {
		source := d.sources[copied.id]
		if source == nil || source.successor != 0 || source.contest.terms < contestTerms || !source.isInContest(d.now) {
			return false
		}
		latest, _ := d.latest(source.Machine)
		listed := latest.Streams[source.Metric].Target
		if latest.Term <= source.contest.latest || listed == nil || shapeOf(listed) == source.target.shape {
			return false
		}
		source.disputed = earliest(source.disputed, source.Tick(source.contest.since))
		for _, changed := range d.giveWay(source) {
			d.unsaved[changed] = true
		}
		return true
	})
}
