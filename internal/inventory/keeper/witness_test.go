package keeper

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/placement"
)

// Two nodes are cut off just as one of them loses its seats. They still take themselves for two holders of
// those shards, so their barrier passes, and a replica on an old disk would start on what it finds.
func TestNoPardonIsConfirmedBehindTheBacksOfAShardsEarlierHolders(t *testing.T) {
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 5, nil)
		leader := c.node(c.leader())
		shards := leader.Current().Shards
		pair := slices.DeleteFunc(shards[0].Holders(), func(name string) bool { return name == leader.cfg.Name })
		former, stays := pair[0], pair[1]
		rest := slices.DeleteFunc(c.others(former), func(name string) bool { return name == stays })
		c.await("both count in a barrier", func() bool {
			return c.node(former).caughtUp.Load() && c.node(stays).caughtUp.Load()
		})
		for _, a := range []string{former, stays} {
			for _, b := range rest {
				c.cuts.Store([2]string{a, b}, true)
				c.cuts.Store([2]string{b, a}, true)
			}
		}
		moved, err := leader.leader.Load().editCluster(func(old *placement.Cluster) (*placement.Cluster, error) {
			next := old.Clone()
			for i := range next.Shards {
				if s := &next.Shards[i]; s.SeatOf(former) >= 0 && s.SeatOf(stays) >= 0 {
					taker := rest[slices.IndexFunc(rest, func(name string) bool { return s.SeatOf(name) < 0 })]
					s.Seats[s.SeatOf(former)], s.Former = placement.Seat{Node: taker, Generation: 1}, former
				}
			}
			return next, nil
		})
		if err != nil {
			t.Fatal(err)
		}
		still := moved.Shards[slices.IndexFunc(moved.Shards, func(s placement.Shard) bool { return s.Former == "" })]
		pardon := placement.Pardon{Incarnation: 2, Sponsor: leader.cfg.Name}
		mustBeFound := func() {
			t.Helper()
			if found, err := c.node(stays).Pardons(t.Context(), still.ID); err == nil && found[0] != pardon {
				t.Fatalf("a barrier at %s misses the pardon", stays)
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if leader.Pardon(ctx, still.ID, still.Seats, 0, pardon) == nil {
			mustBeFound()
		}
		c.cuts.Clear()
		c.await("the pardon is confirmed", func() bool {
			return leader.Pardon(t.Context(), still.ID, still.Seats, 0, pardon) == nil
		})
		mustBeFound()
	})
}
