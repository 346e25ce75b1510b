package spool

import (
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// settleLoan takes out of the spool what is saved, and what never can be.
func (s *Spool) settleLoan(l *loan, result client.WriteResult) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.endLoan(l, result)
}

func (s *Spool) endLoan(l *loan, result client.WriteResult) {
	var changed []*Source
	for _, refusal := range result.Refused {
		facts, i := l.runs, refusal.Run
		if i == nil {
			facts, i = l.marks, refusal.Mark
		}
		entries := facts[*i]
		facts[*i] = nil
		if source := s.sources[entries[0].source]; source != nil {
			changed = append(changed, s.handleRefusal(l, source, entries, refusal)...)
		}
	}
	for _, saved := range slices.Concat(l.runs, l.marks) {
		if saved == nil {
			continue
		}
		source := s.sources[saved[0].source]
		if source != nil {
			source.awaitsTakeIn = true
		}
		if source == nil || source.displacedAt(saved[0].last()) != nil {
			continue
		}
		if source.shifted(saved[0].entry).epoch == source.Epoch {
			source.savedEpoch, source.suspected = source.Epoch, false
		}
		if source.wins(saved[0].entry) {
			s.endDispute(source)
			changed = append(changed, source)
		}
	}
	s.keep(s.savedOf(l))
	for _, e := range l.edits {
		s.takeBack(e)
	}
	// A NaN is unequal to itself, so entries are compared by where and how they are to be sent.
	s.shrink(changed, slices.DeleteFunc(l.edits, func(e edit) bool {
		return len(e.kept) > 0 && slices.EqualFunc(e.entries, e.kept, func(a, b entry) bool {
			return a.source == b.source && a.time == b.time && a.attempt == b.attempt && a.ownEpoch == b.ownEpoch && a.scrape == b.scrape
		})
	}))
}

// savedOf returns the facts of a loan that no refusal has struck out.
func (s *Spool) savedOf(l *loan) *acknowledged {
	saved := &acknowledged{sent: l.sent}
	for i, entries := range l.runs {
		if entries != nil && s.sources[entries[0].source] != nil {
			saved.addRun(s.sources[entries[0].source], &l.write.Runs[i], entries)
		}
	}
	for i, entries := range l.marks {
		if entries != nil && s.sources[entries[0].source] != nil && !s.isBorrowed(s.sources[entries[0].source]) {
			saved.addMark(s.sources[entries[0].source], &l.write.Marks[i])
		}
	}
	return saved
}

// takeBack ends the loan of a bundle, and says when the backlog lane is to look at it again.
func (s *Spool) takeBack(e edit) {
	delete(s.lent, e.id)
	delete(s.parked, e.id) // an inquiry may have left samples to set aside
	s.noteInquiries(e.id, e.kept)
	s.noteStalled(e)
	held := 0
	for _, kept := range e.kept {
		switch source := s.sources[kept.source]; {
		case source != nil && !source.handsOver(kept) && !source.isVoid(e.id, kept) && !source.isCeded(kept) && source.held(kept):
			held++
		case source == nil || source.due():
			// The sweep may have passed the bundle while it was lent, and its entries been freed since.
			s.sweptTo = min(s.sweptTo, e.id)
			s.wake()
			return
		}
	}
	if held > 0 && held == len(e.kept) {
		s.parked[e.id] = true
	}
}

// final tells whether a fact of some time that was refused with a code will always be.
func final(code string, t int64) bool {
	// No archive keeps less than a day. One that says otherwise has a wrong clock, which may be mended.
	return code == client.CodeConflict || code == client.CodeInvalid ||
		code == client.CodeExpired && t < time.Now().UnixMilli()-model.Day
}

// isBeyondMending tells whether nobody could have a reading saved that was refused by itself: it has expired, its slot is taken, or an
// administrator has ended its stream. No other refusal makes a spool drop a reading.
func (s *Source) isBeyondMending(code string, e entry) bool {
	if code == client.CodeInvalid {
		return slices.ContainsFunc(s.unwanted, func(after span) bool { return after.contains(e.time) })
	}
	return final(code, e.time)
}

// postpone deals with a refusal that may not last.
func (s *Spool) postpone(source *Source, code string) {
	switch code {
	case client.CodeUnknownSource: // the archive was restored from before the declaration, or the machine has expired
		source.Start = 0
		s.doubtArchive()
		s.redeclare(source)
		return
	case client.CodeOutdated: // the listing will tell what has changed
		source.heldFrom, source.retry = 1, time.Now().Add(retryAfter/50)
		s.redeclare(source)
		return
	case client.CodeForbidden: // the name may have gone to another site since
		s.redeclare(source)
	}
	source.retry = time.Now().Add(retryAfter / 2)
}

