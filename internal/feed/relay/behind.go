package relay

import (
	"net"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/internal/feed/sender"
	"github.com/lacuna-archive/lacuna/model"
)

// Samples from a slow clock look like those of a slow queue. But a sender that the relay can ask tells its time in each reply,
// and a sender on the relay's machine has the relay's time. If that is behind by as much as ahead.go allows a sample to be
// ahead, and by the same witnesses, the sender's samples are stored, and their time is retracted.

const senderIsBehind = "a sender's clock is behind, so the time of its samples is retracted: set that clock right"

// lags is what the senders' latest replies have shown of their clocks.
type lags struct {
	states []*sender.State
	// stamped has, for each sender that is behind, the time that its clock has gone through since that was found.
	stamped []model.Span
	// machines has the same for the machines that only such senders list.
	machines map[string]model.Span
}

// reviewLags takes in the senders' latest replies. The archive's time must be known.
func (r *request) reviewLags(archive int64) {
	l := &r.listings.lags
	states := make([]*sender.State, len(r.Senders))
	for i, s := range r.Senders {
		states[i] = s.Latest()
	}
	if slices.Equal(states, l.states) {
		return
	}
	stamped, isAnyBehind := make([]model.Span, len(states)), false
	for i, state := range states {
		if state == nil || !r.isBehind(state.Clock, archive) {
			continue
		}
		shown := state.Clock.Date.UnixMilli()
		stamped[i], isAnyBehind = model.Span{From: shown - cadence.Hold(r.interval), To: shown + time.Minute.Milliseconds()}, true
		if i < len(l.stamped) && !l.stamped[i].Empty() {
			stamped[i].From = min(stamped[i].From, l.stamped[i].From)
		}
	}
	*l = lags{states: states, stamped: stamped}
	if isAnyBehind {
		l.machines = r.machinesOfLagging(states, stamped)
	}
}

func (r *request) isBehind(clock sender.Clock, archive int64) bool {
	waited := time.Since(clock.Asked).Milliseconds()
	return !clock.Date.IsZero() && clock.Date.Add(time.Second).UnixMilli()+r.allowedSkew() < r.earliestTime(archive)-waited
}

// earliestTime returns the earliest that the time is now, by those clocks that may be right.
func (r *request) earliestTime(archive int64) int64 {
	if r.tx.IsArchiveTimeRight() {
		return archive
	}
	return min(r.now, archive)
}

// machinesOfLagging leaves out a machine that a sender with a right clock lists too, since its samples come first. A reply's time
// may be a proxy's, so it also leaves out one whose last scrape was stamped later than that.
func (r *request) machinesOfLagging(states []*sender.State, stamped []model.Span) map[string]model.Span {
	machines, sound := map[string]model.Span{}, map[string]bool{}
	for i, state := range states {
		if state == nil {
			continue
		}
		latest := state.Clock.Date.Add(time.Second + leastSkew).UnixMilli()
		isProxied := slices.ContainsFunc(state.Targets, func(t sender.Target) bool { return t.Scraped > latest })
		for _, t := range state.Targets {
			machine := r.machineOfUp(new(r.listedUp(&listedTarget{labels: t.Labels})))
			machines[machine], sound[machine] = stamped[i], sound[machine] || stamped[i].Empty() || isProxied
		}
	}
	for machine, isSound := range sound {
		if isSound {
			delete(machines, machine)
		}
	}
	return machines
}

// sharesSlowClock tells whether a request comes from this machine, whose clock a witness shows to be behind.
func (r *request) sharesSlowClock(archive int64) bool {
	return r.tx.IsArchiveTimeRight() && archive-r.now > r.allowedSkew() && net.ParseIP(r.sender).IsLoopback()
}

// doubtSamplesBehind retracts the time of the samples that a sender has stamped while its clock was found to be behind.
func (f *feed) doubtSamplesBehind() {
	archive, known := f.tx.ArchiveTime()
	if !known {
		return
	}
	f.reviewLags(archive)
	stamped, hold := f.listings.lags.machines[f.machine], cadence.Hold(f.interval)
	if f.sharesSlowClock(archive) { // a sender behind a tunnel may be right, but its samples then lie ahead
		stamped = model.Span{From: f.now - hold, To: f.now + time.Second.Milliseconds()}
	}
	for _, s := range f.samples {
		wrong := model.Span{From: s.time, To: s.time + hold}
		if s.isStale() || s.time < stamped.From || s.time >= stamped.To || f.source.HasRetracted(wrong) {
			continue
		}
		f.warn("behind", senderIsBehind, "machine", f.machine, "metric", f.source.Metric)
		f.tx.Retract(f.source, model.Span{From: wrong.From, To: model.Ceil(wrong.To, retractionStep.Milliseconds())})
	}
}
