package main

// start is rules 13 to 16, and 20.
func (x *stepper) start() {
	o := x.old
	switch o.mode {
	case started:
		if x.answersProbe(0) && x.answersProbe(1) {
			x.examine(nobody, x.before.linkBack(x.i, 0), x.before.linkBack(x.i, 1))
		}
		for k := range o.links {
			j, p := x.peer(k)
			asker := *o
			asker.awaiting = o.awaiting && p.links[1-k].void < newGeneration
			if x.before.talks(x.i, k) && !p.dead && x.suffices(&asker, k, x.word(p, 1-k)) {
				x.examine(j, &p.links[1-k])
			}
		}
	case fencing:
		if o.links[0].recorded && o.links[1].recorded {
			x.try()
			x.join(x.r)
			x.must("knows that it is fenced", nobody, 0)
		}
	case joining:
		x.renewEarly()
		if x.copiesDone(o) {
			x.try()
			x.rejoin(nobody)
		}
		for k, l := range o.links {
			if x.suffices(o, k, l.taken) && x.counts(o, l.taken) {
				x.try()
				x.exclude(k, l.taken)
				x.rejoin(peerOf(x.i, k))
			}
		}
	}
}

func (x *stepper) answersProbe(k int) bool {
	_, p := x.peer(k)
	return !p.dead && x.before.talks(x.i, k) && !x.awaitsFormer(p)
}

// counts tells whether a start may finish with a copy that it has taken.
func (c *config) counts(r *replica, got reply) bool {
	return got.present && (r.moved || !got.moved) && (!got.starting || !c.awaitsFormer(r))
}

func (c *config) copiesDone(r *replica) bool {
	a, b := c.counts(r, r.links[0].taken), c.counts(r, r.links[1].taken)
	return a && b || c.variant == copyFromOne && (a || b)
}

// hearOfFenceOut has a replica start again, since its kth peer names a ticket above its own.
func (x *stepper) hearOfFenceOut(k int) {
	known := x.before.linkBack(x.i, k).known
	if x.old.mode != started && known > x.old.ticket && (isOut(known) || x.moves) {
		x.try()
		x.r.crash()
		x.r.mode = started
		x.must("learns that it is fenced out", nobody, 0)
	}
}

// outdates tells whether a peer's records show that the seat has had a later life than a disk's. It takes a
// life that renewed its votes. A mere ticket may be from a start that came to nothing, on a disk that was lost
// before this one started from the other peer alone. But only a life that serves takes a new round.
func (c *config) outdates(l *link, d *disk) bool {
	if c.voidsEarlierVotes() && c.variant != oldByTicket && (!d.rebuilding || d.ticket != 0) {
		withdrew := l.known%rounds != 0 && !isOut(l.known)
		return !isOut(l.void) && l.void > d.ticket || withdrew && l.known > d.ticket
	}
	if isOut(l.known) {
		return l.known/rounds > d.ticket/rounds+1
	}
	return l.known > d.ticket
}

// examine compares the disk with the tickets that both peers know, or one alone.
func (x *stepper) examine(alone int, answers ...*link) {
	x.try()
	r, old := x.r, false
	var known, void ticket
	if r.newHolder {
		known = newGeneration
	}
	for _, l := range answers {
		if !r.newHolder && x.i == 0 && x.moves && l.known >= newGeneration {
			return // an answer that names a later holder is not for this one
		}
		known, void, old = max(known, l.known), max(void, l.void), old || x.outdates(l, &r.disk)
	}
	if old && x.variant != keepOldDisk {
		if !r.damaged {
			x.after.violation = goodDiskDiscarded
		}
		r.discard()
		r.damaged = true
	}
	if void > r.since {
		x.dropVoidVotes(void)
	}
	if r.awaiting && r.released {
		r.awaiting, r.rebuilding = false, true
	}
	for k := range r.links {
		if j, p := x.peer(k); x.notesThird() && (alone == nobody || alone == j) && x.variant != probeWithoutTicket {
			x.record(k, p.ticket)
		}
	}
	switch x.variant {
	case noRounds:
		r.takeTicket(max(r.ticket, known) + 1)
	case ownPlusOne:
		r.takeTicket((max(r.ticket, known)/rounds + 1) * rounds)
	default:
		r.takeTicket(max(r.ticket, (known/rounds+1)*rounds))
	}
	if x.moves && x.i == 0 && !r.newHolder && r.ticket >= newGeneration {
		return // the former holder has run out of tickets, and can only learn of the move
	}
	r.mode = fencing
	if alone == nobody {
		x.must("takes a new ticket, sends fences", nobody, 0)
	} else {
		x.must("takes a new ticket on the word of", alone, 0)
	}
}

