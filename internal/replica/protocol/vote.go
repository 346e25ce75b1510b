package protocol

import (
	"bytes"
	"errors"

	"github.com/lacuna-archive/lacuna/model"
)

// write is a producer's wait for the facts of a batch.
type write struct {
	waiting  mask
	verdicts []error
	done     func([]error)
}

// endWrite answers the writer, with an error for each fact that is not confirmed.
func (b *batch) endWrite(why error) {
	w := b.write
	if b.write = nil; w == nil {
		return
	}
	for i := range w.waiting.without(b.confirmed).all() {
		w.verdicts[i] = why
	}
	w.done(w.verdicts)
}

// Write takes at most MaxFacts valid facts, which it keeps, with their encoding. It calls done
// with a verdict for each: nil once the fact is confirmed, a *model.Conflict if a rival is, or an
// error that promises nothing. Rules 1, 2 and 5.
func (s *Shard) Write(facts []model.Fact, payload []byte, bulk bool, done func([]error)) {
	w := &write{waiting: firstFacts(len(facts)), verdicts: make([]error, len(facts)), done: done}
	refusal := s.refusal()
	if refusal == nil && s.weight[boolByte(bulk)] >= s.cfg.Limits.OpenBytes {
		refusal = ErrBusy
	}
	if refusal != nil {
		(&batch{write: w}).endWrite(refusal)
		return
	}
	b := s.batch(s.newID(), bulk)
	b.payload, b.write = payload, w
	s.held += len(payload)
	s.weigh(b, facts)
	checked := s.checkBatch(b)
	for i := range facts {
		switch news, err := checked.fact(i); {
		case err != nil || !news:
			w.verdicts[i] = err
			w.waiting.clear(i)
		case s.claims.add(claim{b, i}):
			b.pending.set(i)
		}
	}
	if b.pending.any() {
		s.logPending(b)
	} else {
		b.endWrite(ErrContested)
		s.forget(b)
	}
	s.advance()
}

// check compares a fact with the store.
func (s *Shard) check(f *model.Fact) (news bool, err error) {
	news, err = s.cfg.Store.Check(f)
	if err != nil && !isConflict(err) {
		err = errors.Join(ErrDisk, err)
	}
	return news, err
}

func isConflict(err error) bool {
	_, ok := errors.AsType[*model.Conflict](err)
	return ok
}

func (s *Shard) logPending(b *batch) {
	s.logBatch(b, true)
	votes := b.pending
	s.afterSync(func() {
		b.offered, b.sent = b.offered.or(votes), s.now
		for _, p := range s.peers {
			if s.hears(p) {
				s.offer(p, b, b.payload)
			}
		}
	})
}

func (s *Shard) offer(p *peer, b *batch, payload []byte) {
	if votes := b.pending.and(b.offered).without(b.doomed); votes.any() && s.mode == serving {
		s.send(p, &Message{kind: kindOffer, flags: flagIf(b.bulk, flagBulk), holding: holding{b.id, votes}, payload: payload})
	}
}

// receiveBatch returns the batch that a message is about, loaded. It returns nil if the facts are
// still to come, or there is no room for them.
func (s *Shard) receiveBatch(p *peer, m *Message, ask bool) *batch {
	b := s.batch(m.id, m.Bulk())
	// Only a sync is sure to end what is open here, so there is always room while none is awaited.
	full := s.weight[boolByte(b.bulk)] >= 3*s.cfg.Limits.OpenBytes && (len(s.steps) > 0 || m.kind == kindOffer)
	if b.weight == 0 && (full || s.env.DiskError() != nil) {
		return nil
	}
	if b.payload == nil && m.Heavy() {
		b.payload, b.bulk, b.born = bytes.Clone(m.payload), m.Bulk(), s.now
		s.held += len(b.payload)
	}
	if b.payload == nil {
		if ask && s.now >= b.wanted[p.seat] {
			b.wanted[p.seat] = s.now + s.pause(b)
			s.send(p, &Message{kind: kindWant, flags: m.flags & flagBulk, holding: m.holding})
		}
		return nil
	}
	if err := b.decode(); err != nil {
		s.cfg.Logger.Error("a peer sent facts that cannot be read", "peer", p.Node, "error", err)
		s.forget(b)
		return nil
	}
	s.weigh(b, b.facts)
	return b
}

