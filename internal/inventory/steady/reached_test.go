package steady

import (
	"math/rand/v2"
	"testing"
)

func (w *world) waits(i int) Micros { return w.nodes[i].Repeating(w.now - w.nodes[i].began) }

func TestNothingBeginsBeforeATimeThatAnyNodeHasShown(t *testing.T) {
	sizes := []Micros{3 * second, 40 * second, 2 * minute, 4 * minute, 6 * minute, hour, 2 * day}
	for seed := range uint64(300) {
		rng, w := rand.New(rand.NewPCG(seed, 0)), newWorld()
		size := func() Micros { return sizes[rng.IntN(len(sizes))] }
		var shown, wrong Micros
		pass := func(d Micros) {
			for range d / second {
				for i := range w.nodes {
					shown = max(shown, w.state(i).Time)
				}
				w.pass(second)
				w.exchange()
				for i, n := range w.nodes {
					if early := shown - w.state(i).Time - w.waits(i); n.Sure() && early > second {
						t.Fatalf("seed %d: node %d lets a machine begin %d s before a time that was shown", seed, i, early/second)
					}
				}
			}
		}
		for range 20 {
			i := rng.IntN(3)
			switch rng.IntN(8) {
			case 0, 1:
				wrong += size() * Micros(1-2*rng.IntN(2))
				w.setClocks(wrong, wrong, wrong)
			case 2:
				wrong = 0
				w.setClocks(0, 0, 0)
			case 3:
				w.nodes[i].wrongBy += size() * Micros(1-2*rng.IntN(2))
			case 4:
				w.restart(size(), 0, 1, 2)
			case 5:
				w.restart(0, i)
			case 6:
				w.nodes[i].Clock, w.nodes[i].began = New(State{}), w.now
				pass(second)
			case 7:
				w.setClocks(wrong, wrong, wrong)
				pass(2 * second)
				if _, _, ok := w.nodes[i].Confirm(w.now-w.nodes[i].began, w.now+wrong, 3); !ok {
					t.Fatalf("seed %d: the clocks could not be confirmed", seed)
				}
				w.pass(2 * second)
				if shown = 0; w.waits(0)+w.waits(1)+w.waits(2) > 0 {
					t.Fatalf("seed %d: a wait outlasts a confirmation", seed)
				}
			}
			pass([]Micros{0, 2 * second, 8 * second, minute, 11 * minute}[rng.IntN(5)])
		}
	}
}

func TestTheNodeThatStoppedLastTellsHowFarTheTimeHadCome(t *testing.T) {
	w := newWorld()
	early := [2]State{w.state(0), w.state(1)}
	w.pass(3 * minute)
	w.restart(0, 0, 1, 2)
	w.nodes[0].Clock, w.nodes[1].Clock = New(early[0]), New(early[1])
	w.setClocks(-2*minute, -2*minute, -2*minute)
	w.pass(2 * second)
	for i := range w.nodes {
		if wait := w.waits(i); wait < 2*minute-2*second || wait > 2*minute {
			t.Errorf("node %d waits %d s", i, wait/second)
		}
	}
}

func TestANodeThatMissedAConfirmationLearnsOfIt(t *testing.T) {
	w := newWorld()
	w.setClocks(-4*minute, -4*minute, -4*minute)
	w.pass(2 * second)
	w.nodes[2].down = true
	w.nodes[0].Confirm(w.now-w.nodes[0].began, w.now-4*minute, 3)
	w.pass(5 * second)
	w.nodes[2].down = false
	w.pass(2 * second)
	for i := range w.nodes {
		if wait := w.waits(i); wait > 0 {
			t.Errorf("node %d waits %d s", i, wait/second)
		}
	}
}

func TestClocksThatAreSetRightSoonAfterABootCauseNoWait(t *testing.T) {
	for _, ahead := range []Micros{400 * second, hour, day} {
		w := newWorld()
		w.setClocks(ahead, ahead, ahead)
		w.restart(0, 0, 1, 2)
		w.pass(14 * second)
		w.setClocks(0, 0, 0)
		w.pass(2 * second)
		for i, n := range w.nodes {
			if !n.Sure() || w.waits(i) > 0 {
				t.Errorf("after %d s ahead, node %d is sure: %v, and waits %d s", ahead/second, i, n.Sure(), w.waits(i)/second)
			}
		}
	}
}

// crash restarts a node on a record that it has just made.
func (w *world) crash(i int, lease Micros) {
	saved := w.state(i)
	saved.Leased = saved.Time + lease
	w.nodes[i].Clock, w.nodes[i].began = New(saved), w.now
}

func TestALeaseDoesNotBindThoseWhoOutlivedTheCrash(t *testing.T) {
	w := newWorld()
	for range 10 {
		w.crash(1, 3*second)
		w.crash(2, 3*second)
		if w.pass(second); w.waits(0) > 0 || w.waits(1) != 2*second {
			t.Fatalf("the node that ran waits %d µs, and one that crashed %d", w.waits(0), w.waits(1))
		}
	}
}

func TestALeaseBindsThoseWhoWereDownAtTheCrash(t *testing.T) {
	w := newWorld()
	w.restart(0, 0, 1)
	w.nodes[2].down = true
	w.pass(5 * second)
	w.crash(2, 3*second)
	w.nodes[2].down = false
	if w.pass(second); w.waits(0) != 2*second || w.waits(1) != 2*second {
		t.Errorf("they wait %d and %d µs", w.waits(0), w.waits(1))
	}
}

func TestALeaseBindsThoseWhoseTimeWasBehind(t *testing.T) {
	w := newWorld()
	w.pass(2 * second)
	ahead := w.now + minute
	w.nodes[2].Clock, w.nodes[2].began = New(State{Basis: Checked, Time: ahead, Leased: ahead + 3*second}), w.now
	if w.pass(second); w.waits(0) != minute+2*second {
		t.Errorf("it waits %d µs", w.waits(0))
	}
}

func TestALeaseBindsItsOwnNodeOnlyIfNobodyOutlivedTheCrash(t *testing.T) {
	w := newWorld()
	w.pass(2 * second)
	for i := range 9 {
		w.crash(i%3, 33*second)
		w.pass(2 * second)
		if wait := w.waits(0) + w.waits(1) + w.waits(2); wait > 0 {
			t.Fatalf("after crash %d, they wait %d µs", i, wait)
		}
	}
	// All crash, and their clocks are then behind. Two have met again before the one with the long lease starts.
	w.crash(0, 0)
	w.crash(1, 0)
	w.crash(2, 33*second)
	w.setClocks(-second, -second, -second)
	w.nodes[2].down = true
	w.pass(5 * second)
	w.nodes[2].down = false
	w.pass(5 * second)
	for i := range w.nodes {
		if w.waits(i) != 24*second {
			t.Errorf("node %d waits %d µs", i, w.waits(i))
		}
	}
}
