package protocol

import "slices"

// exchange is a wait until this replica has confirmed all that peers had settled when they answered.
// A barrier needs that of either peer; a start, a withdrawal and an exclusion need copies.
type exchange struct {
	id          id
	began, sent int
	answers     [Seats]*answer
}

// answer is what a peer had settled: some batches, and its store as of a number of debts.
type answer struct {
	*Message
	needs []holding
	debts uint64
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
	spared  *peer
	waiting []func(Passed, error)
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

func (s *Shard) newExchange() exchange { return exchange{id: s.newID(), began: s.now, sent: s.now} }

// Barrier calls done once the store holds every fact that was acknowledged or shown anywhere
// before this call. Rules 6 to 8.
func (s *Shard) Barrier(done func(Passed, error)) {
	if err := s.unavailable(); err != nil {
		done(Passed{}, err)
		return
	}
	waiting := 0
	for _, bar := range s.barriers {
		waiting += len(bar.waiting)
	}
	if waiting >= s.cfg.Limits.Barriers {
		done(Passed{}, ErrBusy)
		return
	}
	if waiting == 0 || s.lastBarrier().asked {
		s.barriers = append(s.barriers, &barrier{exchange: exchange{began: s.now, sent: s.now}})
	}
	s.lastBarrier().waiting = append(s.lastBarrier().waiting, done)
	s.askNextBarrier()
}

func (s *Shard) lastBarrier() *barrier { return s.barriers[len(s.barriers)-1] }

func (s *Shard) askNextBarrier() {
	if n := len(s.barriers); n > 0 && n <= s.cfg.Limits.BarriersAtOnce && !s.lastBarrier().asked {
		s.sendBarrier(s.lastBarrier(), s.spare())
	}
}

// spare returns the peer that a barrier need not ask at first: not the one that passed the last,
// or else the later by name, so that the shards of one request share their frames.
func (s *Shard) spare() *peer {
	first, second := s.peers[0], s.peers[1]
	if second.Node == s.passedBy || first.Node != s.passedBy && second.Node < first.Node {
		first, second = second, first
	}
	if !s.serves(first) {
		return nil
	}
	return second
}

// durableBut lists the facts that are settled and durable here, except for some of each batch.
func (s *Shard) durableBut(except func(*batch) mask) (listing []holding) {
	for b := range s.batches() {
		if m := b.durable.without(except(b)); m.any() {
			listing = append(listing, holding{b.id, m})
		}
	}
	return listing
}

func confirmed(b *batch) mask { return b.confirmed }

// sendBarrier asks the peers, except one that is spared. It lists the facts that wait for a second disk.
func (s *Shard) sendBarrier(bar *barrier, spared *peer) {
	if bar.sent, bar.spared = s.now, spared; !bar.asked {
		bar.id, bar.asked = s.newID(), true
	}
	own := s.durableBut(confirmed)
	for _, p := range s.peers {
		if s.hears(p) && p != spared {
			s.send(p, &Message{kind: kindBarrier, holding: holding{id: bar.id}, listing: own})
		}
	}
}

// takeListing treats each entry as a HAVE. Bytes that are missing are wanted at once.
func (s *Shard) takeListing(p *peer, listing []holding) {
	for _, h := range listing {
		s.onHave(p, &Message{flags: flagAsk, holding: h})
	}
}

func (s *Shard) onBarrier(p *peer, m *Message) {
	s.takeListing(p, m.listing)
	s.list(p, m.id)
}

// list tells a peer what is settled here and not known to be there.
func (s *Shard) list(p *peer, request id) {
	listing := s.durableBut(func(b *batch) mask { return b.has[p.seat] })
	s.send(p, &Message{kind: kindListing, holding: holding{id: request}, listing: listing})
}

// onListing takes the answer to a barrier, which also serves all earlier ones, or a copy.
func (s *Shard) onListing(p *peer, m *Message) {
	if m.id.life != s.life {
		return
	}
	used := false
	take := func(e *exchange, own []holding) {
		if e.answers[p.seat] == nil {
			e.answers[p.seat], used = &answer{m, m.listing, m.owed, own}, true
		}
	}
	if e := s.copyFor(m.id); e != nil {
		if s.onFenced(p, m); s.mode < joining {
			return
		}
		s.record(p, m.ticket) // rule 10
		s.recordThird(p, m)
		p.vouched = true
		take(e, nil)
	} else if m.mode == serving && len(s.barriers) > 0 {
		own := s.durableBut(confirmed)
		for _, bar := range s.barriers {
			if bar.asked && bar.id.n <= m.id.n {
				take(&bar.exchange, own)
			}
		}
	}
	if used {
		s.takeListing(p, m.listing)
	}
}

// copies returns the exchanges that wait for copies.
func (s *Shard) copies() []*exchange {
	all := []*exchange{s.start.copies, s.suspicion.exchange, nil}
	if s.withdrawal != nil {
		all[2] = &s.withdrawal.exchange
	}
	return slices.DeleteFunc(all, func(e *exchange) bool { return e == nil })
}

func (s *Shard) copyFor(request id) *exchange {
	for _, e := range s.copies() {
		if e.id == request {
			return e
		}
	}
	return nil
}

func (s *Shard) exchanges() []*exchange {
	all := s.copies()
	for _, bar := range s.barriers {
		all = append(all, &bar.exchange)
	}
	return all
}

// onGone turns a need for facts that the peer no longer has at hand into a need for its store.
func (s *Shard) onGone(p *peer, m *Message) {
	gone := m.facts
	if b := s.byID[m.id]; b != nil {
		gone = gone.without(b.settled) // the peer owes nothing for what it has had a HAVE for
	}
	for _, e := range s.exchanges() {
		a := e.answers[p.seat]
		if a == nil || a.life != m.life || a.serial > m.serial {
			continue
		}
		if i := slices.IndexFunc(a.needs, func(h holding) bool { return h.id == m.id }); i >= 0 {
			a.needs, a.debts = slices.Clone(a.needs), max(a.debts, m.owed)
			a.needs[i].facts = a.needs[i].facts.without(gone)
		}
	}
}

// dropAnswers forgets what a peer said in a life that has ended.
func (s *Shard) dropAnswers(p *peer, stale func(*answer) bool) {
	for _, e := range s.exchanges() {
		if a := e.answers[p.seat]; a != nil && stale(a) {
			e.answers[p.seat] = nil
		}
	}
}

func (s *Shard) unconfirmed(needs []holding) []holding {
	for len(needs) > 0 && s.isConfirmed(needs[0]) {
		needs = needs[1:]
	}
	return needs
}

// met tells whether the store holds all that a peer had settled when it answered.
func (s *Shard) met(e *exchange, p *peer) bool {
	a := e.answers[p.seat]
	if a == nil {
		return false
	}
	a.needs, a.own = s.unconfirmed(a.needs), s.unconfirmed(a.own)
	return len(a.needs)+len(a.own) == 0 && p.pulled.covers(debt{a.life, a.debts})
}

func (s *Shard) advanceBarriers() {
	s.barriers = slices.DeleteFunc(s.barriers, func(bar *barrier) bool {
		for _, p := range s.peers {
			if s.met(&bar.exchange, p) {
				s.passedBy = p.Node
				bar.done(Passed{p.Node, bar.answers[p.seat].revision, s.life}, nil)
				return true
			}
		}
		return false
	})
	s.askNextBarrier()
}

// failBarriers ends the barriers that began at or before a tick.
func (s *Shard) failBarriers(began int, why error) {
	for len(s.barriers) > 0 && s.barriers[0].began <= began {
		s.barriers[0].done(Passed{}, why)
		s.barriers = s.barriers[1:]
	}
}

func (s *Shard) tickBarriers() {
	s.failBarriers(s.now-s.cfg.Timing.Patience, ErrBehind)
	if s.env.DiskError() != nil { // what has not passed by now needs a sync
		s.failBarriers(s.now-s.cfg.Timing.Resend, errCannotSync)
	}
	for _, bar := range s.barriers {
		if bar.spared != nil {
			s.sendBarrier(bar, s.other(bar.spared))
			bar.spared = nil
		}
	}
	if len(s.barriers) == 0 || !s.due(&s.barriers[0].sent) {
		return
	}
	s.sendBarrier(s.lastBarrier(), nil)
	for _, p := range s.peers {
		s.chase(&s.barriers[0].exchange, p)
	}
}

// chase asks again for the batches that an answer still waits for.
func (s *Shard) chase(e *exchange, p *peer) {
	a := e.answers[p.seat]
	switch {
	case a == nil || s.met(e, p):
	case a.life != p.owed.life:
		e.answers[p.seat] = nil
	case s.hears(p):
		s.takeListing(p, a.needs)
	}
}

// debt counts how often one life of a peer has left facts in its store for this replica to pull.
// Its start counts as once, since it does not remember what it owed before.
type debt struct{ life, count uint64 }

func (d debt) covers(o debt) bool { return d.life == o.life && d.count >= o.count }

// pull fetches what a peer's store has and this one lacks, if the peer has said that there is any.
func (s *Shard) pull(p *peer) {
	wanted := s.mode == serving && p.mode == serving || s.mode == joining && s.start.copies.answers[p.seat] != nil ||
		s.withdrawal != nil && s.withdrawal.answers[p.seat] != nil
	if !wanted || p.pulling || s.now < p.pullAfter || p.pulled.covers(p.owed) || !s.hears(p) {
		return
	}
	// A start owes the peer only what its copy held. It catches up on the rest while it serves.
	if a := s.start.copies; s.mode == joining && p.pulled.covers(debt{a.answers[p.seat].life, a.answers[p.seat].debts}) {
		return
	}
	p.pulling = true
	owed, life := p.owed, s.life
	s.env.Pull(p.Node, owed.life, func(err error) {
		if s.life != life {
			return
		}
		if p.pulling = false; err == nil {
			p.pulled = owed
		} else {
			p.pullAfter = s.now + s.cfg.Timing.Resend
		}
		s.recheckPending()
		s.advance()
	})
}
