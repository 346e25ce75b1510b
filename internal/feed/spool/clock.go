package spool

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/wire"
)

// Rewind takes a source back from the future, where a wrong clock took it. Its unsent readings from
// wrongFrom on are dropped, its Memo is cleared, and its next epoch may begin at the slot of t.
func (tx *Tx) Rewind(s *Source, wrongFrom, t int64) { tx.spool.rewind(s, wrongFrom, t) }

func (s *Spool) rewind(source *Source, wrongFrom, t int64) {
	s.warnClock.Do(func() {
		s.cfg.Log.Warn("the clock was ahead: the readings that it stamped are dropped, and that time will show as a hole",
			"machine", source.Machine, "metric", source.Metric, "reached", time.UnixMilli(source.Next).UTC())
	})
	if source.waiting > 0 {
		source.voids = append(slices.Clip(source.voids), void{s.nextID, span{wrongFrom, math.MaxInt64}})
	}
	// The archive may have saved what was not too far ahead for it, also when the clock was last ahead.
	ahead := span{wrongFrom, min(source.Next, t+client.MaxAhead+2*int64(source.Period))}
	if source.ahead.until > t {
		ahead = span{min(ahead.from, source.ahead.from), max(ahead.until, source.ahead.until)}
	}
	source.ahead = ahead
	isWrong := func(a anchor) bool { return a.through > wrongFrom }
	source.claims = slices.DeleteFunc(slices.Clone(source.claims), isWrong)
	source.shifts = slices.DeleteFunc(slices.Clone(source.shifts), isWrong)
	source.unsee(func(seen sighting) bool {
		return seen.From >= wrongFrom || seen.grade == unsaved && seen.To > wrongFrom
	})
	for i, seen := range source.seen {
		if seen.grade != refused {
			source.seen[i].To = min(seen.To, wrongFrom)
		}
	}
	source.Next = source.Tick(t)
	source.Epoch, source.Seq, source.Broken, source.Memo = source.Next, 0, true, nil
	source.arrived, source.spells = min(source.arrived, source.Next), slices.Clone(source.spells)
	for i := range source.spells {
		source.spells[i].from, source.spells[i].noted = min(source.spells[i].from, source.Next), min(source.spells[i].noted, t)
	}
	source.first, source.retry = min(source.first, source.Next), time.Time{}
	s.redeclare(source)
	s.resweep()
}

// mostOffset is how far this machine's clock may be from the archive's without a warning.
const mostOffset = time.Second

// reportOffset logs how far this machine's clock is from that of an archive, which told its time between two moments. Without
// a witness, nothing else shows a clock that is steadily off.
func (s *Spool) reportOffset(theirs wire.Times, asked, answered time.Time) {
	within := answered.Sub(asked)/2 + time.Millisecond
	ahead := answered.Add(-within).Sub(time.UnixMilli(theirs.Now))
	figures := []any{"ahead", ahead.Round(time.Millisecond), "give_or_take", within.Round(time.Millisecond)}
	if ahead.Abs()-within > mostOffset {
		trouble := "this machine's clock differs from the archive's, and the times that it gives are off by as much: set the wrong one right"
		if theirs.Witnessed && !s.cfg.KernelClock.Read().Synchronised {
			trouble = "this machine's clock is wrong, so its readings get the archive's time: set it right"
		}
		s.warnOffset.Do(func() { s.cfg.Log.Warn(trouble, figures...) })
		return
	}
	s.noteOffset.Do(func() { s.cfg.Log.Info("compared this machine's clock with the archive's", figures...) })
}

// ArchiveTime returns the archive's time, if it has been asked. Setting this machine's clock does not change that.
func (tx *Tx) ArchiveTime() (t int64, known bool) {
	return tx.spool.presentOfArchive(), !tx.spool.askedAt.IsZero()
}

func (s *Spool) presentOfArchive() int64 { return s.archiveTime + time.Since(s.askedAt).Milliseconds() }

// isAhead tells whether a source has used a slot that no archive with the time now would take.
func (s *Source) isAhead(now int64) bool {
	// Its first slot may have been announced a period before it begins.
	return s.Next-2*int64(s.Period) > now+client.MaxAhead
}

// mendClock rewinds the sources that are in the future, by this machine's clock and the archive's.
// One clock is not enough: if it had fallen behind, good readings would be dropped.
func (s *Spool) mendClock(ctx context.Context, archive *client.Client) error {
	s.compareClocks(ctx, archive)
	if len(s.sourcesAhead()) == 0 {
		return nil
	}
	theirs, err := s.askTime(ctx, archive)
	now := s.now()
	if err != nil || max(theirs-now, now-theirs) > client.MaxAhead {
		return err
	}
	s.change(s.sourcesAhead(), func(source *Source) {
		if source.isAhead(max(now, theirs)) {
			// The present slot may have been used before the clock jumped.
			s.rewind(source, max(now, theirs), now+int64(source.Period))
		}
	})
	return nil
}

// sourcesAhead returns copies of the sources that are in the future by this machine's clock.
func (s *Spool) sourcesAhead() (ahead []Source) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.now()
	if s.latest <= now+client.MaxAhead {
		return nil
	}
	s.latest = 0
	for _, source := range s.byName {
		if s.latest = max(s.latest, source.Next); source.isAhead(now) {
			ahead = append(ahead, *source)
		}
	}
	return ahead
}
