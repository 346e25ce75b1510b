package protocol

import (
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
)

// A peer records the ticket in an answer. If a power cut then took that from the disk, the replica
// would be taken for one on an old disk, and count as having lost data.
func TestTicketIsNotSpokenBeforeItIsDurable(t *testing.T) {
	unsynced := map[string]func(a *actor){
		"read from the end of the log": func(a *actor) {
			st, placement := a.state, a.placement
			st.ticket.incarnation++
			a.Replica = New(a.cfg)
			if err := a.Restore([][]byte{st.append(nil)}, true); err != nil {
				t.Fatal(err)
			}
			a.Place(placement)
		},
		"taken just before the replica starts again": func(a *actor) {
			a.state.ticket.round++
			a.logState()
			a.begin()
		},
	}
	for name, take := range unsynced {
		s, a, b, _ := newStage(t)
		durable := a.state.ticket
		take(a)
		b.begin()
		a.takes(kindProbe, b)
		a.Tick()
		for _, l := range s.letters {
			if l.from == a.name && durable.less(l.ticket) {
				t.Errorf("a message carries a ticket that was %s", name)
			}
		}
	}
}

// B settles a fact, and is backed up just after it has taken a ticket. It is wiped, takes the same
// ticket again, and A withdraws the fact. The backup must not bring it back.
func TestBackupFromTheMiddleOfAStartRevivesNoLoser(t *testing.T) {
	s, a, b, c := newStage(t)
	b.settles(1, a)
	s.letters = nil
	b.begin()
	b.probes(a, c)
	backup, ticket := records(b.votes()), b.state.ticket

	b.wipe()
	a.forgetVotes() // as if withdrawn
	if s.run(20); b.mode != serving || b.state.ticket != ticket {
		t.Fatalf("B has the ticket %v, not the backup's %v", b.state.ticket, ticket)
	}
	placement := b.placement
	b.Replica = New(b.cfg)
	if err := b.Restore(backup, true); err != nil {
		t.Fatal(err)
	}
	b.Place(placement)
	if s.run(20); b.mode != serving || a.facts[1] || b.facts[1] || c.facts[1] {
		t.Error("B has not come back without the withdrawn fact")
	}
}

// A starts from B alone, withdraws, and restarts when B has lost its disk. C still knows only its
// first ticket. B would record A's last one from its answer, and then take A's disk for an old one.
func TestTicketNeverGoesDown(t *testing.T) {
	s, a, b, _ := newStage(t)
	last := ticket{0, a.state.ticket.incarnation + 1, 2}
	a.state.ticket, a.speaks = last, last
	b.wipe()
	a.begin()
	if s.run(20); a.mode != serving || b.mode != serving || a.state.ticket.less(last) {
		t.Errorf("A is in mode %d with the ticket %v, and B in mode %d", a.mode, a.state.ticket, b.mode)
	}
}

// The first vote lost to a fact that is stored by now, which takes no record of its own.
func TestRestartKeepsTheLaterOfTwoRivalVotes(t *testing.T) {
	_, a, _, _ := newStage(t)
	var log [][]byte
	for n := range uint64(2) {
		vote := batch{id: id{1, n}, pending: firstFacts(1)}
		fact := model.Fact{Source: 1, Period: 1, Seq: 1, Step: 1, Values: []float64{float64(n)}}
		log = append(log, codec.AppendFacts(vote.appendRecord(nil), []model.Fact{fact}))
	}
	restarted := New(a.cfg)
	if err := restarted.Restore(log, true); err != nil {
		t.Fatal(err)
	}
	if later := restarted.byID[id{1, 1}]; later == nil || !later.pending.any() {
		t.Error("the vote that a peer may have counted is gone")
	}
}

// records splits what votes returns.
func records(votes []byte) (all [][]byte) {
	for r := (&codec.Reader{B: votes}); len(r.B) > 0; {
		all = append(all, r.Sized())
	}
	return all
}

// An earlier disk of the new holder may have sent C any ticket that a few restarts reach.
func TestNewHolderThatHearsOnlyItsGuarantorLeaps(t *testing.T) {
	s, a, b, _ := newStage(t)
	d := s.movesFirstSeat(a, b)
	for range 5 {
		d.Tick()
		s.run(1)
		d.sync()
	}
	if d.mode != serving || d.state.ticket.incarnation < leap {
		t.Errorf("D is in mode %d, with the ticket %v", d.mode, d.state.ticket)
	}
}

