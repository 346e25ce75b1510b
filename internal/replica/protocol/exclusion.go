package protocol

// Two replicas fence an absent third out and copy from each other. Everything confirmed is then
// on both, so either can start from the other alone. Rules 18 to 21.

// suspicion is this replica's consent to fencing one peer out. The other peer may act on it at any
// later time, so it is taken back only with that peer's answer. Since a replica holds one at a time
// and it takes two, partitions alone never make two replicas rebuild at once.
type suspicion struct {
	durable   bool // state.suspect is, so the consent may be given
	retracted bool
	exchange  *exchange // for a copy, or for the answer to the retraction
}

// absent tells whether a peer can record no fence just now: it is silent, or its disk takes nothing.
func (s *Shard) absent(p *peer) bool { return !s.hears(p) || p.stalled }

// overdue tells whether it is time to fence a peer out. That comes sooner if the other two hold
// rivals, since neither can withdraw its own while the absent one might have settled it. A peer that
// is heard is fenced out for nothing else, so a slow disk alone never costs a replica its place.
func (s *Shard) overdue(p *peer) bool {
	silence := s.now - max(p.heard, p.met, s.servingSince)
	if silence > 2*s.cfg.Timing.Silence || s.hears(p) && p.stalled {
		return silence > s.cfg.Timing.FenceOut || s.other(p).suspects || s.isRefusedBy(s.other(p))
	}
	return silence > s.cfg.Timing.FenceOut
}

// isRefusedBy tells whether a peer has long held a rival of a fact that is pending here.
func (s *Shard) isRefusedBy(p *peer) bool {
	for b := range s.batches() {
		if s.now-b.born > s.cfg.Timing.Silence && b.pending.and(b.refused[p.seat]).any() {
			return true
		}
	}
	return false
}

func (s *Shard) suspects(p *peer) bool {
	return s.state.suspect == p.seat && s.suspicion.durable && !s.suspicion.retracted
}

// onStatus fences the third seat out, if the sender consents too. Rule 18.
func (s *Shard) onStatus(p *peer, m *Message) {
	if s.mode != serving || m.mode != serving {
		return
	}
	s.record(p, m.ticket)
	if dead := s.other(p); s.suspects(dead) && s.absent(dead) && p.suspects && m.serial == p.serial {
		own := s.state.known[dead.seat].max(ticket{generation: dead.Generation})
		s.record(dead, own.out().max(m.third.out()))
	}
}

// suspect chooses the seat, or -1, that this replica consents about. A start that fences both peers
// voids the consent; one on the operator's word, or by a handover, must keep to it.
func (s *Shard) suspect(seat int) {
	s.state.suspect, s.suspicion = seat, suspicion{}
	s.logState()
	s.afterSyncInThisLife(func() { s.suspicion.durable = s.state.suspect == seat })
}

func (s *Shard) tickExclusion() {
	for _, p := range s.peers {
		dead := s.other(p)
		out := s.state.known[dead.seat].isOut()
		if s.state.suspect < 0 && (out || s.overdue(dead) && s.canVote(p) && !s.stalled()) {
			s.suspect(dead.seat)
		}
		c := &s.suspicion
		if s.state.suspect != dead.seat || !c.durable {
			continue
		}
		if back := s.canVote(dead) && !out; back != c.retracted {
			c.retracted, c.exchange = back, nil
		}
		if (c.retracted || out && s.state.excluded != dead.seat) && s.serves(p) && !s.flushing {
			s.consult(c, p)
		}
	}
}

// consult gets a copy from the other survivor. It says whether that has fenced the suspect out, and
// holds all that the two of them ever confirmed. Rule 19.
func (s *Shard) consult(c *suspicion, p *peer) {
	if c.exchange == nil {
		e := s.newExchange()
		c.exchange = &e
	}
	e := c.exchange
	if !s.met(e, p) {
		if s.due(&e.sent) {
			s.fence(e, p)
		}
		return
	}
	switch a := e.answers[p.seat]; {
	case a.third.isOut():
		s.flush(func() { s.exclude(p, a) })
	case c.retracted:
		s.suspect(-1)
	}
	c.exchange = nil
}

// exclude notes that this replica is complete without the third seat, if p's copy proves it.
func (s *Shard) exclude(p *peer, a *answer) {
	dead := s.other(p)
	if a.third.isOut() && a.third == s.state.known[dead.seat] && s.state.excluded != dead.seat {
		s.state.excluded = dead.seat
		s.logState()
		s.cfg.Logger.Info("an absent peer is fenced out, so the other two can restart without it", "peer", dead.Node)
	}
}

// keepsOut tells whether a peer that was fenced out must wait for the other survivor to start. It
// has to rebuild, so it cannot help, and letting it in would void this replica's word. If that word
// is of no use, the survivors need the peer, and let it in. A survivor that has yet to examine its
// disk cannot tell. Rule 21.
func (s *Shard) keepsOut(p *peer) bool {
	o := s.other(p)
	needed := s.mode == serving || !s.hears(o) || o.mode == probing || o.lost != 0 || o.alone
	return s.state.excluded == p.seat && !s.serves(o) && needed
}
