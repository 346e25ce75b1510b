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

// leap is added to the incarnation of a new holder that has heard only its guarantor. An earlier disk
// of its own may have sent the other peer a higher ticket, for which that would ignore this life and have it start
// again. The leap is meant to spare that start; the model shows no loss without it.
const leap = 1 << 16

// handover is what a replica remembers if it served until it lost its seat, and so has a current disk.
type handover struct {
	// life is the one life of the new holder that is told so. That life may go on to save facts, so
	// the disk is not current for a later one.
	life uint64
}

// awaitsFormer tells whether the seat's former holder may have facts or votes that this disk lacks.
func (r *Replica) awaitsFormer() bool { return r.state.tenure == awaiting && r.placement.Former != "" }

// noteHandover has a former holder record that its seat is gone. Otherwise it could restart on an
// older inventory, and serve with a peer that has not heard of the move either.
func (r *Replica) noteHandover() {
	passed := r.placement.Seats[r.state.seat].Generation > r.state.ticket.generation
	if r.placement.Former == r.cfg.Node && passed && r.state.tenure != handedOver {
		r.state.tenure = handedOver
		r.logState()
	}
}

// onTakeOver answers a new holder with all that is on this disk, even if that is nothing.
func (r *Replica) onTakeOver(from string, m *Message) {
	asker := Seat{from, m.ticket.generation}
	if r.placement.Former != r.cfg.Node || r.placement.Seats[m.seat] != asker || r.salvaging || r.env.DiskError() != nil {
		return
	}
	h := r.handover
	if h != nil && h.life == 0 && r.state.precedes(m.seat, asker.Generation) {
		h.life = m.life
	}
	r.afterSyncInThisLife(func() {
		current := flagIf(h != nil && h.life == m.life, flagCurrent)
		r.sendTo(from, &Message{kind: kindVotes, flags: current, holding: holding{id: id{life: m.life}}, payload: r.votes()})
	})
}

// precedes tells whether a state is that of the holder before the given one.
func (st *state) precedes(seat int, generation uint64) bool {
	return st.seat == seat && st.ticket.generation+1 == generation && st.ticket != ticket{}
}

// onVotes keeps the former holder's answer, once its store has been pulled too.
func (r *Replica) onVotes(from string, m *Message) {
	if !r.awaitsFormer() || from != r.placement.Former || r.mode == idle || m.id.life != r.life {
		return
	}
	if r.start.pullingFormer || r.start.former != nil {
		return
	}
	former, err := readVotes(m.payload)
	if err != nil {
		r.cfg.Logger.Error("a peer sent votes that cannot be read", "peer", from, "error", err)
		return
	}
	r.start.pullingFormer = true
	life := r.life
	r.env.Pull(from, m.life, func(err error) {
		if r.life != life || r.mode == serving {
			return
		}
		if r.start.pullingFormer = false; err == nil {
			r.start.former, r.start.formerServed = &former, m.flags&flagCurrent != 0
			r.advance()
		}
	})
}

// takeOver makes the former holder's votes, records and losses this replica's own. Its store is
// durable here already.
func (r *Replica) takeOver() {
	if !r.awaitsFormer() {
		return
	}
	former, seat := r.start.former, r.state.seat
	if former.state.precedes(seat, r.state.ticket.generation) {
		for _, p := range r.peers {
			r.record(p, former.state.known[p.seat])
			r.void(p, former.state.since[p.seat])
		}
		r.state.lost |= former.state.lost
		// If a peer has voided these votes, one of them may be for a fact whose rival has won since.
		if since := former.state.since[seat]; !since.less(r.state.since[seat]) {
			r.adoptBatches(former.batches)
			r.state.since[seat], r.start.current = since, r.start.formerServed
		}
	} else {
		r.state.lost = lostAnywhere // the former holder has lost the disk on which it held the seat
	}
	r.endWait()
	if r.start.current {
		r.afterSyncInThisLife(func() { r.prove(true) })
	}
}

// endWait lets a new holder start like any other replica.
func (r *Replica) endWait() {
	r.state.tenure = inherited
	r.logState()
	if r.mode >= fencing {
		r.askAround()
	}
}

// passOverFormer ends the wait if a peer has voided every vote of the earlier holders. Either they
// were excluded, so that both peers have all their facts, or this holder has got past them before.
func (r *Replica) passOverFormer(void ticket) {
	if r.state.tenure == awaiting && void.generation == r.state.ticket.generation {
		r.endWait()
	}
}

// isUnknownToPeers tells whether both peers, of which one serves, have answered that they know no life of this new holder.
// They may have fenced it out unheard.
func (r *Replica) isUnknownToPeers() bool {
	unheard, serves := ticket{generation: r.state.ticket.generation}, false
	for _, p := range r.peers {
		m := r.start.probed[p.seat]
		if m == nil || !m.known.less(unheard) && (!m.known.isOut() || m.known.incarnation > unheard.out().incarnation) {
			return false
		}
		serves = serves || m.mode == serving
	}
	return serves && unheard.generation > 0
}

// guarantor returns a peer with which a new holder can serve at once, so that a move survives the
// death of the other. The disk that was taken over must be current. The guarantor serves, and knows
// of no later life of the seat than the one that was handed over.
func (r *Replica) guarantor() *peer {
	if !r.start.current {
		return nil
	}
	var found *peer
	former := r.start.former.state
	for _, p := range r.peers {
		switch m := r.start.probed[p.seat]; {
		case m == nil:
		case former.ticket.less(m.known):
			return nil
		case m.ticket.less(former.known[p.seat]): // it has been fenced out
		case m.mode == serving && (found == nil || r.start.recorded[p.seat]):
			found = p
		}
	}
	return found
}

// hasGuarantor tells whether a guarantor has recorded this life's fence.
func (r *Replica) hasGuarantor() bool {
	p := r.guarantor()
	return p != nil && r.start.recorded[p.seat] && r.env.Revision() >= r.start.probed[p.seat].revision
}

// keepFormersConsent binds this replica to the former holder's consent to a fence-out, which only a
// start that fences both peers would end.
func (r *Replica) keepFormersConsent() { r.state.suspect = r.start.former.state.suspect }
