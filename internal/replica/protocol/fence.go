package protocol

import "slices"

// record raises the ticket below which a peer is ignored. Rule 9.
func (s *Shard) record(p *peer, t ticket) {
	if !s.state.known[p.seat].less(t) {
		return
	}
	s.state.known[p.seat] = t
	if s.state.excluded == p.seat {
		s.state.excluded = -1
	}
	s.logState()
	s.forgetWords(p, func(a *answer) bool { return a.ticket.less(t) })
}

// forgetWords drops what a peer has said and this replica has not yet acted on.
func (s *Shard) forgetWords(p *peer, stale func(*answer) bool) {
	s.dropAnswers(p, stale)
	for b := range s.batches() {
		b.has[p.seat] = b.has[p.seat].and(b.settled)
	}
}

// onFence records a ticket, and then gives a copy if it may. Rules 9, 10, 12 and 17.
func (s *Shard) onFence(p *peer, m *Message) {
	if s.mode < fencing || s.env.DiskError() != nil {
		return
	}
	if s.keepsOut(p) && m.flags&flagForce == 0 {
		return
	}
	s.record(p, m.ticket)
	var reply func()
	reply = func() {
		switch {
		case s.synced < s.stateLogged:
			s.afterSyncInThisLife(reply)
		case m.ticket != s.state.known[p.seat]:
		case s.mode == serving,
			s.mode == joining && m.mode != serving && (s.state.lost.canRebuild(m.lost) || m.flags&flagForce != 0):
			s.list(p, m.id)
		default:
			s.send(p, &Message{kind: kindFenced, holding: holding{id: m.id}})
		}
	}
	s.afterSyncInThisLife(reply)
}

// fence asks a peer for its copy, or chases the one that it gave.
func (s *Shard) fence(e *exchange, p *peer) {
	if s.chase(e, p); e.answers[p.seat] == nil {
		s.send(p, &Message{kind: kindFence, flags: flagIf(s.trusted && s.state.rebuilding(), flagForce), holding: holding{id: e.id}})
	}
}

func (s *Shard) fenceBoth(e *exchange) {
	for _, p := range s.peers {
		s.fence(e, p)
	}
}

// voters returns the peers whose votes can still count. One that is excluded will forget its own.
func (s *Shard) voters() []*peer {
	for i, p := range s.peers {
		if s.state.excluded == p.seat {
			return s.peers[1-i : 2-i]
		}
	}
	return s.peers[:]
}

// tickWithdrawal withdraws the votes that the peers have refused for a while. The seats wait for
// different times, so that one withdrawal usually lets another rival win. Rule 11.
func (s *Shard) tickWithdrawal() {
	if e := s.withdrawal; e != nil {
		if s.due(&e.sent) {
			s.fenceBoth(e)
		}
		return
	}
	if s.speaks != s.state.ticket {
		return // one is about to begin
	}
	found := false
	for b := range s.batches() {
		if s.now-b.born >= 2*(s.state.seat+1)*s.cfg.Timing.Resend {
			b.doomed = b.pending
			for _, p := range s.voters() {
				b.doomed = b.doomed.and(b.refused[p.seat])
			}
			found = found || b.doomed.any()
		}
	}
	if !found {
		return
	}
	s.state.ticket.round++
	s.logState()
	s.afterSyncInThisLife(func() {
		e := s.newExchange()
		s.speaks, s.withdrawal = s.state.ticket, &e
		s.fenceBoth(&e)
	})
}

func (s *Shard) advanceWithdrawal() {
	if e := s.withdrawal; e == nil || slices.ContainsFunc(s.voters(), func(p *peer) bool { return !s.met(e, p) }) {
		return
	}
	s.withdrawal = nil
	s.recheckPending()
	for b := range s.batches() {
		if lost := b.doomed.and(b.pending); lost.any() {
			for i := range lost.all() {
				s.env.Dropped(&b.facts[i], "the peers hold rivals")
				s.dropVote(claim{b, i})
			}
			s.logBatch(b, true)
			s.review(b)
		}
		b.doomed = mask{}
	}
}

// flush makes the store durable, and then runs do. After a failure the caller will try again.
func (s *Shard) flush(do func()) {
	s.flushing = true
	life := s.life
	s.env.Flush(func(err error) {
		if s.life != life {
			return
		}
		if s.flushing = false; err == nil {
			do()
			s.advance()
		} else if !s.flushFailed {
			s.cfg.Logger.Error("a copy from a peer cannot be made durable, and will be tried again", "error", err)
		}
		s.flushFailed = err != nil
	})
}
