package client

import "cmp"

// meantHold returns the hold on which the source's next fact rests. With TrustSkips every skipped slot is a pause, and
// without a known hold none is. A reading is still meant to stand for its own slot.
func (s *Source) meantHold() Duration {
	if s.hold == 0 || s.producer.trustSkips && !s.outlastsHold() {
		return s.counter.Period
	}
	return Duration(s.hold)
}

// outlastsHold tells whether the archive's hold is shorter than the source's period. Any two facts of one epoch would
// then have the machine off between them.
func (s *Source) outlastsHold() bool { return s.hold != 0 && Duration(s.hold) < s.counter.Period }

// holdRetry is how long after a refusal a source that outlasts the hold tries its period again.
const holdRetry = 5 * Second

// retryHold lets the reading that begins an epoch rest on a hold of one period. Nothing else tells a source that the hold
// is longer again. If it is not, the archive refuses the reading, which is then sent again.
func (s *Source) retryHold(now instant) {
	if s.outlastsHold() && Duration(now.run-s.shortened) >= holdRetry {
		s.hold = int64(s.counter.Period)
	}
}

// shortenHold has a source go by the shorter hold for which a fact of a loan is refused. Each reading of that term is
// sent again in an epoch of its own, so the slots between them stay unknown. It returns how many readings it postpones.
func (p *Producer) shortenHold(s *Source, l *loan, r Refusal) (taken int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if r.Hold < s.meantHold() {
		s.hold, s.stands, s.shortened = int64(r.Hold), 0, p.now().run
		s.counter.Restart(s.counter.Next)
	}
	if r.Run == nil {
		return 0
	}
	taken = p.postpone(l, r)
	if again := s.postponed[len(s.postponed)-int(taken):]; taken == 1 {
		again[0].epoch, again[0].seq, again[0].hold = again[0].time, 1, r.Hold
	} else { // A part that lies in another term may be saved, and must keep its numbers. Only a verdict on each reading tells.
		s.apartFrom, s.apartTo = min(cmp.Or(s.apartFrom, again[0].time), again[0].time), max(s.apartTo, again[taken-1].time)
	}
	return taken
}

// goesApart tells whether the reading of time t is sent in a run of its own.
func (s *Source) goesApart(t int64) bool { return s.apartFrom <= t && t <= s.apartTo }
