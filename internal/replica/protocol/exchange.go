package protocol

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/invariant"
)

// exchange is a wait until this replica has confirmed all that peers had settled when they answered.
// A barrier needs that of either peer; a start, a withdrawal and an exclusion need copies.
type exchange struct {
	id          id
	began, sent int
	answers     [Seats]*answer
}

// answer is what a peer had settled: some batches, and its store as of a value of its pull counter.
type answer struct {
	*Message
	needs []holding
	pulls uint64
	// own is what was settled here and unconfirmed when the answer to a barrier came. The peer does
	// not list what it has had a HAVE for, even one that was sent after the barrier began.
	own []holding
}

// barrier is an exchange with the queries that wait for it. Only the last may not have been
// asked yet. Queries join it until it is, and it gets its id then.
type barrier struct {
	exchange
	asked bool
	// spared is the peer that has not been asked yet, if any.
	spared *peer
	// suggested is the node that its last caller would have it ask first, and first the peer that it did.
	suggested string
	first     *peer
	waiting   []func(Passed, error)
	queries   int // that wait through those functions
}

func (bar *barrier) done(p Passed, err error) {
	for _, done := range bar.waiting {
		done(p, err)
	}
}

// Passed is the result of a barrier.
type Passed struct {
	Peer     string
	Revision uint64 // of the peer's inventory
	Life     uint64 // the store holds all that it must for as long as Life returns this
}

func (r *Replica) newExchange() exchange { return exchange{id: r.newID(), began: r.now, sent: r.now} }

// Barrier calls done once the store holds every fact that was acknowledged or shown anywhere
// before this call. Such a fact is settled on two disks, so on this one or on that of either peer.
// The barrier must begin after the call: one that is under way can miss a later acknowledgement.
func (r *Replica) Barrier(done func(Passed, error)) { r.SharedBarrier("", 1, done) }

// SharedBarrier is Barrier for a number of queries, all of which have arrived. It asks a suggested node
// first, if that is in its Choice.
func (r *Replica) SharedBarrier(suggested string, queries int, done func(Passed, error)) {
	if err := r.unavailable(); err != nil {
		done(Passed{}, err)
		return
	}
	waiting := 0
	for _, bar := range r.barriers {
		waiting += bar.queries
	}
	if waiting >= r.cfg.Limits.Barriers {
		done(Passed{}, ErrBusy)
		return
	}
	if waiting == 0 || r.lastBarrier().asked {
		r.barriers = append(r.barriers, &barrier{exchange: exchange{began: r.now, sent: r.now}})
	}
	bar := r.lastBarrier()
	bar.waiting, bar.queries, bar.suggested = append(bar.waiting, done), bar.queries+queries, suggested
	r.askNextBarrier()
}

func (r *Replica) lastBarrier() *barrier { return r.barriers[len(r.barriers)-1] }

func (r *Replica) askNextBarrier() {
	if n := len(r.barriers); n > 0 && n <= r.cfg.Limits.BarriersAtOnce && !r.lastBarrier().asked {
		bar := r.lastBarrier()
		if bar.first = r.firstToAsk(bar.suggested); bar.first == nil {
			r.sendBarrier(bar, nil)
		} else {
			r.sendBarrier(bar, r.other(bar.first))
		}
	}
}

// durableBut lists the facts that are settled and durable here, except for some of each batch.
func (r *Replica) durableBut(except func(*batch) mask) (listing []holding) {
	for b := range r.batches() {
		if m := b.durable.without(except(b)); m.any() {
			listing = append(listing, holding{b.id, m})
		}
	}
	return listing
}

func confirmed(b *batch) mask { return b.confirmed }

// sendBarrier asks the peers, except one that is spared. It lists the facts that wait for a second disk.
func (r *Replica) sendBarrier(bar *barrier, spared *peer) {
	if bar.sent, bar.spared = r.now, spared; !bar.asked {
		bar.id, bar.asked = r.newID(), true
	}
	own := r.durableBut(confirmed)
	for _, p := range r.peers {
		if r.hears(p) && p != spared {
			r.send(p, &Message{kind: kindBarrier, holding: holding{id: bar.id}, listing: own})
		}
	}
}

