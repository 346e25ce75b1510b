package spool

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/wire"
)

// A clock that differs from the archive's may be the right one. So the spool goes by the archive's time only while that has a
// witness, and this machine's kernel claims no time service of its own. It does so by a correction to the machine's clock, which
// it never sets.

const (
	// A difference of up to mostSlewed is made up at one part in slewRate of the time that passes, which costs no reading.
	mostSlewed = 3 * time.Second
	slewRate   = 50
	// The clocks are compared every compareEvery, and more often while they differ.
	compareEvery, compareOffEvery = 10 * time.Minute, time.Minute
	// setBy is the least change of the time of boot that shows the clock to have been set.
	setBy = 250 * time.Millisecond
)

// correction is what is added to the machine's clock, in milliseconds. It moves from one value to another.
type correction struct {
	from, to int64
	since    time.Time
	// bootedAt tells how the clock was set when the correction was found.
	bootedAt int64
}

func (c *correction) value() int64 {
	slewed := time.Since(c.since).Milliseconds() / slewRate
	return c.from + min(max(c.to-c.from, -slewed), slewed)
}

// keptCorrection lets a start in the same boot go on with a correction, without a link.
type keptCorrection struct {
	Boot     string `json:"boot"`
	BootedAt int64  `json:"booted_at"`
	By       int64  `json:"by"`
}

// comparison is the state of comparing the clocks.
type comparison struct {
	correction atomic.Pointer[correction]
	// witnessed says that the last reply had a witness, and this machine has none of its own.
	witnessed bool
	// due is when to compare again, and bootedAt how the clock was set at the last try.
	due      time.Time
	bootedAt int64
	// lead is how far the archive's time was ahead of this machine's own clock at the last comparison, give or take within.
	lead, within int64
	// rightUntil is the last time at which a witness showed the corrected clock to be right, and steppedAfter what that
	// was at the correction's last step.
	rightUntil, steppedAfter int64
}

func isSameSetting(bootedAt, other int64) bool {
	return max(bootedAt-other, other-bootedAt) < setBy.Milliseconds()
}

// Correction returns the milliseconds to add to this machine's clock. Setting that clock ends the correction.
func (s *Spool) Correction() int64 {
	c := s.compared.correction.Load()
	if c == nil || !isSameSetting(c.bootedAt, s.cfg.KernelClock.Read().BootedAt) {
		return 0
	}
	return c.value()
}

func (s *Spool) correctedTime() time.Time {
	return time.Now().Add(time.Duration(s.Correction()) * time.Millisecond)
}

// now returns this machine's time, corrected, in Unix milliseconds.
func (s *Spool) now() int64 { return s.correctedTime().UnixMilli() }

// openedAt returns when the spool was opened, by the same clock as now.
func (s *Spool) openedAt() int64 { return s.opened.UnixMilli() + s.Correction() }

// resumeCorrection takes up the stored correction, if the machine has neither rebooted nor had its clock set.
func (s *Spool) resumeCorrection() {
	kept, kernel := s.state.Correction, s.cfg.KernelClock.Read()
	if kept.Boot == "" || kept.Boot != kernel.Boot || !isSameSetting(kept.BootedAt, kernel.BootedAt) || kernel.Synchronised {
		s.state.Correction = keptCorrection{}
		return
	}
	s.compared.correction.Store(&correction{kept.By, kept.By, time.Now(), kernel.BootedAt})
}

// correctClock takes the archive's time, which it told between two moments. Without a witness, the correction stays as it is.
// The caller holds mu.
func (s *Spool) correctClock(times wire.Times, asked, answered time.Time) {
	kernel, present := s.cfg.KernelClock.Read(), s.Correction()
	within := answered.Sub(asked).Milliseconds() / 2
	wanted := times.Now + within - answered.UnixMilli()
	isOff := max(wanted, -wanted)-within > mostOffset.Milliseconds()
	s.compared.lead, s.compared.within = wanted, within
	s.compared.witnessed = times.Witnessed && !kernel.Synchronised
	s.compared.bootedAt, s.compared.due = kernel.BootedAt, time.Now().Add(compareEvery)
	if isOff {
		s.compared.due = time.Now().Add(compareOffEvery)
	}
	switch {
	case kernel.Synchronised:
		wanted = 0
	case !times.Witnessed || within > mostOffset.Milliseconds() && max(wanted-present, present-wanted) <= 2*within:
		return
	case !isOff:
		wanted = 0
	}
	rightUntil := s.compared.rightUntil
	s.compared.rightUntil = asked.UnixMilli() + wanted
	if wanted == 0 && s.compared.correction.Load() == nil {
		return
	}
	next := &correction{present, wanted, time.Now(), kernel.BootedAt}
	if step := wanted - present; max(step, -step) > mostSlewed.Milliseconds()+within {
		next.from, s.compared.steppedAfter = wanted, rightUntil
		s.redateFlags(step)
	}
	s.compared.correction.Store(next)
	s.state.Correction = keptCorrection{}
	if wanted != 0 {
		s.state.Correction = keptCorrection{kernel.Boot, kernel.BootedAt, wanted}
	}
}

// redateFlags follows a step of the correction, if the flags were dated at this start.
func (s *Spool) redateFlags(step int64) {
	if !isSameSetting(s.flagsSince, s.openedAt()) {
		return
	}
	if s.state.FlagsSince == s.flagsSince {
		s.state.FlagsSince += step
	}
	if n := len(s.state.DatedFlags); n > 0 && s.state.DatedFlags[n-1].Since == s.flagsSince {
		s.state.DatedFlags[n-1].Since += step
	}
	s.flagsSince += step
}

// compareClocks asks the archive's time if that is due, or the clock has been set.
func (s *Spool) compareClocks(ctx context.Context, archive *client.Client) {
	bootedAt := s.cfg.KernelClock.Read().BootedAt
	s.mu.Lock()
	isDue := time.Now().After(s.compared.due) || !isSameSetting(bootedAt, s.compared.bootedAt)
	if isDue {
		s.compared.bootedAt, s.compared.due = bootedAt, time.Now().Add(compareOffEvery)
	}
	s.mu.Unlock()
	if isDue {
		_, _ = s.askTime(ctx, archive) // the senders report a link that is down
	}
}

func (s *Spool) exchangingClocks(ctx context.Context) context.Context {
	return client.ExchangingClocks(ctx, client.ClockExchange{Site: s.cfg.Site, Hear: s.hearTime})
}

// hearTime takes the archive's time from a write. The clocks are compared at once if their difference has changed, as it does
// when a virtual machine is paused.
func (s *Spool) hearTime(theirs int64, asked, answered time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := &s.compared
	switch slack := c.within + mostOffset.Milliseconds(); {
	case theirs < asked.UnixMilli()+c.lead-slack || theirs > answered.UnixMilli()+c.lead+slack:
		c.due = time.Time{}
	case c.witnessed && c.rightUntil != 0 && !c.due.IsZero():
		c.rightUntil = max(c.rightUntil, asked.UnixMilli()+s.Correction())
	}
}

// RightBeforeStep returns the last time before the correction's latest step at which the clock was known to be right, or 0.
func (s *Spool) RightBeforeStep() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.compared.steppedAfter
}

// HasComparedClocks tells whether the archive has told its time since the spool was opened.
func (s *Spool) HasComparedClocks() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.askedAt.IsZero()
}

// IsArchiveTimeRight tells whether [Tx.ArchiveTime] has a witness, and so overrules this machine's clock.
func (tx *Tx) IsArchiveTimeRight() bool { return tx.spool.compared.witnessed }
