package main

// record raises the ticket that is known of the kth peer. A copy from an earlier life no longer counts.
func (x *stepper) record(k int, t ticket) { x.recordAt(&x.r.links[k], t) }

func (c *config) recordAt(l *link, t ticket) {
	if t <= l.known {
		return
	}
	l.known, l.excluded = t, l.excluded && c.variant == excludeForGood
	if l.taken.ticket < t {
		l.taken = reply{}
	}
}

// alone tells what a replica's word to its kth peer is worth without the third's.
func (c *config) alone(r *replica, k int) uint8 {
	switch {
	case !r.links[1-k].excluded || c.variant == neverAlone:
		return notAlone
	case r.mode == serving || c.variant == trustStartingPeer:
		return aloneServing
	}
	return aloneStarting
}

// suffices is rule 20, for a replica that has word from its kth peer.
func suffices(r *replica, k int, word reply) bool {
	third := r.links[1-k]
	return word.alone == aloneServing || word.alone == aloneStarting && third.excluded && third.known == word.third
}

func (c *config) word(r *replica, k int) reply {
	word := reply{present: true, ticket: r.ticket, settled: r.settled | r.unsynced, alone: c.alone(r, k)}
	if c.fenceOuts > 0 { // otherwise it never matters, and the rules are checked without it
		word.third = r.links[1-k].known
	}
	return word
}

// givesCopy is rules 12 and 17.
func (x *stepper) givesCopy(to *replica) bool {
	switch o := x.old; {
	case o.mode == serving:
		return true
	case o.mode == fencing && x.variant != copyBeforeRecorded, x.variant == joinerGivesNoCopy:
		return false
	default:
		return (!o.rebuilding || x.variant == emptyGivesCopy) && (to.mode != serving || x.variant == joinerEndsWithdrawal)
	}
}

func wantsCopy(r *replica, k int) bool {
	if third := r.links[1-k]; r.mode == serving && r.doomed == 0 {
		return isOut(third.known) && !third.excluded
	}
	return r.mode != started && (!r.links[k].taken.present || isOut(r.links[k].taken.third) && r.mode != serving)
}

// keepsOut is rule 21. It rests on timeouts, so safety must not depend on it.
func (x *stepper) keepsOut(k int) bool {
	_, other := x.peer(1 - k)
	return x.old.links[k].excluded && other.mode != serving &&
		(x.old.mode == serving || other.rebuilding || suffices(x.old, 1-k, x.word(other, k)))
}

// recordFence is rules 9 and 10, at the receiver.
func (x *stepper) recordFence(k int) {
	j, p := x.peer(k)
	for t := x.old.links[k].known; t <= p.highest && x.old.mode != started; t++ {
		if !p.sentFence(t) {
			continue
		}
		x.try()
		x.record(k, t)
		if back := x.after.linkBack(x.i, k); t == p.ticket {
			word := x.word(x.r, k)
			if p.mode == fencing {
				keeps := x.old.rebuilding && p.links[k].excluded && !isOut(word.third)
				if back.recorded = true; x.variant != copyWithoutThird && !keeps {
					x.recordAt(&x.after.replicas[j].links[k], word.third)
				}
				if suffices(p, 1-k, word) {
					x.after.replicas[j].join()
				}
			}
			if x.givesCopy(p) && wantsCopy(p, 1-k) {
				back.copy = word
			}
		}
		x.end(action{"records the fence (and sends a copy, if it may) for", x.i, j, 0, !x.keepsOut(k)})
	}
}

func (r *replica) join() { r.mode, r.links[0].recorded, r.links[1].recorded = joining, false, false }

// takeCopy is rule 10, at the requester, and rule 19.
func (x *stepper) takeCopy(k int) {
	got := x.old.links[k].copy
	if !x.valid(got, &x.old.links[k]) || x.old.mode == fencing && x.variant != copyWhileFencing {
		return
	}
	x.try()
	if x.variant != copyWithoutTicket {
		x.record(k, got.ticket)
	}
	if x.variant != copyWithoutThird {
		x.record(1-k, got.third)
	}
	l := &x.r.links[k]
	if l.copy = (reply{}); x.r.mode == serving && x.r.doomed == 0 {
		x.exclude(k, got)
	} else {
		l.taken = got
		if l.taken.settled = 0; !isOut(got.third) {
			l.taken.third = 0
		}
	}
	x.settle(got.settled)
	x.must("takes the copy from", peerOf(x.i, k), got.settled)
}

func (x *stepper) exclude(k int, got reply) {
	if third := &x.r.links[1-k]; isOut(got.third) && got.third == third.known {
		third.excluded = true
	}
	j := peerOf(x.i, 1-k)
	if x.staysDead && x.after.outcast(j) && x.after.linkBack(j, 0).excluded && x.after.linkBack(j, 1).excluded {
		x.after.replicas[j].dead = true
	}
}

func (c *config) out(t ticket) ticket {
	switch {
	case isOut(t):
		return t
	case c.variant == outWithinIncarnation:
		return t/rounds*rounds + rounds - 1
	}
	return (t/rounds+1)*rounds + rounds - 1
}

// fenceOut is rule 18. Timeouts may fire at any time, so the peer may be in any state.
func (x *stepper) fenceOut(k int) {
	j, _ := x.peer(k)
	_, other := x.peer(1 - k)
	t := max(x.out(x.old.links[k].known), x.out(x.before.linkBack(j, k).known))
	if x.old.mode != serving || other.mode != serving || x.before.used.fenceOuts >= x.fenceOuts || t == x.old.links[k].known {
		return
	}
	if x.before.used.fenceOuts > 0 && !x.before.suspected(j) && x.variant != twoOutAtOnce {
		return // the budget is for one absence
	}
	// It takes the consent of both, which each gives about one peer at a time.
	if x.variant != twoOutAtOnce && (x.before.suspected(x.i) || x.before.suspected(peerOf(x.i, 1-k))) {
		return
	}
	x.try()
	x.after.used.fenceOuts++
	x.record(k, t)
	x.r.links[k].excluded = x.variant == excludeWithoutCopy
	x.r.sendFence()
	x.may("fences out", j, 0)
}

// withdraw is rule 11. It may begin at any time, for any pending facts.
func (x *stepper) withdraw() {
	o := x.old
	if o.mode != serving {
		return
	}
	for m := o.pending; m != 0 && o.doomed == 0 && x.before.used.withdrawals < x.withdrawals; m = (m - 1) & o.pending {
		x.try()
		x.after.used.withdrawals++
		x.beginWithdrawal(x.after, x.i, m)
		x.may("begins to withdraw", nobody, m)
	}
	alone := o.links[0].taken.present && o.links[1].excluded || o.links[1].taken.present && o.links[0].excluded
	if alone || o.copiesDone(x.variant == withdrawAtOne) {
		x.try()
		x.r.pending, x.r.doomed = o.pending&^o.doomed, 0
		x.r.endFence()
		x.must("finishes withdrawing", nobody, o.doomed)
	}
}

func (r *replica) copiesDone(oneWillDo bool) bool {
	a, b := r.links[0].taken.present, r.links[1].taken.present
	return a && b || oneWillDo && (a || b)
}

func (c *config) beginWithdrawal(s *state, i int, m facts) {
	r := &s.replicas[i]
	r.endFence()
	r.takeTicket(r.ticket + 1)
	if r.doomed = m; c.variant == offerDoomed {
		m = 0
	}
	c.announce(s, i, r.pending&^m, r.settled)
}

func (r *replica) takeTicket(t ticket) {
	r.ticket, r.highest = t, max(r.highest, t)
	r.sendFence()
}
