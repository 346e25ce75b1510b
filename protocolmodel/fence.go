package main

// record raises the ticket that is known of the kth peer. What an earlier life answered no longer counts.
func (x *stepper) record(k int, t ticket) { x.recordAt(&x.r.links[k], t) }

func (c *config) recordAt(l *link, t ticket) {
	if t <= l.known {
		return
	}
	l.recorded = l.recorded && t/rounds == l.known/rounds
	l.known, l.copied, l.excluded = t, false, l.excluded && c.variant == excludeForGood
	l.answered = l.answered && l.copy.ticket >= t
	if l.taken.ticket < t {
		l.taken = reply{}
	}
}

// recordThird notes what an answer says of the third replica. Rules 10 and 15.
func (c *config) recordThird(l *link, word reply) {
	if c.variant == copyWithoutThird {
		return
	}
	if c.recordAt(l, word.third); c.variant != copyWithoutVoid {
		l.void = max(l.void, word.voidThird)
	}
	if l.taken.since < l.void {
		l.taken = reply{}
	}
}

// alone tells what a replica's word to its kth peer is worth without the third's.
func (c *config) alone(r *replica, k int) uint8 {
	switch third := r.links[1-k]; {
	case r.resigned:
		return notAlone
	case !third.excluded && third.copied, third.excluded && c.variant == neverAlone:
		return onlyCopied
	case !third.excluded:
		return notAlone
	case r.mode == serving || c.variant == trustStartingPeer:
		return aloneServing
	}
	return aloneStarting
}

// suffices is rule 20, for a replica that has word from its kth peer.
func (c *config) suffices(r *replica, k int, word reply) bool {
	if c.awaitsFormer(r) && c.variant != newHolderStartsAlone {
		return false
	}
	third := r.links[1-k]
	if third.pardonRead != 0 && word.third <= third.pardonRead {
		return false
	}
	return word.alone == aloneServing || word.alone == aloneStarting && third.excluded && third.known == word.third
}

func (c *config) word(r *replica, k int) reply {
	word := reply{
		present: true, ticket: r.ticket, settled: r.settled | r.unsynced, alone: c.alone(r, k),
		since: r.since, voidThird: r.links[1-k].void, moved: r.moved,
	}
	if c.notesThird() {
		word.third = r.links[1-k].known
	}
	return word
}

// givesCopy is rules 12 and 17.
func (x *stepper) givesCopy(to *replica) bool {
	switch o := x.old; {
	case o.mode == serving:
		return true
	case o.awaiting, o.mode == fencing && x.variant != copyBeforeRecorded, x.variant == joinerGivesNoCopy:
		return false
	case to.mode == serving:
		return to.doomed != 0 && (!x.voids() || o.since >= o.ticket)
	case o.rebuilding:
		return x.variant == emptyGivesCopy
	default:
		// A disk that is no old copy has a proof, or the operator's word. No other has either.
		return !to.rebuilding || !o.damaged || x.variant == unprovedGivesCopy
	}
}

func (c *config) wantsCopy(r *replica, k int) bool {
	switch third := r.links[1-k]; {
	case r.mode != serving:
		return r.mode != started && (!c.counts(r, r.links[k].taken) || isOut(r.links[k].taken.third))
	case r.doomed != 0:
		return !c.endsWithdrawal(r, k)
	default:
		return isOut(third.known) && !third.isFirm() && !r.resigned
	}
}

// keepsOut is the end of rule 19. It rests on timeouts, so safety must not depend on it.
func (x *stepper) keepsOut(k int) bool {
	_, outcast := x.peer(k)
	_, other := x.peer(1 - k)
	l := &x.old.links[k]
	away := other.dead || other.resigned || other.mode != serving && outcast.pardoned < l.known
	return l.excluded && x.old.mode == serving && away
}

// recordFence is rules 9 and 10, at the receiver.
func (x *stepper) recordFence(k int) {
	j, p := x.peer(k)
	if x.awaitsFormer(x.old) || x.old.resigned || x.survivorDies && x.keepsOut(k) {
		return
	}
	for t := x.old.links[k].known; t <= p.highest && x.old.mode != started; t++ {
		if !p.sentFence(t) {
			continue
		}
		x.try()
		x.voidFormer(k, t)
		x.record(k, t)
		if back := x.after.linkBack(x.i, k); t == p.ticket && (p.since >= x.r.links[k].void || x.variant == answerVoided) {
			word := x.word(x.r, k)
			word.starting = p.awaiting && x.old.mode != serving
			if p.mode == fencing {
				if x.notesThird() {
					x.recordAt(back, word.ticket)
				}
				back.recorded = true
				x.recordThird(&x.after.replicas[j].links[k], word)
				if x.suffices(p, 1-k, word) {
					x.join(&x.after.replicas[j])
				}
			}
			if x.givesCopy(p) && x.wantsCopy(p, 1-k) && !x.copiesPromptly(p) {
				if p.doomed != 0 {
					word.starting, word.third = x.old.mode != serving, x.old.links[1-k].known
				}
				back.copy, back.answered = word, back.answered && back.copy == word
			}
		}
		x.end(action{"records the fence (and sends a copy, if it may) for", x.i, j, 0, !x.keepsOut(k)})
	}
}

