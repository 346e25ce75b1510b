package main

// start is rules 13 to 16, and 20.
func (x *stepper) start() {
	o := x.old
	switch o.mode {
	case started:
		x.examine(x.before.knownOf(x.i), nobody)
		for k := range o.links {
			if j, p := x.peer(k); suffices(o, k, x.word(p, 1-k)) {
				x.examine(p.links[1-k].known, j)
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
			_, third := x.peer(1 - k)
			lastWhole := l.taken.alone != notAlone && o.rebuilding && third.rebuilding
			if suffices(o, k, l.taken) || lastWhole {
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

// examine compares the disk with the ticket that both peers know, or one alone.
func (x *stepper) examine(known ticket, alone int) {
	if alone == nobody && (x.before.replicas[peerOf(x.i, 0)].dead || x.before.replicas[peerOf(x.i, 1)].dead) {
		return
	}
	x.try()
	r := x.r
	if known > r.ticket && x.variant != keepOldDisk {
		if !r.damaged && !isOut(known) {
			x.after.violation = goodDiskDiscarded
		}
		r.erase()
		r.damaged = true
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

func (x *stepper) rejoin(alone int) {
	r := x.r
	r.mode, r.rebuilding, r.damaged = serving, false, false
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
