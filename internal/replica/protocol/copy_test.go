package protocol

import "testing"

// Rule 10. B withdraws an offer after it has recorded A's fence, and only then gives its copy.
func TestACopyRaisesTheTicketOfItsGiver(t *testing.T) {
	s, a, b, c := newStage(t)
	a.begin()
	a.probes(b, c)
	a.sync()
	for _, p := range []*actor{b, c} {
		p.mode = fencing // so it gives no copy yet
		p.takes(kindFence, a)
		p.sync()
		a.takes(kindFenced, p)
		p.mode = serving
	}
	if a.mode != joining {
		t.Fatalf("A is in mode %d", a.mode)
	}
	s.letters = nil
	a.sync()
	a.Tick()
	b.state.ticket = b.state.ticket.next()
	b.speaks = b.state.ticket
	b.takes(kindFence, a)
	b.sync()
	a.takes(kindListing, b)
	if known := a.state.known[b.state.seat]; known != b.state.ticket {
		t.Errorf("A has B's copy under the ticket %v, and still takes its offers under %v", b.state.ticket, known)
	}
}
