package ingest

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/peer"
	"github.com/lacuna-archive/lacuna/internal/replica"
	"github.com/lacuna-archive/lacuna/model"
)

const methodForward = "ingest.forward/2"

// operation is what an origin is asked to do with facts.
type operation byte

const (
	opSave operation = iota
	// opCheck finds the End facts that are in conflict, and saves nothing.
	opCheck
)

// outcome is an origin's reply about one shard write: verdicts and revision as in shardWrite, or an
// error, after which nothing is promised.
type outcome struct {
	verdicts []error
	revision uint64
	err      error
}

// origin hands facts to a replica, on this node or another.
type origin struct {
	transport *peer.Transport
	replica   atomic.Pointer[Replica]
	brake     lagBrake
}

func newOrigin(t *peer.Transport, account *memory.Account) *origin {
	o := &origin{transport: t}
	t.Handle(methodForward, func(ctx context.Context, from string, payload []byte) ([]byte, error) {
		op, lane, writes, err := decodeForward(payload)
		if err != nil {
			return nil, err
		}
		held := account.Open(ctx, from)
		defer held.Release()
		held.ForWrite()
		if held.TryGrow(forwardedBytes(writes)) != nil {
			return encodeOutcomes(allFailed(writes, overloaded("node "+t.Name()+" has no memory for more writes"))), nil
		}
		ctx, cancel := context.WithTimeout(ctx, dispatchTimeout)
		defer cancel()
		return encodeOutcomes(o.local(ctx, op, lane, writes)), nil
	})
	return o
}

// forwardedBytes estimates what facts hold until they are saved.
func forwardedBytes(writes []replica.ShardFacts) (bytes int64) {
	for _, p := range writes {
		for i := range p.Facts {
			bytes += factBytes*(1+moreDays(&p.Facts[i])) + int64(p.Facts[i].Weight())*readingBytes
		}
	}
	return bytes
}

func (o *origin) serving(shard int) bool {
	r := o.replica.Load()
	return r != nil && (*r).Serving(shard)
}

// ask returns one outcome for each shard write.
func (o *origin) ask(ctx context.Context, node string, op operation, lane peer.Lane, writes []replica.ShardFacts) []outcome {
	if node == o.transport.Name() {
		return o.local(ctx, op, lane, writes)
	}
	reply, err := o.transport.Call(ctx, node, lane, methodForward, encodeForward(op, lane, writes))
	if err != nil {
		return allFailed(writes, err)
	}
	outcomes, err := decodeOutcomes(reply, writes)
	if err != nil {
		return allFailed(writes, err)
	}
	return outcomes
}

func allFailed(writes []replica.ShardFacts, err error) []outcome {
	return slices.Repeat([]outcome{{err: err}}, len(writes))
}

func (o *origin) local(ctx context.Context, op operation, lane peer.Lane, writes []replica.ShardFacts) []outcome {
	loaded := o.replica.Load()
	if loaded == nil {
		return allFailed(writes, errors.New("node "+o.transport.Name()+" is starting"))
	}
	r := *loaded
	if op == opCheck {
		return checkEnds(ctx, r, writes)
	}
	if lane == peer.Bulk {
		o.brake.await(r, forwardedBytes(writes))
	}
	outcomes := make([]outcome, len(writes))
	all, revision := r.Write(ctx, lane, writes)
	for i, verdicts := range all {
		outcomes[i] = judge(writes[i].Shard, verdicts)
		outcomes[i].revision = revision
	}
	return outcomes
}

// judge fails a whole shard write if the fate of any fact is open. Sending the others again is harmless.
func judge(shard int, verdicts []error) (o outcome) {
	for _, verdict := range verdicts {
		if verdict == nil {
			continue
		}
		if errors.Is(verdict, replica.ErrBusy) {
			return outcome{err: overloaded(verdict.Error())}
		}
		if _, conflict := errors.AsType[*model.Conflict](verdict); !conflict {
			return outcome{err: shardUnavailable(shard, verdict.Error())}
		}
		o.verdicts = verdicts
	}
	return o
}
