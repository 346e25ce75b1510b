package simulation

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/knowntest"
	"github.com/lacuna-archive/lacuna/internal/peer/trail"
	"github.com/lacuna-archive/lacuna/internal/replica/protocol"
)

// connection is one node's end of its link to another, with the marks that package peer puts on it.
type connection struct {
	trail.Trail
	track *trail.Track
	life  string // of the process at the other end
}

func (n *node) process() string { return strconv.Itoa(n.life) }

func (n *node) connectionTo(o *node) *connection {
	if n.connections[o.name] == nil {
		n.connections[o.name] = new(connection)
	}
	return n.connections[o.name]
}

// carries passes a frame's mark from one node to another, and tells whether the frame may follow.
func (w *world) carries(from, to *node) bool {
	if !w.hasTrails {
		return true
	}
	if to.engine == nil || to.dark {
		return false
	}
	near, far := from.connectionTo(to), to.connectionTo(from)
	if (near.life != to.process() || far.life != from.process()) && !w.greet(from, to) {
		return false
	}
	err := far.track.TakeMark(near.track.AppendMark(nil, time.Duration(w.now-from.lostTime)*time.Microsecond))
	if errors.Is(err, trail.ErrBroken) {
		near.life, far.life = "", ""
	}
	return !to.findsItselfPutBack(err) && err == nil
}

// greet opens a new connection, if both directions of the link work.
func (w *world) greet(a, b *node) bool {
	if w.links[[2]*node{b, a}].until > w.now {
		return false
	}
	for _, ends := range [][2]*node{{a, b}, {b, a}} {
		own, other := ends[0].connectionTo(ends[1]), ends[1].connectionTo(ends[0])
		if ends[0].findsItselfPutBack(own.Check(other.Had()[ends[0].process()])) {
			return false
		}
	}
	for _, ends := range [][2]*node{{a, b}, {b, a}} {
		c := ends[0].connectionTo(ends[1])
		if c.track != nil {
			c.track.Close()
		}
		c.life = ends[1].process()
		c.track = c.Open(c.life)
	}
	return true
}

// findsItselfPutBack ends the process if that is the error. It starts again without a proof, as after a loss of power.
func (n *node) findsItselfPutBack(err error) bool {
	if !errors.Is(err, trail.ErrPutBack) {
		return false
	}
	n.note("finds itself put back", n)
	n.dark = true
	return true
}

// putBack replaces a running node, with its memory, marker and disk, by its twin from a world that has stood still since the
// two were equal. A seed always runs the same, so that is a snapshot.
func (w *world) putBack(n *node, snapshot *world) *node {
	n.note("put back with its memory", n)
	twin := snapshot.node(n.name)
	n.kill()
	n.dark = true
	twin.world, twin.lostTime, w.nodes[n.name[0]-'A'], w.hurt = w, w.now-snapshot.now, twin, twin
	for _, e := range snapshot.events {
		if e.owner == twin {
			w.after(e.at-snapshot.now, e.do)
		}
	}
	return twin
}

// settled returns a cluster of three that has saved something.
func settled(seed uint64) *world {
	w := newWorld(seed, protocol.Seats, 1+int(seed%2), nil)
	w.hasMarkers, w.hasTrails = true, true
	w.heal()
	w.mustServe()
	w.pass(w.IntN(20))
	return w
}

// The peers of a process that is put back never send again what it once had.
func TestARunningProcessThatIsPutBackLosesAndHidesNothing(t *testing.T) {
	t.Parallel()
	for seed := range *seeds / 5 {
		if err := try(func() {
			w, snapshot := settled(seed), settled(seed)
			victim, b, c := w.shuffledHolders(0)
			for range pick(w, 1, 1, 3, 20) {
				pick(w, victim, victim, b).save(1)
			}
			w.pass(pick(w, 0, 0, 30))
			victim = w.putBack(victim, snapshot)
			if w.chance(0.5) { // it goes on sending, and far more than it has forgotten
				w.isolate(victim, 15, false)
			}
			for range 60 {
				victim.write(0, w.readings(1))
				victim.query(0, false)
				w.load()
				w.pass(1)
			}
			victim.kill()
			b.mustAnswer()
			c.mustAnswer()
			w.heal()
			w.mustServe()
			if w.seen["finds itself put back"] != 1 {
				w.failf("the process has not noticed")
			}
		}); err != nil {
			t.Errorf("seed %d, %v", seed, err)
		}
	}
}

func TestNoOtherFaultPassesForAProcessThatWasPutBack(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		w := newWorld(seed, protocol.Seats, 1, nil)
		w.hasMarkers, w.hasTrails = true, true
		if err := try(func() { w.storm(200); w.heal() }); err != nil || w.seen["finds itself put back"] > 0 {
			t.Errorf("seed %d: %d false alarms, %v", seed, w.seen["finds itself put back"], err)
		}
	}
}

// The two nodes that are left have just the bytes that they would have if the first had been paused.
func TestOpenAProcessThatIsPutBackBesideADeadPeerAnswersThePast(t *testing.T) {
	knowntest.Open(t, "answer lacks", try(func() {
		w, snapshot := settled(0), settled(0)
		a, b, c := w.nodes[0], w.nodes[1], w.nodes[2]
		w.isolate(c, never, false)
		b.save(1)
		b.kill()
		w.putBack(a, snapshot)
		clear(w.links)
		c.mustAnswer()
	}))
}
