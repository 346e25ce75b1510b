package protocol

import (
	"slices"

	"github.com/lacuna-archive/lacuna/model"
)

// maxDeclined is how many refused offers a withdrawal keeps.
const maxDeclined = 16

// headStart is how long a lower seat may take to vote, be refused and withdraw, in waits for a first answer.
const headStart = 8

// withdrawal is the wait for the copies that let a replica take back some of its votes.
type withdrawal struct {
	exchange
	// began is its first tick, and asked the last at which no peer had answered. What follows may be a wait for the third.
	began, asked int
	answered     bool
	// declined are offers that were refused meanwhile. They get the votes that come free. Otherwise a
	// producer that sends its fact again at once could take them back every time.
	declined []declined
}

type declined struct {
	from  *peer
	offer Message
}

// keepDeclined keeps an offer for the end of the withdrawal, if one is under way.
func (r *Replica) keepDeclined(p *peer, m *Message, b *batch) {
	w := r.withdrawal
	if w == nil {
		return
	}
	w.declined = slices.DeleteFunc(w.declined, func(d declined) bool { return d.offer.id == m.id })
	if len(w.declined) < maxDeclined {
		d := declined{p, *m}
		d.offer.payload = b.payload
		w.declined = append(w.declined, d)
	}
}

// offerRefused repeats the offers that a peer has refused, since it may be about to withdraw their rivals.
func (r *Replica) offerRefused(p *peer) {
	for b := range r.batches() {
		if b.pending.and(b.refused[p.seat]).any() {
			r.offer(p, b, b.payload)
		}
	}
}

// voters returns the peers whose votes can still count. Those of one that is excluded are void.
func (r *Replica) voters() []*peer {
	for i, p := range r.peers {
		if r.state.excluded == p.seat {
			return r.peers[1-i : 2-i]
		}
	}
	return r.peers[:]
}

// tickWithdrawal withdraws the votes that the peers have refused for a while. The seats wait for
// different times, so that one withdrawal usually lets another rival win. A vote is dropped only after
// both peers have recorded a new round and given a copy: either may have counted it, or yet get the offer.
func (r *Replica) tickWithdrawal() {
	if w := r.withdrawal; w != nil {
		if r.due(&w.sent) {
			r.fenceBoth(&w.exchange)
		}
		return
	}
	if r.speaks != r.state.ticket {
		return // one is about to begin
	}
	if r.now < r.restUntil {
		return
	}
	yields := slices.ContainsFunc(r.voters(), func(p *peer) bool { return r.now < p.firstUntil && r.canVote(p) })
	found := false
	for b := range r.batches() {
		if r.now-b.born >= 2*(r.state.seat+1)*r.cfg.Timing.Resend+r.withdrawalDelay {
			b.withdrawing = b.pending
			for _, p := range r.voters() {
				if p.mode != joining || !r.serves(r.other(p)) || r.state.excluded >= 0 { // one that is starting refuses nothing
					b.withdrawing = b.withdrawing.and(b.refused[p.seat])
				}
			}
			if yields {
				b.withdrawing = r.defeated(b, b.withdrawing)
			}
			found = found || b.withdrawing.any()
		}
	}
	if !found {
		return
	}
	for _, c := range r.repeatsLeft() {
		c.batch.withdrawing.set(c.i)
	}
	// Waits that happen to end together would otherwise do so every time, and free the vote for nobody.
	r.withdrawalDelay = int(r.cfg.Random() % uint64(2*r.cfg.Timing.Resend))
	r.state.ticket.round++
	r.logState()
	began := r.now
	r.afterSyncInThisLife(func() {
		r.speaks, r.withdrawal = r.state.ticket, &withdrawal{exchange: r.newExchange(), began: began, asked: r.now}
		r.fenceBoth(&r.withdrawal.exchange)
	})
}

