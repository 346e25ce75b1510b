package catalog

import (
	"net/http"
	"time"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// MaxAhead is how far ahead of the archive's time a producer's facts and starts may lie.
const MaxAhead = 10 * time.Minute

// CheckStarts refuses a draft with a new source that starts after the first slot beyond latest. A
// start cannot change, and answers are complete without the source until then. So a start from a
// clock that is ahead would hide a running machine.
func (d *Draft) CheckStarts(latest int64) error {
	for _, m := range d.Changed() {
		known := 0
		if old := d.base.MachineByID(m.ID); old != nil {
			known = len(old.Streams)
		}
		for _, s := range m.Streams[known:] {
			if !s.Carried && s.FirstEpoch > max(model.Floor(latest, s.Period)+s.Period, m.Seam(s.Period)) {
				return wire.Errorf(http.StatusUnprocessableEntity, wire.CodeFuture,
					`machine %q, stream %q: start %s is too far ahead of the archive's time, %s; correct the clock, `+
						`leave start out, or have an administrator send "backdate": true`,
					m.Name, d.metricName(s.Metric), spell(s.FirstEpoch), spell(d.now))
			}
		}
	}
	return nil
}

// PlannedAhead is how far ahead an end may lie, and a start or a since that an administrator gives.
const PlannedAhead = time.Duration(wire.PlannedAhead) * time.Millisecond

// CheckEnds refuses a draft with a new end beyond [PlannedAhead], as from a mistyped year. An end never moves, so the
// source would be a tail in every answer until then.
func (d *Draft) CheckEnds() error {
	for _, m := range d.Changed() {
		old, terms := d.base.MachineByID(m.ID), d.terms(m.Name)
		for i, s := range m.Streams {
			known := old != nil && i < len(old.Streams) && old.Streams[i].End != NoEnd
			known = known || old != nil && old.End != NoEnd && !s.Ended // a new stream takes its term's
			if !known && s.endsFarAfter(d.now) && (s.Ended || m == terms[len(terms)-1]) {
				return wire.Errorf(http.StatusUnprocessableEntity, wire.CodeFuture,
					`machine %q: end %s is over %v ahead; correct it, or have an administrator send "backdate": true`,
					m.Name, spell(s.End), wire.Duration(PlannedAhead.Milliseconds()))
			}
		}
	}
	return nil
}

func (s *Stream) endsFarAfter(now int64) bool {
	return s.End != NoEnd && s.End > model.Ceil(max(now+PlannedAhead.Milliseconds(), s.Start), s.Period)
}

// CheckSince refuses a declaration that begins a term after latest. No other term can begin before
// that one, so a since from a clock that is ahead would freeze a machine, or hide one that returns.
func (s *Catalog) CheckSince(d *wire.Declaration, latest int64) error {
	for i := range d.Machines {
		in := &d.Machines[i]
		if in.Since == nil || *in.Since <= latest {
			continue
		}
		if known := s.Machine(in.Name); known == nil || in.Term > known.Term() {
			return wire.Errorf(http.StatusUnprocessableEntity, wire.CodeFuture,
				`machine %q: since %s is too far ahead, since this token may plan only until %s; correct the clock, `+
					`leave since out, or have an administrator send "backdate": true`,
				in.Name, spell(*in.Since), spell(latest))
		}
	}
	return nil
}

// RecallHorizon returns the change that brings the horizons in the future back to today, or nil if none is
// in the future. Earlier days stay expired: their retired machines are gone, and would leave no hole.
func (s *Catalog) RecallHorizon(now int64) *Change {
	if s.LatestHorizon() <= now {
		return nil
	}
	c := s.Next()
	c.Version++
	today := model.Floor(now, model.Day)
	c.Horizon = min(s.Horizon, today)
	return s.moveHorizons(c, func(r Retention) int64 { return min(r.Horizon, today) })
}
