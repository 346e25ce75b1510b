package steady

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

const (
	hour = 60 * minute
	year = 365 * day
)

// world is three nodes that hear each other every second.
type world struct {
	now   Micros // the true time
	nodes [3]node
}

type node struct {
	*Clock
	began, wrongBy Micros
	down           bool
}

func newWorld() *world {
	w := &world{now: 57 * year}
	for i := range w.nodes {
		w.nodes[i] = node{Clock: New(State{}), began: w.now}
	}
	w.pass(second)
	return w
}

func (w *world) state(i int) State { return w.nodes[i].State(w.now - w.nodes[i].began) }

// pass lets time go by, in steps that grow with it.
func (w *world) pass(d Micros) {
	for end, step := w.now+d, max(second, d/1000); w.now < end; {
		w.now += step
		w.exchange()
	}
}

// exchange has each node hear its peers, and take a step.
func (w *world) exchange() {
	for i := range w.nodes {
		n := &w.nodes[i]
		uptime, wall := w.now-n.began, w.now+n.wrongBy
		for j, peer := range w.nodes {
			if j != i && !peer.down {
				r := Report{Wall: w.now + peer.wrongBy, State: w.state(j), Bound: peer.BoundBy(fmt.Sprint(i))}
				n.Hear(fmt.Sprint(j), r, uptime, uptime, wall)
			}
		}
		if !n.down {
			n.Step(Evidence{Uptime: uptime, Wall: wall, Alive: func(string) bool { return false }})
		}
	}
}

func (w *world) setClocks(wrongBy ...Micros) {
	for i, by := range wrongBy {
		w.nodes[i].wrongBy = by
	}
}

func (w *world) restart(off Micros, nodes ...int) {
	saved := [3]State{w.state(0), w.state(1), w.state(2)}
	w.now += off
	for _, i := range nodes {
		w.nodes[i].Clock, w.nodes[i].began = New(saved[i]), w.now
	}
}

// expect checks how far every running node's steady time, and its time for expiry, are from the truth.
func (w *world) expect(t *testing.T, when string, steady, expiry Micros) {
	t.Helper()
	for i, n := range w.nodes {
		if s := w.state(i); !n.down && (s.Time-w.now != steady || s.Time-s.Lag-w.now != expiry) {
			t.Fatalf("%s, node %d is off by %d s, and for expiry by %d s; want %d and %d",
				when, i, (s.Time-w.now)/second, (s.Time-s.Lag-w.now)/second, steady/second, expiry/second)
		}
	}
}

func TestABriefJumpChangesNothing(t *testing.T) {
	for _, jump := range []Micros{6 * minute, day, year, 7000 * year, -hour, -57 * year} {
		for wrong := 1; wrong <= 3; wrong++ {
			w := newWorld()
			w.setClocks([]Micros{jump, jump, jump}[:wrong]...)
			w.pass(9 * minute)
			w.expect(t, "during the jump", 0, 0)
			if doubted := w.nodes[2].Jump() != 0; doubted != (wrong > 1) {
				t.Errorf("with %d wrong clocks, the jump is %d", wrong, w.nodes[2].Jump())
			}
			if sure := w.nodes[0].Sure(); sure != (wrong < 3) {
				t.Errorf("with %d wrong clocks, sure is %v", wrong, sure)
			}
			w.setClocks(0, 0, 0)
			w.pass(second)
			w.expect(t, "after it", 0, 0)
		}
	}
}

func TestOneWrongClockNeverCounts(t *testing.T) {
	for _, jump := range []Micros{year, 4 * minute, -4 * minute, -15 * minute} {
		w := newWorld()
		w.setClocks(jump)
		w.nodes[2].down = true
		w.pass(30 * day)
		w.expect(t, "beside one right clock", 0, 0)
	}
}

func TestAJumpThatLastsCountsForWritesAndDeletesNothing(t *testing.T) {
	w := newWorld()
	w.setClocks(year, year)
	w.pass(6 * day)
	w.expect(t, "while one clock is right", 0, 0)
	w.setClocks(year, year, year)
	w.pass(9 * minute)
	w.expect(t, "just after the last has jumped", 0, 0)
	w.pass(6 * day)
	w.expect(t, "after six days", year, 0)
	w.setClocks(0, 0, 0)
	w.pass(second)
	w.expect(t, "once the clocks are right again", 0, 0)
	w.setClocks(year, year, year)
	w.pass(8 * day)
	w.expect(t, "after eight days", year, 0)
}

