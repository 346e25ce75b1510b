package inventory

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
	for _, m := range d.sorted() {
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

// CheckSince refuses a declaration that begins a term after latest. No other term can begin before
// that one, so a since from a clock that is ahead would freeze a machine, or hide one that returns.
func (s *Snapshot) CheckSince(d *wire.Declaration, latest int64) error {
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

// RecallHorizon returns the change that brings a horizon in the future back to today, or nil if it is
// not in the future. Earlier days stay expired: their retired machines are gone, and would leave no hole.
func (s *Snapshot) RecallHorizon(now int64) *Change {
	if s.Horizon <= now {
		return nil
	}
	c := s.Next()
	c.Version++
	c.Horizon = model.Floor(now, model.Day)
	return c
}
