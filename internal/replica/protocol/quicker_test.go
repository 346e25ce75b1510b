package protocol

import "testing"

func TestABarrierAsksTheQuickerPeerFirst(t *testing.T) {
	s, a, _, _ := newStage(t)
	for _, quicker := range []string{"C", "B", "C"} {
		a.cfg.Quicker = func(node, _ string) bool { return node == quicker }
		a.Barrier(func(Passed, error) {})
		if len(s.letters) != 1 || s.letters[0].to != quicker {
			t.Errorf("%s is quicker, and the barrier sent %+v", quicker, s.letters)
		}
		s.run(2)
	}
}

func TestOnlyWhatBothPeersLackIsTheQuickerOnesLag(t *testing.T) {
	_, a, b, _ := newStage(t)
	a.saves(1, b)
	a.Tick()
	a.settles(2, b)
	a.Tick()
	if st := a.Status(); st.Lag != 2 || st.QuickerLag != 1 {
		t.Errorf("the slower peer lags by %d ticks, and the quicker by %d", st.Lag, st.QuickerLag)
	}
}

type atRevision struct {
	world
	revision uint64
}

func (w atRevision) Revision() uint64 { return w.revision }

func TestABarrierPassesOverAPeerThatCannotSaveTheInventory(t *testing.T) {
	s, a, _, c := newStage(t)
	a.env, c.env = atRevision{world{a}, 2}, atRevision{world{c}, 2}
	s.run(2)
	if a.Barrier(func(Passed, error) {}); len(s.letters) != 1 || s.letters[0].to != c.name {
		t.Errorf("the barrier sent %+v", s.letters)
	}
}
