package simulation

import (
	"flag"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/fulltest"
)

var walks = flag.Uint64("walks", fulltest.Seeds(4), "how many walks to run, from the seed -first on")

// runWalk has the replicas take turns at being absent, so that they keep excluding and sponsoring each other.
// A storm's faults come at random times, and few fall between two steps of that. A walk's strike just as some
// replica's standing changes.
func runWalk(seed uint64, story io.Writer) error {
	w := newWorld(seed, 4, 1, story)
	return try(func() {
		w.tuning.FenceOut, w.seatsStay, w.seesCrashes, w.hasMarkers = 40, true, seed%7 < 3, seed%11 > 2
		w.setWitnessed(seed%3 > 0)
		w.heal()
		w.beginMove(0, w.nodes[3])
		w.awaitCopy(w.nodes[3])
		for _, n := range w.nodes {
			n.backUp()
		}
		chosen := slices.DeleteFunc(slices.Clone(steps), func(func(*node)) bool { return w.chance(0.6) })
		for range 12 {
			w.takeTurnAtBeingAbsent()
			for range 1 + w.IntN(5) {
				if len(chosen) > 0 && w.chance(0.3) {
					pick(w, chosen...)(pick(w, w.nodes...))
				}
				w.passUntilAChange(pick(w, 10, 100, 100))
				w.produce(0)
				for _, n := range w.nodes {
					n.query(0, false)
				}
				w.pass(pick(w, 0, 3))
			}
		}
		w.pass(stopPatience) // for the stops that are under way
		w.seatsStay = false
		w.heal()
		w.mustServe()
	})
}

// takeTurnAtBeingAbsent brings every node back, and at the same moment takes another away. A third may lose data.
func (w *world) takeTurnAtBeingAbsent() {
	absent, other, _ := w.shuffledHolders(0)
	if w.chance(0.3) {
		absent.stop(func() {})
		_ = w.within(stopPatience, absent.isDown)
	}
	clear(w.links)
	w.isolate(absent, never, false)
	if w.chance(0.3) && w.mayHurt(other) {
		pick(w, other.wipe, other.rollBack, other.rollBack)()
	}
	for _, n := range w.nodes {
		if n.fs.SetRoom(-1); w.chance(0.3) {
			n.backUp()
		}
		if n != absent {
			n.start()
		}
	}
}

func (n *node) isDown() error {
	if n.engine != nil {
		return failure(n.name + " is running")
	}
	return nil
}

// passUntilAChange ends early, and at once, if a replica begins or ceases to serve or to exclude a peer.
func (w *world) passUntilAChange(ticks int) {
	type standing struct {
		serving, alone bool
		fencedOut      string
	}
	standings := func() (all [4]standing) {
		for i, n := range w.nodes {
			st := n.status(0)
			all[i] = standing{st.Serving, st.Alone, st.FencedOut}
		}
		return all
	}
	for before, end := standings(), w.now+ticks*tick; w.now < end && standings() == before; {
		w.passTo(w.now + tick/4)
	}
}

// steps are the faults of a walk.
var steps = []func(n *node){
	(*node).cutPower,
	(*node).resume,
	(*node).backUp,
	func(n *node) { n.restart(false) },
	func(n *node) { n.stop(func() {}) },
	func(n *node) { n.fs.SetRoom(0) },
	func(n *node) { n.cut(n, pick(n.world, n.nodes...), never, false) },
	func(n *node) { n.cut(n, pick(n.world, n.nodes...), pick(n.world, 30, 100), true) },
	func(n *node) { n.reconnect(n) },
	func(n *node) { n.uninformedUntil = pick(n.world, 0, never) },
	func(n *node) { n.setWitnessed(n.chance(0.5)) },
	// Any seat may change hands, since the inventory may act on a survey from before the exclusion.
	func(n *node) {
		if p := n.placements()[0]; p.Learner != "" && n.hurt == nil {
			n.swap(p, n.IntN(len(p.Seats)))
		}
	},
}

func TestWalks(t *testing.T) {
	if *only != 0 {
		if err := runWalk(*only, t.Output()); err != nil {
			t.Fatal(err)
		}
		return
	}
	var workers sync.WaitGroup
	count := uint64(runtime.GOMAXPROCS(0))
	for worker := range count {
		workers.Go(func() {
			for seed := *first + worker; seed < *first+*walks; seed += count {
				if err := runWalk(seed, nil); err != nil {
					t.Error(fmt.Errorf("%w\nreplay: go test ./internal/replica/simulation -run Walks -v -seed %d",
						err, seed))
				}
			}
		})
	}
	workers.Wait()
}
