package protocol

import "testing"

// yielding has B give A the longest head start, as a stall in a withdrawal does, and hold a vote that both peers refuse.
func yielding(t *testing.T) (s *stage, b *actor, withdraws func() bool) {
	s, _, b, _ = newStage(t)
	b.cfg.Timing.Patience = 1000
	b.letLowerSeatGoFirst(b.cfg.Timing.Patience)
	b.offers(1)
	for batch := range b.batches() {
		batch.refused[0], batch.refused[2] = batch.pending, batch.pending
	}
	before := b.state.ticket
	return s, b, func() bool { return b.state.ticket != before }
}

// hearsOnly lets time pass in which a replica gets nothing but some peers' statuses.
func (s *stage) hearsOnly(a *actor, peers ...string) {
	for range 2 * a.cfg.Timing.Silence {
		a.Tick()
		s.letters = nil
		for _, name := range peers {
			s.actors[name].sendStatus()
			a.takes(kindStatus, s.actors[name])
		}
	}
}

func TestAHeadStartEndsWithTheLowerSeat(t *testing.T) {
	s, b, withdraws := yielding(t)
	s.hearsOnly(b, "A", "C")
	if withdraws() {
		t.Fatal("B does not let A go first")
	}
	s.hearsOnly(b, "C")
	if !withdraws() {
		t.Error("B waits for A, which is dead")
	}
}

func TestAHeadStartHoldsUpNoFactThatAnEndHasDefeated(t *testing.T) {
	s, b, withdraws := yielding(t)
	b.ended = true
	s.hearsOnly(b, "A", "C")
	if !withdraws() {
		t.Error("B waits for A, which has nothing to withdraw")
	}
}
