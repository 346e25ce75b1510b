package main

func (x *stepper) all() facts { return 1<<len(x.rivals) - 1 }

// write takes a fact from a producer. Rules 1 and 2.
func (x *stepper) write() {
	held := x.old.settled | x.old.pending
	for f := facts(1); f <= x.all() && x.old.mode == serving; f <<= 1 {
		if f&(held|x.rivalsOf(held)) != 0 {
			continue
		}
		x.try()
		x.r.pending |= f
		x.announce(x.after, x.i, f, 0)
		x.may("takes as pending and offers", nobody, f)
		if x.variant == offerBeforeSync {
			x.try()
			x.announce(x.after, x.i, f, 0)
			x.r.crash()
			x.may("offers, and crashes before syncing", nobody, f)
		}
	}
	if x.old.unsynced != 0 {
		x.try()
		x.settle(x.old.unsynced)
		x.must("syncs as settled", nobody, x.old.unsynced)
	}
}

// takeOffersAndHaves is rules 3, 4 and 9.
func (x *stepper) takeOffersAndHaves(k int) {
	if !x.voting() {
		return
	}
	_, p := x.peer(k)
	for t := range p.highest + 1 {
		var offers, haves facts
		valid := t >= x.old.links[k].known
		if valid || x.variant == unfencedOffers {
			offers = p.offers[t] &^ p.links[1-k].lateOffers
		}
		if valid || x.variant == unfencedHaves {
			haves = p.haves[t] &^ p.links[1-k].lateHaves
		}
		if offers|haves != 0 && (x.i != 0 || t >= p.firstTicketHeard()) {
			x.take(k, t, offers, haves)
		}
	}
}

// hearServe is the end of rule 21. The kth peer served under a ticket, so it had renewed its votes.
func (x *stepper) hearServe(k int, t ticket) {
	if x.voidsEarlierVotes() {
		x.r.links[k].void = max(x.r.links[k].void, t/rounds*rounds)
	}
}

// take handles what the kth peer said under one ticket.
func (x *stepper) take(k int, t ticket, offers, haves facts) {
	j, _ := x.peer(k)
	try := func() {
		x.try()
		x.hearServe(k, t)
	}
	barred := x.old.settled | x.rivalsOf(x.old.settled)
	if x.variant != ignorePending {
		barred |= x.rivalsOf(x.old.pending)
	}
	for f := facts(1); f <= x.all(); f <<= 1 {
		if offers&f&^barred != 0 {
			try()
			x.settle(f)
			x.must("settles an offer from", j, f)
		}
		if haves&f&^x.old.confirmed != 0 {
			try()
			x.confirm(f)
			x.must("takes HAVE from", j, f)
		}
	}
}

func (x *stepper) settle(m facts) {
	r := x.r
	r.settled, r.unsynced, r.pending = r.settled|m, r.unsynced&^m, r.pending&^m
	if x.variant != keepRivals {
		r.pending &^= x.rivalsOf(m)
	}
	if r.mode == serving {
		x.announce(x.after, x.i, 0, r.settled)
		if x.variant == ackSettled {
			x.after.acked |= r.settled
		}
	}
	if r.doomed != 0 {
		if r.doomed &= r.pending; r.doomed == 0 {
			r.endFence()
		}
	}
}

// confirm takes facts that are settled on a peer's disk. Rule 5: a producer may send them again
// here at any time, so they count as acknowledged.
func (x *stepper) confirm(m facts) {
	if x.variant == confirmBeforeSync {
		x.r.unsynced |= m & x.r.pending
		x.settle(m &^ x.r.pending)
	} else {
		x.settle(m)
	}
	if x.reads || !x.safetyOnly { // otherwise nothing depends on it, and it would only multiply states
		x.r.confirmed |= m
	}
	x.after.acked |= m
}
