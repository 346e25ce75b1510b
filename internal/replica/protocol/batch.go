package protocol

import (
	"container/list"
	"errors"
	"fmt"
	"iter"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/invariant"
	"github.com/lacuna-archive/lacuna/model"
)

// batch is facts that travel and are logged together. Each has its own fate.
type batch struct {
	id      id
	bulk    bool
	payload []byte            // the encoded facts; nil if a peer's HAVE has overtaken them
	facts   []model.Fact      // decoded, while any is open
	buffer  *codec.FactBuffer // holds facts, unless they came from a writer
	count   int
	weight  int // of facts, as counted in Replica.weight

	pending     mask // our votes
	offered     mask // votes that were durable
	withdrawing mask // votes that are being withdrawn
	settled     mask
	durable     mask // settled, and synced
	confirmed   mask // in the store
	has         [Seats]mask
	refused     [Seats]mask

	logged     bool       // the payload is in the log, since the last checkpoint
	born, sent int        // ticks
	wanted     [Seats]int // the tick before which that peer is not asked for the bytes again
	write      *write
	place      *list.Element
}

// open returns the facts that are pending, or settled and not yet in the store.
func (b *batch) open() mask { return b.pending.or(b.settled).without(b.confirmed) }

// checkStages holds the batch to the order in which a fact is pending, settled, durable and confirmed.
func (b *batch) checkStages() {
	invariant.Check(!b.pending.and(b.settled).any(), "no fact is both pending and settled")
	invariant.Check(b.settled.covers(b.durable), "a durable fact is settled")
	invariant.Check(b.durable.covers(b.confirmed), "a confirmed fact is durable")
}

// buffers go round, so that facts are decoded into memory that is still in the cache.
var buffers = sync.Pool{New: func() any { return new(codec.FactBuffer) }}

func (b *batch) decode() (err error) {
	if b.facts == nil {
		b.buffer = buffers.Get().(*codec.FactBuffer)
		b.facts, err = b.buffer.Decode(b.payload)
		if b.count = len(b.facts); err != nil || b.count > MaxFacts {
			b.facts, b.count = nil, 0
			return errors.Join(codec.ErrMalformed, err)
		}
	}
	return nil
}

// decodeRecorded is decode for a batch from the log. It refuses marks on facts that are not there.
func (b *batch) decodeRecorded() error {
	err := b.decode()
	if err == nil && !firstFacts(b.count).covers(b.pending.or(b.settled).or(b.confirmed)) {
		err = fmt.Errorf("a log record names more facts than its batch of %d: %w", b.count, codec.ErrMalformed)
	}
	return err
}

func (b *batch) pick(m mask) []model.Fact {
	if m = m.and(firstFacts(b.count)); m.count() == b.count {
		return b.facts
	}
	facts := make([]model.Fact, 0, m.count())
	for i := range m.all() {
		facts = append(facts, b.facts[i])
	}
	return facts
}

// batchCheck compares the facts of a loaded batch with the store. One pass finds the usual ones.
type batchCheck struct {
	replica    *Replica
	facts      []model.Fact
	continuing mask
}

func (r *Replica) checkBatch(b *batch) *batchCheck {
	c := &batchCheck{replica: r, facts: b.facts}
	r.cfg.Store.Continuing(b.facts, c.continuing.set)
	return c
}

func (c *batchCheck) fact(i int) (news bool, err error) {
	if c.continuing.has(i) {
		return true, nil
	}
	return c.replica.check(&c.facts[i])
}

// Weight returns roughly the bytes of memory that a fact takes while it is voted on.
func Weight(f *model.Fact) int { return 160 + 8*(f.Weight()+len(f.Times)) }

// weigh loads a batch with its decoded facts, unless it is loaded.
func (r *Replica) weigh(b *batch, facts []model.Fact) {
	if b.weight > 0 {
		return
	}
	b.facts, b.count = facts, len(facts)
	for i := range facts {
		b.weight += Weight(&facts[i])
	}
	// A replica's own writes must leave room for offers, or two that each hold a huge fact would wait for each other.
	b.weight = min(b.weight, r.cfg.Limits.OpenBytes)
	r.weight[boolByte(b.bulk)] += b.weight
}

