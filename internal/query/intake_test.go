package query

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestListedHolesCountWhileOtherRepliesAreAwaited(t *testing.T) {
	const gaps = 40_000 // of at least five bytes each
	c := newCluster(t, 12)
	holders := func(name string) []string { return c.latest().Shards[c.source(name).Machine.Shard].Holders() }
	c.declare(machine("gappy", "ayr", second, 0, 9))
	taken, slow := holders("gappy"), ""
	for i := 0; slow == ""; i++ {
		name := fmt.Sprint("m", i)
		c.declare(machine(name, name, second, 0, 9))
		if !slices.ContainsFunc(holders(name), func(node string) bool { return slices.Contains(taken, node) }) {
			slow, taken = name, slices.Concat(taken, holders(name))
		}
	}
	facts := make([]model.Fact, gaps)
	for i := range facts {
		facts[i] = c.run("gappy", int64(2*i+1), int64(2*i+1), 5)
	}
	c.stores[c.source("gappy").Machine.Shard].Apply(facts)
	release := make(chan struct{})
	for _, name := range holders(slow) {
		c.node(name).setFault(func(ctx context.Context, _ int) error {
			select {
			case <-release:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	}
	// The asked node scans nothing, so it holds only what it receives.
	asked := c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool { return !slices.Contains(taken, n.name) })]
	asked.Account = memory.NewAccount(64 << 20)
	r := hours(24)
	r.Step, r.Detail, r.Match = 0, wire.DetailHoles, fmt.Sprintf(`{machine=~"gappy|%s"}`, slow)
	ended := make(chan error, 1)
	go func() {
		result, err := asked.Query(t.Context(), r, Binary)
		if err == nil {
			result.Close()
		}
		ended <- err
	}()
	waittest.Eventually(t, "the first reply on the account", func() bool { return asked.Account.Held() >= 5*gaps })
	close(release)
	if must(t, <-ended); asked.Account.Held() != 0 {
		t.Errorf("%d bytes stay on the account", asked.Account.Held())
	}
}

func TestAReplyIsRefusedAtOnceIfItHasNoRoomAndCountsOnlyOnce(t *testing.T) {
	account := memory.NewAccount(64 << 20)
	must(t, account.Open(t.Context(), "other").TryGrow(40<<20))
	in := &intake{account: account, held: account.Open(t.Context(), "asker")}
	must(t, in.take([]int{1, 2}, nil, 10<<20))
	must(t, in.take([]int{2}, nil, 10<<20)) // a hedge
	if err := in.take([]int{3}, nil, 10<<20); !wire.HasCode(err, wire.CodeOverloaded) {
		t.Errorf("without room: %v", err)
	}
	if err := in.take([]int{4}, nil, 50<<20); !wire.HasCode(err, wire.CodeTooLarge) {
		t.Errorf("beyond what any request may have: %v", err)
	}
	reserved := in.close()
	if must(t, in.take([]int{5}, nil, 1<<20)); reserved != 10<<20 || account.Held() != 50<<20 {
		t.Errorf("%d bytes are reserved, and %d held in all", reserved, account.Held())
	}
}

func TestRepliesWithoutRoomWaitInTheLobby(t *testing.T) {
	account, shared := memory.NewAccount(64<<20), new(lobby)
	other := account.Open(t.Context(), "other")
	must(t, other.TryGrow(40<<20))
	in := &intake{account: account, held: account.Open(t.Context(), "asker"), lobby: shared}
	for shard := range 3 {
		must(t, in.take([]int{shard}, nil, 10<<20))
	}
	if reserved := in.close(); reserved != 0 || account.Held() != 40<<20 || shared.bytes.Load() != 30<<20 {
		t.Errorf("%d bytes are reserved, %d held in all, and %d in the lobby", reserved, account.Held(), shared.bytes.Load())
	}
	late := &intake{account: account, held: account.Open(t.Context(), "asker"), lobby: shared}
	if err := late.take([]int{1}, nil, 20<<20); !wire.HasCode(err, wire.CodeOverloaded) {
		t.Errorf("with a full lobby: %v", err)
	}
	in.leaveLobby()
	if in.leaveLobby(); shared.bytes.Load() != 0 {
		t.Errorf("%d bytes stay in the lobby", shared.bytes.Load())
	}
}
