package protocol

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/invariant"
)

// start is the progress of a replica towards serving. A disk from a backup looks like a current one,
// so every start asks the peers which ticket they know, has them record a higher one, and copies
// from them. Only then does the replica vote or answer.
type start struct {
	began, sent int
	patient     int // the last tick at which a proof had to wait for the usual start
	probed      [Seats]*Message
	ticketed    bool // the ticket of this life is chosen
	recorded    [Seats]bool
	copies      *exchange
	finishing   bool
	retryAfter  int

	reading inquiry
	pardons *[Seats]Pardon // as read in this life

	pullingFormer bool     // the store of the seat's former holder is being pulled
	former        *history // its state and votes, once that is done
	formerServed  bool     // it says that its disk is current
	current       bool     // and that disk has been taken over, with its votes
}

// begin ends the replica's present life, and begins the next with a full start.
func (r *Replica) begin() {
	r.stop()
	r.start = start{began: r.now, sent: r.now, patient: r.now}
	if !r.salvaging {
		r.mode = probing
		r.askAround()
	}
}

// stop ends the replica's present life.
func (r *Replica) stop() {
	r.mode, r.life = idle, r.cfg.Random()
	r.env.Living(r.life)
	r.failWaits(ErrUnavailable)
	r.start, r.withdrawal, r.suspicion, r.flushing, r.handover = start{}, nil, suspicion{}, false, nil
	r.pardoning, r.resignation = inquiry{}, resignation{}
	for i := range r.peers {
		seat := (r.state.seat + 1 + i) % Seats
		r.peers[i] = r.newPeer(seat)
	}
	for b := range r.batches() {
		if b.has, b.refused, b.withdrawing = [Seats]mask{}, [Seats]mask{}, (mask{}); !b.open().any() {
			r.forget(b)
		}
	}
	r.recent = recent{}
}

// askAround sends whatever the start is waiting on an answer to.
func (r *Replica) askAround() {
	if r.awaitsFormer() && r.start.former == nil && !r.start.pullingFormer {
		r.sendTo(r.placement.Former, &Message{kind: kindTakeOver})
	}
	for _, p := range r.peers {
		if e := r.start.copies; e != nil && p.alone && r.met(e, p) && !r.suffices(p, e.answers[p.seat].Message) {
			e.answers[p.seat] = nil // a new copy from this peer would be enough
		}
		if r.mayFence(p) {
			r.fence(r.start.copies, p)
		} else {
			r.send(p, &Message{kind: kindProbe, holding: holding{id: id{life: r.life}}})
		}
	}
}

// mayFence tells whether a start may fence a peer. That must have answered the probe, so that the
// answer tells of earlier lives alone. A new holder that waits leaves a starting peer in peace: its
// fence would end the exclusion of the former holder, on which that peer can start.
func (r *Replica) mayFence(p *peer) bool {
	probed := r.start.probed[p.seat]
	switch {
	case r.mode < fencing || probed == nil:
		return false
	case !r.awaitsFormer():
		return true
	case r.hears(p):
		return p.mode == serving
	}
	return probed.mode == serving
}

// mayBeVouchedFor tells whether it would be enough to know that the disk is no old copy.
func (st *state) mayBeVouchedFor() bool {
	return !st.blank() && !st.rebuilding() && !st.returning && st.tenure == established
}

// isCurrent tells whether the disk is known to be no old copy, by a proof or on the operator's word.
func (r *Replica) isCurrent() bool { return r.proved || r.trusted }

func (r *Replica) prove(proved bool) {
	r.proved = proved
	r.env.Proved(proved)
}

// Old says that the disk is an old copy. It follows Restore. The replica rebuilds, but keeps its votes unless a peer
// knows of a later life: they may be all that is left of some facts.
func (r *Replica) Old(why error) {
	r.old, r.state.lost, r.state.excluded = why, lostAnywhere, -1
	r.logState()
}

// offersAStart tells whether this replica can start from a peer alone.
func (r *Replica) offersAStart(p *peer) bool {
	probed := r.start.probed[p.seat]
	return r.hears(p) && p.alone && !p.stalled && probed != nil && r.suffices(p, probed)
}

// mayHaveMetACopy tells whether a peer that has not answered could have started a copy of this disk alone, on another
// machine. No marker here shows that, and the third replica would not know, since it was fenced out.
func (r *Replica) mayHaveMetACopy(p *peer) bool {
	return r.start.probed[p.seat] == nil && r.state.known[r.other(p).seat].isOut()
}

