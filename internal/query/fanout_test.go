package query

import (
	"slices"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/gauge"
)

func TestWhenALegIsHedged(t *testing.T) {
	const ms, never = time.Millisecond, 10 * time.Second
	for name, c := range map[string]struct {
		up        func(at time.Duration) bool
		halfAt    time.Duration
		from, end time.Duration
	}{
		"the others are quick":     {func(time.Duration) bool { return true }, 4 * ms, slowAfter, 20 * ms},
		"the others take a while":  {func(time.Duration) bool { return true }, time.Second, 2 * time.Second, 2010 * ms},
		"all are slow":             {func(time.Duration) bool { return true }, never, never, never},
		"all are slow and flicker": {func(at time.Duration) bool { return at%(500*ms) < 400*ms }, never, never, never},
		"its node was frozen":      {func(at time.Duration) bool { return at < 130*ms }, 100 * ms, 130 * ms, 130 * ms},
		"most nodes were frozen":   {func(at time.Duration) bool { return at < 130*ms }, never, 130 * ms, 500 * ms},
		"it freezes later":         {func(at time.Duration) bool { return at < time.Second }, never, time.Second, 2500 * ms},
	} {
		at := checkEvery
		r := newRouter("self", func(string) bool { return c.up(at) }, new(gauge.Gauge))
		l := nodeRequest{assignment: &assignment{node: "other", cost: ms}, hedge: make(chan struct{})}
		for ; at < never; at += checkEvery {
			if l.watch(r, progress{took: at, half: at >= c.halfAt, usual: c.halfAt}, checkEvery); l.hedged {
				break
			}
		}
		if at < c.from || at > c.end {
			t.Errorf("%s: hedged at %s, and not from %s to %s", name, at, c.from, c.end)
		}
	}
}

func TestAWideShareIsHedgedLateAndLaterWithoutIdleCores(t *testing.T) {
	const usual = 50 * time.Millisecond
	for _, c := range []struct {
		took         time.Duration
		busy, hedged bool
	}{{3 * usual, false, false}, {4 * usual, false, true}, {10 * usual, true, false}, {11 * usual, true, true}} {
		l := nodeRequest{assignment: &assignment{node: "self", kind: gauge.WideQuestion}, hedge: make(chan struct{})}
		l.watch(newRouter("self", nil, new(gauge.Gauge)), progress{c.took, true, usual, c.busy}, 0)
		if l.hedged != c.hedged {
			t.Errorf("%+v: hedged is %t", c, l.hedged)
		}
	}
}

func TestJitterDoesNotSpendTheHedgesThatAStuckNodeNeeds(t *testing.T) {
	r := newRouter("self", func(string) bool { return true }, new(gauge.Gauge))
	hedgedAfter := func(took time.Duration) bool {
		l := nodeRequest{assignment: &assignment{node: "other", cost: time.Millisecond, shards: make([]int, 12)}, hedge: make(chan struct{})}
		l.watch(r, progress{took: took, half: true, usual: 3 * time.Millisecond}, checkEvery)
		return l.hedged
	}
	for hedgedAfter(20 * time.Millisecond) {
	}
	for i := range 100 {
		if !hedgedAfter(150 * time.Millisecond) {
			t.Fatalf("request %d waits for the stuck node", i)
		}
	}
}

func TestAStartingNodeIsAskedOnlyIfNoOtherCanBe(t *testing.T) {
	cluster, r := sixInThreeZones()
	asked := func() (nodes []string) {
		for _, a := range route(r, cluster, 0, len(cluster.Shards), 5*time.Millisecond) {
			r.finished(a, false)
			nodes = append(nodes, a.node)
		}
		return nodes
	}
	for _, starting := range []string{"n0", "n3"} {
		r.starting = func(node string) bool { return node == starting }
		if got := asked(); slices.Contains(got, starting) {
			t.Errorf("%s is starting, and %v are asked", starting, got)
		}
	}
	r.starting = func(string) bool { return true }
	if got := asked(); len(got) != 6 {
		t.Errorf("all are starting, and %v are asked", got)
	}
}
