package main

// mayLoseData keeps to one damaged replica at a time. As far as safety goes, one that the other
// survivor excludes does not count.
func (x *stepper) mayLoseData() bool {
	for k := range x.old.links {
		j, p := x.peer(k)
		if p.damaged && (!x.safetyOnly && !p.dead || !x.before.linkBack(j, k).excluded || x.hasSponsors()) {
			return x.twoAtOnce
		}
	}
	return !x.before.former.damaged || x.twoAtOnce
}

// erase gives the replica an empty disk. A new holder cannot tell that from its first.
func (x *stepper) erase() {
	r := x.r
	r.discard()
	if r.moved = r.newHolder; r.newHolder {
		r.ticket, r.awaiting, r.rebuilding = newGeneration, true, false
	}
}

func (x *stepper) fail() {
	s, o := x.before, x.old
	if o.mode == serving && !x.survivorDies { // any number of crashes, after which the disk is current and trusted
		x.try()
		x.r.crash()
		x.announce(x.after, x.i, o.pending, 0)
		for k := range o.links {
			x.r.links[k].excluded = o.links[k].isFirm() || o.links[k].excluded && x.variant == vouchForAResignedDisk
		}
		if x.variant == fenceNotDurable {
			x.r.links[0].known, x.r.links[1].known = 0, 0
		}
		x.may("crashes, resumes on its disk", nobody, 0)
	}
	backedUp := s.replicas[0].hasBackup || s.replicas[1].hasBackup || s.replicas[2].hasBackup || s.former.hasBackup
	if s.used.rollbacks < x.rollbacks && !backedUp && (o.mode == serving || x.backupsMidStart) {
		x.try()
		x.r.hasBackup, x.r.backup, x.r.frail = true, o.disk, x.oneFrail
		for k, l := range o.links {
			x.r.links[k].backup = l.linkDisk
		}
		x.may("has its disk copied", nobody, 0)
	}
	if x.moves && x.fenceOuts > 0 && s.stage == notMoved {
		return
	}
	if s.used.restarts < x.restarts && o.frail == x.oneFrail && (o.mode != started || o.wasServing) {
		x.try()
		x.after.used.restarts++
		x.r.crash()
		x.r.mode = started
		x.may("crashes, must rejoin", nobody, 0)
	}
	if s.used.wipes < x.wipes && x.mayLoseData() {
		x.try()
		x.after.used.wipes++
		x.r.crash()
		x.erase()
		x.r.mode, x.r.damaged = started, true
		x.noteForgetting()
		x.may("IS WIPED", nobody, 0)
	}
	if o.hasBackup && x.mayLoseData() {
		x.try()
		x.after.used.rollbacks++
		x.r.crash()
		x.r.disk, x.r.backup, x.r.hasBackup = o.backup, disk{}, false
		for k, l := range o.links {
			x.r.links[k].linkDisk, x.r.links[k].backup = l.backup, linkDisk{}
		}
		x.r.mode, x.r.damaged = started, true
		x.noteForgetting()
		x.may("STARTS ON THE OLD COPY", nobody, 0)
	}
}
