package spool

import (
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// A sample that arrives before its time is false, unless this machine's clock is behind. Only the archive can tell.
// Until it has answered, the spool keeps how far behind the clock would have to be, and sends nothing of the source.

// SenderIsAhead is what is logged of such samples.
const SenderIsAhead = "a sender's clock is ahead, so the time of its samples is retracted: set that clock right"

// premature is the time of samples that came too early by this machine's clock.
type premature struct {
	// spans is only replaced.
	spans []model.Span
	// arrived is when the first came, and lead the most by which any was too early, both by [Spool.steadyTime].
	arrived, lead int64
}

// steadyTime returns this machine's time, as if its clock had not been set since the spool was opened.
func (s *Spool) steadyTime() int64 { return s.opened.Add(time.Since(s.opened)).UnixMilli() }

// RetractIfBefore is [Tx.Retract] for what is false if the archive's time, which is not known yet, is now before t.
func (tx *Tx) RetractIfBefore(s *Source, wrong model.Span, t int64) {
	now, p := tx.spool.steadyTime(), &s.premature
	if len(p.spans) == 0 {
		p.arrived, p.lead = now, t-now
	}
	p.spans, p.lead = model.Union(append(slices.Clone(p.spans), wrong), wire.MaxRetracted), max(p.lead, t-now)
}

// settlePremature needs the archive's time.
func (s *Spool) settlePremature(source *Source) {
	p, behind := source.premature, s.presentOfArchive()-s.steadyTime()
	if source.premature = (premature{}); len(p.spans) == 0 || p.lead <= behind {
		return
	}
	s.warnClock.Do(func() { s.cfg.Log.Warn(SenderIsAhead, "machine", source.Machine) })
	s.noteRan(source, source.slotAt(p.arrived+max(behind, 0)))
	s.retract(source, p.spans...)
}
