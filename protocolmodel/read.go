package main

// query runs one query at a time: others could only add HAVEs, and show confirmed facts. Rules 6 and 8.
func (x *stepper) query() {
	s := x.before
	if x.reads && x.voting() && s.replicas[0].query|s.replicas[1].query|s.replicas[2].query|s.former.query == noQuery {
		x.try()
		x.r.query, x.r.owesAcked, x.r.owesShown, x.r.own = inBarrier, s.acked, s.shown&^s.acked, x.r.settled
		x.may("begins a query", nobody, 0)
	}
	if x.old.query != pastBarrier {
		return
	}
	if x.variant == shareOldBarrier {
		x.try()
		x.r.owesAcked = s.acked
		x.may("lets a new query share the finished barrier", nobody, 0)
	}
	answer := x.old.confirmed
	if x.variant == showSettled {
		answer = x.old.settled
	}
	x.try()
	if x.old.owesAcked&^answer != 0 {
		x.after.violation = lacksAcked
	} else if x.old.owesShown&^answer != 0 {
		x.after.violation = lacksShown
	}
	x.after.shown |= answer &^ s.acked
	x.r.endQuery()
	x.must("answers", nobody, answer)
}

// barrier is both sides of rule 7.
func (x *stepper) barrier(k int) {
	j, p := x.peer(k)
	l := &x.old.links[k]
	if p.query == inBarrier && x.before.talks(x.i, k) && x.voting() && p.ticket >= l.known {
		x.try()
		x.hearServe(k, p.ticket)
		if x.variant != barrierNoPush {
			x.confirm(p.own &^ p.links[1-k].lateHaves)
		}
		answer := reply{present: true, ticket: x.r.ticket, settled: x.r.settled | x.r.unsynced}
		x.after.linkBack(x.i, k).barrier = answer
		x.must("replies to the barrier of", j, answer.settled)
	}
	if x.old.query == inBarrier && x.valid(l.barrier, l) {
		x.try()
		x.hearServe(k, l.barrier.ticket)
		x.r.endQuery()
		x.r.query, x.r.owesAcked, x.r.owesShown = pastBarrier, x.old.owesAcked, x.old.owesShown
		if x.variant == barrierNoPull {
			x.confirm(l.barrier.settled & x.r.settled)
		} else {
			x.confirm(l.barrier.settled)
		}
		x.must("takes the barrier reply of", j, l.barrier.settled)
	}
}

func (x *stepper) valid(r reply, from *link) bool {
	return r.present && (r.ticket >= from.known || x.variant == unfencedReplies)
}
