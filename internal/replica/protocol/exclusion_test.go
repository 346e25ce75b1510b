package protocol

import (
	"slices"
	"testing"
)

// wipe replaces a replica with one on an empty disk, and loses every message that is under way.
func (a *actor) wipe() {
	cfg, placement := a.cfg, a.placement
	cfg.Founding = false
	clear(a.facts)
	a.stage.letters, a.Replica = nil, New(cfg)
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

// excludes has a replica void a peer's votes, as it does once both survivors have copied.
func (a *actor) excludes(dead *actor) {
	a.fencesOut(dead)
	seat := dead.state.seat
	a.state.excluded, a.state.since[seat] = seat, a.state.known[seat]
}

func TestVoidVotesAreDroppedOnceAndIgnoredUntilThen(t *testing.T) {
	s, a, b, c := newStage(t)
	c.settles(1, a)
	a.forgetVotes() // as if withdrawn
	a.excludes(c)
	b.excludes(c)

	// Even under a ticket above the fence, nothing that C has settled counts.
	at := slices.IndexFunc(s.letters, func(l letter) bool { return l.kind == kindHave && l.to == b.name })
	have := *s.letters[at].Message
	have.ticket.incarnation += 2
	if b.Receive(c.name, &have); b.queue.Len() > 0 {
		t.Error("B has taken a void vote")
	}
	s.letters = nil
	if s.run(20); c.mode != serving || c.queue.Len() > 0 || a.facts[1] || b.facts[1] {
		t.Error("C has not come back without the withdrawn fact")
	}
	if c.state.since[2] != c.state.ticket {
		t.Error("C's new votes could be voided by a late word of the old fence-out")
	}
}

func TestRebuiltReplicaLearnsWhoseVotesAreVoid(t *testing.T) {
	s, a, b, c := newStage(t)
	a.excludes(c)
	b.excludes(c)
	s.run(20)
	want := b.state.since[2]
	a.wipe() // nobody is excluded now, so A can only learn it from the answers to its fence
	if s.run(20); a.state.since[2].less(want) {
		t.Errorf("A voids the votes before %v, not %v", a.state.since[2], want)
	}
}

func TestWithdrawalWithoutTheThirdNeedsBothToExcludeIt(t *testing.T) {
	_, a, b, c := newStage(t)
	a.excludes(c)
	e := a.newExchange()
	fromB := func(f flags) bool {
		e.answers[1] = &answer{Message: &Message{mode: serving, life: b.life, flags: f, third: a.state.known[2]}}
		return a.endsWithdrawal(&e, a.peers[0])
	}
	if fromB(flagCopied) || !fromB(flagCopied|flagAlone) {
		t.Error("B's copy should count only if B's disk excludes C too")
	}
}

// B may still exclude C, and would tell a restarted A that it holds everything.
func TestOperatorCannotVouchForAnOutcastThatOnlyOnePeerHasLetIn(t *testing.T) {
	s, a, b, c := newStage(t)
	a.excludes(c)
	b.excludes(c)
	c.begin()
	c.probes(a, b)
	c.sync()
	b.Close()
	s.letters, c.trusted = nil, true
	c.begin()
	a.state.known[2] = c.state.ticket
	if s.run(200); c.mode == serving {
		t.Error("C serves")
	}
}

// A wiped peer can record the fence of an outcast before it hears that the outcast's votes are void.
func TestRecordedFencesAloneRenewNoVotes(t *testing.T) {
	_, a, b, c := newStage(t)
	c.begin()
	c.probes(a, b)
	c.sync()
	for _, p := range []*actor{a, b} {
		p.mode = fencing // so it gives no copy
		p.takes(kindFence, c)
		p.sync()
		c.takes(kindFenced, p)
	}
	if c.mode != joining || c.hasRenewed() {
		t.Errorf("C is in mode %d, and has renewed its votes: %v", c.mode, c.hasRenewed())
	}
}

// With two wipes in a row, C once counted a fence that B had forgotten, and then took a copy from
// B's lost disk, although A and B had gone on without it.
func TestStartCountsNoFenceThatALostDiskRecorded(t *testing.T) {
	s, a, b, c := newStage(t)
	probe := func(asker *actor, peers ...*actor) {
		asker.probes(peers...)
		asker.sync()
	}
	c.begin()
	probe(c, a, b)
	b.takes(kindFence, c)
	b.sync()
	c.takes(kindListing, b)
	fenceAtA := s.letters[slices.IndexFunc(s.letters, func(l letter) bool { return l.kind == kindFence })]

	b.state.ticket.incarnation++ // B has been wiped, and has rebuilt from A alone
	b.speaks = b.state.ticket
	a.wipe()
	probe(a, b, c)
	s.letters = append(s.letters, fenceAtA)
	a.takes(kindFence, c)
	a.sync()
	if c.takes(kindFenced, a); c.mode != fencing {
		t.Error("C believes that both peers have recorded its fence")
	}
}

// A drops such a consent without asking, and may then consent about B.
func TestConsentAboutAnEarlierLifeFencesNobodyOut(t *testing.T) {
	s, a, b, c := newStage(t)
	for _, r := range []*actor{a, b} {
		r.suspect(2)
		r.sync()
	}
	s.letters = nil
	a.sendStatus()
	later := ticket{0, c.state.ticket.incarnation + 2, 0}
	b.state.known[2], b.peers[0].heard = later, -100
	if b.takes(kindStatus, a); b.state.known[2] != later {
		t.Errorf("B has recorded %v", b.state.known[2])
	}
}
