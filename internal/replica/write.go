package replica

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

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
	type batch struct {
		ShardFacts
		verdicts []error
		rank     int
	}
	verdicts := make([][]error, len(writes))
	var batches []batch
	for i, w := range writes {
		verdicts[i] = make([]error, len(w.Facts))
		for from, rank := 0, 0; from < len(w.Facts); rank++ {
			to := from + batchLength(w.Facts[from:])
			batches = append(batches, batch{ShardFacts{w.Shard, w.Facts[from:to]}, verdicts[i][from:to], rank})
			from = to
		}
	}
	// Shards take turns, so that they work in parallel.
	slices.SortStableFunc(batches, func(a, b batch) int { return a.rank - b.rank })
	var group errgroup.Group
	group.SetLimit(batchesAtOnce)
	for _, b := range batches {
		group.Go(func() error {
			if copy(b.verdicts, set.writeBatch(ctx, b.ShardFacts, lane == peer.Bulk)) == 0 {
				for i := range b.verdicts {
					b.verdicts[i] = errTimeout
				}
			}
			return nil
		})
	}
	_ = group.Wait() // no batch returns an error
	return verdicts
}

func batchLength(facts []model.Fact) (n int) {
	for weight := 0; n < min(len(facts), protocol.MaxFacts) && weight < batchWeight; n++ {
		weight += protocol.Weight(&facts[n])
	}
	return n
}

// writeBatch sends a batch again while its shard is busy, or the rivals of a fact are undecided.
// It returns nil if it got no verdicts in time.
func (set *Set) writeBatch(ctx context.Context, w ShardFacts, bulk bool) []error {
	var verdicts []error
	if ctx.Err() != nil {
		return nil
	}
	payload := codec.AppendFacts(nil, w.Facts)
	var first time.Time
	for pause := time.Millisecond; ; pause = min(2*pause, 50*time.Millisecond) {
		done := make(chan []error, 1)
		if !set.enter(func() { set.engine.Write(w.Shard, w.Facts, payload, bulk, func(v []error) { done <- v }) }) {
			return verdicts
		}
		select {
		case verdicts = <-done:
		case <-ctx.Done():
			return verdicts
		case <-set.ctx.Done():
			return verdicts
		}
		if !slices.ContainsFunc(verdicts, passing) {
			return verdicts
		}
		if first.IsZero() {
			first = time.Now()
		}
		if time.Since(first) > retryFor || sleep.For(ctx, pause) != nil {
			return verdicts
		}
	}
}

func passing(err error) bool {
	return err != nil && (errors.Is(err, ErrBusy) || errors.Is(err, protocol.ErrContested))
}
