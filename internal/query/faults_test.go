package query

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func (c *testCluster) forbidBarriers() {
	for _, n := range c.nodes {
		n.setFault(func(context.Context, int) error {
			c.t.Error("a barrier ran")
			return nil
		})
	}
}

func hang(ctx context.Context, _ int) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestAnswersSurviveOneReplicaInTrouble(t *testing.T) {
	for name, harm := range map[string]func(*testNode){
		"dead":     func(n *testNode) { n.Transport.Close() },
		"stuck":    func(n *testNode) { n.setFault(hang) },
		"starting": func(n *testNode) { n.barrier.Store(nil) },
		"half rebuilt": func(n *testNode) {
			n.setFault(func(_ context.Context, shard int) error {
				return []error{nil, errors.New("rebuilding")}[shard%2]
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			rng := rand.New(rand.NewPCG(1, 3))
			c := newCluster(t, 4)
			c.save(c.randomFederation(rng, model.Day)...)
			harm(c.nodes[1])
			tw := c.twin()
			for i := range 30 {
				r, asked := randomRequest(rng, model.Day), c.nodes[i%2]
				if name == "dead" {
					asked = c.nodes[0]
				}
				if d := difference(asked.answer(t, r, Binary), tw.answer(r)); d != "" {
					t.Fatalf("%+v: %s", r, d)
				}
			}
		})
	}
}

func TestPeerThatDiesAfterTheBarrierIsReplaced(t *testing.T) {
	c := newCluster(t, 3)
	c.declare(machine("m", "ayr", minute, 0, 9))
	shard := c.source("m").Machine.Shard
	holders := c.latest().Shards[shard].Holders()
	asked, peer := c.node(holders[0]), c.node(holders[1])
	peer.revision.Add(^uint64(0))
	peer.dying.Store(true)
	shards, v, err := admit(t.Context(), asked.Service, asked.name, &request{Revision: asked.Durable(), Shards: []int{shard}})
	if err != nil || shards[shard] == nil {
		t.Fatalf("replyHead %+v, error %v", v, err)
	}
	// The sync with the third replica can end before the goroutine of the first has run.
	waittest.Eventually(t, "the dying peer is asked", peer.dead.Load)
}

// A node whose disk hangs still wins barriers, since those need no write while replicas agree.
func TestAPeerThatCannotSaveTheInventoryIsPassedOver(t *testing.T) {
	c := newCluster(t, 3)
	c.declare(machine("m", "ayr", minute, 0, 9))
	shard := c.source("m").Machine.Shard
	holders := c.latest().Shards[shard].Holders()
	asked, hung, third := c.node(holders[0]), c.node(holders[1]), c.node(holders[2])
	old := asked.Durable() - 1
	third.revision.Store(old)
	hung.dying.Store(true)
	asked.Serve(func(context.Context, []int) []View {
		return []View{{Shard: c.stores[shard], Peer: hung.name, Revision: old}}
	})
	shards, v, err := admit(t.Context(), asked.Service, asked.name, &request{Revision: asked.Durable(), Shards: []int{shard}})
	if err != nil || shards[shard] == nil || third.Durable() == old {
		t.Fatalf("replyHead %+v, error %v; the third replica has revision %d", v, err, third.Durable())
	}
}

func TestReplicasAreAskedAgainWhileASeatMoves(t *testing.T) {
	c := newCluster(t, 3)
	c.declare(machine("m", "ayr", minute, 0, 9))
	moving := c.latest().Next()
	moving.Cluster = c.latest().Clone()
	moving.Cluster.Shards[0].Former = "gone"
	c.change(moving)
	for _, n := range c.nodes {
		var once sync.Once
		n.setFault(func(context.Context, int) (err error) {
			once.Do(func() { err = errors.New("not serving just now") })
			return err
		})
	}
	if a := c.nodes[0].answer(t, hours(1), Binary); a.SourceCount != 1 {
		t.Fatalf("%+v", a)
	}
}

func TestAnUnreadableShardRefusesOrLeavesItsGroupsOut(t *testing.T) {
	c := newCluster(t, 3)
	var machines []wire.Machine
	for i := range 600 {
		machines = append(machines, machine(fmt.Sprint("m", i), []string{"ayr", "bude"}[i/590], minute, 0, 9))
	}
	c.declare(machines...)
	lost := c.source("m0").Machine.Shard
	for _, n := range c.nodes {
		n.setFault(func(_ context.Context, shard int) error {
			if shard == lost {
				return errors.New("no second replica")
			}
			return nil
		})
	}
	r := hours(1)
	r.By = []string{"site"}
	if _, err := c.nodes[0].Query(t.Context(), r, JSON); !wire.HasCode(err, wire.CodeUnavailable) || !strings.Contains(err.Error(), "no second replica") {
		t.Fatalf("without partial: %v", err)
	}
	r.Partial = true
	for _, format := range []Format{JSON, Binary} {
		a := c.nodes[0].answer(t, r, format)
		if a.Complete || a.Counts != (wire.Counts{}) || len(a.Unavailable) != 1 || a.Unavailable[0].Labels["site"] != "ayr" ||
			len(a.Series) != 1 || a.Series[0].Labels["site"] != "bude" || a.Series[0].Missing[0] != 600 || len(a.Sources) != 10 {
			t.Errorf("with partial: %+v", a)
		}
	}
	if head, _, _ := strings.Cut(c.nodes[0].text(t, r), `"series"`); strings.Contains(head, `"missing"`) {
		t.Errorf("a partial answer has totals: %s", head)
	}
}

func TestAFrozenLastReplicaEndsInARefusal(t *testing.T) {
	c := newCluster(t, 3)
	c.declare(machine("a", "ayr", minute, 0, 9))
	asked, frozen := c.nodes[0], c.nodes[1]
	asked.router.healthy = func(node string) bool { return node != frozen.name }
	asked.barrier.Store(nil)
	c.nodes[2].barrier.Store(nil)
	frozen.Transport.Handle(methodScan, func(ctx context.Context, _ string, _ []byte) ([]byte, error) { return nil, hang(ctx, 0) })
	if _, err := asked.Query(t.Context(), hours(1), JSON); !wire.HasCode(err, wire.CodeUnavailable) {
		t.Errorf("got %v", err)
	}
}

func TestAStaleNodeAnswersOnTheNewestInventory(t *testing.T) {
	c := newCluster(t, 3)
	c.declare(machine("a", "ayr", minute, 0, 9))
	old := c.latest().Revision
	c.declare(machine("b", "bude", minute, 0, 9))
	for _, match := range []string{"", `{site="bude"}`} {
		c.nodes[0].revision.Store(old)
		r := hours(1)
		r.Match = match
		c.expectTwin(r)
	}
}

func TestAPartialAnswerIsOnTheNewestInventory(t *testing.T) {
	for _, replicaRevision := range []uint64{0, 1} { // the replicas are as stale as the asked node, or less
		c := newCluster(t, 4)
		c.declare(machine("a", "ayr", minute, 0, 9))
		old, shard := c.latest().Revision, c.source("a").Machine.Shard
		c.declare(machine("a", "ayr", minute, 0, 10))
		c.declare(machine("b", "bude", minute, 0, 9))
		holders := c.latest().Shards[shard].Holders()
		for _, name := range holders {
			c.node(name).revision.Store(old + replicaRevision)
			c.node(name).setFault(func(_ context.Context, failing int) error {
				if failing == shard {
					return errors.New("no second replica")
				}
				return nil
			})
		}
		asked := c.node(holders[0])
		asked.revision.Store(old)
		r := hours(1)
		r.By, r.Partial = []string{"site"}, true
		if a := asked.answer(t, r, Binary); a.Inventory != c.latest().Version || len(a.Series) != 1 || len(a.Unavailable) != 1 {
			t.Errorf("got %+v", a)
		}
	}
}

func TestAnAnswerSpreadsItsInventoryToAQuorum(t *testing.T) {
	c := newCluster(t, 3)
	old := c.latest().Revision
	c.declare(machine("a", "ayr", minute, 0, 9))
	c.nodes[1].revision.Store(old)
	c.nodes[2].revision.Store(old)
	c.expectTwin(hours(1))
	if c.nodes[1].Durable() == old && c.nodes[2].Durable() == old {
		t.Error("only the node that answered holds the revision")
	}
}

func TestWorkStopsWhenTheAskerLeaves(t *testing.T) {
	c := newCluster(t, 3)
	c.declare(machine("a", "ayr", minute, 0, 9))
	ctx, leave := context.WithCancel(t.Context())
	defer leave()
	stopped := make(chan error, 16)
	for _, n := range c.nodes {
		n.setFault(func(ctx context.Context, shard int) error {
			leave()
			stopped <- hang(ctx, shard)
			return ctx.Err()
		})
	}
	if _, err := c.nodes[0].Query(ctx, hours(1), JSON); !errors.Is(err, context.Canceled) {
		t.Errorf("the query ended with %v", err)
	}
	if err := <-stopped; !errors.Is(err, context.Canceled) {
		t.Errorf("the replica's work ended with %v", err)
	}
}

func TestOneAskerCannotTakeAllTheMemory(t *testing.T) {
	c := newCluster(t, 3)
	c.declare(machine("a", "ayr", minute, 0, 9))
	n := c.nodes[0]
	n.Account = memory.NewAccount(64 << 20)
	large := hours(1)
	large.Step, large.Asker = 20, "greedy"
	var held []*Result
	var err error
	for err == nil && len(held) < 10 {
		var result *Result
		if result, err = n.Query(t.Context(), large, Binary); err == nil {
			held = append(held, result)
		}
	}
	if !wire.HasCode(err, wire.CodeOverloaded) {
		t.Fatalf("after %d unread answers: %v", len(held), err)
	}
	other := large
	other.Asker = "other"
	n.answer(t, other, Binary)
	for _, result := range held {
		result.Close()
	}
	n.answer(t, large, Binary)
}

// While facts arrive, each answer's cells, reports and totals agree, and answers only improve.
func TestAnAnswerShowsOneStateOfEachSource(t *testing.T) {
	c := newCluster(t, 3)
	facts := c.randomFederation(rand.New(rand.NewPCG(1, 4)), model.Day)
	var writer sync.WaitGroup
	defer writer.Wait()
	r := hours(30) // into every source's tail, unless it is retired
	r.Detail = wire.DetailHoles
	last := wire.Counts{Missing: 1 << 62}
	for i, batch := range slices.Collect(slices.Chunk(facts, len(facts)/100)) {
		writer.Wait()
		writer.Go(func() { c.save(batch...) })
		r.By = [][]string{{"site"}, {"machine"}}[i%2]
		a := c.nodes[i%3].answer(t, r, Binary)
		var inCells int64
		var inReports wire.Counts
		byMachine := map[string]int64{}
		for _, s := range a.Series {
			for _, n := range s.Stored {
				inCells += n
				byMachine[s.Labels["machine"]] += n
			}
		}
		for _, s := range a.Sources {
			addCounts(&inReports, s.Counts)
			if i%2 == 1 && byMachine[s.Machine] != s.Stored || int64(len(s.Gaps)) != s.GapCount {
				t.Fatalf("%+v, but its cells hold %d", s, byMachine[s.Machine])
			}
		}
		if inReports.Stored = inCells; inReports != a.Counts || a.Stored < last.Stored || a.Missing > last.Missing {
			t.Fatalf("totals %+v after %+v; cells and reports say %+v", a.Counts, last, inReports)
		}
		last = a.Counts
	}
}
