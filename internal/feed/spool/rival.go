package spool

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Two machines of one site that have the same name, as clones do, feed the same sources. The one
// whose facts come second gets a conflict. But so does a machine that meets its own past, after its
// disk or its clock went back. A dispute tells the two apart:
//
//  1. After a conflict, the refused readings are held, and the source begins a new epoch.
//  2. If a fact of a later epoch is saved, there is no rival, and the held readings go on their way.
//  3. If an epoch conflicts that began after the dispute did, by the archive's clock, then somebody
//     is still feeding the source. It takes another name, and its held readings with it.
//
// Meanwhile an agent's held readings show as a tail; see spare.go.
//
// A rival may feed the same machine, which must not count twice. So unless an agent has proof that it does not
// (see feeder.go), the new name gets no reading, and is a tail, until an administrator admits it or retires it.

const (
	// SharedNameLabel holds a machine's own name, if it was declared under another.
	SharedNameLabel = wire.SharedName
	// MaybeDoubleLabel is set if that may be the very machine that has the name.
	MaybeDoubleLabel = wire.MaybeDouble
)

// step returns about how long it is from one of the source's readings to the next.
func (s *Source) step() time.Duration {
	if s.isAside() {
		return longestStep
	}
	return max(s.Interval, s.Period).Std()
}

// isLive tells whether the source still takes readings, without which no dispute can be decided.
func (s *Source) isLive() bool {
	return time.Since(time.UnixMilli(s.Next)) < max(4*s.step(), time.Minute)
}

// yield holds back an epoch whose first reading is of time t, for a step after that. By then a
// machine that has the name already has sent its reading of that slot, and so keeps the name.
func (s *Spool) yield(source *Source, t int64) {
	s.holdEpoch(source, min(time.Until(time.UnixMilli(t))+source.step(), 3*source.step()))
}

// holdEpoch holds back a source's present epoch for at least some time.
func (s *Spool) holdEpoch(source *Source, wait time.Duration) {
	if wait <= max(time.Until(source.yieldUntil), 0) {
		return
	}
	source.yieldUntil = time.Now().Add(wait)
	time.AfterFunc(wait, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.resweep()
	})
}

// dispute takes note that a fact which begins with an entry has met a conflict. It returns the
// sources that it has changed.
func (s *Spool) dispute(source *Source, e entry) []*Source {
	epoch := source.shifted(e).epoch
	isNew := source.noticed != 0 && epoch > source.disputed && epoch+int64(source.Period) > source.noticed
	// What the source itself saved while its clock was ahead is no rival's.
	if isNew && !source.ahead.contains(e.last()) {
		return s.giveWay(source)
	}
	// An agent that has just started takes a reading soon, however old its last one is.
	if s.cfg.OwnMachine || source.isLive() {
		source.disputed, source.suspected = earliest(source.disputed, source.Tick(e.last())), false
		s.unsettled[source] = true
	}
	if s.cfg.OwnMachine && !e.isMark() {
		return append(s.reserveSpare(source, source.disputed), source)
	}
	return []*Source{source}
}

// wins tells whether a saved fact, which begins with an entry, shows that the source has no rival.
func (s *Source) wins(e entry) bool {
	return s.disputed != 0 && s.successor == 0 && s.shifted(e).epoch > s.disputed
}

// isUndecidable tells whether a source is in a dispute that no fact of its own will end, as it takes no more readings.
// For a stream that an agent has dropped, the machine's other streams must have shown since that it has no rival.
func (s *Spool) isUndecidable(source *Source) bool {
	if source.disputed == 0 || source.successor != 0 {
		return false
	}
	if !s.cfg.OwnMachine {
		return !source.isLive()
	}
	cleared := false
	for _, other := range s.byName {
		if other.local != source.local || other.wantedPeriod == 0 {
			continue
		}
		if other.disputed != 0 || other.suspected || other.waiting > 0 {
			return false
		}
		cleared = cleared || other.savedEpoch == other.Epoch && other.Next > source.Next+2*other.step().Milliseconds()
	}
	return cleared
}

func (s *Spool) endDispute(source *Source) {
	source.disputed, source.noticed = 0, 0
	s.resweep()
}