// repeatsLeft returns the other votes for the facts that are being withdrawn. A fact that was sent twice is pending in two
// batches. If they were withdrawn in turn, and each sent again meanwhile, the vote would never come free.
func (r *Replica) repeatsLeft() (found []openFact) {
	type name struct { // pending facts agree, so their values need no comparing
		source                 model.SourceID
		kind                   model.Kind
		epoch, seq, time, last int64
	}
	nameOf := func(f *model.Fact) name { return name{f.Source, f.Kind, f.Epoch, f.Seq, f.Time, f.Last()} }
	going := map[name]bool{}
	for b := range r.batches() {
		for i := range b.pending.and(b.withdrawing).all() {
			going[nameOf(&b.facts[i])] = true
		}
	}
	for b := range r.batches() {
		for i := range b.pending.without(b.withdrawing).all() {
			if going[nameOf(&b.facts[i])] {
				found = append(found, openFact{b, i})
			}
		}
	}
	return found
}

// defeated returns those of some facts that the store contradicts. No peer's withdrawal would let them win.
func (r *Replica) defeated(b *batch, among mask) (found mask) {
	for i := range among.all() {
		if _, err := r.check(&b.facts[i]); isConflict(err) {
			found.set(i)
		}
	}
	return found
}

// endsWithdrawal tells whether a peer's copy is all that a withdrawal needs of it, and has an unfit
// one asked for again. If the third is excluded, both disks must say so. If it is starting, it may
// have lost a fact of which a HAVE is still on its way to this peer.
func (r *Replica) endsWithdrawal(e *exchange, p *peer) bool {
	a, o := e.answers[p.seat], r.other(p)
	switch third := e.answers[o.seat]; {
	case a == nil:
	case r.state.excluded == o.seat && (a.flags&flagAlone == 0 || a.mode != serving || a.third != r.state.known[o.seat]),
		r.state.excluded != o.seat && third != nil && third.mode != serving && a.third.less(third.ticket):
		e.answers[p.seat] = nil
	}
	return r.met(e, p)
}

// letLowerSeatGoFirst puts the next withdrawal off, if a lower seat has lately raised its ticket too. On slow disks a
// withdrawal outlasts the difference between the seats' waits, so both would drop their rivals every time. A lead that
// is too long costs nothing, since it holds only while that seat can end the contest by itself.
func (r *Replica) letLowerSeatGoFirst(firstAnswer int) {
	lead := min(headStart*firstAnswer, 2*r.cfg.Timing.Patience)
	for _, p := range r.voters() {
		if p.seat < r.state.seat && r.now-p.met < lead {
			p.firstUntil = r.now + lead
		}
	}
}

func (r *Replica) advanceWithdrawal() {
	w := r.withdrawal
	if w == nil {
		return
	}
	if !w.answered {
		w.asked, w.answered = r.now, slices.ContainsFunc(r.peers[:], func(p *peer) bool { return w.answers[p.seat] != nil })
	}
	if slices.ContainsFunc(r.voters(), func(p *peer) bool { return !r.endsWithdrawal(&w.exchange, p) }) {
		return
	}
	r.withdrawal = nil
	r.letLowerSeatGoFirst(w.asked - w.began)
	r.recheckPending()
	if len(r.repeatsLeft()) > 0 { // they came meanwhile, and go together with what is now sent again
		r.restUntil = r.now + r.cfg.Timing.Resend
	}
	for b := range r.batches() {
		if lost := b.withdrawing.and(b.pending); lost.any() {
			for i := range lost.all() {
				r.env.Dropped(&b.facts[i], "the peers hold rivals")
				r.dropVote(openFact{b, i})
			}
			r.logBatch(b, true)
			r.review(b)
		}
		b.withdrawing = mask{}
	}
	for _, d := range w.declined { // as if they came late
		if r.isPresent(d.from) && !d.offer.ticket.less(r.state.known[d.from.seat]) {
			r.onOffer(d.from, &d.offer)
		}
	}
}
