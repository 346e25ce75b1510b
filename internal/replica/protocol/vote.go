package protocol

import (
	"bytes"
	"errors"

	"github.com/lacuna-archive/lacuna/internal/base/invariant"
	"github.com/lacuna-archive/lacuna/model"
)

// write is a producer's wait for the facts of a batch.
type write struct {
	waiting  mask
	verdicts []error
	revision uint64
	done     WriteDone
}

// WriteDone takes a verdict for each fact: nil once it is confirmed, a *model.Conflict if a rival is, or an error
// that promises nothing. The revision is that of a serving peer's inventory, read after the write began. It is 0
// if no such peer took part.
type WriteDone func(verdicts []error, revision uint64)

// endWrite answers the writer, with an error for each fact that is not confirmed.
func (b *batch) endWrite(why error) {
	w := b.write
	if b.write = nil; w == nil {
		return
	}
	for i := range w.waiting.without(b.confirmed).all() {
		w.verdicts[i] = why
	}
	w.done(w.verdicts, w.revision)
}

// Write takes at most MaxFacts valid facts, which it keeps, with their encoding. It calls done once.
//
// A fact gets this replica's vote only if no rival has it. The vote is durable before the fact is
// offered, or a crash could free it for a rival while a peer counts it.
func (r *Replica) Write(facts []model.Fact, payload []byte, bulk bool, done WriteDone) {
	w := &write{waiting: firstFacts(len(facts)), verdicts: make([]error, len(facts)), done: done}
	refusal := r.refusal()
	if refusal == nil && r.weight[boolByte(bulk)] >= r.cfg.Limits.OpenBytes {
		refusal = ErrBusy
	}
	if refusal != nil {
		(&batch{write: w}).endWrite(refusal)
		return
	}
	b := r.batch(r.newBatchID(payload), bulk)
	b.payload, b.write = payload, w
	r.held += len(payload)
	r.weigh(b, facts)
	checked := r.checkBatch(b)
	for i := range facts {
		switch news, err := checked.fact(i); {
		case err != nil || !news:
			w.verdicts[i] = err
			w.waiting.clear(i)
		case r.open.add(openFact{b, i}):
			b.pending.set(i)
		}
	}
	if b.pending.any() {
		r.logPending(b)
	} else {
		b.endWrite(ErrContested)
		r.forget(b)
	}
	r.advance()
}

// check compares a fact with the store.
func (r *Replica) check(f *model.Fact) (news bool, err error) {
	news, err = r.cfg.Store.Check(f)
	if err != nil && !isConflict(err) {
		err = errors.Join(ErrDisk, err)
	}
	return news, err
}

func isConflict(err error) bool {
	_, ok := errors.AsType[*model.Conflict](err)
	return ok
}

func (r *Replica) logPending(b *batch) {
	r.logBatch(b, true)
	votes := b.pending
	r.afterSync(func() {
		b.offered, b.sent = b.offered.or(votes), r.now
		for _, p := range r.peers {
			if r.hears(p) {
				r.offer(p, b, b.payload)
			}
		}
	})
}

func (r *Replica) offer(p *peer, b *batch, payload []byte) {
	if votes := b.pending.and(b.offered).without(b.withdrawing); votes.any() && r.mode == serving {
		r.send(p, &Message{kind: kindOffer, flags: flagIf(b.bulk, flagBulk), holding: holding{b.id, votes}, payload: payload})
	}
}

// receiveBatch returns the batch that a message is about, loaded. It returns nil if the facts are
// still to come, or there is no room for them.
func (r *Replica) receiveBatch(p *peer, m *Message, ask bool) *batch {
	b := r.batch(m.id, m.Bulk())
	// Only a sync is sure to end what is open here, so there is always room while none is awaited.
	full := r.weight[boolByte(b.bulk)] >= 3*r.cfg.Limits.OpenBytes && (len(r.steps) > 0 || m.kind == kindOffer)
	if b.weight == 0 && (full || r.env.DiskError() != nil) {
		return nil
	}
	if b.payload == nil && m.Heavy() {
		b.payload, b.bulk, b.born = bytes.Clone(m.payload), m.Bulk(), r.now
		r.held += len(b.payload)
	}
	if b.payload == nil {
		if ask && r.now >= b.wanted[p.seat] {
			b.wanted[p.seat] = r.now + r.pause(b)
			r.send(p, &Message{kind: kindWant, flags: m.flags & flagBulk, holding: m.holding})
		}
		return nil
	}
	if err := b.decode(); err != nil {
		r.cfg.Logger.Error("a peer sent facts that cannot be read", "peer", p.Node, "error", err)
		r.forget(b)
		return nil
	}
	r.weigh(b, b.facts)
	return b
}