// hearOfVoid is rule 21. Any message of a peer that has examined its disk may bring the news. The
// replica forgets even what is confirmed, which its store would keep, as that is the worst case.
func (x *stepper) hearOfVoid(k int) {
	j, p := x.peer(k)
	void := p.links[1-k].void
	if p.mode == started || p.ticket < x.old.links[k].known || void <= x.old.since {
		return
	}
	if x.old.mode == started || x.old.ticket < p.links[1-k].known {
		return // it takes a new ticket first
	}
	x.try()
	r := x.r
	if x.dropVoidVotes(void); r.mode != fencing {
		r.crash()
		r.mode = started
	}
	x.must("drops its votes, on the word of", j, 0)
}

func (x *stepper) dropVoidVotes(void ticket) {
	r := x.r
	if r.since = void; x.variant != keepVoidVotes {
		r.pending, r.settled = 0, 0
	}
	r.links[0].excluded, r.links[1].excluded = false, false
	r.wasServing, r.formerTicket, r.formerKnown = false, 0, [2]ticket{}
	r.awaiting = r.awaiting && void < newGeneration
}

func (c *config) join(r *replica) {
	r.mode, r.links[0].recorded, r.links[1].recorded = joining, false, false
	if c.variant == renewWhenFenced {
		c.renew(r)
	}
}

// renew is the end of rule 21. A new holder puts it off, since it would void the former one's votes.
func (c *config) renew(r *replica) {
	if c.voids() && !r.awaiting {
		r.since = r.ticket
	}
}

// renewEarly renews the votes of a replica that has its answers, and may take a while to pull their facts.
func (x *stepper) renewEarly() {
	o := new(*x.old)
	for k := range o.links {
		if l := &o.links[k]; l.answered && l.copy.since >= l.void {
			l.taken = l.copy
		}
	}
	alone := func(k int) bool { return x.suffices(o, k, o.links[k].taken) && x.counts(o, o.links[k].taken) }
	if x.copiesDone(o) || alone(0) || alone(1) {
		x.try()
		x.renew(x.r)
		x.must("renews its votes", nobody, 0)
	}
}

func (x *stepper) rejoin(alone int) {
	r := x.r
	r.mode, r.rebuilding, r.awaiting = serving, false, false
	// A former holder's loss is not made good by a start under the old placement, but by the end of the move.
	r.damaged = r.damaged && x.i == 0 && !r.newHolder && x.before.stage != notMoved
	r.wasServing, r.formerTicket, r.formerKnown = false, 0, [2]ticket{}
	x.renew(r)
	if x.variant == dropPendingAtStart {
		r.pending = 0
	}
	for k := range r.links {
		if back := x.after.linkBack(x.i, k); back.lateTicket <= r.ticket {
			back.lateOffers, back.lateHaves, back.lateTicket = 0, 0, 0
		}
	}
	r.endFence()
	x.announce(x.after, x.i, r.pending, 0)
	x.settle(0)
	if alone == nobody {
		x.must("has rejoined", nobody, 0)
	} else {
		x.must("has rejoined, with only", alone, 0)
	}
}