func (r *Replica) tickStart() {
	if r.start.finishing {
		return
	}
	if r.due(&r.start.sent) {
		r.askAround()
	}
	// Serving gains nothing while no peer is heard, or one's word is enough, and it may cost an exclusion.
	if !slices.ContainsFunc(r.peers[:], r.hears) || slices.ContainsFunc(r.peers[:], r.offersAStart) {
		r.start.patient = r.now
	}
	// A proof, or the operator's word, stands in for peers that cannot give theirs, unless one knows better.
	proved := r.proved && !slices.ContainsFunc(r.peers[:], r.mayHaveMetACopy)
	due := r.trusted && r.now-r.start.began >= r.cfg.Timing.Silence || proved && r.now-r.start.patient >= r.cfg.Timing.Silence
	if !due || !r.state.mayBeVouchedFor() {
		return
	}
	stuck := false
	for _, p := range r.peers {
		if m := r.start.probed[p.seat]; m != nil && r.state.ticket.less(m.known) {
			return
		}
		stuck = stuck || !r.hears(p) || p.stalled || p.lost != 0 || p.awaits || p.mode < joining
	}
	if stuck && r.synced >= r.stateLogged {
		r.cfg.Logger.Warn("serving without a copy from both peers, since the disk is known to be current", "proved", r.proved)
		r.start.finishing = true
		if !slices.ContainsFunc(r.peers[:], r.excludesFirmly) {
			r.state.excluded = -1 // this replica may have resigned, and the other survivor gone on as a sponsor
		}
		r.renewVotes()
		r.afterSyncInThisLife(r.serve)
	}
}

func (r *Replica) advanceStart() {
	switch st := &r.start; {
	case st.finishing || r.flushing || r.now < st.retryAfter:
	case r.awaitsFormer() && st.former != nil:
		r.start.retryAfter = r.now + r.cfg.Timing.Resend
		r.flush(func() {
			r.start.retryAfter = 0
			r.takeOver()
		})
	case !st.ticketed:
		r.takeTicket()
	case r.mode >= fencing && r.hasGuarantor():
		r.finish(r.keepFormersConsent)
	case r.mode == joining:
		if !r.hasRenewed() && r.mayRenew() {
			r.renewVotes()
		}
		r.finishWithCopies()
	}
}

// takeTicket examines the disk and takes a new incarnation, once enough peers have answered.
func (r *Replica) takeTicket() {
	st, answers, enough := &r.start, 0, false
	var highest, void ticket
	own, old := r.state.ticket, false
	for _, p := range r.peers {
		if m := st.probed[p.seat]; m != nil {
			r.passOverFormer(m.since[r.state.seat])
			answers, enough = answers+1, enough || r.suffices(p, m)
			highest, void = highest.max(m.known), void.max(m.since[r.state.seat])
			old = old || r.isOutdatedBy(m)
		}
	}
	if answers < len(r.peers) && !enough {
		if r.guarantor() == nil {
			return
		}
		highest = ticket{own.generation, own.incarnation + leap, 0}
	}
	r.neverServed = r.neverServed || r.isUnknownToPeers()
	r.state.returning = r.state.returning || highest.isOut() && own.less(highest)
	switch {
	case old:
		r.prove(false)
		r.discardVotes("the peers have gone on from a later state than this disk's")
	case r.state.blank() && own.generation == 0:
		// Nothing was ever confirmed if neither peer has recorded this seat.
		if r.state.lost = lostAnywhere; r.cfg.Founding {
			r.state.lost = 0
		}
	}
	if r.state.since[r.state.seat].less(void) {
		r.dropVoidVotes(void)
	}
	if r.state.tenure == awaiting && r.placement.Former == "" {
		r.state.tenure, r.state.lost = inherited, lostAnywhere // the seat has served, and not on this disk
	}
	for _, p := range r.peers {
		if m := st.probed[p.seat]; m != nil {
			r.record(p, m.ticket) // so that even an empty disk's answers to fences name the third seat's life
		}
	}
	highest = highest.max(ticket{generation: own.generation})
	// If the only peer that knew the disk's ticket has lost it, that ticket must not go down.
	r.state.ticket = own.max(ticket{own.generation, highest.incarnation + 1, 0})
	r.state.returning = r.state.returning || r.outrunsASponsor()
	r.logState()
	st.ticketed = true
	r.afterSyncInThisLife(func() {
		e := r.newExchange()
		r.mode, r.speaks, r.start.copies = fencing, r.state.ticket, &e
		r.askAround()
	})
}

// isOutdatedBy tells whether a peer knows that the seat has had a later life than this disk's. That must have
// renewed its votes. A mere ticket may be from a start that came to nothing, on a disk that was lost before this
// one started from the other peer alone. Nor does an exclusion show it, whose ticket may rest on such a one. A
// withdrawal's ticket does, since only a life that serves takes one.
func (r *Replica) isOutdatedBy(m *Message) bool {
	if r.state.blank() {
		return m.known.outdates(r.state.ticket)
	}
	renewed, withdrew := m.since[r.state.seat], m.known.round > 0 && !m.known.isOut()
	return !renewed.isOut() && r.state.ticket.less(renewed) || withdrew && r.state.ticket.less(m.known)
}

// outrunsASponsor tells whether the ticket is above the one with which a peer would fence this replica out
// as the third's sponsor. That happens once the third alone has recorded an earlier start. If this replica were
// then vouched for, it could save facts with the third while the sponsor believes that it holds everything.
func (r *Replica) outrunsASponsor() bool {
	return slices.ContainsFunc(r.start.probed[:], func(m *Message) bool {
		return m != nil && m.third.isOut() && m.known.out().less(r.state.ticket)
	})
}

