package protocol

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
)

// The kinds of log record. Each restates its subject whole, so the last one read counts.
const (
	recordState = iota + 1
	recordBatch
)

// state is all that a replica keeps durably, besides facts.
type state struct {
	seat   int
	ticket ticket
	lost   loss
	known  [Seats]ticket // messages from a peer with a lower ticket are ignored
	// since is the ticket before which a peer's votes are void. The replica's own entry is that of
	// the last start that its peers answered, or the ticket for which it has since dropped its votes.
	since [Seats]ticket
	// returning says that the replica was fenced out, or would not notice it if a sponsor did that, and that
	// its peers may not yet have let it back in.
	returning bool
	tenure    tenure
	// excluded is the seat, or -1, that both others have fenced out. They have since copied from
	// each other, so this replica holds every fact that was ever confirmed.
	excluded int
	// suspect is the seat, or -1, to whose fencing out this replica may have consented.
	suspect int
}

func blankState(seat int, generation uint64) state {
	return state{seat: seat, ticket: ticket{generation: generation}, excluded: -1, suspect: -1}
}

func (st *state) blank() bool { return st.ticket.incarnation == 0 }

func (st *state) append(dst []byte) []byte {
	dst = appendNumbers(dst, recordState, uint64(st.seat), uint64(st.excluded+1+4*(st.suspect+1)), uint64(st.lost))
	dst = appendTickets(appendTickets(dst, st.ticket), st.known[:]...)
	return append(appendTickets(dst, st.since[:]...), boolByte(st.returning)+2*byte(st.tenure))
}

func readState(r *codec.Reader) state {
	seat, others := r.Int(Seats-1), r.Int(15)
	st := state{seat: seat, excluded: others%4 - 1, suspect: others/4 - 1}
	st.lost, st.ticket, st.known, st.since = loss(r.Uvarint()), readTicket(r), readTickets(r), readTickets(r)
	standing := r.Int(1 + 2*int(handedOver))
	st.returning, st.tenure = standing%2 == 1, tenure(standing/2)
	if len(r.B) > 0 {
		r.Fail() // a later release's field, which the next state record would drop
	}
	return st
}

func boolByte(b bool) byte {
	if b {
		return 1
	}
	return 0
}

// appendRecord writes all of a batch's record but its facts, which follow unless they were logged.
func (b *batch) appendRecord(dst []byte) []byte {
	dst = appendID(append(dst, recordBatch, boolByte(b.bulk)), b.id)
	return appendMask(appendMask(appendMask(dst, b.pending), b.settled), b.confirmed)
}

// history is what a run of records comes to.
type history struct {
	state   *state
	batches []*batch // those with open facts, decoded, in the order of their first records
}

// readHistory reads records, and passes facts to confirmed once they are.
func readHistory(records [][]byte, confirmed func([]model.Fact)) (h history, err error) {
	byID := map[id]*batch{}
	for _, record := range records {
		r := &codec.Reader{B: record}
		switch r.Byte() {
		case recordState:
			st := readState(r)
			h.state = &st
		case recordBatch:
			bulk, id := r.Int(1) == 1, readID(r)
			b := byID[id]
			if b == nil {
				b = &batch{id: id, bulk: bulk}
				byID[id], h.batches = b, append(h.batches, b)
			}
			before := b.confirmed
			b.pending, b.settled, b.confirmed = readMask(r), readMask(r), readMask(r)
			if len(r.B) > 0 {
				b.payload = r.B
			}
			// Without facts, the record continues one from before a checkpoint, which restates it.
			if fresh := b.confirmed.without(before); fresh.any() && b.payload != nil {
				if err := b.decodeRecorded(); err != nil {
					return h, err
				}
				confirmed(b.pick(fresh))
				b.dropFacts()
			}
		default:
			r.Fail()
		}
		if r.Err() != nil {
			return h, fmt.Errorf("a log record of this shard cannot be read: %w", r.Err())
		}
	}
	h.batches = slices.DeleteFunc(h.batches, func(b *batch) bool { return b.payload == nil || !b.open().any() })
	for _, b := range h.batches {
		if err := b.decodeRecorded(); err != nil {
			return h, err
		}
	}
	return h, nil
}

// HoldsNothing tells whether a shard's log records are none, or those of a replica that has no vote and vouches for
// no fact, as after Leave.
func HoldsNothing(records [][]byte) bool {
	h, err := readHistory(records, func([]model.Fact) {})
	return len(records) == 0 || err == nil && h.state != nil && h.state.lost == lostAnywhere && len(h.batches) == 0
}

