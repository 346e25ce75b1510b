package query

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/query/scan"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
)

// This file is a replica's side of waiting: it holds a call until holes have changed.

const methodWatch = "query.watch"

const (
	// catchUpEvery is how often a watched shard passes a barrier, which brings the facts that this replica has missed.
	catchUpEvery = 2 * time.Second
	// freshEvery is how often a watch starts afresh, since files that are taken over whole give no signal.
	freshEvery = 30 * time.Second
	// watchBytes is what a call holds besides its sources.
	watchBytes = 32 << 10
	// lookCost is the rough processor time for looking at a source's holes, and lookDayCost that for loading a day of them.
	lookCost, lookDayCost = 300 * time.Nanosecond, 50 * time.Nanosecond
	// After a signal, a watch lets lookPause pass, and lookRest times what it will take to look.
	lookPause, lookRest = 20 * time.Millisecond, 100
)

// watchRequest asks to be told when no hole of some sources may fill any more.
type watchRequest struct {
	// Of the selection's question, only the span counts.
	pointsRequest
	Reach view.Reach
	// Known, if it has a digest for each shard, also asks to be told as soon as any differs.
	Known []uint64
}

func (r *watchRequest) code(c *coder) {
	codeNumber(c, &r.Reach)
	codeList(c, &r.Known, codeNumber)
	r.pointsRequest.code(c)
}

// watchReply has the digest of each shard's holes, which is 0 if none may fill.
type watchReply []uint64

func (r *watchReply) code(c *coder) { codeList(c, (*[]uint64)(r), codeNumber) }

func (r watchReply) closed() bool { return cmp.Or(r...) == 0 }

// watching is a call in progress.
type watching struct {
	*Service
	request
	watchRequest
	pending map[int][]*view.Pending // by shard
	sources int                     // that those have
	cost    time.Duration           // of a look at them all
	held    *memory.Reservation
	watch   view.Watch
}

func (e *Service) serveWatch(ctx context.Context, from string, payload []byte) ([]byte, error) {
	w := &watching{Service: e, watch: view.Watch{Changed: make(chan struct{}, 1)}}
	if _, err := decode(payload, &w.request, &w.watchRequest); err != nil {
		return nil, err
	}
	w.held = e.waiting.watches.Open(ctx, w.Asker)
	defer w.held.Release()
	defer w.watch.Stop()
	for {
		shards, v, err := admit(ctx, e, from, &w.request)
		if err == nil && len(v.failed) > 0 {
			err = errors.New(v.cause)
		}
		if err == nil && w.pending == nil {
			err = w.selectSources(ctx, from, shards)
		}
		if err != nil {
			return nil, err
		}
		reply, err := w.follow(ctx, shards)
		if reply != nil || err != nil {
			return encode(&reply), err
		}
	}
}

func (w *watching) selectSources(ctx context.Context, from string, shards map[int]view.Shard) (err error) {
	in := &scan.Input{Shards: shards, Memory: w.Account.Open(ctx, w.Asker)}
	defer in.Memory.Release()
	if in.Inventory, err = w.Inventory.At(ctx, w.Revision, from); err != nil {
		return err
	}
	if w.Counted {
		in.Inventory = in.Inventory.Counted()
	}
	selected, err := w.selectForPoints(ctx, w.Asker, &w.pointsRequest, in)
	if err != nil {
		return err
	}
	w.Question.Metrics, w.Question.Matchers = nil, nil // their memory is not reserved for as long as the watch lasts
	copied := 0
	w.pending = map[int][]*view.Pending{}
	span := model.Span{From: w.Question.From, To: w.Question.To}
	for _, s := range selected {
		p := &view.Pending{Declared: in.Inventory, Sources: s.Sources, Span: span, Reach: w.Reach}
		w.pending[s.Slice.Shard], w.sources = append(w.pending[s.Slice.Shard], p), w.sources+len(s.Sources)
		w.cost += costOfLook(s.Sources, span.Intersect(model.Span{To: time.Now().UnixMilli()}))
		if !s.Whole {
			copied += len(s.Sources)
		}
	}
	return w.held.TryGrow(watchBytes + sourceBytes*int64(copied) + 8*int64(w.sources)) // the store has their ids
}

// costOfLook must grow with the span. A look that passes for tiny waits for no core, so nothing else bounds the holes that are loaded at once.
func costOfLook(sources []catalog.Source, span model.Span) (cost time.Duration) {
	for _, s := range sources {
		cost += lookCost
		if own := span.Intersect(model.Span{From: s.Start, To: s.End}); !own.Empty() {
			cost += time.Duration(own.Length()/model.Day) * lookDayCost
		}
	}
	return cost
}

// follow looks at the sources after each change. It returns the reply, or nil when it is time for a fresh start.
func (w *watching) follow(ctx context.Context, shards map[int]view.Shard) (watchReply, error) {
	cost := w.cost
	for end := time.Now().Add(freshEvery); time.Now().Before(end); {
		reply := make(watchReply, len(w.Shards))
		if err := w.scheduler.Run(ctx, sched.Single(w.Asker, cost, func() error { return w.look(shards, reply) })); err != nil {
			return nil, err
		}
		if reply.closed() || w.Known != nil && !slices.Equal(w.Known, reply) {
			return reply, nil
		}
		if w.Known == nil { // it goes on from the source that it watches
			cost = w.cost * catalog.SliceSize / time.Duration(max(w.sources, catalog.SliceSize))
		}
		if err := w.awaitSignal(ctx, end); err != nil {
			return nil, err
		}
		if err := sleep.For(ctx, lookPause+lookRest*cost); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// awaitSignal returns at a signal, or soon after the end.
func (w *watching) awaitSignal(ctx context.Context, end time.Time) error {
	for time.Now().Before(end) {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-w.watch.Changed:
			return nil
		case <-time.After(catchUpEvery):
		}
		if err := w.catchUpShards(ctx); err != nil {
			return err
		}
	}
	return nil
}

// catchUpShards passes a barrier for the shards for which no other watch has lately begun one that passed.
func (w *watching) catchUpShards(ctx context.Context) error {
	now := time.Now()
	behind := slices.DeleteFunc(slices.Clone(w.Shards), func(shard int) bool {
		last, known := w.waiting.caughtUp.Load(shard)
		return known && now.Sub(last.(time.Time)) < catchUpEvery
	})
	for i, found := range w.views(ctx, behind, patience) {
		if found.Err != nil {
			return found.Err
		}
		w.waiting.caughtUp.Store(behind[i], now)
	}
	return nil
}

// look fills in a reply, and watches what could change it.
func (w *watching) look(shards map[int]view.Shard, reply watchReply) error {
	w.watch.Stop()
	if open, err := w.mayFill(shards); !open || err != nil {
		return err
	}
	for i, shard := range w.Shards {
		for j := 0; w.Known != nil && j < len(w.pending[shard]); j++ {
			digest, err := w.pending[shard][j].Digest(shards[shard], &w.watch)
			if err != nil {
				return err
			}
			reply[i] += digest
		}
		reply[i] |= 1
	}
	return nil
}

func (w *watching) mayFill(shards map[int]view.Shard) (bool, error) {
	for _, shard := range w.Shards {
		for _, p := range w.pending[shard] {
			if open, err := p.MayFill(shards[shard], &w.watch); open || err != nil {
				return open, err
			}
		}
	}
	return false, nil
}