// suffices tells whether a peer's word is enough without the third seat's. A peer that is starting
// may be on an old disk, so this one must then say the same. A former holder that has not heard of
// the move may exclude the third seat too, and would later let that peer start from an old disk.
func (r *Replica) suffices(p *peer, m *Message) bool {
	dead := r.other(p).seat
	return m.flags&flagAlone != 0 && !r.awaitsFormer() && r.stillHolds(dead, m.third) &&
		(m.mode == serving || r.state.excluded == dead && r.state.known[dead] == m.third)
}

func (r *Replica) onFenced(p *peer, m *Message) {
	if r.mode != fencing || m.id != r.start.copies.id {
		return
	}
	r.record(p, m.ticket)
	r.recordThird(p, m) // it may be fenced out and not know it, so no copy is taken before this
	r.start.recorded[p.seat] = true
	if r.start.recorded[r.other(p).seat] || r.suffices(p, m) {
		if r.mode = joining; r.state.returning {
			r.state.returning = false
			r.logState()
		}
		r.sendStatus()
		if o := r.other(p); r.start.recorded[o.seat] {
			r.fence(r.start.copies, o)
		}
	}
}

func (r *Replica) finishWithCopies() {
	e, copies := r.start.copies, 0
	for _, p := range r.peers {
		a := e.answers[p.seat]
		if !r.met(e, p) || r.env.Revision() < a.revision {
			continue
		}
		if copies++; r.suffices(p, a.Message) {
			r.finish(func() { r.exclude(p, a) })
			return
		}
	}
	if copies == len(r.peers) {
		r.finish(func() {})
	}
}

// finish makes all that was copied durable, and then serves.
func (r *Replica) finish(last func()) {
	r.start.retryAfter = r.now + r.cfg.Timing.Resend
	r.flush(func() {
		r.start.finishing, r.state.suspect = true, -1
		last()
		r.state.lost, r.state.returning, r.state.tenure = 0, false, established
		r.renewVotes()
		r.afterSyncInThisLife(r.serve)
	})
}

// mayRenew tells whether a start has the answers that it needs, though their facts may be yet to come.
// A peer that has voided these votes gives none. Its record of the fence does not show that much: it may
// have been wiped, and hear of the void only later. A new holder that waits would void the former's votes.
func (r *Replica) mayRenew() bool {
	answers := 0
	for _, p := range r.peers {
		a := r.start.copies.answers[p.seat]
		if a == nil || r.env.Revision() < a.revision {
			continue
		}
		if answers++; r.suffices(p, a.Message) {
			return true
		}
	}
	return answers == len(r.peers) && !r.awaitsFormer()
}

func (r *Replica) hasRenewed() bool { return !r.state.since[r.state.seat].less(r.state.ticket) }

// renewVotes puts the votes on this disk beyond the reach of any earlier fence-out. Peers that hear
// of it void those on earlier copies of the disk, so it comes before the replica votes or ends a withdrawal.
func (r *Replica) renewVotes() {
	own := &r.state.since[r.state.seat]
	*own = own.max(r.state.ticket)
	r.logState()
}

func (r *Replica) serve() {
	invariant.Check(r.seated() && !r.state.blank(), "a replica serves only in its own seat, under a ticket")
	invariant.Check(!r.state.rebuilding() && r.state.tenure == established, "a replica serves only with all its facts")
	r.stopStarting()
	r.prove(true)
	r.neverServed = false
	r.mode, r.trusted, r.old, r.servingSince = serving, false, nil, r.now
	r.speaks, r.suspicion.durable = r.state.ticket, true
	r.env.Serving()
	r.sendStatus()
	for b := range r.batches() {
		r.resend(b) // a pending vote may have been counted, so it is kept and never given to a rival
	}
}

func (r *Replica) stopStarting() {
	r.start = start{}
	for _, p := range r.peers {
		p.left++ // what this replica copied from one peer, the other may lack
		p.vouched = true
	}
}

// Damaged says that the store has lost facts. The replica rebuilds as if its disk were empty, but
// keeps its votes, which are in the log. It must be called again if the damage stays.
func (r *Replica) Damaged(why error) {
	if r.salvaging {
		return
	}
	before := r.state.lost
	if r.unsalvaged != nil && r.unsalvaged.life == r.life {
		before = r.unsalvaged.before
	} else {
		r.cfg.Logger.Error("stored data is damaged; setting it aside and copying it from the peers", "error", why)
	}
	r.state.lost, r.state.excluded, r.salvaging = lostAnywhere, -1, true
	r.logState()
	r.stop()
	life, seat, generation := r.life, r.state.seat, r.state.ticket.generation
	r.afterSync(func() {
		r.env.Salvage(func(days []int64, err error) {
			if r.salvaging = false; err != nil {
				r.unsalvaged = &unsalvaged{life, before}
			} else if r.seated() {
				if r.state.seat == seat && r.state.ticket.generation == generation {
					r.state.lost = before | lossOfDays(days)
					r.logState()
				}
				r.begin()
			}
		})
	})
}
