package engine

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/replica/protocol"
	"github.com/lacuna-archive/lacuna/model"
)

// asker is the node that these tests ask.
const asker = "n00"

// request is a barrier at the asker. Its views are there once they have passed or failed.
type request struct {
	shards []int
	views  map[int]View // by shard
}

// askAll begins a barrier on all the asker's shards.
func (c *cluster) askAll() *request {
	r := &request{views: map[int]View{}}
	for _, p := range c.placements {
		if p.SeatOf(asker) >= 0 {
			r.shards = append(r.shards, p.Shard)
		}
	}
	c.engines[asker].Barrier(r.shards, func(i int, view View) { r.views[r.shards[i]] = view })
	return r
}

// peers returns those that passed the request, which must be over.
func (r *request) peers(t *testing.T) (peers []string) {
	t.Helper()
	for _, shard := range r.shards {
		view, ended := r.views[shard]
		if !ended || view.Err != nil {
			t.Fatalf("the barrier of shard %d has not passed: %v", shard, view.Err)
		}
		peers = append(peers, view.Peer)
	}
	slices.Sort(peers)
	return slices.Compact(peers)
}

func TestAnIdleNodeAsksTheFewestPeersAtOnce(t *testing.T) {
	c := newCluster(t, 6)
	c.frames = 0
	r := c.askAll()
	c.pass(trip)
	if peers := r.peers(t); len(peers) != 2 || c.frames != 4 { // every shard has a replica in their zone
		t.Errorf("%v were asked, in %d frames", peers, c.frames)
	}
}

func TestABusyNodeSendsOneRoundForAllButSingleShards(t *testing.T) {
	c := newCluster(t, 6)
	c.frames, c.busy = 0, true
	requests := []*request{c.askAll(), c.askAll(), c.askAll()}
	passed := false
	c.engines[asker].Barrier(requests[0].shards[:1], func(_ int, view View) { passed = view.Err == nil })
	if c.pass(trip); !passed || c.frames != 2 {
		t.Fatalf("one shard has passed: %v, after %d frames", passed, c.frames)
	}
	c.pass(tick)
	for _, r := range requests {
		r.peers(t)
	}
	if c.frames != 2+4 {
		t.Errorf("the round took %d frames", c.frames-2)
	}
}

func TestARequestJustAfterARoundSeesWhatThatMissed(t *testing.T) {
	c := newCluster(t, 6)
	c.busy = true
	first := c.askAll()
	c.pass(tick + trip/2) // the peers have answered, and the answers are on their way
	shard := c.placements[first.shards[0]]
	writer := shard.Seats[(shard.SeatOf(asker)+1)%protocol.Seats].Node
	facts := []model.Fact{{Period: 10, Seq: 1, Step: 10, Values: []float64{1, 2}}}
	saved := false
	c.deaf, c.instant = asker, true
	c.engines[writer].Write(shard.Shard, facts, codec.AppendFacts(nil, facts), false, func(errs []error, _ uint64) {
		saved = errors.Join(errs...) == nil
	})
	if c.pass(0); !saved || len(first.views) > 0 {
		t.Fatal("the story needs a write that is saved while the first round is under way")
	}
	c.deaf, c.instant = "", false
	second := c.askAll()
	c.pass(trip)
	if first.peers(t); len(second.views) > 0 {
		t.Fatal("a request has passed with a round that was sent before it came")
	}
	c.pass(2 * tick)
	reader, err := second.views[shard.Shard].Read([]model.SourceID{0}, model.Always)
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	if n, err := reader.Count(0, model.Always); n != 2 || err != nil {
		t.Errorf("it sees %d readings; %v", n, err)
	}
}

func TestAPeerThatStopsAnsweringCostsOneRoundATick(t *testing.T) {
	c := newCluster(t, 6)
	before := c.askAll()
	c.pass(trip)
	c.deaf = before.peers(t)[0]
	first := c.askAll()
	if c.pass(trip); len(first.views) == 0 || len(first.views) == len(first.shards) {
		t.Fatalf("%d of %d shards have passed, and just those of the other peer should", len(first.views), len(first.shards))
	}
	c.pass(2 * tick)
	first.peers(t)
	second := c.askAll()
	c.pass(trip)
	second.peers(t)
}

func TestAStopEndsARoundThatWasNotSent(t *testing.T) {
	c := newCluster(t, 6)
	c.busy = true
	before := c.askAll()
	c.engines[asker].Stop()
	after := c.askAll()
	c.pass(0)
	for _, shard := range before.shards {
		for _, r := range []*request{before, after} {
			if err := r.views[shard].Err; !errors.Is(err, protocol.ErrUnavailable) {
				t.Fatalf("shard %d: %v", shard, err)
			}
		}
	}
}

func TestFewestPeers(t *testing.T) {
	star := []protocol.Choice{{"a", "z"}, {"b", "z"}, {"z", "c"}, {}, {"d", "e"}, {"e"}, {"f", "n"}}
	if got, want := fewestPeers("m", star), []string{"z", "z", "z", "", "e", "e", "n"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
	random, names := rand.New(rand.NewPCG(1, 1)), []string{"a", "b", "c", "d", "e", "f"}
	for range 200 {
		choices := make([]protocol.Choice, random.IntN(20))
		for i := range choices {
			for j, name := range random.Perm(len(names))[:random.IntN(3)] {
				choices[i][j] = names[name]
			}
		}
		for i, peer := range fewestPeers("c", choices) {
			if peer != choices[i][0] && (peer != choices[i][1] || peer == "") {
				t.Fatalf("%q is picked of %q", peer, choices[i])
			}
		}
	}
}