// onOffer settles the facts that have no rival here. The sender's vote and this one make two.
func (r *Replica) onOffer(p *peer, m *Message) {
	if r.answerFromRecent(p, m.holding, true) {
		return
	}
	b := r.receiveBatch(p, m, true)
	if b == nil {
		return
	}
	var taken, stored, refused mask
	checked := r.checkBatch(b)
	for i := range m.facts.and(firstFacts(b.count)).without(b.settled.or(b.pending)).all() {
		if r.mode != serving {
			break // a starting replica has no vote, but will need the bytes
		}
		switch news, err := checked.fact(i); {
		case err == nil && !news:
			stored.set(i)
		case err == nil && r.open.add(openFact{b, i}):
			taken.set(i)
		default:
			refused.set(i)
		}
	}
	if refused.any() {
		r.send(p, &Message{kind: kindRefuse, holding: holding{b.id, refused}})
		r.keepDeclined(p, m, b)
	}
	b.noteStored(stored)
	if m.facts.and(b.durable).any() {
		r.have(p, b, 0, nil)
	}
	r.logSettled(b, taken)
	r.learn(b)
}

// noteStored marks facts that reached the store another way. They were confirmed there.
func (b *batch) noteStored(m mask) {
	b.pending = b.pending.without(m)
	b.settled, b.durable, b.confirmed = b.settled.or(m), b.durable.or(m), b.confirmed.or(m)
}

// answerFromRecent deals with a message about a batch that was confirmed and then forgotten.
func (r *Replica) answerFromRecent(p *peer, h holding, ask bool) bool {
	if r.byID[h.id] != nil || !r.isConfirmed(h) {
		return false
	}
	if ask {
		r.send(p, &Message{kind: kindHave, holding: h})
	}
	return true
}

// onHave notes that facts are settled on the peer's disk. They are confirmed only once they are
// durable here too: otherwise a crash would leave an acknowledged fact on one disk.
func (r *Replica) onHave(p *peer, m *Message) {
	ask := m.flags&flagAsk != 0
	if r.answerFromRecent(p, m.holding, ask) {
		return
	}
	b := r.batch(m.id, m.Bulk())
	b.has[p.seat] = b.has[p.seat].or(m.facts)
	if b.write != nil {
		b.write.revision = max(b.write.revision, p.revision)
	}
	if ask && m.facts.and(b.durable).any() {
		r.have(p, b, 0, nil)
	}
	if b.confirmed.covers(m.facts) {
		r.review(b)
	} else if r.receiveBatch(p, m, ask) != nil {
		r.learn(b)
	}
}

// learn settles, in a loaded batch, whatever a peer has settled.
func (r *Replica) learn(b *batch) {
	r.settle(b, r.elsewhere(b).and(firstFacts(b.count)))
	r.confirm(b)
}

func (r *Replica) elsewhere(b *batch) mask { return b.has[r.peers[0].seat].or(b.has[r.peers[1].seat]) }

// settle takes facts that have two votes, and drops the pending rivals, which have lost. An End
// defeats nobody: a peer that has seen it lifted may have counted the vote, which must be withdrawn.
func (r *Replica) settle(b *batch, m mask) {
	m = m.without(b.settled)
	for i := range m.without(b.pending).all() {
		c := openFact{b, i}
		if r.open.add(c) {
			continue
		}
		for _, loser := range r.open.rivals(c.fact()) {
			if loser.batch.pending.has(loser.i) && c.fact().Kind != model.End {
				r.dropVote(loser)
				if loser.batch != b {
					r.review(loser.batch)
				}
			}
		}
		if !r.open.addSettled(c) {
			m.clear(i)
			r.env.Dropped(c.fact(), "a rival is settled too, which takes two lost or old disks at once")
		}
	}
	r.logSettled(b, m)
}

