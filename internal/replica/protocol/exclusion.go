package protocol

// Two replicas fence an absent third out and copy from each other. Everything confirmed is then on
// both, so the third's votes are void, and either can start from the other alone.

// suspicion is this replica's consent to fencing one peer out. The other peer may act on it at any
// later time, so it is taken back only with that peer's answer. Since a replica holds one at a time
// and it takes two, partitions alone never make two replicas start again at once.
type suspicion struct {
	durable   bool // state.suspect is, so the consent may be given
	retracted bool
	copied    ticket    // the suspect's, as named by a copy that is durable here
	exchange  *exchange // for a copy, or for the answer to the retraction
}

// holdsUp tells whether a peer keeps the other two from withdrawing their rivals: its disk takes
// nothing, or it has long been silent or stuck at the beginning of a start.
func (s *Shard) holdsUp(p *peer) bool {
	return s.hears(p) && p.stalled || s.now-max(p.followed, p.met, s.servingSince) > 2*s.cfg.Timing.Silence
}

// overdue tells whether it is time to consent to fencing a peer out. That comes sooner if the other
// two hold rivals, since neither can withdraw its own while that peer might have settled it.
func (s *Shard) overdue(p *peer) bool {
	o := s.other(p)
	silent := s.now-max(p.heard, p.met, s.servingSince) > s.cfg.Timing.FenceOut
	return silent || s.holdsUp(p) && (o.suspects || s.needsAnswer(o))
}

// needsAnswer tells whether something cannot go on until the third seat answers or is excluded: a
// rival at the peer o, or a move that waits for the one before it to end.
func (s *Shard) needsAnswer(o *peer) bool {
	return s.isRefusedBy(o) || s.placement.Learner != "" && s.placement.Former != ""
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

// onStatus fences the third seat out, if the sender consents too. One that is heard is fenced out
// only if it holds something up, so a slow disk alone never costs a replica its place.
func (s *Shard) onStatus(p *peer, m *Message) {
	if s.mode != serving || m.mode != serving {
		return
	}
	s.record(p, m.ticket)
	dead := s.other(p)
	if !s.suspects(dead) || !p.suspects || m.serial != p.serial {
		return
	}
	own := s.state.known[dead.seat].max(ticket{generation: dead.Generation})
	if !s.hears(dead) || s.holdsUp(dead) && s.needsAnswer(p) || m.third.isOut() && own.less(m.third) {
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
// holds all that the two of them ever confirmed.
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
	case a.mode != serving:
	case !a.third.isOut():
		if c.retracted {
			s.suspect(-1)
		}
	case a.third == c.copied:
		s.exclude(p, a)
	default:
		s.flush(func() {
			s.suspicion.copied = a.third
			s.exclude(p, a)
		})
	}
	c.exchange = nil
}

// hasCopiedWithout tells whether this replica holds all that was confirmed before a peer was fenced out.
func (s *Shard) hasCopiedWithout(p *peer) bool {
	return s.state.excluded == p.seat || s.suspicion.copied.isOut() && s.suspicion.copied == s.state.known[p.seat] && s.state.suspect == p.seat
}

// exclude voids the third seat's votes, if a copy from p that is durable here says that p has
// copied too. What the third had confirmed is then on two other disks. After one copy alone, the
// third would drop a fact that one wipe could then take from its only other disk.
func (s *Shard) exclude(p *peer, a *answer) {
	dead := s.other(p)
	if a.flags&flagCopied != 0 && a.third == s.state.known[dead.seat] && s.state.excluded != dead.seat {
		s.state.excluded = dead.seat
		s.void(dead, a.third)
		s.logState()
		s.cfg.Logger.Info("an absent peer is fenced out, so the other two can restart without it", "peer", dead.Node)
	}
}

// void notes that a peer's votes from before a ticket no longer count.
func (s *Shard) void(p *peer, t ticket) {
	if s.state.since[p.seat].less(t) {
		s.state.since[p.seat] = t
		s.logState()
		s.forgetWords(p, func(a *answer) bool { return a.since[p.seat].less(t) })
	}
}

// hearOfVoid obeys a peer that has voided this replica's votes. The replica starts again, unless
// this life has yet to speak of any fact.
func (s *Shard) hearOfVoid(t ticket) {
	s.dropVoidVotes(t)
	if s.mode == fencing {
		s.askAround()
	} else {
		s.begin()
	}
}

// dropVoidVotes forgets every fact that is not confirmed, since the peers may have let a rival win.
// Nothing saved is lost by it, so the replica need not rebuild.
func (s *Shard) dropVoidVotes(t ticket) {
	s.reportVotes("the peers have gone on without this replica, and hold all that was saved")
	s.forgetVotes()
	s.state.since[s.state.seat], s.state.excluded = t, -1
	s.start.current = false
	if s.state.tenure == awaiting && t.generation == s.state.ticket.generation {
		s.state.tenure = inherited // as in passOverFormer
	}
	s.logState()
}

// keepsOut tells whether a peer that is excluded must wait for the other survivor to serve. Letting it
// in would end the exclusion, on which that survivor can start alone.
func (s *Shard) keepsOut(p *peer) bool {
	return s.state.excluded == p.seat && s.mode == serving && !s.serves(s.other(p))
}
