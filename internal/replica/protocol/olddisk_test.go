package protocol

import "testing"

// A lost its disk, and started from B alone. C was away, and had recorded two starts of the lost disk.
func TestAStartThatCameToNothingOutdatesNoDisk(t *testing.T) {
	s, a, b, c := newStage(t)
	lost := ticket{0, a.state.ticket.incarnation + 2, 0}
	c.state.known[a.state.seat] = lost
	a.begin()
	a.probes(b, c)
	if a.state.rebuilding() {
		t.Error("A takes its sound disk for an old one")
	}
	if s.run(20); a.mode != serving || !lost.less(a.state.ticket) {
		t.Errorf("A is in mode %d, with the ticket %v", a.mode, a.state.ticket)
	}
}

func TestALifeThatServedOutdatesAnEarlierDisk(t *testing.T) {
	s, a, b, c := newStage(t)
	backup, placement := records(a.votes()), a.placement
	a.begin()
	s.run(20)
	a.Replica = New(a.cfg)
	if err := a.Restore(backup, true); err != nil {
		t.Fatal(err)
	}
	a.Place(placement)
	a.sync()
	a.Tick()
	if a.probes(b, c); !a.state.rebuilding() {
		t.Error("A takes an old disk for a sound one")
	}
}

// Were the disk taken for sound, a peer that has been wiped meanwhile would rebuild from it.
func TestAWithdrawalOutdatesAnEarlierDiskOfTheSameLife(t *testing.T) {
	_, a, b, c := newStage(t)
	c.state.known[a.state.seat] = a.state.ticket.next()
	a.begin()
	if a.probes(b, c); !a.state.rebuilding() {
		t.Error("A takes an old disk for a sound one")
	}
}
