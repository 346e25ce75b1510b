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
// The facts may be read after Write returns, so they must never be changed or reused.
func (set *Set) Write(ctx context.Context, lane peer.Lane, writes []ShardFacts) [][]error {
	verdicts := make([][]error, len(writes))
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
	return verdicts
}

// batch is facts of one shard that are voted on together.
type batch struct {
	ShardFacts
	rank     int // among those of its shard
	payload  []byte
	verdicts []error
	judged   bool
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
	}
	judged, all := make(chan judgement, len(batches)), make(chan struct{})
	var count atomic.Int64
	if !set.enter(func() {
		for _, b := range batches {
			set.engine.Write(b.Shard, b.Facts, b.payload, bulk, func(verdicts []error) {
				if judged <- (judgement{b, verdicts}); count.Add(1) == int64(cap(judged)) {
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
		j.judged = true
		copy(j.verdicts, j.found)
	}
	return n == len(batches)
}

func passing(err error) bool {
	return err != nil && (errors.Is(err, ErrBusy) || errors.Is(err, protocol.ErrContested))
}