// The archive keeps a day more than its retention, so only a smaller error deletes nothing that it should have.
func TestClocksThatAreADayAheadNeverCountForExpiryUnconfirmed(t *testing.T) {
	for _, jump := range []Micros{day, 3 * day, year} {
		w := newWorld()
		w.setClocks(jump, jump, jump)
		for range 10 {
			w.pass(40 * day)
			w.expect(t, "however long the jump lasts", jump, 0)
			w.restart(0, 0, 1, 2)
		}
		w.pass(second)
		w.nodes[0].Confirm(second, w.now+jump, 3)
		w.pass(second)
		w.expect(t, "once it is confirmed", jump, jump)
	}
	w := newWorld()
	w.setClocks(23*hour, 23*hour, 23*hour)
	w.pass(2 * day)
	w.expect(t, "after a smaller jump has lasted", 23*hour, 23*hour)
}

func TestSmallerJumpsDoNotAddUpToADayForExpiry(t *testing.T) {
	w := newWorld()
	wrong := Micros(0)
	jump := func(by Micros) {
		wrong += by
		w.setClocks(wrong, wrong, wrong)
		w.pass(2 * day)
	}
	for i := range 6 {
		jump(10 * hour)
		w.restart(0, i%3)
		w.pass(minute)
	}
	w.expect(t, "after six jumps", wrong, 20*hour)
	w.nodes[0].Confirm(w.now-w.nodes[0].began, w.now+wrong, 3)
	w.pass(second)
	w.nodes[0].down = true
	jump(10 * hour)
	w.expect(t, "after a confirmation and another jump", wrong, wrong)
	for range 3 {
		jump(-10 * hour)
		jump(10 * hour)
	}
	w.expect(t, "after jumps that cancel", wrong, wrong)
}

func TestAClusterThatWasOffComesBack(t *testing.T) {
	const off = 21 * day
	w := newWorld()
	w.restart(off, 0, 1, 2)
	w.pass(30 * second)
	w.expect(t, "at first", -off, -off)
	w.pass(10 * second)
	w.expect(t, "soon", 0, -off)
	w.restart(0, 0, 1, 2)
	w.pass(6 * day)
	w.expect(t, "after another start", 0, -off)
	w.pass(2 * day)
	w.expect(t, "after a week, since that looks just like wrong clocks", 0, -off)
}

func TestClocksThatAreAheadAtABootHaveTimeToBeSet(t *testing.T) {
	w := newWorld()
	w.setClocks(day, day, day)
	w.restart(0, 0, 1, 2)
	w.pass(25 * second)
	w.expect(t, "before they are set", 0, 0)
	w.setClocks(0, 0, 0)
	w.pass(10 * minute)
	w.expect(t, "afterwards", 0, 0)
}

func TestARestartDoesNotMakeAJumpCredible(t *testing.T) {
	w := newWorld()
	w.setClocks(day, day, day)
	for i := range w.nodes {
		w.restart(0, i)
		w.pass(minute)
	}
	w.nodes[0].Clock = New(State{}) // an empty disk
	w.pass(minute)
	w.expect(t, "after restarts in turn", 0, 0)
	w.setClocks(year, year, year)
	w.restart(0, 0, 1, 2)
	w.pass(9 * minute)
	w.expect(t, "after a start of all", 0, 0)
}

func TestAConfirmationSpreads(t *testing.T) {
	w := newWorld()
	w.restart(year, 0, 1, 2)
	w.pass(second)
	if _, _, ok := w.nodes[0].Confirm(second, w.now-hour, 3); ok {
		t.Fatal("a time that the clocks do not show was confirmed")
	}
	if _, _, ok := w.nodes[0].Confirm(second, w.now, 3); !ok {
		t.Fatal("the right time was refused")
	}
	w.pass(second)
	w.expect(t, "after the confirmation", 0, 0)
}