// onOffer settles the facts that have no rival here. Rule 3.
func (s *Shard) onOffer(p *peer, m *Message) {
	if s.answerFromRecent(p, m.holding, true) {
		return
	}
	b := s.receiveBatch(p, m, true)
	if b == nil {
		return
	}
	var taken, stored, refused mask
	checked := s.checkBatch(b)
	for i := range m.facts.and(firstFacts(b.count)).without(b.settled.or(b.pending)).all() {
		if s.mode != serving {
			break // a starting replica has no vote, but will need the bytes
		}
		switch news, err := checked.fact(i); {
		case err == nil && !news:
			stored.set(i)
		case err == nil && s.claims.add(claim{b, i}):
			taken.set(i)
		default:
			refused.set(i)
		}
	}
	if refused.any() {
		s.send(p, &Message{kind: kindRefuse, holding: holding{b.id, refused}})
		s.keepDeclined(p, m, b)
	}
	b.noteStored(stored)
	if m.facts.and(b.durable).any() {
		s.have(p, b, 0, nil)
	}
	s.logSettled(b, taken)
	s.learn(b)
}

// noteStored marks facts that reached the store another way. They were confirmed there.
func (b *batch) noteStored(m mask) {
	b.pending = b.pending.without(m)
	b.settled, b.durable, b.confirmed = b.settled.or(m), b.durable.or(m), b.confirmed.or(m)
}

// answerFromRecent deals with a message about a batch that was confirmed and then forgotten.
func (s *Shard) answerFromRecent(p *peer, h holding, ask bool) bool {
	if s.byID[h.id] != nil || !s.isConfirmed(h) {
		return false
	}
	if ask {
		s.send(p, &Message{kind: kindHave, holding: h})
	}
	return true
}

// onHave notes that facts are settled on the peer's disk. Rule 4.
func (s *Shard) onHave(p *peer, m *Message) {
	ask := m.flags&flagAsk != 0
	if s.answerFromRecent(p, m.holding, ask) {
		return
	}
	b := s.batch(m.id, m.Bulk())
	b.has[p.seat] = b.has[p.seat].or(m.facts)
	if ask && m.facts.and(b.durable).any() {
		s.have(p, b, 0, nil)
	}
	if b.confirmed.covers(m.facts) {
		s.review(b)
	} else if s.receiveBatch(p, m, ask) != nil {
		s.learn(b)
	}
}

// learn settles, in a loaded batch, whatever a peer has settled.
func (s *Shard) learn(b *batch) {
	s.settle(b, s.elsewhere(b).and(firstFacts(b.count)))
	s.confirm(b)
}

func (s *Shard) elsewhere(b *batch) mask { return b.has[s.peers[0].seat].or(b.has[s.peers[1].seat]) }

// settle takes facts that have two votes, and drops the pending rivals, which have lost. An End
// defeats nobody: a peer that has seen it lifted may have counted the vote, which must be withdrawn.
func (s *Shard) settle(b *batch, m mask) {
	m = m.without(b.settled)
	for i := range m.without(b.pending).all() {
		c := claim{b, i}
		if s.claims.add(c) {
			continue
		}
		for _, loser := range s.claims.rivals(c.fact()) {
			if loser.batch.pending.has(loser.i) && c.fact().Kind != model.End {
				s.dropVote(loser)
				if loser.batch != b {
					s.review(loser.batch)
				}
			}
		}
		if !s.claims.addSettled(c) {
			m.clear(i)
			s.env.Dropped(c.fact(), "a rival is settled too, which takes two lost or old disks at once")
		}
	}
	s.logSettled(b, m)
}

// dropVote forgets a pending fact. The caller logs that, unless a settled rival implies it.
func (s *Shard) dropVote(c claim) {
	s.claims.remove(c)
	c.batch.pending.clear(c.i)
}

