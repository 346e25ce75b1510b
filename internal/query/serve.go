package query

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/peer"
	"github.com/lacuna-archive/lacuna/internal/query/scan"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

const (
	// quickSync is how long a query waits for a near node's inventory before it turns elsewhere.
	quickSync    = 100 * time.Millisecond
	syncAttempts = 3
)

var errStarting = errors.New("the node is still reading its disk")

func (e *Service) views(ctx context.Context, shards []int, wait time.Duration) []View {
	barrier := e.barrier.Load()
	if barrier == nil {
		return slices.Repeat([]View{{Err: errStarting}}, len(shards))
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	return (*barrier)(ctx, shards)
}

// admit passes the read barrier for a request, and returns the stores that may be read, by shard.
//
// An inventory that an answer was about must never be missed by a later one. So two replicas of
// each shard hold the plan's revision before the shard is read, and a newer one on either of them
// sends the plan back.
func admit(ctx context.Context, e *Service, from string, r *request) (map[int]view.Shard, replyHead, error) {
	deadline := time.Now().Add(2 * patience)
	if !r.Background {
		e.Asked()
		e.noteAsked()
		e.bulkPace.question()
	}
	if e.Inventory.Durable() < r.Revision {
		if err := e.syncEither(ctx, [2]string{from}, time.Until(deadline)); err != nil {
			return nil, replyHead{}, err
		}
	}
	var v replyHead
	shards := make(map[int]view.Shard, len(r.Shards))
	// A peer may die between the barrier and the sync. A new barrier then finds the other one.
	for attempt, left := 1, r.Shards; len(left) > 0; attempt++ {
		var again []int
		synced := map[[2]string]error{}
		for i, found := range e.views(ctx, left, min(patience, time.Until(deadline))) {
			err := found.Err
			if err == nil && (found.Revision < r.Revision || found.Revision > e.Inventory.Durable() && !r.Final) {
				// A newer revision must come from the peer, but any replica can hold the plan's.
				nodes := [2]string{found.Peer}
				if found.Revision < r.Revision {
					nodes[1] = e.thirdReplica(left[i], found.Peer)
				}
				var done bool
				if err, done = synced[nodes]; !done {
					wait := e.syncWait(found.Peer)
					if attempt == syncAttempts { // only the last attempt waits long
						wait = patience
					}
					err = e.syncEither(ctx, nodes, min(wait, time.Until(deadline)))
					synced[nodes] = err
				}
			}
			switch {
			case err == nil:
				shards[left[i]] = found.Shard
			case found.Err == nil && attempt < syncAttempts:
				again = append(again, left[i])
			default:
				v.failed, v.cause = append(v.failed, left[i]), err.Error()
			}
		}
		left = again
	}
	v.revision = e.Inventory.Durable()
	v.stale = !r.Final && v.revision > r.Revision
	return shards, v, nil
}

// thirdReplica returns the holder of a shard that is neither this node nor a peer.
func (e *Service) thirdReplica(shard int, peer string) string {
	for _, node := range e.Inventory.Current().Shards[shard].Holders() {
		if node != peer && node != e.Transport.Name() {
			return node
		}
	}
	return ""
}

// syncWait allows for a sync's way to a node: it may wait for one under way, and a large change takes two trips.
func (e *Service) syncWait(node string) time.Duration {
	return quickSync + 3*e.Transport.Gauge().Distance(node)
}

// syncEither syncs the inventory with the first node or, if that is slow, the second, if there is one.
func (e *Service) syncEither(ctx context.Context, nodes [2]string, wait time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	if nodes[1] == "" {
		return e.Inventory.SyncWith(ctx, nodes[0])
	}
	results := make(chan error, 2)
	go func() { results <- e.Inventory.SyncWith(ctx, nodes[0]) }()
	second := time.AfterFunc(slowAfter, func() { results <- e.Inventory.SyncWith(ctx, nodes[1]) })
	defer second.Stop()
	if <-results == nil {
		return nil
	}
	return <-results
}

// guarded makes a panic in a handler the failure of its request.
func (e *Service) guarded(serve peer.Handler) peer.Handler {
	return func(ctx context.Context, from string, payload []byte) (reply []byte, _ error) {
		err := e.scheduler.Guard(func() (err error) {
			reply, err = serve(ctx, from, payload)
			return err
		})
		return reply, err
	}
}

func (e *Service) serveScan(ctx context.Context, from string, payload []byte) ([]byte, error) {
	var r request
	var body scanRequest
	if _, err := decode(payload, &r, &body); err != nil {
		return nil, err
	}
	return e.scanWith(ctx, from, &r, &body, e.scanner.Scan)
}

// scanWith selects the sources of a request, and has them scanned in some way.
func (e *Service) scanWith(
	ctx context.Context, from string, r *request, body *scanRequest,
	run func(context.Context, *scan.Question, *scan.Input) ([]byte, error),
) ([]byte, error) {
	shards, v, err := admit(ctx, e, from, r)
	if err != nil || v.stale || len(shards) == 0 {
		return encode(&v), err
	}
	in := &scan.Input{
		Shards: shards, Sole: body.Sole && len(v.failed) == 0, WithinLives: body.WithinLives,
		Asker: r.Asker, Weight: r.Weight, Memory: e.Account.OpenAbandonable(ctx, r.Asker),
		Prefix: encode(&v), MaxBytes: peer.MaxPayload - 1<<20,
	}
	defer in.Memory.Release()
	if in.Inventory, err = e.Inventory.At(ctx, r.Revision, from); err != nil {
		return nil, err
	}
	if r.Counted {
		in.Inventory = in.Inventory.Counted()
	}
	parsed, err := e.ParseMatchers(ctx, r.Asker, body.Match, in.Memory)
	if err != nil {
		return nil, err
	}
	matchers, err := e.Narrow(ctx, r.Asker, in.Inventory, parsed, body.Slices)
	if err != nil {
		return nil, err
	}
	found := in.Inventory.SelectInEach(body.Slices, body.Metric, matchers)
	in.Selected = found[:0]
	for _, s := range found {
		if shards[s.Slice.Shard] != nil {
			if i, thinned := findThinning(body.Thinned, s.Slice.ID); thinned {
				s = withoutEnded(s, body.Ended, body.Thinned[i].Kept, shards[s.Slice.Shard])
			}
			in.Selected = append(in.Selected, s)
		}
	}
	selected := in.Selected // the scan takes some out
	reply, err := run(ctx, &body.Question, in)
	if from == e.Transport.Name() && wire.HasCode(err, wire.CodeTooLarge) {
		return nil, overloaded() // here the scan counts on top of the answer, and on another replica it may fit
	}
	if err == nil && in.TrustedPauses() {
		stale, err := e.checkDoubts(ctx, from, r, slices.Concat(selected, in.Selected, in.Targets), body.Question.Span)
		if err != nil {
			return nil, err
		} else if stale != nil {
			return encode(stale), nil
		}
	}
	return reply, e.explain(err, body.Question.Span)
}

// explain turns the errors of a scan that concern the user into refusals, and logs the node's own failures.
func (e *Service) explain(err error, span model.Span) error {
	switch {
	case errors.Is(err, sched.ErrBusy):
		return overloaded()
	case errors.Is(err, scan.ErrTooLarge):
		return wire.TooLargef(
			"one node's share of the answer is over %d MiB: ask for fewer sources or a shorter range at a time, "+
				"or for less detail", peer.MaxPayload>>20)
	case errors.Is(err, view.ErrExpired):
		return cmp.Or(scan.CheckKept(span.From, e.Inventory.Current().Horizon), err)
	case isFailure(err):
		e.failures.Do(func() { e.Logger.Error("a task of a question failed", "error", err) })
	}
	return err
}

// isFailure tells whether an error is neither a refusal, nor the end of a request or the node, nor logged already.
func isFailure(err error) bool {
	var refusal *wire.Error
	usual := []error{context.Canceled, context.DeadlineExceeded, sched.ErrClosed, sched.ErrPanicked}
	return err != nil && !errors.As(err, &refusal) &&
		!slices.ContainsFunc(usual, func(kind error) bool { return errors.Is(err, kind) })
}