func TestWithoutARecordExpiryGoesOnFromTheHorizon(t *testing.T) {
	c := New(State{})
	c.Hear("peer", Report{Wall: 58 * year}, 0, 0, 58*year)
	c.Step(Evidence{Wall: 58 * year, Expired: 57 * year})
	if got, want := c.State(0), (State{Basis: Checked, Time: 58 * year, Lag: year}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestEvenASmallStepDeletesNothingUntilItHasLasted(t *testing.T) {
	w := newWorld()
	w.pass(hour)
	w.setClocks(3*minute, 3*minute, 3*minute)
	w.pass(9 * minute)
	w.expect(t, "after nine minutes", 3*minute, 0)
	w.pass(2 * minute)
	w.expect(t, "after eleven", 3*minute, 3*minute)
}

// On a busy node a probe can take any time, and a thread can be put aside between reading the uptime and the clock.
func TestDelaysAreNoJump(t *testing.T) {
	const began = 57 * year
	for _, peers := range []int{1, 2, 5} {
		rng, uptime := rand.New(rand.NewPCG(1, 1)), Micros(0)
		// delay lets up to so much time pass, and returns the uptime.
		delay := func(most Micros) Micros {
			uptime += Micros(rng.Int64N(int64(most))) >> rng.IntN(20)
			return uptime
		}
		c := New(State{Basis: Recorded, Time: began})
		for range 20_000 {
			sent := uptime
			r := Report{Wall: began + delay(hour), State: State{Basis: Checked, Time: began + delay(minute)}}
			c.Hear(fmt.Sprint(rng.IntN(peers)), r, sent, delay(hour), began+delay(minute))
			c.Step(Evidence{Uptime: uptime, Wall: began + delay(minute), Alive: func(string) bool { return true }})
			if off := c.State(uptime).Time - began - uptime; c.Jump() != 0 || abs(off) > minute {
				t.Fatalf("with %d peers, the jump is %d µs, and the time is off by %d µs", peers, c.Jump(), off)
			}
		}
	}
}

func TestAStepBackRepeatsTimeWhateverCameBefore(t *testing.T) {
	const ahead = 3 * minute
	outage := func(off Micros) func(*world) {
		return func(w *world) {
			w.setClocks(ahead, ahead, ahead)
			w.pass(hour)
			w.restart(off, 0, 1, 2)
			w.pass(minute)
		}
	}
	step := func(ago Micros) func(*world) {
		return func(w *world) {
			w.setClocks(ahead, ahead, ahead)
			w.pass(ago)
		}
	}
	afterAWeekend := func(then func(*world)) func(*world) {
		return func(w *world) {
			w.restart(2*day, 0, 1, 2)
			w.pass(hour)
			then(w)
		}
	}
	for name, before := range map[string]func(*world){
		"a short outage":                outage(4 * minute),
		"an outage of hours":            outage(5 * hour),
		"an outage of days":             outage(2 * day),
		"a recent step":                 step(9 * minute),
		"an old step":                   step(11 * minute),
		"a recent step after a weekend": afterAWeekend(step(9 * minute)),
		"an old step after a weekend":   afterAWeekend(step(11 * minute)),
	} {
		w := newWorld()
		before(w)
		w.setClocks(0, 0, 0)
		w.pass(second)
		for i, n := range w.nodes {
			if wait := n.Repeating(w.now - n.began); wait < ahead-second || wait > ahead {
				t.Errorf("after %s, node %d repeats %d s", name, i, wait/second)
			}
		}
	}
}

func TestAJumpBackUndoesAJumpButNoOutage(t *testing.T) {
	w := newWorld()
	w.restart(hour, 0, 1, 2)
	w.pass(minute)
	w.setClocks(-hour, -hour)
	w.pass(9 * minute)
	w.expect(t, "after the outage", 0, -hour)

	w = newWorld()
	w.restart(2*day, 0, 1, 2)
	w.pass(hour)
	w.setClocks(hour, hour, hour)
	w.pass(11 * minute)
	w.expect(t, "once the jump is believed", hour, -2*day)
	w.setClocks(0, 0, 0)
	w.pass(second)
	w.expect(t, "once it is undone", 0, -2*day)
}

func TestAJumpBackThatIsBelievedRepeatsTime(t *testing.T) {
	for name, believe := range map[string]func(*world){
		"at a start":     func(w *world) { w.restart(second, 0, 1, 2); w.pass(minute) },
		"for its length": func(w *world) { w.pass(11 * minute) },
	} {
		w := newWorld()
		w.setClocks(-hour, -hour, -hour)
		believe(w)
		w.expect(t, name, -hour, -hour)
		for i, n := range w.nodes {
			if wait := n.Repeating(w.now - n.began); wait < hour-2*minute {
				t.Errorf("believed %s, node %d repeats %d s", name, i, wait/second)
			}
		}
	}
}

func TestAJumpBackThatUndoesMoreThanAStepRepeatsItAll(t *testing.T) {
	w := newWorld()
	w.setClocks(2*minute, 2*minute, 2*minute)
	w.pass(minute)
	w.setClocks(-4*minute, -4*minute, -4*minute)
	w.pass(second)
	w.expect(t, "after the jump", -4*minute, -4*minute)
	for i, n := range w.nodes {
		if wait := n.Repeating(w.now - n.began); wait < 6*minute-2*second || wait > 6*minute {
			t.Errorf("node %d repeats %d s", i, wait/second)
		}
	}
}
