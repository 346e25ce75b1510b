package protocol

// record raises the ticket below which a peer is ignored.
func (s *Shard) record(p *peer, t ticket) {
	if !s.state.known[p.seat].less(t) {
		return
	}
	if s.mode == fencing && s.state.known[p.seat].less(ticket{t.generation, t.incarnation, 0}) {
		s.start.recorded[p.seat] = false // the new life may be on a disk that has not
	}
	// If the seat's former holder was excluded to the end, both peers have all its facts, and the new
	// one need not wait for it. A starting replica cannot know that: its disk may be from before a return.
	replaced := s.state.known[p.seat].generation < t.generation
	if replaced && s.state.excluded == p.seat && s.mode == serving && !s.stalled() {
		s.state.since[p.seat] = ticket{generation: t.generation}
	}
	s.state.known[p.seat], p.met = t, s.now
	if s.state.excluded == p.seat {
		s.state.excluded = -1
	}
	s.logState()
	s.forgetWords(p, func(a *answer) bool { return a.ticket.less(t) })
}

// recordThird notes what a peer's answer to a fence says of the third seat. A rebuilt replica
// would otherwise take a late offer that the third has withdrawn, or a vote of it that is void.
func (s *Shard) recordThird(p *peer, m *Message) {
	o := s.other(p)
	s.record(o, m.third)
	s.void(o, m.since[o.seat])
}

// forgetWords drops what a peer has said and this replica has not yet acted on.
func (s *Shard) forgetWords(p *peer, stale func(*answer) bool) {
	s.dropAnswers(p, stale)
	for b := range s.batches() {
		b.has[p.seat] = b.has[p.seat].and(b.settled)
	}
}

// onFence records a ticket, and then gives a copy if it may. The ticket is durable first, so that
// nothing from an earlier life of the asker can settle here after the copy.
func (s *Shard) onFence(p *peer, m *Message) {
	if s.mode < fencing || s.awaitsFormer() || s.env.DiskError() != nil {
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
		case s.givesCopy(m):
			s.offerRefused(p)
			s.list(p, m.id)
		default:
			s.send(p, &Message{kind: kindFenced, holding: holding{id: m.id}})
		}
	}
	s.afterSyncInThisLife(reply)
}

// givesCopy tells whether a fence is answered with a copy. Starting replicas give each other
// theirs, or restarts at the same time would deadlock. Two that may have lost the same fact do not.
func (s *Shard) givesCopy(m *Message) bool {
	switch {
	case s.mode != joining:
		return s.mode == serving
	case m.mode == serving:
		return true
	}
	return s.state.lost.canRebuild(m.lost) || m.flags&flagForce != 0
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