// unload frees the facts, to which no pointer may remain.
func (r *Replica) unload(b *batch) {
	r.weight[boolByte(b.bulk)] -= b.weight
	b.weight = 0
	b.dropFacts()
}

func (b *batch) dropFacts() {
	if b.buffer != nil {
		buffers.Put(b.buffer)
	}
	b.facts, b.buffer = nil, nil
}

// batch finds or makes a batch.
func (r *Replica) batch(id id, bulk bool) *batch {
	b := r.byID[id]
	if b == nil {
		b = &batch{id: id, bulk: bulk, born: r.now, sent: r.now}
		r.byID[id], b.place = b, r.queue.PushBack(b)
	}
	return b
}

// pause returns the ticks to leave before a message about a batch is repeated. It grows with the
// batch's age, so that repeats do not add to the load of a peer or link that is merely slow.
func (r *Replica) pause(b *batch) int {
	return max(r.cfg.Timing.Resend, min((r.now-b.born)/2, r.cfg.Timing.Silence/2))
}

// batches yields the batches, oldest first. The one just yielded may be forgotten.
func (r *Replica) batches() iter.Seq[*batch] {
	return func(yield func(*batch) bool) {
		for e := r.queue.Front(); e != nil; {
			b := e.Value.(*batch)
			if e = e.Next(); !yield(b) {
				return
			}
		}
	}
}

// review follows any change to a batch. It answers the writer, and frees what is no longer needed.
func (r *Replica) review(b *batch) {
	b.checkStages()
	if w := b.write; w != nil && !w.waiting.and(b.open()).any() {
		b.endWrite(ErrContested)
	}
	if b.open().any() {
		return
	}
	r.unload(b)
	if !b.confirmed.any() {
		return // its bytes may yet be needed; Tick forgets it
	}
	for _, p := range r.peers {
		if !b.has[p.seat].covers(b.confirmed) && r.follows(p) {
			return
		}
	}
	r.forget(b)
}

// forget drops a batch with no open facts. A peer that may lack some must pull them from the store.
func (r *Replica) forget(b *batch) {
	if r.byID[b.id] != b {
		return
	}
	invariant.Check(!b.open().any(), "no vote is forgotten with its batch")
	for _, p := range r.peers {
		if !b.has[p.seat].covers(b.confirmed) {
			p.left++
		}
	}
	r.unload(b)
	r.held -= len(b.payload)
	invariant.Check(r.held >= 0 && min(r.weight[0], r.weight[1]) >= 0, "memory is given back only once")
	r.queue.Remove(b.place)
	delete(r.byID, b.id)
	if b.confirmed.any() {
		r.recent.add(b.id, b.confirmed)
	}
}

// trim forgets the oldest batches that are kept only for a slow peer, while there are too many.
func (r *Replica) trim() {
	for b := range r.batches() {
		if r.held <= r.cfg.Limits.QueueBytes && r.queue.Len() <= r.cfg.Limits.QueueBatches {
			return
		}
		if !b.open().any() {
			r.forget(b)
		}
	}
}

// isConfirmed tells whether facts are known to be in the store.
func (r *Replica) isConfirmed(h holding) bool {
	done := r.recent.confirmed[h.id]
	if b := r.byID[h.id]; b != nil {
		done = done.or(b.confirmed)
	}
	return done.covers(h.facts)
}

// recent remembers the batches that were last forgotten, for messages that are still on their way.
type recent struct {
	confirmed map[id]mask
	order     []id
}

func (r *recent) add(i id, m mask) {
	if r.confirmed == nil {
		r.confirmed = map[id]mask{}
	}
	r.confirmed[i], r.order = r.confirmed[i].or(m), append(r.order, i)
}

// trim comes only after the waits have been looked at. Otherwise one sync could confirm a batch
// that is waited for and push it out again, every time that it is sent.
func (r *recent) trim(limit int) {
	for len(r.order) > limit {
		delete(r.confirmed, r.order[0])
		r.order = r.order[1:]
	}
}
