package protocol

// Two replicas fence an absent third out and copy from each other. Everything confirmed is then on
// both, so the third's votes are void, and either can start from the other alone.

// suspicion is this replica's consent to fencing one peer out. The other peer may act on it at any
// later time, so it is taken back only with that peer's answer. Since a replica holds one at a time
// and it takes two, partitions alone never make two replicas start again at once.
type suspicion struct {
	durable   bool // state.suspect is, so the consent may be given
	retracted bool
	// lapsed says that the suspect was fenced out and has begun a new life, about which no consent was given.
	lapsed   bool
	copied   ticket    // the suspect's, as named by a copy that is durable here
	exchange *exchange // for a copy, or for the answer to the retraction
}

// holdsUp tells whether a peer keeps the other two from withdrawing their rivals: its disk takes
// nothing, or it has long been silent or stuck at the beginning of a start.
func (r *Replica) holdsUp(p *peer) bool {
	return r.hears(p) && p.stalled || r.now-max(p.followed, p.met, r.servingSince) > 2*r.cfg.Timing.Silence
}

// overdue tells whether it is time to consent to fencing a peer out. That comes sooner if the other
// two hold rivals, since neither can withdraw its own while that peer might have settled it, and if one
// of them is about to stop.
func (r *Replica) overdue(p *peer) bool {
	o := r.other(p)
	return r.unsoundFor(p) > r.cfg.Timing.FenceOut || r.isHastened(p) || r.hasCrashed(p) ||
		r.holdsUp(p) && (o.suspects || r.needsAnswer(o))
}

// hasCrashed tells whether a peer's process has ended without a word. Unlike a silent one, that is not about to carry
// on, and it needs both survivors to start again whether or not it is fenced out.
func (r *Replica) hasCrashed(p *peer) bool {
	return r.cfg.Gone != nil && !p.leaving && r.unsoundFor(p) > r.cfg.Timing.Silence/2 && r.cfg.Gone(p.Node)
}

// needsAnswer tells whether something cannot go on until the third seat answers or is excluded: a
// rival at the peer o, a move that waits for the one before it to end, or the move of that seat itself.
// The last is hurried only where the outcast could return through one survivor.
func (r *Replica) needsAnswer(o *peer) bool {
	p := &r.placement
	return r.isRefusedBy(o) || p.Learner != "" && p.Former != "" || p.Witnessed && p.Outgoing[r.other(o).seat]
}

// isRefusedBy tells whether a peer has long held a rival of a fact that is pending here.
func (r *Replica) isRefusedBy(p *peer) bool {
	for b := range r.batches() {
		if r.now-b.born > r.cfg.Timing.Silence && b.pending.and(b.refused[p.seat]).any() {
			return true
		}
	}
	return false
}

func (r *Replica) suspects(p *peer) bool {
	return r.state.suspect == p.seat && r.suspicion.durable && !r.suspicion.retracted && !r.suspicion.lapsed
}

// onStatus fences the third seat out, if the sender consents too. One that is heard is fenced out
// only if it holds something up or has long written nothing, so a slow disk never costs a replica its place.
func (r *Replica) onStatus(p *peer, m *Message) {
	if r.mode != serving || m.mode != serving {
		return
	}
	r.record(p, m.ticket)
	r.keepResignation(p, m)
	dead := r.other(p)
	if r.resignation.begun || m.flags&flagResigned != 0 || !r.suspects(dead) || !p.suspects || m.serial != p.serial {
		return
	}
	own := r.state.known[dead.seat].max(ticket{generation: dead.Generation})
	if known := r.state.known[dead.seat]; r.out(m.third).less(known) && !known.isOut() {
		return // the consent is about an earlier life, and the sender may have dropped it since
	}
	unsound := !r.hears(dead) || r.unsoundFor(dead) > r.cfg.Timing.FenceOut || r.isHastened(dead) || r.hasCrashed(dead)
	if unsound || r.holdsUp(dead) && r.needsAnswer(p) || m.third.isOut() && own.less(m.third) {
		r.record(dead, r.out(own).max(r.out(m.third)))
	}
}

// suspect chooses the seat, or -1, that this replica consents about. A start that fences both peers
// voids the consent; one on the operator's word, or by a handover, must keep to it.
func (r *Replica) suspect(seat int) {
	r.state.suspect, r.suspicion = seat, suspicion{}
	r.logState()
	r.afterSyncInThisLife(func() { r.suspicion.durable = r.state.suspect == seat })
}