func (l *loan) keep(entries []lentEntry) {
	for _, e := range entries {
		l.edits[e.bundle].kept = append(l.edits[e.bundle].kept, e.entry)
	}
}

// handleRefusal keeps, renumbers or drops the entries of a refused fact. It returns the sources that
// it has changed.
func (s *Spool) handleRefusal(
	l *loan, source *Source, entries []lentEntry, refusal client.Refusal,
) (changed []*Source) {
	fate, warn := "they stay in the spool", &s.warnRefused
	first := entries[0].entry
	isFinal, epoch := final(refusal.Code, first.time), first.time
	switch {
	case refusal.Code == client.CodeQuota && first.scrape != nil:
		l.keep(entries)
		s.holdOverQuota(source, first, refusal)
		return nil
	case refusal.Code == client.CodeConflict && source.isAside() && !source.isSubstitute():
		source.moveOn(entries)
		l.keep(entries)
		return []*Source{source}
	}
	if p := source.displacedAt(first.last()); p != nil {
		if first.attempt == inRun || !source.isBeyondMending(refusal.Code, first) {
			l.keep(entries)
			p.admitted = false
			s.linkTrouble(client.WriteResult{Refused: []client.Refusal{refusal}}.Err())
			return nil
		}
		s.dropped++
		if refusal.Code == client.CodeConflict { // a namesake's spool has lost the same term
			s.retract(source, source.slotAt(first.time))
		}
		return []*Source{source}
	}
	if refusal.Code == client.CodeOutdated {
		l.keep(entries)
		s.postpone(source, refusal.Code)
		return nil
	}
	// The machine may have been retired, or given another period, since its listing was last seen.
	if last := entries[len(entries)-1].last(); refusal.Code == client.CodeInvalid && last >= source.checked {
		l.keep(entries)
		source.heldFrom, source.doubted = earliest(source.heldFrom, max(first.last(), 1)), max(source.doubted, last+1)
		s.redeclare(source)
		return nil
	}
	// A run ends at midnight and with its list of series, and that must leave no tail.
	if before := l.renumbered; before.source == first.source && before.epoch == first.epoch && before.seq+1 == first.seq {
		epoch = before.time + int64(source.Period)
	}
	for _, e := range entries {
		kept := &l.edits[e.bundle].kept
		switch {
		case !isFinal, (source.isEarly(e.entry) || source.isStranded(e.entry)) && refusal.Code != client.CodeExpired:
			*kept = append(*kept, e.entry)
		case e.isMark():
			fate = "what they said stays unknown"
		case e.attempt == alone && refusal.Code == client.CodeConflict && !s.cfg.OwnMachine &&
			e.time > source.TwinUntil:
			fate = "the archive is asked whether it has them already"
			asked := source.inquiryAboutValue(e.time, e.value)
			asked.seq, asked.scrape = aboutRefused, e.scrape
			*kept = append(*kept, asked)
		case e.attempt == alone && !source.isBeyondMending(refusal.Code, e.entry):
			e.attempt, isFinal = inOwnEpoch, false
			*kept = append(*kept, e.entry)
			s.redeclare(source)
		case e.attempt == alone || refusal.Code == client.CodeExpired:
			fate, warn = "they are dropped", &s.warnDropped
			s.dropped++
			s.noteDropped(source, e.entry)
			changed = []*Source{source}
			if refusal.Code == client.CodeConflict && source.spare.name != "" {
				source.spare.until = max(source.spare.until, source.Tick(e.time)+int64(source.Period))
			}
		case e.attempt == inOwnEpoch && !s.cfg.OwnMachine && e.ownEpoch < source.slotOf(e.time):
			e.ownEpoch = source.slotOf(e.time) // the pause before it may be all that has met another's facts
			*kept = append(*kept, e.entry)
		default:
			fate = "they are sent again one by one"
			e.attempt++
			e.ownEpoch = max(source.slotOf(min(epoch, e.time)), source.Start)
			l.renumbered = entry{source: e.source, epoch: e.epoch, seq: e.seq, time: e.time}
			*kept = append(*kept, e.entry)
		}
		epoch = e.time + int64(source.Period)
	}
	warn.Do(func() {
		s.cfg.Log.Warn("the archive refused readings: "+fate,
			"machine", source.Machine, "metric", source.Metric, "code", refusal.Code, "reason", refusal.Message)
	})
	if !isFinal {
		s.postpone(source, refusal.Code)
	}
	if !isFinal || refusal.Code == client.CodeExpired || first.attempt != inRun || source.successor != 0 {
		return changed
	}
	source.Broken = source.Broken || first.epoch == source.Epoch
	if refusal.Code == client.CodeConflict {
		s.redeclare(source) // a longer period has room for fewer numbers
		return s.dispute(source, first)
	}
	return []*Source{source}
}
