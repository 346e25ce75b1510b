package replica

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/peer"
	"github.com/lacuna-archive/lacuna/internal/replica/protocol"
	"github.com/lacuna-archive/lacuna/model"
)

const (
	// batchWeight ends a batch, so that none keeps its shard from a barrier for long.
	batchWeight = 1 << 20
	// batchesAtOnce is how many batches of one Write are in flight.
	batchesAtOnce = 256
	// retryFor is how long a batch that is busy or contested is tried again.
	retryFor = 2 * time.Second
)

// ShardFacts is valid facts of one shard.
type ShardFacts struct {
	Shard int
	Facts []model.Fact
}

// Write saves facts in shards of which this node holds a seat. The lane is peer.Live, or peer.Bulk
// for backlog. It returns a verdict for each fact: nil if two replicas hold it durably, a
// *model.Conflict, or an error that promises nothing.
//
// No change to the inventory that was acknowledged before the call, or before a fact was saved by it, lies
// beyond the revision. So the verdicts hold for the sources that this revision names.
//
// The facts may be read after Write returns, so they must never be changed or reused.
func (set *Set) Write(ctx context.Context, lane peer.Lane, writes []ShardFacts) (verdicts [][]error, revision uint64) {
	if lane == peer.Live {
		defer set.timeWait(liveWriteWait, time.Now())
	}
	verdicts = make([][]error, len(writes))
	var batches []batch
	for i, w := range writes {
		verdicts[i] = make([]error, len(w.Facts))
		for from, rank := 0, 0; from < len(w.Facts); rank++ {
			to := from + batchLength(w.Facts[from:])
			batches = append(batches,
				batch{ShardFacts: ShardFacts{w.Shard, w.Facts[from:to]}, verdicts: verdicts[i][from:to], rank: rank})
			from = to
		}
	}
	// Shards take turns, so that they work in parallel.
	slices.SortStableFunc(batches, func(a, b batch) int { return a.rank - b.rank })
	for some := range slices.Chunk(batches, batchesAtOnce) {
		set.writeBatches(ctx, some, lane == peer.Bulk)
	}
	for i := range batches {
		for j := 0; !batches[i].judged && j < len(batches[i].verdicts); j++ {
			batches[i].verdicts[j] = errTimeout
		}
	}
	return verdicts, set.revisionOf(ctx, batches)
}

// revisionOf returns the highest revision on this disk and on that of a peer in each batch's shard. Where no
// peer took part, as when all was saved before, that takes a barrier. If it fails, so does the batch.
func (set *Set) revisionOf(ctx context.Context, batches []batch) (revision uint64) {
	var alone []int
	for i := range batches {
		b := &batches[i]
		if revision = max(revision, b.revision); b.judgedAlone() && !slices.Contains(alone, b.Shard) {
			alone = append(alone, b.Shard)
		}
	}
	for at, view := range set.Barrier(ctx, alone) {
		revision = max(revision, view.Revision)
		for i := 0; view.Err != nil && i < len(batches); i++ {
			if b := &batches[i]; b.Shard == alone[at] && b.judgedAlone() {
				copy(b.verdicts, slices.Repeat([]error{view.Err}, len(b.verdicts)))
			}
		}
	}
	return max(revision, set.cfg.Inventory.Durable())
}

// batch is facts of one shard that are voted on together.
type batch struct {
	ShardFacts
	rank     int // among those of its shard
	payload  []byte
	verdicts []error
	revision uint64 // see [protocol.WriteDone]
	judged   bool
}

// judgedAlone tells whether a fact is saved or in conflict on the word of this replica alone.
func (b *batch) judgedAlone() bool {
	return b.revision == 0 && slices.ContainsFunc(b.verdicts, func(verdict error) bool {
		_, conflict := errors.AsType[*model.Conflict](verdict)
		return verdict == nil || conflict
	})
}

func batchLength(facts []model.Fact) (n int) {
	for weight := 0; n < min(len(facts), protocol.MaxFacts) && weight < batchWeight; n++ {
		weight += protocol.Weight(&facts[n])
	}
	return n
}

// writeBatches sends each batch again while its shard is busy, or the rivals of a fact are undecided.
func (set *Set) writeBatches(ctx context.Context, batches []batch, bulk bool) {
	if ctx.Err() != nil {
		return
	}
	open := make([]*batch, len(batches))
	for i := range batches {
		open[i], batches[i].payload = &batches[i], codec.AppendFacts(nil, batches[i].Facts)
	}
	var first time.Time
	for pause := time.Millisecond; set.tryBatches(ctx, open, bulk); pause = min(2*pause, 50*time.Millisecond) {
		open = slices.DeleteFunc(open, func(b *batch) bool { return !slices.ContainsFunc(b.verdicts, passing) })
		if first.IsZero() {
			first = time.Now()
		}
		if len(open) == 0 || time.Since(first) > retryFor || sleep.For(ctx, pause) != nil {
			return
		}
	}
}

// tryBatches hands the engine some batches at one instant, so that they share a sync and frames. It tells whether
// all have got their verdicts.
func (set *Set) tryBatches(ctx context.Context, batches []*batch, bulk bool) bool {
	type judgement struct {
		*batch
		found []error
		heard uint64
	}
	judged, all := make(chan judgement, len(batches)), make(chan struct{})
	var count atomic.Int64
	if !set.enter(func() {
		for _, b := range batches {
			set.engine.Write(b.Shard, b.Facts, b.payload, bulk, func(verdicts []error, revision uint64) {
				if judged <- (judgement{b, verdicts, revision}); count.Add(1) == int64(cap(judged)) {
					close(all)
				}
			})
		}
	}) {
		return false
	}
	select {
	case <-all:
	case <-ctx.Done():
	case <-set.ctx.Done():
	}
	n := len(judged)
	for range n {
		j := <-judged
		j.judged, j.revision = true, j.heard
		copy(j.verdicts, j.found)
	}
	return n == len(batches)
}

func passing(err error) bool {
	return err != nil && (errors.Is(err, ErrBusy) || errors.Is(err, protocol.ErrContested))
}
