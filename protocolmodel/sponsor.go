package main

// A replica that is excluded can return through one survivor, its sponsor, once nobody will start on
// the other survivor's word. Either the inventory has pardoned the outcast, and every start from one
// peer reads that, or the other survivor has resigned.
//
// The inventory is one register that survives any one disk. A start reads it at its very beginning,
// which is the worst case. To keep a case small, it begins with the third replica excluded.

// isFirm tells whether an exclusion has voided the peer's votes, so that it rests on two disks.
func (l *link) isFirm() bool { return l.excluded && l.void >= l.known }

func (c *config) hasSponsors() bool { return c.pardons+c.resignations > 0 }

// beginExcluded is the first step of a case with sponsors.
func (x *stepper) beginExcluded() {
	x.try()
	x.after.used.fenceOuts = x.fenceOuts
	for k := range 2 {
		x.after.linkBack(2, k).linkDisk = linkDisk{known: x.out(0), void: x.out(0), excluded: true}
	}
	if x.variant != sponsorAfterResigning {
		x.must("and B exclude", 2, 0)
		return
	}
	x.after.resignationsUsed = x.resignations
	for k := range 2 {
		l := x.after.linkBack(2, k)
		l.resignedFrom, l.known = l.known, l.known+1
		x.after.replicas[k].mode = started
	}
	a := &x.after.replicas[0]
	a.hasBackup, a.backup = true, a.disk
	for k, l := range a.links {
		a.links[k].backup = l.linkDisk
	}
	x.must("and B have resigned and stopped, A has its disk copied, and both exclude", 2, 0)
}

// readPardons gives each life that has just begun the inventory's pardons.
func (c *config) readPardons(s *state) {
	for i := range s.replicas {
		r := &s.replicas[i]
		for k := range r.links {
			if r.mode == serving {
				r.links[k].pardonRead = 0
			} else if !r.consulted && c.variant != returnThroughOne {
				r.links[k].pardonRead = s.replicas[peerOf(i, k)].pardoned
			}
		}
		r.consulted = r.mode != serving
	}
}

// returnThroughOne has the steps of rules 26 to 28 that concern the kth peer as the outcast.
func (x *stepper) returnThroughOne(k int) {
	l := x.old.links[k]
	j, outcast := x.peer(k)
	_, other := x.peer(1 - k)
	if x.variant == sponsorAfterResigning {
		x.sponsorOnTheOperatorsWord(k)
	}
	if x.old.mode != serving || x.old.resigned || !x.hasSponsors() || !isOut(l.known) {
		return
	}
	theirs := x.before.linkBack(j, k)
	if other.mode == serving && !other.resigned && !other.dead && theirs.known == l.known+1 {
		x.try()
		x.record(k, theirs.known)
		x.r.sendFence()
		x.must("follows its peer to a higher ticket for", j, 0)
	}
	if !l.excluded {
		return
	}
	end := x.may
	if other.dead {
		end = x.must
	}
	if x.before.pardonsUsed < x.pardons && (outcast.pardoned < l.known || x.variant == twoSponsors && l.pardon == 0) {
		x.try()
		x.after.pardonsUsed++
		x.after.replicas[j].pardoned, x.r.links[k].pardon = l.known, l.known
		end("gets the inventory's pardon for", j, 0)
	}
	fenced := theirs.resignedUnder < x.old.links[1-k].known && x.variant != lateResignation
	if l.pardon == l.known || theirs.resignedFrom == l.known && !fenced {
		x.sponsor(k, end)
	}
	if outcast.pardoned == l.known && !isLastOut(l.known) && x.fencesOutAfresh {
		x.try()
		x.record(k, l.known+1)
		x.r.sendFence()
		x.may("fences out afresh", j, 0)
	}
	if x.before.resignationsUsed < x.resignations && l.isFirm() && !isLastOut(l.known) && x.old.frail == x.oneFrail &&
		(!x.survivorDies || x.before.excluded(j)) {
		x.resign(k)
	}
}

// sponsor excludes the other survivor in place of the kth peer. Its votes stay good, since the sponsor
// has the only other copy of what it has confirmed.
func (x *stepper) sponsor(k int, end func(string, int, facts)) {
	j, other := x.peer(1 - k)
	t := x.out(x.old.links[1-k].known)
	if t <= other.pardoned || t == x.old.links[1-k].known {
		if isLastOut(t) {
			return
		}
		t++
	}
	x.try()
	x.record(1-k, t)
	x.r.links[k].excluded, x.r.links[1-k].excluded = false, true
	if x.variant == sponsorVoids {
		x.r.links[1-k].void = t
	}
	end("as a sponsor, excludes", j, 0)
}

// sponsorOnTheOperatorsWord goes beyond the rules. Both survivors have resigned and stopped, and one is started on a
// disk that really is current.
func (x *stepper) sponsorOnTheOperatorsWord(k int) {
	j, _ := x.peer(k)
	_, other := x.peer(1 - k)
	l, theirs := x.old.links[k], x.before.linkBack(j, k)
	if x.old.mode != started || x.old.damaged || other.mode != started || !l.excluded ||
		l.resignedFrom == 0 || theirs.resignedFrom != l.resignedFrom || theirs.resignedUnder != other.ticket {
		return
	}
	x.sponsor(k, func(what string, peer int, m facts) {
		x.r.mode = serving
		x.may("is vouched for, and "+what, peer, m)
	})
}

// resign raises the outcast's ticket, so that this disk agrees with no copy of the other survivor's
// from before that became a sponsor.
func (x *stepper) resign(k int) {
	x.try()
	x.after.resignationsUsed++
	l := &x.r.links[k]
	x.r.resigned, l.resignedFrom, l.resignedUnder = true, l.known, x.r.ticket
	if x.variant != resignUnderSameTicket {
		l.known++
	}
	x.may("resigns its word about", peerOf(x.i, k), 0)
}

// stopResigned ends the life that has resigned, outside the budget of restarts.
func (x *stepper) stopResigned() {
	if x.old.resigned && !x.survivorDies {
		x.try()
		x.r.crash()
		x.r.mode = started
		x.must("stops, and starts again", nobody, 0)
	}
}

// hearOfLaterLife is the end of rule 27. Any message of a serving peer voids its earlier votes, which
// must not pass for the void that makes an exclusion firm.
func (x *stepper) hearOfLaterLife(k int) {
	j, p := x.peer(k)
	if l := x.old.links[k]; x.hasSponsors() && l.excluded && p.mode == serving && p.since > max(l.known, l.void) {
		x.try()
		x.r.links[k].void, x.r.links[k].excluded = p.since, x.variant == excludeALaterLife
		x.may("hears of a later life of", j, 0)
	}
}

// dieAsSurvivor ends a survivor for good, while both exclude the third.
func (x *stepper) dieAsSurvivor() {
	s := x.before
	for k := range x.old.links {
		_, other := x.peer(1 - k)
		mayDie := x.resignations == 0 && s.pardonsUsed == 0 || x.old.resigned && !other.resigned
		if x.survivorDies && mayDie && s.excluded(peerOf(x.i, k)) && other.mode == serving && !other.dead {
			x.try()
			x.r.dead = true
			x.end(action{"DIES", x.i, nobody, 0, x.old.resigned})
		}
	}
}