func (s *Shard) logSettled(b *batch, m mask) {
	if !m.any() {
		return
	}
	b.pending, b.settled = b.pending.without(m), b.settled.or(m)
	s.logBatch(b, true)
	s.afterSync(func() {
		if !b.settled.any() || s.byID[b.id] != b {
			return // discarded meanwhile
		}
		b.durable, b.sent = b.durable.or(m), s.now
		for _, p := range s.peers {
			if s.hears(p) {
				s.have(p, b, 0, nil)
			}
		}
		s.confirm(b)
	})
}

func (s *Shard) have(p *peer, b *batch, f flags, payload []byte) {
	if s.mode >= joining {
		s.send(p, &Message{kind: kindHave, flags: f, holding: holding{b.id, b.durable}, payload: payload})
	}
}

// confirm moves into the store the facts that are settled on this disk and on another.
func (s *Shard) confirm(b *batch) {
	if m := b.durable.and(s.elsewhere(b)).without(b.confirmed); m.any() {
		s.cfg.Store.Apply(b.pick(m))
		for i := range m.all() {
			s.claims.remove(claim{b, i})
		}
		b.confirmed = b.confirmed.or(m)
		s.logBatch(b, false)
	}
	s.review(b)
}

// onWant sends a batch's bytes, with what this replica says of them. Every answer has the bytes,
// since one without could be met with another WANT, and that with two more answers.
func (s *Shard) onWant(p *peer, m *Message) {
	gone := m.facts
	if b := s.byID[m.id]; b != nil {
		if gone = gone.without(b.durable); b.durable.any() {
			s.have(p, b, flagAsk|m.flags&flagBulk, b.payload)
		}
		s.offer(p, b, b.payload)
	}
	if gone.any() {
		s.send(p, &Message{kind: kindGone, holding: holding{m.id, gone}})
	}
}

// recheckPending compares the votes with a store that has gained facts from a peer's.
func (s *Shard) recheckPending() {
	for b := range s.batches() {
		votes := b.pending
		var stored mask
		for i := range votes.all() {
			if news, err := s.check(&b.facts[i]); err == nil && !news {
				stored.set(i)
				s.dropVote(claim{b, i})
			} else if c, ok := errors.AsType[*model.Conflict](err); ok && c.Reason != model.ReasonEnded { // as in settle
				s.dropVote(claim{b, i})
			}
		}
		if b.noteStored(stored); b.pending != votes {
			s.logBatch(b, false)
			s.review(b)
		}
	}
}

// resend repeats what a peer has not answered. The bytes go again only if the peer asks.
func (s *Shard) resend(b *batch) {
	b.sent = s.now
	for _, p := range s.peers {
		if !s.follows(p) {
			continue
		}
		if !b.has[p.seat].covers(b.durable) {
			s.have(p, b, flagAsk|flagIf(b.bulk, flagBulk), nil)
		}
		s.offer(p, b, nil)
	}
}

// discardVotes reports and forgets every fact that is not confirmed, and marks the replica as rebuilding.
func (s *Shard) discardVotes(why string) {
	s.reportVotes(why)
	s.Leave()
}

func (s *Shard) reportVotes(why string) {
	for b := range s.batches() {
		for i := range b.open().all() {
			s.env.Dropped(&b.facts[i], why)
		}
	}
}

// Leave forgets every fact that is not confirmed, and marks the replica as rebuilding. It comes
// before the deletion of a shard whose seat has passed on, with the votes.
func (s *Shard) Leave() {
	s.state.lost, s.state.excluded, s.state.since = lostAnywhere, -1, [Seats]ticket{}
	s.logState()
	s.forgetVotes()
}

func (s *Shard) forgetVotes() {
	for b := range s.batches() {
		if open := b.open(); open.any() {
			for i := range open.all() {
				s.claims.remove(claim{b, i})
			}
			b.endWrite(ErrUnavailable)
			b.pending, b.settled, b.durable, b.confirmed = mask{}, mask{}, mask{}, mask{}
			s.logBatch(b, true)
		}
		s.forget(b)
	}
}