// B may have begun its start, on an old disk, before the seat moved. A fence that was meant for
// its earlier life can then draw a copy.
func TestNewHolderThatWaitsTakesNoStartingPeersCopy(t *testing.T) {
	s, a, b, c := newStage(t)
	a.Close()
	d := s.movesFirstSeat(b, c)
	d.probes(b, c)
	d.sync()
	b.mode, b.start.copies, b.start.ticketed = joining, new(b.newExchange()), true
	for range 5 {
		s.run(1)
		d.sync()
	}
	if d.mode == serving {
		t.Error("D serves")
	}
}

// A settled a fact that B and C have gone on without. D hears of that before it takes over.
func TestNewHolderLeavesTheFormersVoidVotes(t *testing.T) {
	s, a, b, c := newStage(t)
	a.settles(1, b)
	b.forgetVotes() // as if withdrawn
	b.excludes(a)
	c.excludes(a)
	s.letters = nil

	d := s.movesFirstSeat(a, b, c)
	d.probes(b, c)
	a.takes(kindTakeOver, d)
	a.sync()
	d.takes(kindVotes, a)
	for job := 0; job < len(s.jobs); job++ {
		s.jobs[job]()
	}
	if d.state.tenure != inherited || d.queue.Len() > 0 {
		t.Errorf("D has the tenure %d, and %d batches", d.state.tenure, d.queue.Len())
	}
}

// The answer once went out with the seats mixed up, and named C's ticket as that of the third seat.
// C passed that on to its successor, whose peer then looked as if it were on an old disk.
func TestFenceIsNotAnsweredOnceItsSeatHasMoved(t *testing.T) {
	s, a, b, c := newStage(t)
	c.begin()
	c.probes(a, b)
	c.sync()
	b.takes(kindFence, c)
	moved := b.placement
	moved.Seats[2], moved.Former = Seat{"D", 1}, c.name
	b.Place(moved)
	s.letters = nil
	if b.sync(); len(s.letters) > 0 {
		t.Errorf("B sends %+v", s.letters[0].Message)
	}
}

func TestRestoredTicketIsNotSpokenInANewSeat(t *testing.T) {
	_, a, _, _ := newStage(t)
	old := blankState(0, 3)
	old.ticket.incarnation = 1
	a.Replica = New(a.cfg)
	if err := a.Restore([][]byte{old.append(nil)}, true); err != nil {
		t.Fatal(err)
	}
	a.Place(Placement{Seats: [Seats]Seat{{"B", 4}, {"A", 1}, {"C", 0}}})
	if a.sync(); a.speaks != (ticket{generation: 1}) {
		t.Errorf("A speaks under %v", a.speaks)
	}
}

// movesFirstSeat gives A's seat to D, which it returns, and tells some replicas so.
func (s *stage) movesFirstSeat(told ...*actor) *actor {
	d := s.addActor("D")
	for _, r := range append(told, d) {
		r.Place(Placement{Seats: [Seats]Seat{{"D", 1}, {"B", 0}, {"C", 0}}, Former: "A"})
	}
	return d
}

func TestNewHolderGivesAnEmptiedPeerACopyUnlessItMayHaveServed(t *testing.T) {
	for known, livedBefore := range map[ticket]bool{{}: false, ticket{1, 0, 0}.out(): false, {1, 1, 0}: true, ticket{1, 1, 0}.out(): true} {
		s, a, b, c := newStage(t)
		b.saves(1, c)
		s.run(1)
		b.excludes(a)
		c.excludes(a)
		a.Close()
		s.letters = nil
		d := s.movesFirstSeat(b, c)
		b.record(b.peers[1], known)
		d.probes(b, c)
		d.sync()
		b.takes(kindFence, d)
		b.sync()
		s.letters = slices.DeleteFunc(s.letters, func(l letter) bool { return l.to == c.name || l.from == c.name })
		c = s.addActor("C")
		c.cfg.Founding = false
		c.Place(d.placement)
		for range 20 {
			d.Tick()
			s.run(1)
			d.sync()
		}
		if whole := c.mode == serving && d.mode == serving && c.facts[1] && d.facts[1]; whole == livedBefore {
			t.Errorf("if B knew D as %v, C has the mode %d, and D %d", known, c.mode, d.mode)
		}
	}
}
