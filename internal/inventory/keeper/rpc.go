package keeper

import (
	"cmp"
	"context"
	"encoding/json"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/peer"
)

// The methods that keepers call on each other. All speak JSON, apart from records.
const (
	methodAdmin         = "inventory.admin"
	methodCompareClocks = "inventory.clocks"
	methodHello         = "inventory.hello"
	methodOutliers      = "inventory.outliers"
	methodProbe         = "inventory.probe"
	methodProgress      = "inventory.progress"
	methodPull          = "inventory.pull"
	methodPush          = "inventory.push"
	methodReport        = "inventory.report"
	methodRequest       = "inventory.request"
	methodSiteTime      = "inventory.sitetime"
)

func (k *Keeper) serve() {
	handle(k, methodAdmin, k.tellAdmin)
	handle(k, methodCompareClocks, k.compareClocks)
	handle(k, methodHello, k.tellHello)
	handle(k, methodOutliers, k.tellOutliers)
	handle(k, methodReport, k.tellReport)
	k.peers.Handle(methodRequest, k.accounted(inJSON(k.takeRequest)))
	k.peers.Handle(methodProbe, inJSONFrom(k.tellProbe))
	k.peers.Handle(methodPull, k.givePull)
	k.peers.Handle(methodPush, k.takePush)
	k.peers.Receive(methodProgress, k.hearProgress)
	k.peers.Receive(methodSiteTime, k.hearSiteTime)
}

func handle[In, Out any](k *Keeper, method string, answer func(context.Context, In) (Out, error)) {
	k.peers.Handle(method, inJSON(answer))
}

// accounted reserves the memory for a request before it is decoded. Each node bounds what it passes on,
// but the leader gets that of all.
func (k *Keeper) accounted(serve peer.Handler) peer.Handler {
	account := cmp.Or(k.cfg.Account, memory.NewAccount(2<<30))
	return func(ctx context.Context, from string, payload []byte) ([]byte, error) {
		held := account.Open(ctx, from)
		defer held.Release()
		if err := held.Grow(ctx, catalog.DeclarationMemory(payload)); err != nil {
			return nil, err
		}
		return serve(ctx, from, payload)
	}
}

func inJSON[In, Out any](answer func(context.Context, In) (Out, error)) peer.Handler {
	return inJSONFrom(func(ctx context.Context, _ string, in In) (Out, error) { return answer(ctx, in) })
}

func inJSONFrom[In, Out any](answer func(ctx context.Context, from string, in In) (Out, error)) peer.Handler {
	return func(ctx context.Context, from string, payload []byte) ([]byte, error) {
		var in In
		if err := json.Unmarshal(payload, &in); err != nil {
			return nil, err
		}
		out, err := answer(ctx, from, in)
		if err != nil {
			return nil, err
		}
		return json.Marshal(out)
	}
}

func call[Out any](ctx context.Context, k *Keeper, node string, lane peer.Lane, method string, in any) (out Out, err error) {
	payload, err := json.Marshal(in)
	if err == nil {
		payload, err = k.peers.Call(ctx, node, lane, method, payload)
	}
	if err == nil {
		err = json.Unmarshal(payload, &out)
	}
	return out, err
}

// callAll asks nodes at once, and returns the answers of those that gave one.
func callAll[Out any](ctx context.Context, k *Keeper, nodes []string, lane peer.Lane, method string, in any) map[string]Out {
	answers := map[string]Out{}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, node := range nodes {
		calls.Go(func() {
			if out, err := call[Out](ctx, k, node, lane, method, in); err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers[node] = out
			}
		})
	}
	calls.Wait()
	return answers
}
