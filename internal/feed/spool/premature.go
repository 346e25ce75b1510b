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
const SenderIsAhead = "a sender's clock is ahead, so the time of its samples is retracted: set that clock right. " +
	`If the relay's was wrong instead, undo that: echo '{"machines": [{"name": "MACHINE", "take_back": ["METRIC"]}]}' | lacuna machines apply - --backdate`

// premature is the time of samples that came too early by this machine's clock.
type premature struct {
	// spans is only replaced.
	spans []model.Span
	// arrived is when the first came, and lead the most by which any was too early, both by this machine's clock.
	arrived, lead int64
	// boot and bootedAt are the kernel's, and tell how that clock was set.
	boot     string
	bootedAt int64
}

// follow moves what was noted by as much as this machine's clock has been set since, and returns the time. After a reboot
// nothing shows that.
func (p *premature) follow(s *Spool) (now int64) {
	kernel := s.cfg.KernelClock.Read()
	if step := kernel.BootedAt - p.bootedAt; p.boot != "" && p.boot == kernel.Boot {
		p.arrived, p.lead = p.arrived+step, p.lead-step
	}
	p.boot, p.bootedAt = kernel.Boot, kernel.BootedAt
	return time.Now().UnixMilli()
}

// FollowClock keeps what [Tx.RetractIfBefore] has noted true beyond a reboot, after which only the clock as it is set then is known.
func (tx *Tx) FollowClock(s *Source) {
	if len(s.premature.spans) > 0 {
		s.premature.follow(tx.spool)
	}
}

// RetractIfBefore is [Tx.Retract] for what is false if the archive's time, which is not known yet, is now before t.
func (tx *Tx) RetractIfBefore(s *Source, wrong model.Span, t int64) {
	p := &s.premature
	now := p.follow(tx.spool)
	if len(p.spans) == 0 {
		p.arrived, p.lead = now, t-now
	}
	p.spans, p.lead = model.Union(append(slices.Clone(p.spans), wrong), wire.MaxRetracted), max(p.lead, t-now)
}

// settlePremature needs the archive's time.
func (s *Spool) settlePremature(source *Source) {
	p := source.premature
	behind := s.presentOfArchive() - p.follow(s)
	if source.premature = (premature{}); len(p.spans) == 0 || p.lead <= behind {
		return
	}
	s.warnClock.Do(func() { s.cfg.Log.Warn(SenderIsAhead, "machine", source.Machine, "metric", source.Metric) })
	s.noteRan(source, source.slotAt(p.arrived+max(behind, 0)))
	s.retract(source, p.spans...)
}
