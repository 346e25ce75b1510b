package protocol

// start is the progress of a replica towards serving. A disk from a backup looks like a current one,
// so every start asks the peers which ticket they know, has them record a higher one, and copies
// from them. Only then does the replica vote or answer.
type start struct {
	began, sent int
	probed      [Seats]*Message
	ticketed    bool // the ticket of this life is chosen
	recorded    [Seats]bool
	copies      *exchange
	finishing   bool
	retryAfter  int

	pullingFormer bool     // the store of the seat's former holder is being pulled
	former        *history // its state and votes, once that is done
	formerServed  bool     // it says that its disk is current
	current       bool     // and that disk has been taken over, with its votes
}

// begin ends the replica's present life, and begins the next with a full start.
func (s *Shard) begin() {
	s.stop()
	s.start = start{began: s.now, sent: s.now}
	if !s.salvaging {
		s.mode = probing
		s.askAround()
	}
}

// stop ends the replica's present life.
func (s *Shard) stop() {
	s.mode, s.life = idle, s.cfg.Random()
	s.env.Living(s.life)
	s.failWaits(ErrUnavailable)
	s.start, s.withdrawal, s.suspicion, s.flushing, s.handover = start{}, nil, suspicion{}, false, nil
	for i := range s.peers {
		seat := (s.state.seat + 1 + i) % Seats
		s.peers[i] = s.newPeer(seat)
	}
	for b := range s.batches() {
		if b.has, b.refused, b.doomed = [Seats]mask{}, [Seats]mask{}, (mask{}); !b.open().any() {
			s.forget(b)
		}
	}
	s.recent = recent{}
}

// askAround sends whatever the start is waiting on an answer to.
func (s *Shard) askAround() {
	if s.awaitsFormer() && s.start.former == nil && !s.start.pullingFormer {
		s.sendTo(s.placement.Former, &Message{kind: kindTakeOver})
	}
	for _, p := range s.peers {
		if e := s.start.copies; e != nil && p.alone && s.met(e, p) && !s.suffices(p, e.answers[p.seat].Message) {
			e.answers[p.seat] = nil // a new copy from this peer would be enough
		}
		if s.mayFence(p) {
			s.fence(s.start.copies, p)
		} else {
			s.send(p, &Message{kind: kindProbe, holding: holding{id: id{life: s.life}}})
		}
	}
}

// mayFence tells whether a start may fence a peer. That must have answered the probe, so that the
// answer tells of earlier lives alone. A new holder that waits leaves a starting peer in peace: its
// fence would end the exclusion of the former holder, on which that peer can start.
func (s *Shard) mayFence(p *peer) bool {
	probed := s.start.probed[p.seat]
	switch {
	case s.mode < fencing || probed == nil:
		return false
	case !s.awaitsFormer():
		return true
	case s.hears(p):
		return p.mode == serving
	}
	return probed.mode == serving
}

// mayBeVouchedFor tells whether it would be enough to know that the disk is no old copy.
func (st *state) mayBeVouchedFor() bool {
	return !st.blank() && !st.rebuilding() && !st.returning && st.tenure == established
}

func (s *Shard) tickStart() {
	if s.start.finishing {
		return
	}
	if s.due(&s.start.sent) {
		s.askAround()
	}
	// The operator's word stands in for peers that cannot give theirs, unless one knows better.
	if !s.trusted || !s.state.mayBeVouchedFor() || s.now-s.start.began < s.cfg.Timing.Silence {
		return
	}
	stuck := false
	for _, p := range s.peers {
		if m := s.start.probed[p.seat]; m != nil && s.state.ticket.less(m.known) {
			return
		}
		stuck = stuck || !s.hears(p) || p.lost != 0 || p.awaits || p.mode < joining
	}
	if stuck && s.synced >= s.stateLogged {
		s.cfg.Logger.Warn("serving without a copy from both peers, on the operator's word that the disk is current")
		s.start.finishing = true
		s.renewVotes()
		s.afterSyncInThisLife(s.serve)
	}
}

func (s *Shard) advanceStart() {
	switch st := &s.start; {
	case st.finishing || s.flushing || s.now < st.retryAfter:
	case s.awaitsFormer() && st.former != nil:
		s.start.retryAfter = s.now + s.cfg.Timing.Resend
		s.flush(func() {
			s.start.retryAfter = 0
			s.takeOver()
		})
	case !st.ticketed:
		s.takeTicket()
	case s.mode >= fencing && s.hasWitness():
		s.finish(s.keepFormersConsent)
	case s.mode == joining:
		s.finishWithCopies()
	}
}

