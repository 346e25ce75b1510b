package protocol

// A fact may be on the former holder's disk and on one other, so a new holder is not just an empty
// replica: beside one old disk, that would be two. It makes the former holder's disk its own, and
// then starts as that replica would have. Until then it takes no part in any other replica's start,
// and believes only peers that serve.

// tenure says how far a seat has changed hands.
type tenure uint8

const (
	established tenure = iota // a founder's seat, or one in which a start has finished
	awaiting                  // the seat is new to this disk, which may lack what the former holder has
	inherited                 // nothing more is needed of the former holder, but no start has finished
	handedOver                // the seat has passed on, and no older placement may bring it back
)

// leap is added to the incarnation of a new holder that has heard only its witness. An earlier disk
// of its own may have sent the other peer a ticket, which would then make this disk look old.
const leap = 1 << 16

// handover is what a replica remembers if it served until it lost its seat, and so has a current disk.
type handover struct {
	// life is the one life of the new holder that is told so. That life may go on to save facts, so
	// the disk is not current for a later one.
	life uint64
}

// awaitsFormer tells whether the seat's former holder may have facts or votes that this disk lacks.
func (s *Shard) awaitsFormer() bool { return s.state.tenure == awaiting && s.placement.Former != "" }

// noteHandover has a former holder record that its seat is gone. Otherwise it could restart on an
// older inventory, and serve with a peer that has not heard of the move either.
func (s *Shard) noteHandover() {
	passed := s.placement.Seats[s.state.seat].Generation > s.state.ticket.generation
	if s.placement.Former == s.cfg.Node && passed && s.state.tenure != handedOver {
		s.state.tenure = handedOver
		s.logState()
	}
}

// onTakeOver answers a new holder with all that is on this disk, even if that is nothing.
func (s *Shard) onTakeOver(from string, m *Message) {
	asker := Seat{from, m.ticket.generation}
	if s.placement.Former != s.cfg.Node || s.placement.Seats[m.seat] != asker || s.salvaging || s.env.DiskError() != nil {
		return
	}
	h := s.handover
	if h != nil && h.life == 0 && s.state.precedes(m.seat, asker.Generation) {
		h.life = m.life
	}
	s.afterSyncInThisLife(func() {
		current := flagIf(h != nil && h.life == m.life, flagCurrent)
		s.sendTo(from, &Message{kind: kindVotes, flags: current, holding: holding{id: id{life: m.life}}, payload: s.votes()})
	})
}

// precedes tells whether a state is that of the holder before the given one.
func (st *state) precedes(seat int, generation uint64) bool {
	return st.seat == seat && st.ticket.generation+1 == generation && st.ticket != ticket{}
}

// onVotes keeps the former holder's answer, once its store has been pulled too.
func (s *Shard) onVotes(from string, m *Message) {
	if !s.awaitsFormer() || from != s.placement.Former || s.mode == idle || m.id.life != s.life {
		return
	}
	if s.start.pullingFormer || s.start.former != nil {
		return
	}
	former, err := readVotes(m.payload)
	if err != nil {
		s.cfg.Logger.Error("a peer sent votes that cannot be read", "peer", from, "error", err)
		return
	}
	s.start.pullingFormer = true
	life := s.life
	s.env.Pull(from, m.life, func(err error) {
		if s.life != life || s.mode == serving {
			return
		}
		if s.start.pullingFormer = false; err == nil {
			s.start.former, s.start.formerServed = &former, m.flags&flagCurrent != 0
			s.advance()
		}
	})
}

// takeOver makes the former holder's votes, records and losses this replica's own. Its store is
// durable here already.
func (s *Shard) takeOver() {
	if !s.awaitsFormer() {
		return
	}
	former, seat := s.start.former, s.state.seat
	if former.state.precedes(seat, s.state.ticket.generation) {
		for _, p := range s.peers {
			s.record(p, former.state.known[p.seat])
			s.void(p, former.state.since[p.seat])
		}
		s.state.lost |= former.state.lost
		// If a peer has voided these votes, one of them may be for a fact whose rival has won since.
		if since := former.state.since[seat]; !since.less(s.state.since[seat]) {
			s.adoptBatches(former.batches)
			s.state.since[seat], s.start.current = since, s.start.formerServed
		}
	} else {
		s.state.lost = lostAnywhere // the former holder has lost the disk on which it held the seat
	}
	s.endWait()
}

// endWait lets a new holder start like any other replica.
func (s *Shard) endWait() {
	s.state.tenure = inherited
	s.logState()
	if s.mode == joining {
		s.renewVotes()
	}
	if s.mode >= fencing {
		s.askAround()
	}
}

// passOverFormer ends the wait if a peer has voided every vote of the earlier holders. Either they
// were excluded, so that both peers have all their facts, or this holder has got past them before.
func (s *Shard) passOverFormer(void ticket) {
	if s.state.tenure == awaiting && void.generation == s.state.ticket.generation {
		s.endWait()
	}
}

// witness returns a peer with which a new holder can serve at once, so that a move survives the
// death of the other. The disk that was taken over must be current. The witness serves, and knows
// of no later life of the seat than the one that was handed over.
func (s *Shard) witness() *peer {
	if !s.start.current {
		return nil
	}
	var found *peer
	former := s.start.former.state
	for _, p := range s.peers {
		switch m := s.start.probed[p.seat]; {
		case m == nil:
		case former.ticket.less(m.known):
			return nil
		case m.ticket.less(former.known[p.seat]): // it has been fenced out
		case m.mode == serving && (found == nil || s.start.recorded[p.seat]):
			found = p
		}
	}
	return found
}

// hasWitness tells whether a witness has recorded this life's fence.
func (s *Shard) hasWitness() bool {
	p := s.witness()
	return p != nil && s.start.recorded[p.seat] && s.env.Revision() >= s.start.probed[p.seat].revision
}

// keepFormersConsent binds this replica to the former holder's consent to a fence-out, which only a
// start that fences both peers would end.
func (s *Shard) keepFormersConsent() { s.state.suspect = s.start.former.state.suspect }
