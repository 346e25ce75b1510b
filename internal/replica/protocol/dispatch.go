package protocol

func flagIf(condition bool, f flags) flags {
	if condition {
		return f
	}
	return 0
}

func (s *Shard) send(p *peer, m *Message) {
	third := s.other(p)
	m.target, m.known, m.third, m.owed = p.Generation, s.state.known[p.seat], s.state.known[third.seat], p.owes
	m.flags |= flagIf(s.suspects(third), flagSuspects) | flagIf(s.state.excluded == third.seat, flagAlone)
	m.flags |= flagIf(s.hasCopiedWithout(third), flagCopied) | flagIf(s.stalled(), flagStalled)
	m.flags |= flagIf(s.awaitsFormer(), flagAwaits)
	if s.mode != idle {
		s.sendTo(p.Node, m)
	}
}

func (s *Shard) sendTo(node string, m *Message) {
	m.mode, m.seat, m.ticket, m.life, m.serial = s.mode, s.state.seat, s.speaks, s.life, s.newID().n
	m.lost, m.since, m.revision = s.state.lost, s.state.since, s.env.Revision()
	s.outgoing = *m // so that m need not be on the heap
	s.env.Send(node, &s.outgoing)
	s.outgoing = Message{}
}

func (s *Shard) sendStatus() {
	s.statusSent = s.now
	for _, p := range s.peers {
		s.send(p, &Message{kind: kindStatus})
	}
}

// Announce sends the status now, unless this tick has. Replicas that announce together go on doing
// so, and their statuses share frames.
func (s *Shard) Announce() {
	if s.statusSent != s.now {
		s.sendStatus()
	}
}

// Receive takes a message from a node.
func (s *Shard) Receive(from string, m *Message) {
	switch m.kind {
	case kindTakeOver:
		s.onTakeOver(from, m)
	case kindVotes:
		s.onVotes(from, m)
	default:
		for _, p := range s.peers {
			if p.seat == m.seat && p.Seat == (Seat{from, m.ticket.generation}) && s.addressed(m) {
				s.dispatch(p, m)
			}
		}
	}
	s.advance()
}

// addressed tells whether a message is for this holder of the seat.
func (s *Shard) addressed(m *Message) bool {
	generation := s.state.ticket.generation
	return s.mode != idle && m.target == generation && m.known.generation <= generation
}

func (s *Shard) dispatch(p *peer, m *Message) {
	fenced := m.ticket.less(s.state.known[p.seat])
	switch {
	case m.kind == kindProbe:
		s.hear(p, m)
		if !s.awaitsFormer() { // the former holder may know of a later life of the asker
			s.send(p, &Message{kind: kindProbed, holding: m.holding})
		}
		return
	case m.kind == kindProbed:
		if m.id.life == s.life && s.mode != serving && (!s.start.ticketed || s.start.probed[p.seat] == nil) {
			s.start.probed[p.seat] = m
		}
		return
	case fenced: // a late offer from a lost disk could otherwise settle a fact beside its rival
		return
	case (s.mode > probing || s.start.ticketed) && s.state.ticket.less(m.known):
		s.cfg.Logger.Warn("a peer has fenced this replica out; starting again", "peer", p.Node)
		s.begin()
		return
	case s.mode >= fencing && m.mode >= fencing && s.state.since[s.state.seat].less(m.since[s.state.seat]):
		s.hearOfVoid(m.since[s.state.seat])
		return
	}
	s.hear(p, m)
	// The sender's renewal is durable by now, and voids the votes on every earlier copy of its disk.
	// A backup from the middle of a start has the ticket of the next start, so nothing else shows its age.
	if m.mode == serving || m.kind == kindListing {
		s.void(p, m.since[p.seat])
	}
	switch learns := s.mode >= joining && p.vouched; {
	case m.since[p.seat].less(s.state.since[p.seat]): // it still holds void votes, perhaps for a loser
	case s.awaitsFormer() && m.mode != serving: // an old disk there and a new one here could both lack a fact
	case m.kind == kindStatus:
		s.onStatus(p, m)
	case m.kind == kindFence:
		s.onFence(p, m)
	case m.kind == kindFenced:
		s.onFenced(p, m)
	case m.kind == kindListing:
		s.onListing(p, m)
	case m.kind == kindWant && s.mode >= joining:
		s.onWant(p, m)
	case m.kind == kindGone:
		s.onGone(p, m)
	case m.kind == kindOffer && learns:
		s.onOffer(p, m)
	case m.kind == kindHave && learns:
		s.onHave(p, m)
	case m.kind == kindBarrier && s.mode == serving:
		s.onBarrier(p, m)
	case m.kind == kindRefuse && s.byID[m.id] != nil:
		b := s.byID[m.id]
		b.refused[p.seat] = b.refused[p.seat].or(m.facts)
	}
}

// hear notes what a message's header says of its sender.
func (s *Shard) hear(p *peer, m *Message) {
	if p.heard = s.now; m.life == p.owed.life && m.serial < p.serial {
		return
	}
	p.serial, p.owed, p.mode, p.lost = m.serial, debt{m.life, m.owed}, m.mode, m.lost
	p.stalled, p.suspects = m.flags&flagStalled != 0, m.flags&flagSuspects != 0
	p.awaits = m.flags&flagAwaits != 0
	if m.mode >= joining {
		p.followed = s.now
	}
	if p.alone = s.suffices(p, m); m.mode == serving {
		p.served = s.now
	}
}