// dropVote forgets a pending fact. The caller logs that, unless a settled rival implies it.
func (r *Replica) dropVote(c openFact) {
	r.open.remove(c)
	c.batch.pending.clear(c.i)
}

func (r *Replica) logSettled(b *batch, m mask) {
	if !m.any() {
		return
	}
	b.pending, b.settled = b.pending.without(m), b.settled.or(m)
	r.logBatch(b, true)
	r.afterSync(func() {
		if !b.settled.any() || r.byID[b.id] != b {
			return // discarded meanwhile
		}
		b.durable, b.sent = b.durable.or(m), r.now
		for _, p := range r.peers {
			if r.hears(p) {
				r.have(p, b, 0, nil)
			}
		}
		r.confirm(b)
	})
}

func (r *Replica) have(p *peer, b *batch, f flags, payload []byte) {
	if r.mode >= joining {
		r.send(p, &Message{kind: kindHave, flags: f, holding: holding{b.id, b.durable}, payload: payload})
	}
}

// confirm moves into the store the facts that are settled on this disk and on another.
func (r *Replica) confirm(b *batch) {
	if m := b.durable.and(r.elsewhere(b)).without(b.confirmed); m.any() {
		invariant.Check(b.settled.covers(m) && len(b.facts) == b.count, "only settled facts are stored")
		r.cfg.Store.Apply(b.pick(m))
		for i := range m.all() {
			r.open.remove(openFact{b, i})
		}
		b.confirmed = b.confirmed.or(m)
		r.logBatch(b, false)
	}
	r.review(b)
}

// onWant sends a batch's bytes, with what this replica says of them. Every answer has the bytes,
// since one without could be met with another WANT, and that with two more answers.
func (r *Replica) onWant(p *peer, m *Message) {
	gone := m.facts
	if b := r.byID[m.id]; b != nil {
		if gone = gone.without(b.durable); b.durable.any() {
			r.have(p, b, flagAsk|m.flags&flagBulk, b.payload)
		}
		r.offer(p, b, b.payload)
	}
	if gone.any() {
		r.send(p, &Message{kind: kindGone, holding: holding{m.id, gone}})
	}
}

// recheckPending compares the votes with a store that has gained facts from a peer's.
func (r *Replica) recheckPending() {
	for b := range r.batches() {
		votes := b.pending
		var stored mask
		for i := range votes.all() {
			if news, err := r.check(&b.facts[i]); err == nil && !news {
				stored.set(i)
				r.dropVote(openFact{b, i})
			} else if c, ok := errors.AsType[*model.Conflict](err); ok && c.Reason != model.ReasonEnded { // as in settle
				r.dropVote(openFact{b, i})
			}
		}
		if b.noteStored(stored); b.pending != votes {
			r.logBatch(b, false)
			r.review(b)
		}
	}
}

// resend repeats what a peer has not answered. The bytes go again only if the peer asks.
func (r *Replica) resend(b *batch) {
	b.sent = r.now
	for _, p := range r.peers {
		if !r.follows(p) {
			continue
		}
		if !b.has[p.seat].covers(b.durable) {
			r.have(p, b, flagAsk|flagIf(b.bulk, flagBulk), nil)
		}
		r.offer(p, b, nil)
	}
}

// discardVotes reports and forgets every fact that is not confirmed, and marks the replica as rebuilding.
func (r *Replica) discardVotes(why string) {
	r.reportVotes(why)
	r.Leave()
}

func (r *Replica) reportVotes(why string) {
	for b := range r.batches() {
		for i := range b.open().all() {
			r.env.Dropped(&b.facts[i], why)
		}
	}
}

// Leave forgets every fact that is not confirmed, and marks the replica as rebuilding. It comes
// before the deletion of a shard whose seat has passed on, with the votes.
func (r *Replica) Leave() {
	r.state.lost, r.state.excluded, r.state.since = lostAnywhere, -1, [Seats]ticket{}
	r.logState()
	r.forgetVotes()
}

func (r *Replica) forgetVotes() {
	for b := range r.batches() {
		if open := b.open(); open.any() {
			for i := range open.all() {
				r.open.remove(openFact{b, i})
			}
			b.endWrite(ErrUnavailable)
			b.pending, b.settled, b.durable, b.confirmed = mask{}, mask{}, mask{}, mask{}
			r.logBatch(b, true)
		}
		r.forget(b)
	}
}