// giveWay leaves a source's name to its rival, and gives it a successor under a new one. An agent
// does so with all the sources of its machine.
func (s *Spool) giveWay(loser *Source) (changed []*Source) {
	from, changed := loser.disputed, []*Source{loser}
	// A relay's sources give way one by one, and those of a machine must come to the same name.
	if s.cfg.OwnMachine || s.suffix == "" {
		s.suffix = newSuffix()
	}
	renamed := siteName(loser.local, s.cfg.Site) + "-" + s.suffix
	double := loser.spare.name == "" || loser.spare.double || s.hasTwin()
	if s.cfg.OwnMachine {
		for _, source := range s.byName {
			if source.local == loser.local && source != loser {
				from, changed = earliest(source.disputed, from), append(changed, source)
			}
		}
	}
	turned := slices.ContainsFunc(changed, func(s *Source) bool { return max(s.periodFrom, s.misnumbered.until) > earliest(s.spare.from, from) })
	earlier, relabelled := s.describedBefore(loser, from)
	if loser.spare.name != "" && loser.spare.double == double && !loser.spareOutdated && !turned && !relabelled {
		renamed = loser.spare.name
	}
	s.leaveName(loser.local, from)
	s.warnRival.Do(func() {
		s.cfg.Log.Error("another agent or relay of this site feeds a machine of the same name, so this one takes "+
			"another: see lacuna status, and give each machine a name of its own", "machine", loser.local, "now", renamed)
	})
	for _, old := range slices.Clone(changed) {
		successor := &Source{
			Counter: client.Counter{Machine: renamed, Metric: old.Metric, Period: old.finestPeriodSince(from), Next: old.Next},
			Broken:  true, Interval: old.Interval, id: s.nextSource, local: old.local, site: old.site, first: old.Tick(from),
			double: double, applied: old.applied, Pace: old.Pace, Labels: old.Labels, target: old.target, localMetric: old.localMetric,
		}
		if successor.beginsAtItsPeriod(); relabelled {
			changed := model.Ceil(s.flagsSince, int64(old.Period))
			successor.spells = []spell{{successor.first, from, earlier}, {changed, s.flagsSince, s.descriptionOf(old)}}
		}
		if _, isRefused := s.refusedSpares[old.spare.name]; isRefused {
			successor.see(sighting{model.Span{From: successor.first, To: model.Forever}, refused, old.target})
		}
		if old.spare.name == renamed { // the name may have been declared from a later reading than the first
			old.spare, successor.startIsGuess = spare{}, !double
		}
		old.successor, old.disputed, old.spells = successor.id, successor.first, nil
		s.register(successor)
		s.noteLimits(successor)
		s.unsettled[successor], changed = true, append(changed, successor)
	}
	s.resweep()
	return changed
}

// describedBefore returns what a source's machine was listed as before some time, if the flags have changed that since.
func (s *Spool) describedBefore(source *Source, t int64) (_ description, differs bool) {
	terms, present := s.remembered(source.Machine), s.descriptionOf(source)
	at := slices.IndexFunc(terms, func(m client.Machine) bool { return timeOf(&m).To >= t })
	if s.state.Flags == 0 || s.flagsSince <= t || at < 0 {
		return present, false
	}
	earlier := description{terms[at].Site, ownFlag(terms[at].Labels), present.own}
	return earlier, earlier.site != present.site || !maps.Equal(earlier.all(), present.all())
}

// finestPeriodSince returns a period that has a slot for each reading which the source has taken from a time on.
func (s *Source) finestPeriodSince(t int64) client.Duration {
	period := s.Period
	for i, h := range s.holds {
		if h.seam < s.periodFrom && i+1 < len(s.holds) && s.holds[i+1].seam > t {
			period = client.Duration(model.CommonDivisor(int64(period), int64(h.period)))
		}
	}
	return period
}

func (s *Spool) hasTwin() bool { return s.cfg.HasTwin != nil && s.cfg.HasTwin() }

// handsOver tells whether an entry belongs to the source's successor.
func (s *Source) handsOver(e entry) bool {
	return s.successor != 0 && (e.attempt != inRun && !e.isInquiry() || e.last() >= s.disputed)
}

// dropDouble gives up what a source took under a name that has been retired, and returns it to its own.
func (s *Spool) dropDouble(source *Source) {
	source.voids = append(slices.Clip(source.voids), void{s.nextID, span{0, math.MaxInt64}})
	source.Machine, source.Start, source.first, source.Broken = source.local, 0, 0, true
	source.undecided, source.double, source.early, source.term = false, false, 0, 0
	source.seen, s.suffix = nil, "" // another dispute must not come to the retired name
	if source.Seq > 0 {             // its own name may have been retired too
		source.see(sighting{Span: model.Span{From: source.Epoch, To: source.Next - int64(source.Period) + 1}, grade: unsaved})
	}
}

// siteName is the name of a machine whose own belongs to another site.
func siteName(machine, site string) string { return machine + "@" + site }
