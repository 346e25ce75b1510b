package query

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/gauge"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// sixInThreeZones returns a cluster with n0 and n1 in one zone, n2 and n3 in the next, and n0's router.
func sixInThreeZones() (*placement.Cluster, *router) {
	nodes := make([]placement.Node, 6)
	for i := range nodes {
		nodes[i].Name, nodes[i].Zone = fmt.Sprint("n", i), fmt.Sprint("z", i/2)
	}
	cluster := inventory.Found("id", nodes, placement.NoHorizon).Cluster
	return cluster, newRouter("n0", func(string) bool { return true }, new(gauge.Gauge))
}

// route assigns a question with one cost on each of some shards.
func route(r *router, cluster *placement.Cluster, from, to int, cost time.Duration) []*assignment {
	costs := map[int]time.Duration{}
	for shard := from; shard < to; shard++ {
		costs[shard] = cost
	}
	chosen, _, _ := r.assign(cluster, slices.Collect(maps.Keys(costs)), costs, homeFiles, nil)
	return chosen
}

func TestASoundClusterAsksEachShardsHome(t *testing.T) {
	const ms = time.Millisecond
	cluster, r := sixInThreeZones()
	all := len(cluster.Shards)
	route(r, cluster, 3, 4, 30*ms) // stays in hand
	for _, q := range []struct {
		shards int
		cost   time.Duration
	}{
		{1, ms}, {1, time.Second}, {3, ms}, {all, ms / 20}, {all, ms}, {all, 50 * ms},
	} {
		for from := 0; from+q.shards <= all; from++ {
			for _, a := range route(r, cluster, from, from+q.shards, q.cost) {
				r.finished(a, false)
				away := func(shard int) bool { return cluster.Shards[shard].SeatOf(a.node) != 0 }
				if slices.ContainsFunc(a.shards, away) {
					t.Fatalf("%+v: %s is asked for %v", q, a.node, a.shards)
				}
			}
		}
	}
}

func TestSmallQuestionsStayInTheirCentreAndWideOnesOutOfTheFarOne(t *testing.T) {
	cluster, r := sixInThreeZones()
	for i, trip := range []time.Duration{0, 0, 30, 30, 80, 80} {
		r.gauge.Pinged(fmt.Sprint("n", i), trip*time.Millisecond)
	}
	for shard := range cluster.Shards {
		a := route(r, cluster, shard, shard+1, 5*time.Millisecond)[0]
		if r.finished(a, false); a.distance > 0 {
			t.Errorf("a small question goes to %s", a.node)
		}
	}
	var asked []string
	for _, a := range route(r, cluster, 0, len(cluster.Shards), 5*time.Millisecond) {
		asked = append(asked, a.node)
	}
	if slices.Sort(asked); !slices.Equal(asked, []string{"n0", "n1", "n2", "n3"}) {
		t.Errorf("a wide question goes to %v", asked)
	}
}

// The worst case: every request is late beside the others, and every hedge wins.
func TestHedgesAddLittleToAnOverload(t *testing.T) {
	for cost, share := range map[time.Duration]time.Duration{
		time.Millisecond: lightHedgeShare, 200 * time.Millisecond: heavyHedgeShare,
	} {
		cluster, r := sixInThreeZones()
		var asked, hedged time.Duration
		for i := range 20000 {
			shard := i % len(cluster.Shards)
			l := nodeRequest{assignment: route(r, cluster, shard, shard+1, cost)[0], hedge: make(chan struct{})}
			if l.watch(r, progress{took: time.Minute, half: true}, checkEvery); l.hedged {
				hedged += cost
				r.refund(l.assignment)
			}
			r.finished(l.assignment, false)
			asked += cost
		}
		if hedged == 0 || hedged > 2*(asked/share+hedgeBurst) {
			t.Errorf("questions of %v: hedges added %v to %v", cost, hedged, asked)
		}
	}
}

func TestTheBusiestNodeIsNotTakenForSick(t *testing.T) {
	for ahead, sick := range map[time.Duration]bool{0: true, 300 * time.Millisecond: false} {
		synctest.Test(t, func(t *testing.T) {
			_, r := sixInThreeZones()
			a := &assignment{node: "n1", kind: gauge.WideQuestion, ahead: ahead}
			l := &nodeRequest{assignment: a, answered: true}
			for range 10 {
				time.Sleep(time.Second)
				r.measure(l, progress{took: 500 * time.Millisecond, half: true, usual: 20 * time.Millisecond}, false)
			}
			if shuns, _ := r.gauge.Shuns("n1"); shuns > 0 != sick {
				t.Errorf("with %v of work in hand it was shunned %d times", ahead, shuns)
			}
		})
	}
}

func TestQuestionsLeaveAStuckNodeAndReturnToIt(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 3))
	c := newCluster(t, 4)
	c.save(c.randomFederation(rng, model.Day)...)
	tw, asked, r := c.twin(), c.nodes[0], randomRequest(rng, model.Day)
	r.Match = ""
	want, measure := tw.answer(r), asked.Transport.Gauge()
	ask := func() {
		if d := difference(asked.answer(t, r, Binary), want); d != "" {
			t.Fatal(d)
		}
	}
	asked.setFault(hang)
	waittest.Within(t, 20*time.Second, "shunned", func() bool { ask(); _, now := measure.Shuns("n0"); return now })
	asked.fault.Store(nil)
	waittest.Within(t, 20*time.Second, "back", func() bool { ask(); _, now := measure.Shuns("n0"); return !now })
}

func TestAQuestionIsToldToThePacerAtEveryNodeThatWorksOnIt(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 3))
	c := newCluster(t, 3)
	c.save(c.randomFederation(rng, model.Day)...)
	var here, there atomic.Int32
	for i, n := range c.nodes {
		n.Asked = func() { []*atomic.Int32{&here, &there}[min(i, 1)].Add(1) }
	}
	asked, r := c.nodes[0], randomRequest(rng, model.Day)
	r.Match = ""
	asked.barrier.Store(nil)
	for name, ask := range map[string]func(){
		"query": func() { _, _ = asked.Answer(t.Context(), r) },
		"reading": func() {
			_, _ = asked.Readings(t.Context(), "", r.Selection(), func(*wire.SourceReadings) error { return nil })
		},
	} {
		if ask(); here.Swap(0) == 0 || there.Swap(0) == 0 {
			t.Errorf("a %s went unnoticed", name)
		}
	}
}

func TestABulkPageGivesWayButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := &Service{scheduler: sched.New(1)}
		defer e.scheduler.Close()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		endless := sched.Job{Client: "asker", Cost: time.Second, Tasks: 1e6, Run: func(int) error {
			time.Sleep(time.Millisecond)
			return nil
		}}
		go e.scheduler.Run(ctx, endless) //nolint:errcheck // it is cancelled
		synctest.Wait()
		began := time.Now()
		page := sched.Job{Client: "backup", Background: true, Tasks: 1, Run: func(int) error { return nil }}
		must(t, e.runPage(ctx, page))
		if waited := time.Since(began); waited < backgroundWait || waited > backgroundWait+10*time.Millisecond {
			t.Errorf("it waited %v", waited)
		}
	})
}
