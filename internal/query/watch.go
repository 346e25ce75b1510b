package query

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/query/scan"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
)

// This file is a replica's side of waiting: it holds a call until holes have changed. Only a cluster with
// placement.ToldFeatures makes such calls.

const methodWatch = "query.watch"

const (
	// catchUpEvery is how often a watch passes a barrier, which brings the facts that this replica has missed.
	catchUpEvery = 5 * time.Second
	// lookCost is the rough processor time for looking at a source's holes.
	lookCost = 300 * time.Nanosecond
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
		reply, err := w.follow(ctx, shards, time.After(catchUpEvery))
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
	if err := w.selectForPoints(ctx, w.Asker, &w.pointsRequest, in); err != nil {
		return err
	}
	w.pending = map[int][]*view.Pending{}
	span := model.Span{From: w.Question.From, To: w.Question.To}
	for _, s := range slices.Concat(in.Selected, in.Targets) {
		p := &view.Pending{Declared: in.Inventory, Sources: s.Sources, Span: span, Reach: w.Reach}
		w.pending[s.Slice.Shard], w.sources = append(w.pending[s.Slice.Shard], p), w.sources+len(s.Sources)
	}
	return nil
}

// follow looks at the sources after each change. It returns the reply, or nil at the end.
func (w *watching) follow(ctx context.Context, shards map[int]view.Shard, end <-chan time.Time) (watchReply, error) {
	for {
		reply := make(watchReply, len(w.Shards))
		look := sched.Single(w.Asker, time.Duration(w.sources)*lookCost, func() error { return w.look(shards, reply) })
		if err := w.scheduler.Run(ctx, look); err != nil {
			return nil, err
		}
		if reply.closed() || w.Known != nil && !slices.Equal(w.Known, reply) {
			return reply, nil
		}
		select {
		case <-end:
			return nil, nil
		case <-ctx.Done():
		case <-w.watch.Changed:
		}
		if err := sleep.For(ctx, lookPause+lookRest*time.Duration(w.sources)*lookCost); err != nil {
			return nil, err
		}
	}
}

// watchBytes is what a call holds besides its sources.
const watchBytes = 8 << 10

// look fills in a reply. To hear when all holes are closed, it is enough to watch one source that still has any.
func (w *watching) look(shards map[int]view.Shard, reply watchReply) error {
	w.watch.Stop()
	most := 1
	if w.Known != nil {
		most = math.MaxInt
	}
	w.sources = 0
	for i, shard := range w.Shards {
		for _, p := range w.pending[shard] {
			if w.Known != nil || reply.closed() {
				digest, err := p.Look(shards[shard], most, &w.watch)
				if err != nil {
					return err
				}
				reply[i] += digest
			}
			w.sources += len(p.Sources)
		}
	}
	w.held.Release()
	return w.held.TryGrow(watchBytes + 2*sourceBytes*int64(w.sources))
}
