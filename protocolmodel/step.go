package main

// action describes a step, for a counterexample.
type action struct {
	name          string
	replica, peer int
	facts         facts
	fair          bool // running replicas on a fair network must take it
}

const nobody = -1

// stepper makes the successors of a state. Each rule looks at old, and changes the copy that try makes.
type stepper struct {
	*config
	before, after *state
	emit          func(action)

	i      int
	old, r *replica // replica i, before and after
}

// steps calls emit for each successor of s, which is then in next.
func (c *config) steps(s, next *state, emit func(action)) {
	x := stepper{config: c, after: next, emit: emit}
	if c.hasSponsors() && s.used.fenceOuts == 0 {
		x.before = s
		x.beginExcluded()
		return
	}
	var turned *state
	if s.stage != notMoved {
		turned = new(*s)
		turned.turn()
		x.stepsOf(turned, 0)
	}
	for i := range s.replicas {
		if turned != nil && !s.replicas[i].moved {
			x.stepsOf(turned, i)
		} else {
			x.stepsOf(s, i)
		}
	}
	x.before, x.i, x.old, x.r = s, 0, &s.replicas[0], &next.replicas[0]
	x.moveSeat()
}

// stepsOf makes the steps of replica i, in a state whose first seat has the holder that it believes in.
func (x *stepper) stepsOf(s *state, i int) {
	if x.before, x.i, x.old, x.r = s, i, &s.replicas[i], &x.after.replicas[i]; x.old.dead {
		return
	}
	x.learnOfMove()
	x.fail()
	x.dieAsSurvivor()
	x.stopResigned()
	if i == 0 && x.old.moved && !x.old.newHolder {
		return
	}
	x.write()
	for k := range x.old.links {
		if s.talks(i, k) {
			x.takeOffersAndHaves(k)
			x.recordFence(k)
			x.hearOfVoid(k)
			x.hearOfFenceOut(k)
		}
		x.takeCopy(k)
		x.barrier(k)
		x.fenceOut(k)
		x.returnThroughOne(k)
		x.hearOfLaterLife(k)
		x.startWithGuarantor(k)
	}
	x.takeOver()
	x.withdraw()
	x.start()
	x.query()
}

func (x *stepper) try() { *x.after = *x.before }

// may ends a step that need never happen, and must one that will.
func (x *stepper) may(name string, peer int, m facts)  { x.end(action{name, x.i, peer, m, false}) }
func (x *stepper) must(name string, peer int, m facts) { x.end(action{name, x.i, peer, m, true}) }

func (x *stepper) end(a action) {
	x.forgetUnwantedCopies(x.after)
	if x.pardons > 0 {
		x.readPardons(x.after)
	}
	if x.after.stage == notMoved {
		x.forgetDeadMessages(x.after)
	}
	if *x.after == *x.before {
		return
	}
	if x.after.former.newHolder {
		x.after.turn()
	} else if x.after.stage != notMoved {
		a.nameNewHolder()
	}
	if x.after.stage != notMoved {
		x.forgetDeadMessages(x.after)
		x.after.forgetFormersMessages()
	}
	x.check(x.after)
	x.emit(a)
}

// nameNewHolder has a counterexample say D for the first seat.
func (a *action) nameNewHolder() {
	for _, i := range []*int{&a.replica, &a.peer} {
		if *i == 0 {
			*i = 3
		}
	}
}

func (x *stepper) peer(k int) (int, *replica) {
	j := peerOf(x.i, k)
	return j, &x.before.replicas[j]
}

func (x *stepper) voting() bool {
	return x.old.mode == serving || x.variant == voteWhileStarting && x.old.mode != started
}

// announce has replica i send offers and HAVEs under its present ticket.
func (c *config) announce(s *state, i int, offers, haves facts) {
	r := &s.replicas[i]
	var offered, had facts
	for t := r.firstTicketHeard(); t <= r.highest; t++ {
		offered, had = offered|r.offers[t], had|r.haves[t]
	}
	for k := range r.links {
		// Rule 18: a message that names a ticket above its receiver's only makes it start again.
		if l := &r.links[k]; isOut(l.known) && l.known > s.replicas[peerOf(i, k)].ticket && c.variant != talkToOutcast {
			l.lateOffers, l.lateHaves = l.lateOffers|offers&^offered, l.lateHaves|haves&^had
			l.lateTicket = max(l.lateTicket, l.known)
		} else {
			l.lateOffers, l.lateHaves = l.lateOffers&^offers, l.lateHaves&^haves
		}
		if l := &r.links[k]; l.lateOffers|l.lateHaves == 0 {
			l.lateTicket = 0
		}
	}
	r.offers[r.ticket] |= offers
	r.haves[r.ticket] |= haves
}

// forgetUnwantedCopies drops the answers to requests that a serving replica has given up.
func (c *config) forgetUnwantedCopies(s *state) {
	for i := range s.replicas {
		r := &s.replicas[i]
		for k := range r.links {
			if r.links[k].copy.present && r.mode == serving && r.doomed == 0 && !c.wantsCopy(r, k) {
				r.links[k].copy = reply{}
			}
		}
	}
}

// forgetDeadMessages drops what both peers have fenced, since it can never be taken again.
func (c *config) forgetDeadMessages(s *state) {
	switch c.variant {
	case keepDeadMessages, unfencedOffers, unfencedHaves, copyWithoutTicket, copyWithoutThird, fenceNotDurable:
		return
	}
	for i := range s.replicas {
		r := &s.replicas[i]
		dead := min(s.linkBack(i, 0).known, s.linkBack(i, 1).known)
		if i != 0 && s.stage != notMoved && !s.former.moved {
			dead = min(dead, s.former.links[i-1].known)
		}
		for t := range dead {
			r.offers[t], r.haves[t] = 0, 0
			r.fences[t/8] &^= 1 << (t % 8)
		}
	}
}