func (r *Replica) tickExclusion() {
	for _, p := range r.peers {
		if r.mustResign(p) {
			r.resign(p)
		}
		if r.resignation.begun {
			return
		}
		dead := r.other(p)
		r.tickSponsor(dead)
		out := r.state.known[dead.seat].isOut()
		if r.state.suspect < 0 && (out || r.overdue(dead) && r.canVote(p) && !r.stalled()) {
			if r.suspect(dead.seat); r.hasCrashed(dead) || r.holdsUp(dead) && !dead.leaving {
				r.earlyUntil = r.now + r.cfg.Timing.FenceOut - r.unsoundFor(dead)
			}
		}
		c := &r.suspicion
		if r.state.suspect != dead.seat || !c.durable {
			continue
		}
		if c.lapsed = c.lapsed && !out && r.hears(dead) && !r.holdsUp(dead); c.lapsed && r.canVote(dead) {
			r.suspect(-1) // the other peer may be dead by now, and this replica must be free to consent about it
			continue
		}
		if back := r.canVote(dead) && !out; back != c.retracted {
			c.retracted, c.exchange = back, nil
		}
		if (c.retracted || out && !r.excludesFirmly(dead)) && r.serves(p) && !r.flushing {
			r.consult(c, p)
		}
	}
}

// consult gets a copy from the other survivor. It says whether that has fenced the suspect out, and
// holds all that the two of them ever confirmed.
func (r *Replica) consult(c *suspicion, p *peer) {
	if c.exchange == nil {
		e := r.newExchange()
		c.exchange = &e
	}
	e := c.exchange
	if !r.met(e, p) {
		if r.due(&e.sent) {
			r.fence(e, p)
		}
		return
	}
	switch a := e.answers[p.seat]; {
	case a.mode != serving:
	case !a.third.isOut():
		if c.retracted {
			r.suspect(-1)
		}
	case r.env.Revision() < a.revision:
		// The peer may have acknowledged a change to the inventory with the suspect, and will start from this replica alone.
	case a.third == c.copied:
		r.exclude(p, a)
	default:
		r.flush(func() {
			r.suspicion.copied = a.third
			r.exclude(p, a)
		})
	}
	c.exchange = nil
}

// hasCopiedWithout tells whether this replica holds all that was confirmed before a peer was fenced out.
func (r *Replica) hasCopiedWithout(p *peer) bool {
	return r.state.excluded == p.seat ||
		r.suspicion.copied.isOut() && r.suspicion.copied == r.state.known[p.seat] && r.state.suspect == p.seat
}

// exclude voids the third seat's votes, if a copy from p that is durable here says that p has
// copied too. What the third had confirmed is then on two other disks. After one copy alone, the
// third would drop a fact that one wipe could then take from its only other disk.
func (r *Replica) exclude(p *peer, a *answer) {
	if !r.isPresent(p) {
		return // its seat moved while the copy was being made durable
	}
	dead := r.other(p)
	if a.flags&flagCopied != 0 && a.third == r.state.known[dead.seat] && !r.excludesFirmly(dead) {
		r.state.excluded = dead.seat
		r.void(dead, a.third)
		r.logState()
		r.cfg.Logger.Info("an absent peer is fenced out, so the other two can restart without it", "peer", dead.Node)
	}
}

// void notes that a peer's votes from before a ticket no longer count.
func (r *Replica) void(p *peer, t ticket) {
	if r.state.since[p.seat].less(t) {
		r.state.since[p.seat] = t
		if r.state.excluded == p.seat && r.state.known[p.seat].less(t) {
			r.state.excluded = -1 // it has served since, through the other survivor
		}
		r.logState()
		r.forgetWords(p, func(a *answer) bool { return a.since[p.seat].less(t) })
	}
}

// hearOfVoid obeys a peer that has voided this replica's votes. The replica starts again, unless
// this life has yet to speak of any fact, or to count on its votes.
func (r *Replica) hearOfVoid(t ticket) {
	mayGoOn := r.mode == fencing && !r.start.current && !r.start.finishing
	r.dropVoidVotes(t)
	if mayGoOn {
		r.askAround()
	} else {
		r.begin()
	}
}

// dropVoidVotes forgets every fact that is not confirmed, since the peers may have let a rival win.
// Nothing saved is lost by it, so the replica need not rebuild.
func (r *Replica) dropVoidVotes(t ticket) {
	r.reportVotes("the peers have gone on without this replica, and hold all that was saved")
	r.forgetVotes()
	r.state.since[r.state.seat], r.state.excluded = t, -1
	r.start.current = false
	if r.state.tenure == awaiting && t.generation == r.state.ticket.generation {
		r.state.tenure = inherited // as in passOverFormer
	}
	// With the former holder excluded, no life of this one can serve unless both peers know it. So the seat has saved
	// nothing that this disk could lack.
	if r.logState(); r.neverServed && t.generation == r.state.ticket.generation && !r.state.rebuilding() {
		r.afterSyncInThisLife(func() { r.prove(true) })
	}
}

// keepsOut tells whether a peer that is excluded must wait for the other survivor to serve. Letting it
// in would end the exclusion, on which that survivor can start alone, or this replica act as a sponsor.
func (r *Replica) keepsOut(p *peer) bool {
	o := r.other(p)
	switch {
	case r.state.excluded != p.seat || r.mode != serving:
		return false
	case !r.hears(o) || o.stalled || o.resigned == r.state.known[p.seat]:
		return true // it would record no fence
	}
	return o.mode != serving && !r.isPardoned(p) // after a pardon, it needs the outcast to start
}
