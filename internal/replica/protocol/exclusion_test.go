package protocol

import (
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/codec"
)

// wipe replaces a replica with one on an empty disk, and loses every message that is under way.
func (a *actor) wipe() {
	cfg, placement := a.cfg, a.placement
	cfg.Founding = false
	clear(a.facts)
	a.stage.letters, a.Shard = nil, New(cfg)
	a.Place(placement)
}

// fencesOut has a replica record a ticket above the peer's own.
func (a *actor) fencesOut(dead *actor) {
	p := a.peers[slices.IndexFunc(a.peers[:], func(p *peer) bool { return p.Node == dead.name })]
	a.record(p, a.state.known[p.seat].out())
}

// C once forgot its unconfirmed facts on hearing that it was fenced out, although they were on no
// other disk than A's.
func TestFenceOutAndOneLostDiskLoseNothing(t *testing.T) {
	s, a, b, c := newStage(t)
	a.saves(1, c)
	a.fencesOut(c)
	b.fencesOut(c)
	a.wipe()
	s.run(20)
	for _, r := range []*actor{a, b, c} {
		if r.mode != serving || !r.facts[1] {
			t.Errorf("%s is in mode %d, and has the acknowledged fact: %v", r.name, r.mode, r.facts[1])
		}
	}
}

func TestOneSurvivorsCopyVoidsNoVotes(t *testing.T) {
	s, a, b, c := newStage(t)
	a.fencesOut(c)
	b.fencesOut(c)
	copies := func(asker, giver *actor) {
		for asker.sync(); !slices.ContainsFunc(s.letters, func(l letter) bool { return l.kind == kindFence }); asker.sync() {
			asker.Tick()
		}
		giver.takes(kindFence, asker)
		giver.sync()
		asker.takes(kindListing, giver)
		asker.Tick()
		for _, job := range s.jobs {
			job()
		}
		s.letters, s.jobs = nil, nil
	}
	if copies(a, b); a.state.excluded >= 0 || !a.suspicion.copied.isOut() {
		t.Fatal("A should have copied, and wait for B to do so")
	}
	if copies(b, a); b.state.excluded != 2 || !b.state.since[2].isOut() {
		t.Fatal("both have copied, and B does not exclude C")
	}
}

func TestWithdrawalNeedsACopyThatKnowsOfAStartingThird(t *testing.T) {
	_, a, b, c := newStage(t)
	e := a.newExchange()
	fromB := func(third ticket) bool {
		e.answers[1] = &answer{Message: &Message{mode: serving, life: b.life, third: third}}
		return a.endsWithdrawal(&e, a.peers[0])
	}
	restarted := ticket{0, c.state.ticket.incarnation + 1, 0}
	e.answers[2] = &answer{Message: &Message{mode: joining, ticket: restarted}}
	if fromB(c.state.ticket) || !fromB(restarted) {
		t.Error("B's copy should count only if B had stopped listening to C's earlier life")
	}
}

func TestShortStateRecordVoidsTheVotesOfAPeerThatIsFencedOut(t *testing.T) {
	own, out := ticket{0, 3, 1}, ticket{0, 2, 0}.out()
	record := appendTickets(appendNumbers(nil, 0, 3, 0), own, ticket{}, ticket{0, 5, 0}, out)
	r := &codec.Reader{B: record}
	if st := readState(r); r.Err() != nil || st.since != [Seats]ticket{own, {}, out} || st.excluded != 2 {
		t.Errorf("got %+v, %v", st, r.Err())
	}
}
