package protocol

import "github.com/lacuna-archive/lacuna/internal/base/invariant"

func flagIf(condition bool, f flags) flags {
	if condition {
		return f
	}
	return 0
}

func (r *Replica) send(p *peer, m *Message) {
	third := r.other(p)
	m.target, m.known, m.third, m.left = p.Generation, r.state.known[p.seat], r.state.known[third.seat], p.left
	alone := r.state.excluded == third.seat && !r.resignation.begun
	m.flags |= flagIf(r.suspects(third), flagSuspects) | flagIf(alone, flagAlone)
	m.flags |= flagIf(r.hasCopiedWithout(third), flagCopied) | flagIf(r.stalled(), flagStalled)
	m.flags |= flagIf(r.awaitsFormer(), flagAwaits) | r.leavingFlags(p)
	if r.mode != idle && r.resignation.begun == r.resignation.durable { // a resignation is durable before it shows
		r.sendTo(p.Node, m)
	}
}

func (r *Replica) sendTo(node string, m *Message) {
	invariant.Check(!r.state.ticket.less(r.speaks), "a message carries no ticket above the disk's")
	invariant.Check(m.kind != kindOffer || r.mode == serving, "only a serving replica offers its votes")
	invariant.Check(m.kind != kindListing || r.mode >= joining && !r.awaitsFormer(), "only a fenced disk is copied")
	m.mode, m.seat, m.ticket, m.life, m.serial = r.mode, r.state.seat, r.speaks, r.life, r.newID().n
	m.lost, m.since, m.revision = r.state.lost, r.state.since, r.env.Revision()
	r.outgoing = *m // so that m need not be on the heap
	r.env.Send(node, &r.outgoing)
	r.outgoing = Message{}
}

func (r *Replica) sendStatus() {
	r.statusSent = r.now
	for _, p := range r.peers {
		r.send(p, &Message{kind: kindStatus})
	}
}

// Announce sends the status now, unless this tick has. Replicas that announce together go on doing
// so, and their statuses share frames.
func (r *Replica) Announce() {
	if r.statusSent != r.now {
		r.sendStatus()
	}
}

// Receive takes a message from a node.
func (r *Replica) Receive(from string, m *Message) {
	switch m.kind {
	case kindTakeOver:
		r.onTakeOver(from, m)
	case kindVotes:
		r.onVotes(from, m)
	default:
		for _, p := range r.peers {
			if p.seat == m.seat && p.Seat == (Seat{from, m.ticket.generation}) && r.addressed(m) {
				r.dispatch(p, m)
			}
		}
	}
	r.advance()
}

// addressed tells whether a message is for this holder of the seat.
func (r *Replica) addressed(m *Message) bool {
	generation := r.state.ticket.generation
	return r.mode != idle && m.target == generation && m.known.generation <= generation
}

func (r *Replica) dispatch(p *peer, m *Message) {
	fenced := m.ticket.less(r.state.known[p.seat])
	switch {
	case m.kind == kindProbe:
		r.hear(p, m)
		if !r.awaitsFormer() { // the former holder may know of a later life of the asker
			r.send(p, &Message{kind: kindProbed, holding: m.holding})
		}
		return
	case m.kind == kindProbed:
		if m.id.life == r.life && r.mode != serving && (!r.start.ticketed || r.start.probed[p.seat] == nil) {
			r.start.probed[p.seat] = m
			r.readPardons(m)
		}
		return
	case fenced: // a late offer from a lost disk could otherwise settle a fact beside its rival
		return
	case (r.mode > probing || r.start.ticketed) && r.state.ticket.less(m.known):
		r.cfg.Logger.Warn("a peer has fenced this replica out; starting again", "peer", p.Node)
		r.begin()
		return
	case r.mode >= fencing && m.mode >= fencing && r.state.since[r.state.seat].less(m.since[r.state.seat]):
		r.hearOfVoid(m.since[r.state.seat])
		return
	}
	r.hear(p, m)
	// The sender's renewal is durable by now, and voids the votes on every earlier copy of its disk.
	// A backup from the middle of a start has the ticket of the next start, so nothing else shows its age.
	if m.mode == serving || m.kind == kindListing {
		r.void(p, m.since[p.seat])
	}
	switch learns := r.mode >= joining && p.vouched; {
	case m.since[p.seat].less(r.state.since[p.seat]): // it still holds void votes, perhaps for a loser
	case r.awaitsFormer() && m.mode != serving: // an old disk there and a new one here could both lack a fact
	case m.kind == kindStatus:
		r.onStatus(p, m)
	case m.kind == kindFence:
		r.onFence(p, m)
	case m.kind == kindFenced:
		r.onFenced(p, m)
	case m.kind == kindListing:
		r.onListing(p, m)
	case m.kind == kindWant && r.mode >= joining:
		r.onWant(p, m)
	case m.kind == kindGone:
		r.onGone(p, m)
	case m.kind == kindOffer && learns:
		r.onOffer(p, m)
	case m.kind == kindHave && learns:
		r.onHave(p, m)
	case m.kind == kindBarrier && r.mode == serving:
		r.onBarrier(p, m)
	case m.kind == kindRefuse && r.byID[m.id] != nil:
		b := r.byID[m.id]
		b.refused[p.seat] = b.refused[p.seat].or(m.facts)
	}
}

// hear notes what a message's header says of its sender.
func (r *Replica) hear(p *peer, m *Message) {
	if p.heard = r.now; m.life == p.toPull.life && m.serial < p.serial {
		return
	}
	p.serial, p.toPull, p.mode, p.lost = m.serial, pullCounter{m.life, m.left}, m.mode, m.lost
	if p.revision = 0; m.mode == serving { // a starting peer may have an old disk
		p.revision = m.revision
	}
	p.stalled, p.suspects = m.flags&flagStalled != 0, m.flags&flagSuspects != 0
	p.awaits, p.excludes = m.flags&flagAwaits != 0, m.flags&flagAlone != 0
	p.seesLeaving, p.seesResigned = m.flags&flagSeesLeaving != 0, m.flags&flagSeesResigned != 0
	if !p.stalled {
		p.sound = r.now
	}
	r.readPardons(m)
	wasLeaving := p.leaving
	if p.leaving = m.flags&flagLeaving != 0; p.leaving && !wasLeaving {
		r.answerLeaving(p)
	}
	if m.mode >= joining {
		p.followed = r.now
	}
	if p.alone = r.suffices(p, m); m.mode == serving {
		p.served = r.now
	}
}