// takeTicket examines the disk and takes a new incarnation, once enough peers have answered.
func (s *Shard) takeTicket() {
	st, answers, enough := &s.start, 0, false
	var highest, void ticket
	own, old := s.state.ticket, false
	for _, p := range s.peers {
		if m := st.probed[p.seat]; m != nil {
			s.passOverFormer(m.since[s.state.seat])
			answers, enough = answers+1, enough || s.suffices(p, m)
			highest, void = highest.max(m.known), void.max(m.since[s.state.seat])
			old = old || m.known.outdates(own)
		}
	}
	if answers < len(s.peers) && !enough {
		if s.witness() == nil {
			return
		}
		highest = ticket{own.generation, own.incarnation + leap, 0}
	}
	s.state.returning = s.state.returning || highest.isOut() && own.less(highest)
	switch {
	case old:
		s.discardVotes("the peers have gone on from a later state than this disk's")
	case s.state.blank() && own.generation == 0:
		// Nothing was ever confirmed if neither peer has recorded this seat.
		if s.state.lost = lostAnywhere; s.cfg.Founding {
			s.state.lost = 0
		}
	}
	if s.state.since[s.state.seat].less(void) {
		s.dropVoidVotes(void)
	}
	if s.state.tenure == awaiting && s.placement.Former == "" {
		s.state.tenure, s.state.lost = inherited, lostAnywhere // the seat has served, and not on this disk
	}
	for _, p := range s.peers {
		if m := st.probed[p.seat]; m != nil {
			s.record(p, m.ticket) // so that even an empty disk's answers to fences name the third seat's life
		}
	}
	highest = highest.max(ticket{generation: own.generation})
	// If the only peer that knew the disk's ticket has lost it, that ticket must not go down.
	s.state.ticket = own.max(ticket{own.generation, highest.incarnation + 1, 0})
	s.logState()
	st.ticketed = true
	s.afterSyncInThisLife(func() {
		e := s.newExchange()
		s.mode, s.speaks, s.start.copies = fencing, s.state.ticket, &e
		s.askAround()
	})
}

// suffices tells whether a peer's word is enough without the third seat's. A peer that is starting
// may be on an old disk, so this one must then say the same. A former holder that has not heard of
// the move may exclude the third seat too, and would later let that peer start from an old disk.
func (s *Shard) suffices(p *peer, m *Message) bool {
	dead := s.other(p).seat
	return m.flags&flagAlone != 0 && !s.awaitsFormer() &&
		(m.mode == serving || s.state.excluded == dead && s.state.known[dead] == m.third)
}

func (s *Shard) onFenced(p *peer, m *Message) {
	if s.mode != fencing || m.id != s.start.copies.id {
		return
	}
	s.record(p, m.ticket)
	s.recordThird(p, m) // it may be fenced out and not know it, so no copy is taken before this
	s.start.recorded[p.seat] = true
	if s.start.recorded[s.other(p).seat] || s.suffices(p, m) {
		s.mode, s.state.returning = joining, false
		s.logState()
		if !s.awaitsFormer() { // or it would void the former holder's votes
			s.renewVotes()
		}
		s.sendStatus()
		if o := s.other(p); s.start.recorded[o.seat] {
			s.fence(s.start.copies, o)
		}
	}
}

func (s *Shard) finishWithCopies() {
	e, copies := s.start.copies, 0
	for _, p := range s.peers {
		a := e.answers[p.seat]
		if !s.met(e, p) || s.env.Revision() < a.revision {
			continue
		}
		if copies++; s.suffices(p, a.Message) {
			s.finish(func() { s.exclude(p, a) })
			return
		}
	}
	if copies == len(s.peers) {
		s.finish(func() {})
	}
}

// finish makes all that was copied durable, and then serves.
func (s *Shard) finish(last func()) {
	s.start.retryAfter = s.now + s.cfg.Timing.Resend
	s.flush(func() {
		s.start.finishing, s.state.suspect = true, -1
		last()
		s.state.lost, s.state.returning, s.state.tenure = 0, false, established
		s.renewVotes()
		s.afterSyncInThisLife(s.serve)
	})
}

// renewVotes puts the votes on this disk beyond the reach of any earlier fence-out. Peers that hear
// of it void those on earlier copies of the disk, so it comes before the replica gives a copy or votes.
func (s *Shard) renewVotes() {
	own := &s.state.since[s.state.seat]
	*own = own.max(s.state.ticket)
	s.logState()
}

func (s *Shard) serve() {
	s.stopStarting()
	s.mode, s.trusted, s.servingSince = serving, false, s.now
	s.speaks, s.suspicion.durable = s.state.ticket, true
	s.env.Serving()
	s.sendStatus()
	for b := range s.batches() {
		s.resend(b) // a pending vote may have been counted, so it is kept and never given to a rival
	}
}

func (s *Shard) stopStarting() {
	s.start = start{}
	for _, p := range s.peers {
		p.owes++ // what this replica copied from one peer, the other may lack
		p.vouched = true
	}
}

// Damaged says that the store has lost facts. The replica rebuilds as if its disk were empty, but
// keeps its votes, which are in the log. It must be called again if the damage stays.
func (s *Shard) Damaged(why error) {
	if s.salvaging {
		return
	}
	s.cfg.Logger.Error("stored data is damaged; setting it aside and copying it from the peers", "error", why)
	before := s.state.lost
	s.state.lost, s.state.excluded, s.salvaging = lostAnywhere, -1, true
	s.logState()
	s.stop()
	life := s.life
	s.afterSync(func() {
		s.env.Salvage(func(days []int64, err error) {
			if s.salvaging = false; s.seated() && err == nil {
				if s.life == life { // else the seat has changed
					s.state.lost = before | lossOfDays(days)
					s.logState()
				}
				s.begin()
			}
		})
	})
}
