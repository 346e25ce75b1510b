package simulation

import (
	"flag"
	"fmt"
	"io"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/fulltest"
	"github.com/lacuna-archive/lacuna/internal/replica/protocol"
)

var (
	seeds = flag.Uint64("seeds", fulltest.Seeds(300), "how many seeds to run")
	first = flag.Uint64("first", 1, "the first of them")
	only  = flag.Uint64("seed", 0, "run this seed alone, and tell its story")
)

// try returns why a run failed, if it did.
func try(run func()) (err error) {
	defer func() {
		switch r := recover().(type) {
		case nil:
		case failure:
			err = r
		default:
			err = fmt.Errorf("%v\n%s", r, debug.Stack())
		}
	}()
	run()
	return nil
}

func runSeed(seed uint64, story io.Writer) (*world, error) {
	w := newWorld(seed, 3+int(seed%3), 1+int(seed/3%2), story)
	return w, try(func() {
		w.retires, w.seesCrashes, w.hasMarkers = seed%5 == 0, seed%7 < 3, seed%11 > 2
		w.targets = seed%13 < 4
		w.setWitnessed(len(w.nodes) > protocol.Seats)
		w.storm(400)
		w.heal()
		w.pass(200) // for the last requests, frames and restarts of the storm
		w.heal()
		pick(w, w.loseOneNode, w.loseOneNodeInAMove, w.restartBesideADeadPeer)()
		w.heal()
		if seed%2 == 1 {
			pick(w, w.stopBesideAnAbsentPeer, w.returnThroughOneSurvivor)()
		}
		w.heal()
		if seed%4 == 0 {
			w.fillOneDisk()
			w.heal()
		}
		for shard := range w.sources {
			for _, n := range w.holders(shard) {
				w.insist("the last query fails", func() *error { return n.query(shard, true) })
			}
		}
	})
}

// loseOneNode shows that two replicas are enough.
func (w *world) loseOneNode() {
	pick(w, w.nodes...).cutPower()
	w.mustServe()
	w.mustDecideRivals()
}

// fillOneDisk shows that a replica which is heard, but cannot sync, holds up no rivals.
func (w *world) fillOneDisk() {
	full := pick(w, w.holders(0)...)
	full.fs.SetRoom(0)
	w.mustDecideRivals(full)
}

// loseOneNodeInAMove kills any node at about the moment when a seat changes hands.
func (w *world) loseOneNodeInAMove() {
	w.beginMove(0, pick(w, w.nodes...))
	holders := w.holders(0)
	origin := pick(w, holders...)
	w.cut(origin, pick(w, holders...), 150, false)
	for left, ticks := w.IntN(pick(w, 3, 30)), 0; left >= 0 && ticks < deadline; ticks++ {
		origin.write(0, w.readings(1))
		if w.pass(1); w.placements()[0].Learner == "" {
			left--
		}
	}
	pick(w, origin, pick(w, w.nodes...)).cutPower()
	w.mustServe()
}

// restartBesideADeadPeer loses one replica for long, and then the process or disk of another.
func (w *world) restartBesideADeadPeer() {
	if w.tuning.FenceOut > deadline {
		return
	}
	dead, a, b := w.shuffledHolders(0)
	dead.kill()
	w.mustServe()
	w.awaitExclusion(dead)
	a.backUp()
	w.mustServe()
	if a.cutPower(); w.chance(0.3) {
		b.cutPower()
	} else if w.mayHurt(a) {
		pick(w, a.wipe, a.rollBack, func() {})()
	}
	w.note("restarts beside a dead peer", a)
	a.start()
	b.start()
	w.mustServe()
}

// stopBesideAnAbsentPeer stops a node in good order just after a peer has failed. Either of them may return.
func (w *world) stopBesideAnAbsentPeer() {
	absent, a, b := w.shuffledHolders(0)
	absent.kill()
	w.pass(w.IntN(30))
	// A fast clock may have fenced the peer out already. Without a witness, its return then takes both survivors.
	needsBoth := !w.placements()[0].Witnessed && a.status(0).Excludes == absent.name
	a.mustStop()
	switch w.IntN(3) {
	case 0:
		if absent.start(); needsBoth {
			w.note("stops after a fence-out", a)
			a.start()
		}
	case 1:
		b.mustStop()
		b.start()
		fallthrough
	default:
		a.start()
	}
	w.mustServe()
}

// returnThroughOneSurvivor loses one replica for long, and another for good just before the first returns.
func (w *world) returnThroughOneSurvivor() {
	if w.tuning.FenceOut > deadline {
		return
	}
	w.setWitnessed(true)
	w.heal()
	outcast, dead, _ := w.shuffledHolders(0)
	outcast.kill()
	w.awaitExclusion(outcast)
	w.mustServe()
	dead.cutPower()
	w.pass(30)
	outcast.start()
	w.mustServe()
}

func (w *world) awaitExclusion(dead *node) {
	w.await("the dead peer is not fenced out", func() error {
		for _, n := range w.nodes {
			for _, st := range n.statuses() {
				if st.Seated && w.placements()[st.Shard].SeatOf(dead.name) >= 0 && !st.Alone {
					return failure(n.name + " is not complete without it")
				}
			}
		}
		return nil
	})
}

func TestSeeds(t *testing.T) {
	if *only != 0 {
		if _, err := runSeed(*only, t.Output()); err != nil {
			t.Fatal(err)
		}
		return
	}
	var next, failures atomic.Uint64
	var mu sync.Mutex
	var workers sync.WaitGroup
	seen := map[string]int{}
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < *seeds && failures.Load() < 10; i = next.Add(1) - 1 {
				w, err := runSeed(*first+i, nil)
				if err != nil {
					failures.Add(1)
					t.Errorf("%v\nreplay: go test ./internal/replica/simulation -run Seeds -v -seed %d", err, *first+i)
				}
				mu.Lock()
				for what, count := range w.seen {
					seen[what] += count
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	for _, what := range []string{
		"saved", "conflict", "ends lifted", "answers", "wiped", "rolled back", "disk full", "failed sync",
		"failed rename", "power lost in mid-operation", "flipped in data/log", "flipped in data/shards",
		"cut short in data/shards", "takes a seat", "restarts beside a dead peer",
		"a disk is at risk in a move", "backed up while not ready", "queries of two shards",
		"gets a pardon", "letting a fenced-out peer back in without the third replica, which is fenced out instead",
		"needs the operator after a reboot", "serving without a copy from both peers, since the disk is known to be current",
		"dropped: the peers hold rivals", "a peer has fenced this replica out; starting again",
		"dropped: the peers have gone on without this replica, and hold all that was saved",
	} {
		if t.Logf("%9d %s", seen[what], what); seen[what] == 0 && *seeds >= 300 && !t.Failed() {
			t.Errorf("no seed reached: %s", what)
		}
	}
}

func TestASeedAlwaysRunsTheSame(t *testing.T) {
	for seed := range uint64(10) {
		a, _ := runSeed(seed, nil)
		if b, _ := runSeed(seed, nil); a.trace != b.trace {
			t.Errorf("seed %d ran differently the second time", seed)
		}
	}
}
