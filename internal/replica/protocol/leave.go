package protocol

// A start needs both peers, unless one is excluded. So a replica that is told to stop first lets a
// starting peer finish, and has an absent one excluded at once.
//
// That one may only be paused, and this one may never return. Where the inventory could not pardon the
// outcast, this replica therefore resigns: it gives its word about that exclusion to no later start, so
// that the other survivor may act as the outcast's sponsor.

// leaving is the progress of a replica that has been told to stop.
type leaving struct {
	hastens bool // nobody was excluded when it was told, or only sooner than silence alone would have it
}

// resignation belongs to one life.
type resignation struct{ begun, durable bool }

// PrepareToStop has the replica leave its shard so that it can restart. MayStop says when it has.
func (r *Replica) PrepareToStop() {
	r.leaving = &leaving{hastens: r.state.excluded < 0 || r.now < r.earlyUntil}
	r.sendStatus()
}

// answerLeaving tells a peer that is about to stop that this replica could answer its next start. That takes a
// sync, which a disk that hangs may not have been asked for yet.
func (r *Replica) answerLeaving(p *peer) {
	p.mayLeave = false
	r.logState()
	r.afterSyncInThisLife(func() {
		if p.mayLeave = true; r.isPresent(p) {
			r.send(p, &Message{kind: kindStatus})
		}
	})
}

// isHastened tells whether a peer must be excluded now, because one of the other two is about to stop.
// One that is heard gets longer, since its disk may only be slow, and an outcast is of no use until its peer is back.
func (r *Replica) isHastened(p *peer) bool {
	patience := r.cfg.Timing.Silence
	if r.hears(p) {
		patience *= 3
	}
	return (r.leaving != nil || r.other(p).leaving) && r.unsoundFor(p) > patience
}

// keepResignation notes a peer's resignation, which lasts until that takes a new ticket.
func (r *Replica) keepResignation(p *peer, m *Message) {
	dead := r.other(p)
	if known := r.state.known[dead.seat]; m.flags&flagResigned != 0 && m.third == known.next() &&
		r.state.excluded == dead.seat && p.resigned != known {
		p.resigned = known
		r.send(p, &Message{kind: kindStatus})
	}
}

// leavingFlags says how far this replica is with its stop, and what it knows of a peer's.
func (r *Replica) leavingFlags(p *peer) flags {
	return flagIf(r.leaving != nil, flagLeaving) | flagIf(r.resignation.durable, flagResigned) |
		flagIf(p.leaving && p.mayLeave, flagSeesLeaving) | flagIf(p.resigned.isOut(), flagSeesResigned)
}

// mustResign tells whether a resignation is due, given the other survivor. If that one has resigned, this
// one must follow before it stops, so that their disks agree again.
func (r *Replica) mustResign(p *peer) bool {
	dead := r.other(p)
	known := r.state.known[dead.seat]
	if r.leaving == nil || r.resignation.begun || !r.excludesFirmly(dead) || known.isWitnessed() {
		return false
	}
	returning := r.hears(dead) && !dead.stalled // it needs this replica to answer its fence
	return p.resigned == known || r.leaving.hastens && r.canVote(p) && p.excludes && !p.leaving && !returning
}

// resign raises the outcast's ticket. This disk then agrees with no copy of the other survivor's from
// before that became a sponsor, so the two cannot start from each other without the outcast's facts.
func (r *Replica) resign(p *peer) {
	dead := r.other(p).seat
	r.state.known[dead], r.resignation.begun = r.state.known[dead].next(), true
	r.logState()
	r.afterSyncInThisLife(func() {
		r.resignation.durable = true
		r.sendStatus()
	})
}

// ResignedFor names the outcast that the other peer may let back in since this replica has resigned, or is "".
func (r *Replica) ResignedFor() string {
	if !r.resignation.begun || r.state.excluded < 0 {
		return ""
	}
	return r.placement.Seats[r.state.excluded].Node
}

// MayStop tells whether the replica has been told to prepare for a stop, and has nothing left to wait for.
func (r *Replica) MayStop() bool {
	if r.leaving == nil || r.mode != serving || r.stalled() {
		return r.leaving != nil
	}
	return r.synced >= r.stateLogged && !r.waitsOn(r.peers[0]) && !r.waitsOn(r.peers[1])
}

// waitsOn tells whether a replica that is about to stop has business left with a peer.
func (r *Replica) waitsOn(p *peer) bool {
	o := r.other(p)
	excluded := r.state.excluded == o.seat
	switch {
	case r.mustResign(p):
		return true
	case !r.hears(p) || p.stalled:
		return r.state.excluded != p.seat && r.canVote(o) // until it is excluded
	case !p.seesLeaving:
		// It may have just died. If it has just stopped, and the third is stopping too, all three are.
		return !p.leaving || r.canVote(o) && !o.leaving
	case p.mode != serving:
		return !r.resignation.begun && (excluded || r.canVote(o)) // until it has started
	case r.resignation.begun:
		return !p.seesResigned && !p.leaving
	}
	return excluded && (!p.excludes || !r.excludesFirmly(o)) && !p.resigned.isOut()
}
