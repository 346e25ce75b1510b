package main

// In a case with a move, the first seat passes from its former holder, A, to a new one, D. Each node
// learns of that when it likes, and an old disk makes it forget again. A node deals only with the
// holder that it believes in, so what is sent to A arrives before its sender has learnt, or never.
//
// To keep a case with fence-outs small, the move comes once some replica is excluded, and
// every other fault after that.

// newGeneration is the ticket of the new holder's empty disk. Every ticket of the former holder is lower.
const newGeneration ticket = 4 * rounds

// The stages of the move, as the inventory has it.
const (
	notMoved = iota
	formerNamed
	formerReleased
)

// turn puts the former holder in the first seat, or the new one back.
func (s *state) turn() { s.replicas[0], s.former = s.former, s.replicas[0] }

// talks tells whether replica i and its kth peer take each other for the holders of their seats.
func (s *state) talks(i, k int) bool {
	j := peerOf(i, k)
	return i != 0 && j != 0 || s.stage == notMoved ||
		s.replicas[i+j].moved == s.replicas[0].newHolder && (s.replicas[0].newHolder || !s.replicas[0].moved)
}

// awaitsFormer tells whether a new holder must not count on its disk, nor let a peer do so.
func (c *config) awaitsFormer(r *replica) bool {
	return r.awaiting && !r.released && c.variant != moveIsAWipe
}

// excluded tells whether both peers exclude replica i.
func (s *state) excluded(i int) bool { return s.linkBack(i, 0).excluded && s.linkBack(i, 1).excluded }

// moveSeat is the inventory's part. It has seen both other replicas serve.
func (x *stepper) moveSeat() {
	s := x.before
	d, b, c := &s.replicas[0], &s.replicas[1], &s.replicas[2]
	due := x.moves && s.stage == notMoved && (x.fenceOuts == 0 || s.excluded(0) || s.excluded(1) || s.excluded(2))
	if due && b.mode == serving && c.mode == serving {
		x.try()
		x.after.stage, x.after.former = formerNamed, *d
		x.after.replicas[0] = replica{}
		x.r.newHolder, x.r.mode = true, started
		x.erase()
		x.may("TAKES THE SEAT OF A", nobody, 0)
	}
	if s.stage == formerNamed && d.mode == serving {
		x.try()
		x.after.stage, x.r.released = formerReleased, true
		x.may("no longer has a former holder", nobody, 0)
	}
}

// learnOfMove brings a node's inventory up to date.
func (x *stepper) learnOfMove() {
	o := x.old
	switch {
	case x.before.stage == notMoved || o.newHolder:
	case x.i == 0 && x.before.stage == formerReleased:
		x.try()
		*x.r = replica{}
		x.r.dead, x.r.moved, x.r.mode = true, true, started
		x.must("deletes its copy", nobody, 0)
	case x.i == 0 && !o.moved:
		x.try()
		x.r.crash()
		x.r.moved, x.r.wasServing, x.r.mode = true, o.mode == serving, started
		x.must("learns that it has lost its seat", nobody, 0)
	case !o.moved:
		x.try()
		l := &x.r.links[2-x.i]
		x.r.moved, *l = true, link{linkDisk: l.linkDisk, backup: l.backup, copied: l.copied}
		x.must("learns of the move", nobody, 0)
	}
}

// takeOver is rule 22: the new holder makes the former one's disk its own.
func (x *stepper) takeOver() {
	former := &x.before.former
	if !x.old.awaiting || x.old.released || !former.moved || former.dead {
		return
	}
	if x.variant == moveIsAWipe && !former.wasServing {
		return
	}
	x.try()
	r := x.r
	r.awaiting, r.rebuilding = false, r.rebuilding || former.rebuilding
	x.after.former.wasServing = false // only one life of the new holder may think so
	for k, l := range former.links {
		x.recordThird(&r.links[k], reply{third: l.known, voidThird: l.void})
	}
	if former.since >= r.since || x.variant == takeVoidVotes {
		r.since, r.wasServing = max(r.since, former.since), former.wasServing
		r.pending |= former.pending &^ r.settled &^ x.rivalsOf(r.settled)
		x.settle(former.settled)
		r.formerTicket, r.formerKnown = former.ticket, [2]ticket{former.links[0].known, former.links[1].known}
	}
	if !r.wasServing {
		r.formerTicket, r.formerKnown = 0, [2]ticket{}
	}
	x.must("takes over the disk of A", nobody, former.settled)
}

// startWithGuarantor is rule 23. The kth peer is probed and fenced in one step.
func (x *stepper) startWithGuarantor(k int) {
	j, p := x.peer(k)
	o, back := x.old, p.links[1-k]
	if !o.wasServing || !o.newHolder || o.mode != started || !x.before.talks(x.i, k) || p.mode != serving {
		return
	}
	knowsLaterLife := back.known > o.formerTicket || back.void > o.since
	if knowsLaterLife && x.variant != anyGuarantor || p.ticket < o.formerKnown[k] {
		return
	}
	x.try()
	highest := o.highest // the code leaps, to get above any ticket that an earlier disk may have taken
	if x.variant == noLeap {
		highest = 0
	}
	x.r.takeTicket(max(o.ticket/rounds, max(highest, back.known, newGeneration)/rounds+1) * rounds)
	x.recordAt(x.after.linkBack(x.i, k), x.r.ticket)
	x.record(k, p.ticket)
	x.recordThird(&x.r.links[1-k], x.word(p, 1-k))
	x.rejoin(j)
}

// voidFormer is rule 24: a serving replica that excludes the former holder says so to the new one.
func (x *stepper) voidFormer(k int, t ticket) {
	if l := x.old.links[k]; x.moves && l.excluded && x.old.mode == serving && l.known < newGeneration &&
		t >= newGeneration && x.variant != awaitExcludedFormer {
		x.r.links[k].void = newGeneration
	}
}

// forgetFormersMessages drops what no peer can take any more.
func (s *state) forgetFormersMessages() {
	for _, r := range s.replicas[1:] {
		if !r.moved || r.hasBackup && !r.backup.moved {
			return
		}
	}
	s.former.offers, s.former.haves, s.former.fences = [tickets]facts{}, [tickets]facts{}, [tickets / 8]uint8{}
}

// noteForgetting follows the loss of a disk that had the move.
func (x *stepper) noteForgetting() {
	if x.i != 0 && x.old.moved && !x.r.moved {
		x.r.forgotMoveAt = x.old.highest + 1
	}
}

// firstTicketHeard returns the lowest ticket of the messages that reach the holder whom r believes in.
func (r *replica) firstTicketHeard() ticket {
	if r.moved {
		return 0
	}
	return r.forgotMoveAt
}
