package protocol

// record raises the ticket below which a peer is ignored.
func (r *Replica) record(p *peer, t ticket) {
	if !r.state.known[p.seat].less(t) {
		return
	}
	if r.mode == fencing && r.state.known[p.seat].less(ticket{t.generation, t.incarnation, 0}) {
		r.start.recorded[p.seat] = false // the new life may be on a disk that has not
	}
	// If the seat's former holder was excluded to the end, both peers have all its facts, and the new
	// one need not wait for it. A starting replica cannot know that: its disk may be from before a return.
	replaced := r.state.known[p.seat].generation < t.generation
	if replaced && r.excludesFirmly(p) && !r.isPardoned(p) && r.mode == serving && !r.stalled() {
		r.state.since[p.seat] = ticket{generation: t.generation}
	}
	if r.state.suspect == p.seat && r.state.known[p.seat].isOut() && !t.isOut() {
		r.suspicion.lapsed = true
	}
	r.state.known[p.seat], p.met, p.resigned = t, r.now, ticket{}
	if r.state.excluded == p.seat {
		r.state.excluded = -1
	}
	r.logState()
	r.forgetWords(p, func(a *answer) bool { return a.ticket.less(t) })
}

// recordThird notes what a peer's answer to a fence says of the third seat. A rebuilt replica
// would otherwise take a late offer that the third has withdrawn, or a vote of it that is void.
func (r *Replica) recordThird(p *peer, m *Message) {
	o := r.other(p)
	r.record(o, m.third)
	r.void(o, m.since[o.seat])
}

// forgetWords drops what a peer has said and this replica has not yet acted on.
func (r *Replica) forgetWords(p *peer, stale func(*answer) bool) {
	r.dropAnswers(p, stale)
	for b := range r.batches() {
		b.has[p.seat] = b.has[p.seat].and(b.settled)
	}
}

// onFence records a ticket, and then gives a copy if it may. The ticket is durable first, so that
// nothing from an earlier life of the asker can settle here after the copy.
func (r *Replica) onFence(p *peer, m *Message) {
	if r.mode < fencing || r.awaitsFormer() || r.resignation.begun || r.env.DiskError() != nil {
		return
	}
	if r.keepsOut(p) && m.flags&flagForce == 0 {
		return
	}
	r.record(p, m.ticket)
	var reply func()
	reply = func() {
		switch {
		case r.synced < r.stateLogged:
			r.afterSyncInThisLife(reply)
		case m.ticket != r.state.known[p.seat] || !r.isPresent(p) || r.resignation.begun:
		case r.givesCopy(m):
			r.offerRefused(p)
			r.list(p, m.id)
		default:
			r.send(p, &Message{kind: kindFenced, holding: holding{id: m.id}})
		}
	}
	r.afterSyncInThisLife(reply)
}

// givesCopy tells whether a fence is answered with a copy. Starting replicas give each other
// theirs, or restarts at the same time would deadlock. Two that may have lost the same fact do not, and
// a disk that is not known to be current may have lost any.
func (r *Replica) givesCopy(m *Message) bool {
	switch {
	case r.mode != joining:
		return r.mode == serving
	case m.mode == serving:
		return r.hasRenewed() // the asker may withdraw a fact, which no earlier copy of this disk may bring back
	}
	return r.state.lost.canRebuild(m.lost) && (m.lost == 0 || r.isCurrent()) || m.flags&flagForce != 0
}

// fence asks a peer for its copy, or chases the one that it gave.
func (r *Replica) fence(e *exchange, p *peer) {
	if r.chase(e, p); e.answers[p.seat] == nil {
		force := flagIf(r.trusted && r.state.rebuilding(), flagForce)
		r.send(p, &Message{kind: kindFence, flags: force, holding: holding{id: e.id}})
	}
}

func (r *Replica) fenceBoth(e *exchange) {
	for _, p := range r.peers {
		r.fence(e, p)
	}
}

// flush makes the store durable, and then runs do. After a failure the caller will try again.
func (r *Replica) flush(do func()) {
	r.flushing = true
	life := r.life
	r.env.Flush(func(err error) {
		if r.life != life {
			return
		}
		if r.flushing = false; err == nil {
			do()
			r.advance()
		} else if !r.flushFailed {
			r.cfg.Logger.Error("a copy from a peer cannot be made durable, and will be tried again", "error", err)
		}
		r.flushFailed = err != nil
	})
}
