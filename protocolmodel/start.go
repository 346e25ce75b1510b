package main

import "slices"

// start is rules 13 to 16, and 20.
func (x *stepper) start() {
	o := x.old
	switch o.mode {
	case started:
		x.examine(nobody, x.before.linkBack(x.i, 0).known, x.before.linkBack(x.i, 1).known)
		for k := range o.links {
			if j, p := x.peer(k); suffices(o, k, x.word(p, 1-k)) {
				x.examine(j, p.links[1-k].known)
			}
		}
		return
	case fencing:
		if o.links[0].recorded && o.links[1].recorded {
			x.try()
			x.r.join()
			x.must("knows that it is fenced", nobody, 0)
		}
	case joining:
		if o.copiesDone(x.variant == copyFromOne) {
			x.try()
			x.rejoin(nobody)
		}
		for k, l := range o.links {
			if suffices(o, k, l.taken) {
				x.try()
				x.exclude(k, l.taken)
				x.rejoin(peerOf(x.i, k))
			}
		}
	}
	if x.before.outcast(x.i) {
		x.try()
		x.r.crash()
		x.r.mode = started
		x.must("learns that it is fenced out", nobody, 0)
	}
}

// outdates tells whether a recorded ticket shows that the seat has had a later life than a disk's.
func outdates(known, disk ticket) bool {
	if isOut(known) {
		return known/rounds > disk/rounds+1
	}
	return known > disk
}

// examine compares the disk with the tickets that both peers know, or one alone.
func (x *stepper) examine(alone int, answers ...ticket) {
	if alone == nobody && (x.before.replicas[peerOf(x.i, 0)].dead || x.before.replicas[peerOf(x.i, 1)].dead) {
		return
	}
	x.try()
	r, known := x.r, slices.Max(answers)
	if slices.ContainsFunc(answers, func(t ticket) bool { return outdates(t, r.ticket) }) && x.variant != keepOldDisk {
		if !r.damaged {
			x.after.violation = goodDiskDiscarded
		}
		r.erase()
		r.damaged = true
	}
	for k := range r.links {
		if j, p := x.peer(k); x.fenceOuts > 0 && (alone == nobody || alone == j) && x.variant != probeWithoutTicket {
			x.record(k, p.ticket)
		}
	}
	switch x.variant {
	case noRounds:
		r.takeTicket(max(r.ticket, known) + 1)
	case ownPlusOne:
		r.takeTicket((max(r.ticket, known)/rounds + 1) * rounds)
	default:
		r.takeTicket(max(r.ticket/rounds, known/rounds+1) * rounds)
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
	if r.since = void; x.variant != keepVoidVotes {
		r.pending, r.settled = 0, 0
	}
	if r.links[0].excluded, r.links[1].excluded = false, false; r.mode != fencing {
		r.crash()
		r.mode = started
	}
	x.must("drops its votes, on the word of", j, 0)
}

func (x *stepper) rejoin(alone int) {
	r := x.r
	r.mode, r.rebuilding, r.damaged = serving, false, false
	if x.fenceOuts > 0 && x.variant != voidForEver { // otherwise it never matters
		r.since = r.ticket
	}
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
