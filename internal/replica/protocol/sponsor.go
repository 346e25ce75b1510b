package protocol

// An excluded replica needs both survivors to return, since either believes that it holds everything
// and would tell the other so after a rollback. If one survivor is away, the other can still act as the
// outcast's sponsor, once nobody will start on the absent one's word. That takes a pardon, which the
// inventory records and every start from one peer reads, or the absent one's resignation (leave.go).

// Pardon says that nobody may start on the strength of a seat's exclusions, up to some ticket. The
// inventory gives each to one sponsor only: two could each let in a different life of the outcast.
type Pardon struct {
	Generation, Incarnation, Round uint64
	Sponsor                        string
}

func (p Pardon) ticket() ticket { return ticket{p.Generation, p.Incarnation, p.Round} }

// Witness is the inventory, as it serves the replicas. Each done is called once, later.
type Witness interface {
	// Pardons returns at least those of a shard that Pardon had confirmed before the call.
	Pardons(shard int, done func([Seats]Pardon, error))
	// Pardon confirms that a pardon is recorded. It records none that an earlier one covers, and none
	// once a seat of the placement has changed hands.
	Pardon(placement Placement, seat int, pardon Pardon, done func(error))
}

// inquiry is a call to the witness, which is repeated after a failure.
type inquiry struct {
	busy  bool
	after int // tick
}

// inquire begins a call unless it is too soon, and returns what to do with its outcome.
func (r *Replica) inquire(q *inquiry) (succeeded func(error) bool, begun bool) {
	if q.busy || r.now < q.after {
		return nil, false
	}
	q.busy = true
	life := r.life
	return func(err error) bool {
		if r.life == life {
			*q = inquiry{after: r.now + r.cfg.Timing.Resend}
		}
		return r.life == life && err == nil
	}, true
}

// out returns the ticket with which to fence out a seat of which t is known.
func (r *Replica) out(t ticket) ticket {
	out := t.out()
	if r.placement.Witnessed && !t.isOut() {
		out.round = witnessedRound
	}
	return out
}

// isPardoned tells whether the ticket recorded for a peer is one of an exclusion that has been ended.
func (r *Replica) isPardoned(p *peer) bool {
	known := r.state.known[p.seat]
	return known.isWitnessed() && !r.placement.Pardons[p.seat].ticket().less(known)
}

// excludesFirmly tells whether an exclusion has voided the peer's votes, so that it rests on two disks.
// A sponsor's does not until the outcast has copied, nor does that of a replica that has resigned.
func (r *Replica) excludesFirmly(p *peer) bool {
	return r.state.excluded == p.seat && !r.state.since[p.seat].less(r.state.known[p.seat])
}

// readPardons asks the witness, if a start has been offered one peer's word.
func (r *Replica) readPardons(m *Message) {
	if r.mode == serving || m.flags&flagAlone == 0 || !m.third.isWitnessed() || r.start.pardons != nil {
		return
	}
	if succeeded, begun := r.inquire(&r.start.reading); begun {
		r.env.Pardons(r.placement.Shard, func(pardons [Seats]Pardon, err error) {
			if succeeded(err) && r.mode != serving {
				r.start.pardons = &pardons
				r.askAround()
				r.advance()
			}
		})
	}
}

// stillHolds tells whether a start may count on the exclusion of a seat under some ticket. This disk may
// be from before its own life as a sponsor, which the other survivor never heard of.
func (r *Replica) stillHolds(seat int, t ticket) bool {
	return !t.isWitnessed() || r.start.pardons != nil && r.start.pardons[seat].ticket().less(t)
}

// needsSponsor tells whether an excluded peer waits in vain for the other survivor. That one is given
// longer if the outcast has much to copy, since it could not come back before the copy is done.
func (r *Replica) needsSponsor(p *peer) bool {
	patience, o := r.cfg.Timing.Patience, r.other(p)
	if p.lost != 0 {
		patience = max(patience, r.cfg.Timing.FenceOut)
	}
	return r.state.excluded == p.seat && r.state.known[p.seat].generation == p.Generation && r.placement.Former == "" &&
		r.hears(p) && !p.stalled && r.unsoundFor(o) > patience && r.leaving == nil && !r.stalled()
}

func (r *Replica) tickSponsor(p *peer) {
	switch known := r.state.known[p.seat]; {
	case r.isPardoned(p) && r.canVote(r.other(p)) && (!r.hears(p) || p.stalled):
		r.record(p, known.next()) // the pardon came to nothing, and the survivors need an exclusion that holds
	case !r.needsSponsor(p):
	case r.other(p).resigned == known:
		r.sponsor(p)
	case known.isWitnessed():
		succeeded, begun := r.inquire(&r.pardoning)
		if !begun {
			return
		}
		pardon := Pardon{known.generation, known.incarnation, known.round, r.cfg.Node}
		r.env.Pardon(r.placement, p.seat, pardon, func(err error) {
			if succeeded(err) && r.isPresent(p) && r.state.known[p.seat] == known && r.needsSponsor(p) {
				r.sponsor(p)
			}
		})
	}
}

// sponsor excludes the other survivor in place of the outcast, which can then start from this replica
// alone. The survivor's votes stay good until the outcast has copied: what they confirmed has no third disk.
func (r *Replica) sponsor(outcast *peer) {
	o := r.other(outcast)
	known := r.state.known[o.seat]
	t := r.out(known.max(ticket{generation: o.Generation}))
	if last := known.max(r.placement.Pardons[o.seat].ticket()); !last.less(t) {
		t = last.next()
	}
	r.record(o, t)
	r.state.excluded = o.seat
	r.suspect(o.seat)
	r.cfg.Logger.Warn("letting a fenced-out peer back in without the third replica, which is fenced out instead",
		"peer", outcast.Node, "absent", o.Node)
}
