package protocol

import "slices"

// maxDeclined is how many refused offers a withdrawal keeps.
const maxDeclined = 16

// withdrawal is the wait for the copies that let a replica take back its doomed votes.
type withdrawal struct {
	exchange
	// declined are offers that were refused meanwhile. They get the votes that come free. Otherwise a
	// producer that sends its fact again at once could take them back every time.
	declined []declined
}

type declined struct {
	from  *peer
	offer Message
}

// keepDeclined keeps an offer for the end of the withdrawal, if one is under way.
func (s *Shard) keepDeclined(p *peer, m *Message, b *batch) {
	w := s.withdrawal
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
func (s *Shard) offerRefused(p *peer) {
	for b := range s.batches() {
		if b.pending.and(b.refused[p.seat]).any() {
			s.offer(p, b, b.payload)
		}
	}
}

// voters returns the peers whose votes can still count. Those of one that is excluded are void.
func (s *Shard) voters() []*peer {
	for i, p := range s.peers {
		if s.state.excluded == p.seat {
			return s.peers[1-i : 2-i]
		}
	}
	return s.peers[:]
}

// tickWithdrawal withdraws the votes that the peers have refused for a while. The seats wait for
// different times, so that one withdrawal usually lets another rival win. Rule 11.
func (s *Shard) tickWithdrawal() {
	if w := s.withdrawal; w != nil {
		if s.due(&w.sent) {
			s.fenceBoth(&w.exchange)
		}
		return
	}
	if s.speaks != s.state.ticket {
		return // one is about to begin
	}
	found := false
	for b := range s.batches() {
		if s.now-b.born >= 2*(s.state.seat+1)*s.cfg.Timing.Resend {
			b.doomed = b.pending
			for _, p := range s.voters() {
				if p.mode != joining || !s.serves(s.other(p)) || s.state.excluded >= 0 { // one that is starting refuses nothing
					b.doomed = b.doomed.and(b.refused[p.seat])
				}
			}
			found = found || b.doomed.any()
		}
	}
	if !found {
		return
	}
	s.state.ticket.round++
	s.logState()
	s.afterSyncInThisLife(func() {
		s.speaks, s.withdrawal = s.state.ticket, &withdrawal{exchange: s.newExchange()}
		s.fenceBoth(&s.withdrawal.exchange)
	})
}

// endsWithdrawal tells whether a peer's copy is all that a withdrawal needs of it, and has an unfit
// one asked for again. If the third is excluded, both disks must say so. If it is starting, it may
// have lost a fact of which a HAVE is still on its way to this peer. Rules 11 and 12.
func (s *Shard) endsWithdrawal(e *exchange, p *peer) bool {
	a, o := e.answers[p.seat], s.other(p)
	switch third := e.answers[o.seat]; {
	case a == nil:
	case s.state.excluded == o.seat && (a.flags&flagAlone == 0 || a.mode != serving || a.third != s.state.known[o.seat]),
		s.state.excluded != o.seat && third != nil && third.mode != serving && a.third.less(third.ticket):
		e.answers[p.seat] = nil
	}
	return s.met(e, p)
}

func (s *Shard) advanceWithdrawal() {
	w := s.withdrawal
	if w == nil || slices.ContainsFunc(s.voters(), func(p *peer) bool { return !s.endsWithdrawal(&w.exchange, p) }) {
		return
	}
	s.withdrawal = nil
	s.recheckPending()
	for b := range s.batches() {
		if lost := b.doomed.and(b.pending); lost.any() {
			for i := range lost.all() {
				s.env.Dropped(&b.facts[i], "the peers hold rivals")
				s.dropVote(claim{b, i})
			}
			s.logBatch(b, true)
			s.review(b)
		}
		b.doomed = mask{}
	}
	for _, d := range w.declined { // as if they came late
		if slices.Contains(s.peers[:], d.from) && !d.offer.ticket.less(s.state.known[d.from.seat]) {
			s.onOffer(d.from, &d.offer)
		}
	}
}