// takeListing treats each entry as a HAVE. Bytes that are missing are wanted at once.
func (r *Replica) takeListing(p *peer, listing []holding) {
	for _, h := range listing {
		r.onHave(p, &Message{flags: flagAsk, holding: h})
	}
}

func (r *Replica) onBarrier(p *peer, m *Message) {
	r.takeListing(p, m.listing)
	r.list(p, m.id)
}

// list tells a peer what is settled here and not known to be there.
func (r *Replica) list(p *peer, request id) {
	listing := r.durableBut(func(b *batch) mask { return b.has[p.seat] })
	r.send(p, &Message{kind: kindListing, holding: holding{id: request}, listing: listing})
}

// onListing takes the answer to a barrier, which also serves all earlier ones, or a copy.
func (r *Replica) onListing(p *peer, m *Message) {
	if m.id.life != r.life {
		return
	}
	used := false
	take := func(e *exchange, own []holding) {
		if e.answers[p.seat] == nil {
			e.answers[p.seat], used = &answer{m, m.listing, m.left, own}, true
		}
	}
	if e := r.copyFor(m.id); e != nil {
		if r.onFenced(p, m); r.mode < joining {
			return
		}
		r.record(p, m.ticket) // or a rebuilt replica could take an offer that the giver has withdrawn
		r.recordThird(p, m)
		p.vouched = true
		take(e, nil)
	} else if m.mode == serving && len(r.barriers) > 0 {
		own := r.durableBut(confirmed)
		for _, bar := range r.barriers {
			if bar.asked && bar.id.n <= m.id.n {
				take(&bar.exchange, own)
			}
		}
	}
	if used {
		r.takeListing(p, m.listing)
	}
}

// copies returns the exchanges that wait for copies.
func (r *Replica) copies() []*exchange {
	all := []*exchange{r.start.copies, r.suspicion.exchange, nil}
	if r.withdrawal != nil {
		all[2] = &r.withdrawal.exchange
	}
	return slices.DeleteFunc(all, func(e *exchange) bool { return e == nil })
}

func (r *Replica) copyFor(request id) *exchange {
	for _, e := range r.copies() {
		if e.id == request {
			return e
		}
	}
	return nil
}

func (r *Replica) exchanges() []*exchange {
	all := r.copies()
	for _, bar := range r.barriers {
		all = append(all, &bar.exchange)
	}
	return all
}

// onGone turns a need for facts that the peer no longer has at hand into a need for its store.
func (r *Replica) onGone(p *peer, m *Message) {
	gone := m.facts
	if b := r.byID[m.id]; b != nil {
		gone = gone.without(b.settled) // the peer asks for no pull of what it has had a HAVE for
	}
	for _, e := range r.exchanges() {
		a := e.answers[p.seat]
		if a == nil || a.life != m.life || a.serial > m.serial {
			continue
		}
		if i := slices.IndexFunc(a.needs, func(h holding) bool { return h.id == m.id }); i >= 0 {
			a.needs, a.pulls = slices.Clone(a.needs), max(a.pulls, m.left)
			a.needs[i].facts = a.needs[i].facts.without(gone)
		}
	}
}

// dropAnswers forgets what a peer said in a life that has ended.
func (r *Replica) dropAnswers(p *peer, stale func(*answer) bool) {
	for _, e := range r.exchanges() {
		if a := e.answers[p.seat]; a != nil && stale(a) {
			e.answers[p.seat] = nil
		}
	}
}

func (r *Replica) unconfirmed(needs []holding) []holding {
	for len(needs) > 0 && r.isConfirmed(needs[0]) {
		needs = needs[1:]
	}
	return needs
}