// Restore reads the shard's log records. It comes before every other call. If intact is false,
// records or stored facts are missing, so the replica forgets its votes and rebuilds.
func (r *Replica) Restore(records [][]byte, intact bool) error {
	h, err := readHistory(records, r.cfg.Store.Apply)
	if err != nil {
		return err
	}
	if h.state != nil {
		r.state = *h.state
	}
	r.adoptBatches(h.batches)
	if !intact {
		r.discardVotes("the disk was damaged")
		r.state.ticket.incarnation, r.state.ticket.round = 0, 0
	}
	// The end of the log may have been read from the system's memory. It is durable only once this is.
	r.logState()
	restored := r.state.ticket
	r.speaks = ticket{generation: restored.generation}
	r.afterSync(func() {
		if r.state.ticket == restored { // or the replica has gone on to another ticket or seat
			r.speaks = restored
		}
	})
	return nil
}

// adoptBatches makes the votes in a history this replica's own.
func (r *Replica) adoptBatches(batches []*batch) {
	own := func(old *batch) *batch {
		b := r.batch(old.id, old.bulk)
		if b.payload == nil {
			b.payload = bytes.Clone(old.payload)
			r.held += len(b.payload)
		}
		r.weigh(b, old.facts)
		return b
	}
	for _, old := range batches {
		r.settle(own(old), old.settled.without(old.confirmed).and(firstFacts(old.count)))
	}
	// A vote that a settled rival took away stays in the log. A later vote may be a rival of that one
	// in turn, and a peer may have counted it, so the later one goes first.
	for _, old := range slices.Backward(batches) {
		b := own(old)
		for i := range old.pending.without(b.settled.or(b.pending)).and(firstFacts(b.count)).all() {
			if r.open.addBesideEnds(openFact{b, i}) {
				b.pending.set(i)
			}
		}
	}
	for _, old := range batches {
		b := own(old)
		r.logPending(b)
		r.learn(b)
	}
	r.recheckPending()
}

// Restate logs the replica's state and votes afresh. Once they are durable and the store has been
// flushed, no earlier record is needed. It returns the size of their facts.
func (r *Replica) Restate() (bytes int) {
	r.logState()
	for b := range r.batches() {
		if b.logged = false; b.open().any() {
			r.logBatch(b, true)
			bytes += len(b.payload)
		}
	}
	return bytes
}

// votes returns the replica's state and votes as a run of records.
func (r *Replica) votes() []byte {
	records := codec.AppendSized(nil, r.state.append(nil))
	for b := range r.batches() {
		if b.open().any() {
			records = codec.AppendSized(records, append(b.appendRecord(nil), b.payload...))
		}
	}
	return records
}

func readVotes(payload []byte) (history, error) {
	var records [][]byte
	r := &codec.Reader{B: payload}
	for len(r.B) > 0 && r.Err() == nil {
		records = append(records, r.Sized())
	}
	h, err := readHistory(records, func([]model.Fact) {}) // the store has those
	if err = errors.Join(err, r.Err()); err == nil && h.state == nil {
		err = codec.ErrMalformed
	}
	return h, err
}

func (r *Replica) logState() {
	r.scratch = r.state.append(r.scratch[:0])
	r.logged = r.env.Log(r.scratch, nil, true)
	r.stateLogged = r.logged
}

// logBatch restates a batch. A record that is not urgent waits for the next sync.
func (r *Replica) logBatch(b *batch, urgent bool) {
	var facts []byte
	if !b.logged {
		facts, b.logged = b.payload, true
	}
	r.scratch = b.appendRecord(r.scratch[:0])
	if position := r.env.Log(r.scratch, facts, urgent); urgent {
		r.logged = position
	}
}

// step is something to do once the log is durable up to a position.
type step struct {
	position uint64
	born     int // tick
	do       func()
}

// afterSync runs do once all urgent records so far are durable, and after earlier steps.
func (r *Replica) afterSync(do func()) {
	if len(r.steps) == 0 && r.logged <= r.synced {
		do()
		return
	}
	r.steps = append(r.steps, step{r.logged, r.now, do})
}

// stalled tells whether the log cannot be synced, or has not been for as long as makes a peer absent.
func (r *Replica) stalled() bool {
	return r.env.DiskError() != nil || r.env.SyncHangs() ||
		len(r.steps) > 0 && r.now-max(r.steps[0].born, r.stepped) > r.cfg.Timing.Silence
}

// afterSyncInThisLife is afterSync for a step that a restart of the replica cancels.
func (r *Replica) afterSyncInThisLife(do func()) {
	life := r.life
	r.afterSync(func() {
		if r.life == life {
			do()
		}
	})
}

// Synced says that the log is durable up to a position.
func (r *Replica) Synced(position uint64) {
	r.synced = max(r.synced, position)
	for len(r.steps) > 0 && r.steps[0].position <= r.synced {
		do := r.steps[0].do
		r.steps[0], r.steps, r.stepped = step{}, r.steps[1:], r.now
		do()
	}
	r.advance()
}