func (c *config) copiesPromptly(r *replica) bool {
	return c.promptCopies && r.mode == serving && r.doomed == 0
}

// takeCopy is rule 10, at the requester, and rule 19.
func (x *stepper) takeCopy(k int) {
	got := x.old.links[k].copy
	_, p := x.peer(k)
	gives := x.before.talks(x.i, k) && p.mode == serving && !p.resigned &&
		p.links[1-k].known == x.old.ticket
	if gives && x.copiesPromptly(x.old) && x.wantsCopy(x.old, k) {
		got = x.word(p, 1-k)
	}
	if !x.valid(got, &x.old.links[k]) || x.old.mode == fencing && x.variant != copyWhileFencing {
		return
	}
	if got.since < x.old.links[k].void && x.variant != answerVoided {
		return
	}
	if x.old.mode == joining && x.withdrawals > 0 && x.voids() { // only a withdrawal can tell the two steps apart
		x.try()
		x.record(k, got.ticket)
		x.recordThird(&x.r.links[1-k], got)
		x.r.links[k].answered = true
		x.may("has the answer, but not yet the facts, of", peerOf(x.i, k), 0)
	}
	x.try()
	x.r.links[k].answered = false
	if x.variant != copyWithoutTicket {
		x.record(k, got.ticket)
	}
	x.recordThird(&x.r.links[1-k], got)
	l := &x.r.links[k]
	if x.voidsEarlierVotes() {
		l.void = max(l.void, got.since)
	}
	if l.copy = (reply{}); x.r.mode == serving && x.r.doomed == 0 {
		x.exclude(k, got)
	} else {
		l.taken = got
		l.taken.settled, l.taken.voidThird = 0, 0 // what no later step reads would only multiply states
		if !isOut(got.third) && x.r.doomed == 0 {
			l.taken.third = 0
		}
		if got.alone == onlyCopied {
			l.taken.alone = notAlone
		}
	}
	x.settle(got.settled)
	x.must("takes the copy from", peerOf(x.i, k), got.settled)
}

func (x *stepper) exclude(k int, got reply) {
	if third := &x.r.links[1-k]; isOut(got.third) && got.third == third.known {
		if third.copied = got.alone == notAlone && x.variant != excludeAtOneCopy; !third.copied {
			third.excluded, third.void = true, max(third.void, third.known)
		}
	}
	j := peerOf(x.i, 1-k)
	if x.staysDead && !x.after.replicas[j].newHolder && x.after.outcast(j) && x.after.excluded(j) && (!x.moves || j == 0) {
		x.after.replicas[j].dead = true
	}
}

func (c *config) out(t ticket) ticket {
	switch {
	case isOut(t):
		return t
	case c.variant == outWithinIncarnation:
		return t/rounds*rounds + outRound
	}
	return (t/rounds+1)*rounds + outRound
}

// fenceOut is rule 18. Timeouts may fire at any time, so the peer may be in any state.
func (x *stepper) fenceOut(k int) {
	j, _ := x.peer(k)
	_, other := x.peer(1 - k)
	t := max(x.out(x.old.links[k].known), x.out(x.before.linkBack(j, k).known))
	if !x.before.talks(x.i, 1-k) || x.moves && (t > x.out(0) || x.before.stage != notMoved) {
		return // beside a move, there is one absence, which comes first
	}
	if x.old.mode != serving || other.mode != serving || x.before.used.fenceOuts >= x.fenceOuts ||
		t == x.old.links[k].known {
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
	if x.variant == excludeWithoutCopy {
		x.r.links[k].excluded, x.r.links[k].void = true, t
	}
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
	first, second := x.endsWithdrawal(o, 0), x.endsWithdrawal(o, 1)
	if first && (second || o.links[1].excluded) || second && o.links[0].excluded ||
		x.variant == withdrawAtOne && (first || second) {
		x.try()
		x.r.pending, x.r.doomed = o.pending&^o.doomed, 0
		x.r.endFence()
		x.must("finishes withdrawing", nobody, o.doomed)
	}
}

// endsWithdrawal tells whether the copy taken from the kth peer is all that a withdrawal needs of it.
// Rules 11 and 12.
func (c *config) endsWithdrawal(r *replica, k int) bool {
	got, third := r.links[k].taken, r.links[1-k]
	if third.excluded {
		return got.present &&
			(got.alone == aloneServing && got.third == third.known || c.variant == withdrawBeforeBothExclude)
	}
	return got.present && (!third.taken.starting || got.third >= third.taken.ticket || c.variant == joinerEndsWithdrawal)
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
