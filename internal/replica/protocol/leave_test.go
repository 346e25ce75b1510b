package protocol

import (
	"testing"

	"github.com/lacuna-archive/lacuna/model"
)

// resigns has a replica resign its word about the third seat, and tell the other survivor.
func (a *actor) resigns(to *actor) {
	a.resign(a.peers[(to.state.seat-a.state.seat+Seats-1)%Seats])
	a.sync()
	to.takes(kindStatus, a)
}

// A's next life gives its word again, and B could then be a sponsor behind its back.
func TestResignationEndsWithTheNextTicket(t *testing.T) {
	s, a, b, c := newStage(t)
	a.excludes(c)
	b.excludes(c)
	s.letters = nil
	a.resigns(b)
	fromA := b.peers[1]
	if fromA.resigned != b.state.known[2] || b.state.excluded != 2 {
		t.Fatal("B has not taken the resignation")
	}
	s.letters = nil
	a.begin()
	a.probes(b)
	a.sync()
	if b.takes(kindFence, a); fromA.resigned.isOut() {
		t.Error("B keeps the resignation of an earlier life")
	}
}

// The void that comes with C's renewal once made A's exclusion look firm, so that it outlived --trust-disk.
func TestLaterLifeOfAnOutcastEndsItsExclusion(t *testing.T) {
	s, a, b, c := newStage(t)
	a.excludes(c)
	b.excludes(c)
	a.begin()
	s.letters = nil
	c.state.ticket.incarnation += 2 // it has returned through B
	c.speaks, c.state.since[2] = c.state.ticket, c.state.ticket
	c.sendStatus()
	if a.takes(kindStatus, c); a.state.excluded >= 0 {
		t.Error("A still says that it holds everything")
	}
}

// runWithSlowDisk lets ticks pass, in which one replica's syncs take long and cover only what was logged when they began.
func (s *stage) runWithSlowDisk(slow *actor, syncTakes, ticks int, each func()) {
	covered := slow.logEnd
	for tick := 1; tick <= ticks; tick++ {
		each()
		if tick%syncTakes == 0 {
			slow.Synced(covered)
			covered = slow.logEnd
		}
		s.deliver()
		for _, name := range []string{"A", "B", "C"} {
			if a := s.actors[name]; a != slow {
				a.sync()
			}
			s.actors[name].Tick()
		}
	}
}

func TestAStopExcludesAHungDiskButNoSlowOne(t *testing.T) {
	for syncTakes, hangs := range map[int]bool{35: false, 70: false, 90: false, 1000: true} { // Silence is 50
		for _, busy := range []bool{false, true} {
			s, a, b, c := newStage(t)
			var source model.SourceID
			stopped := false
			b.PrepareToStop()
			s.runWithSlowDisk(c, syncTakes, 500, func() {
				if source++; busy && source%5 == 0 {
					a.offers(source)
				}
				stopped = stopped || b.MayStop()
			})
			if excluded := a.state.excluded >= 0; !stopped || excluded != hangs {
				t.Errorf("with syncs of %d ticks, busy %v: B may stop: %v; C is excluded: %v", syncTakes, busy, stopped, excluded)
			}
		}
	}
}
