package protocol

// A seat's former holder hands its votes and store to the new one, which then carries on as if it
// were the same replica on a current disk. A move thus needs only one of the two peers. Rule 22.

// heir is what a replica that lost its seat while serving remembers.
type heir struct {
	life  uint64 // the one life of the new holder that got the votes
	votes []byte
}

func (s *Shard) onClaim(from string, m *Message) {
	seat := s.placement.Seats[s.state.seat]
	if s.heir == nil || seat != (Seat{from, m.ticket.generation}) || seat.Generation != s.state.ticket.generation+1 {
		return
	}
	if s.heir.votes == nil {
		s.heir.life, s.heir.votes = m.life, s.votes()
	}
	if s.heir.life == m.life {
		s.sendTo(from, &Message{kind: kindVotes, holding: holding{id: id{life: m.life}}, payload: s.heir.votes})
	}
}

// mayInherit tells whether this start may yet take over a former holder's votes.
func (s *Shard) mayInherit() bool {
	return s.placement.Former != "" || s.start.claiming || s.start.former != nil
}

func (s *Shard) onVotes(from string, m *Message) {
	if from != s.placement.Former || s.mode == idle || s.mode == serving || m.id.life != s.life || s.start.claiming || s.start.former != nil {
		return
	}
	former, err := readVotes(m.payload)
	if err != nil {
		s.cfg.Logger.Error("a peer sent votes that cannot be read", "peer", from, "error", err)
		return
	}
	s.start.claiming = true
	life := s.life
	s.env.Pull(from, m.life, func(err error) {
		if s.life != life || s.mode == serving {
			return
		}
		if s.start.claiming = false; err == nil {
			s.start.former = &former
			s.advance()
		}
	})
}

// witness returns a serving peer which has stopped listening to the former holder, and knows of
// no later life of the seat than the one that was handed over, whose votes nobody has voided.
func (s *Shard) witness() *peer {
	var found *peer
	for _, p := range s.peers {
		switch m := s.start.probed[p.seat]; {
		case m == nil || s.start.former == nil:
		case s.start.former.state.ticket.less(m.known), s.start.former.state.since[s.state.seat].less(s.state.since[s.state.seat]):
			return nil
		case m.ticket.less(s.start.former.state.known[p.seat]): // it has been fenced out
		case m.mode == serving && (found == nil || s.start.recorded[p.seat]):
			found = p
		}
	}
	return found
}

func (s *Shard) inherits() bool {
	p := s.witness()
	return p != nil && s.start.recorded[p.seat] && s.env.Revision() >= s.start.probed[p.seat].revision
}

func (s *Shard) inherit() {
	former := s.start.former
	for _, p := range s.peers {
		s.record(p, former.state.known[p.seat])
		s.void(p, former.state.since[p.seat])
	}
	s.state.suspect = former.state.suspect
	s.adoptBatches(former.batches)
}