// met tells whether the store holds all that a peer had settled when it answered.
func (r *Replica) met(e *exchange, p *peer) bool {
	a := e.answers[p.seat]
	if a == nil {
		return false
	}
	a.needs, a.own = r.unconfirmed(a.needs), r.unconfirmed(a.own)
	return len(a.needs)+len(a.own) == 0 && p.pulled.covers(pullCounter{a.life, a.pulls})
}

func (r *Replica) advanceBarriers() {
	r.barriers = slices.DeleteFunc(r.barriers, func(bar *barrier) bool {
		for _, p := range r.peers {
			if r.met(&bar.exchange, p) {
				invariant.Check(r.mode == serving && bar.asked, "a barrier passes only on an answer to a serving replica")
				r.notePassed(bar, p)
				bar.done(Passed{p.Node, bar.answers[p.seat].revision, r.life}, nil)
				return true
			}
		}
		return false
	})
	r.askNextBarrier()
}

// failBarriers ends the barriers that began at or before a tick.
func (r *Replica) failBarriers(began int, why error) {
	for len(r.barriers) > 0 && r.barriers[0].began <= began {
		r.barriers[0].done(Passed{}, why)
		r.barriers = r.barriers[1:]
	}
}

func (r *Replica) tickBarriers() {
	if len(r.barriers) == 0 {
		return
	}
	r.failBarriers(r.now-r.cfg.Timing.Patience, ErrBehind)
	if r.env.DiskError() != nil { // what has not passed by now needs a sync
		r.failBarriers(r.now-r.cfg.Timing.Resend, errCannotSync)
	}
	for _, bar := range r.barriers {
		switch {
		case bar.spared == nil:
		case !r.isPresent(bar.spared): // its seat has moved meanwhile
			r.sendBarrier(bar, nil)
		default:
			r.sendBarrier(bar, r.other(bar.spared))
			bar.spared = nil
		}
	}
	if len(r.barriers) == 0 || !r.due(&r.barriers[0].sent) {
		return
	}
	r.sendBarrier(r.lastBarrier(), nil)
	for _, p := range r.peers {
		r.chase(&r.barriers[0].exchange, p)
	}
}

// chase asks again for the batches that an answer still waits for.
func (r *Replica) chase(e *exchange, p *peer) {
	a := e.answers[p.seat]
	switch {
	case a == nil || r.met(e, p):
	case a.life != p.toPull.life:
		e.answers[p.seat] = nil
	case r.hears(p):
		r.takeListing(p, a.needs)
	}
}

// pullCounter counts how often one life of a peer has left facts in its store for this replica to pull.
// Its start counts as once, since it does not remember what it left before.
type pullCounter struct{ life, count uint64 }

func (d pullCounter) covers(o pullCounter) bool { return d.life == o.life && d.count >= o.count }

// pull fetches what a peer's store has and this one lacks, if the peer has said that there is any.
func (r *Replica) pull(p *peer) {
	wanted := r.mode == serving && p.mode == serving || r.mode == joining && r.start.copies.answers[p.seat] != nil ||
		r.withdrawal != nil && r.withdrawal.answers[p.seat] != nil
	if !wanted || p.pulling || r.now < p.pullAfter || p.pulled.covers(p.toPull) || !r.hears(p) {
		return
	}
	// A start needs the peer's store only as it was when that gave its copy. If it pulled again for all
	// that came since, it might never finish under load. It catches up on the rest while it serves.
	if r.mode == joining {
		if a := r.start.copies.answers[p.seat]; p.pulled.covers(pullCounter{a.life, a.pulls}) {
			return
		}
	}
	p.pulling = true
	counter, life := p.toPull, r.life
	r.env.Pull(p.Node, counter.life, func(err error) {
		if r.life != life {
			return
		}
		if p.pulling = false; err == nil {
			p.pulled = counter
		} else {
			p.pullAfter = r.now + r.cfg.Timing.Resend
		}
		r.recheckPending()
		r.advance()
	})
}
