package protocol

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
)

// stage is three replicas whose every sync and delivery a script chooses. Each fact is about a
// source of its own, so there are no rivals but End facts.
type stage struct {
	t       *testing.T
	actors  map[string]*actor
	letters []letter
	jobs    []func()
}

type letter struct {
	from, to string
	*Message
}

type actor struct {
	*Replica
	stage  *stage
	name   string
	facts  map[model.SourceID]bool
	logEnd uint64
	ended  bool // its store holds an End of every source
}

func (a *actor) Continuing([]model.Fact, func(int)) {}

func (a *actor) Check(f *model.Fact) (bool, error) {
	if a.ended {
		return false, &model.Conflict{Reason: model.ReasonEnded}
	}
	return !a.facts[f.Source], nil
}

func (a *actor) Apply(facts []model.Fact) {
	for _, f := range facts {
		a.facts[f.Source] = true
	}
}

// world is an actor's Env.
type world struct{ a *actor }

func (w world) Send(node string, m *Message) {
	w.a.stage.letters = append(w.a.stage.letters, letter{w.a.name, node, ReadMessage(&codec.Reader{B: m.Append(nil)})})
}

func (w world) Pull(node string, _ uint64, done func(error)) {
	for source := range w.a.stage.actors[node].facts {
		w.a.facts[source] = true
	}
	w.Flush(done)
}

func (w world) Log([]byte, []byte, bool) uint64 { w.a.logEnd++; return w.a.logEnd }
func (w world) Flush(done func(error)) {
	w.a.stage.jobs = append(w.a.stage.jobs, func() { done(nil) })
}
func (w world) Salvage(done func([]int64, error))        { w.Flush(func(err error) { done(nil, err) }) }
func (world) Pardons(int, func([Seats]Pardon, error))    {}
func (world) Pardon(Placement, int, Pardon, func(error)) {}
func (world) DiskError() error                           { return nil }
func (world) SyncHangs() bool                            { return false }
func (world) Revision() uint64                           { return 0 }
func (world) Living(uint64)                              {}
func (world) Serving()                                   {}
func (world) Proved(bool)                                {}
func (world) Dropped(*model.Fact, string)                {}

func newStage(t *testing.T) (s *stage, a, b, c *actor) {
	s = &stage{t: t, actors: map[string]*actor{}}
	for _, name := range []string{"A", "B", "C"} {
		s.addActor(name).Place(Placement{Seats: [Seats]Seat{{Node: "A"}, {Node: "B"}, {Node: "C"}}})
	}
	s.run(5)
	return s, s.actors["A"], s.actors["B"], s.actors["C"]
}

func (s *stage) addActor(name string) *actor {
	a := &actor{stage: s, name: name, facts: map[model.SourceID]bool{}}
	a.Replica = New(Config{
		Node:     name,
		Founding: true,
		Store:    a,
		Env:      world{a},
		Random:   rand.Uint64,
		Logger:   slog.New(slog.DiscardHandler),
		Timing:   Timing{Resend: 1, Status: 1, Silence: 50, Patience: 50, FenceOut: 1000},
		Limits: Limits{
			OpenBytes:      1 << 20,
			QueueBytes:     1 << 20,
			QueueBatches:   100,
			Recent:         1,
			Barriers:       10,
			BarriersAtOnce: 10,
		},
	})
	s.actors[name] = a
	return a
}

// deliver hands over the messages that are under way, and does the jobs that wait.
func (s *stage) deliver() {
	letters, jobs := s.letters, s.jobs
	s.letters, s.jobs = nil, nil
	for _, l := range letters {
		s.actors[l.to].Receive(l.from, l.Message)
	}
	for _, job := range jobs {
		job()
	}
}

// run lets ticks pass, with every message delivered and every log synced.
func (s *stage) run(ticks int) {
	for range ticks {
		for _, name := range []string{"A", "B", "C"} {
			s.actors[name].Tick()
		}
		for len(s.letters)+len(s.jobs) > 0 {
			s.deliver()
			for _, name := range []string{"A", "B", "C"} {
				s.actors[name].sync()
			}
		}
	}
}

func (a *actor) sync() { a.Synced(a.logEnd) }

// takes delivers the oldest message of a kind from a peer.
func (a *actor) takes(k kind, from *actor) {
	s := a.stage
	s.t.Helper()
	i := slices.IndexFunc(s.letters, func(l letter) bool { return l.from == from.name && l.to == a.name && l.kind == k })
	if i < 0 {
		s.t.Fatalf("%s has sent %s no message of kind %d", from.name, a.name, k)
	}
	m := s.letters[i].Message
	s.letters = slices.Delete(s.letters, i, i+1)
	a.Receive(from.name, m)
}

// offers has a fact written, synced and offered.
func (a *actor) offers(source model.SourceID) {
	facts := []model.Fact{{Source: source, Period: 1, Seq: 1, Step: 1, Values: []float64{1}}}
	a.Write(facts, codec.AppendFacts(nil, facts), false, func([]error, uint64) {})
	a.sync()
}

// settles has a replica settle a fact that a peer is given, which has yet to hear of that.
func (a *actor) settles(source model.SourceID, from *actor) {
	from.offers(source)
	a.takes(kindOffer, from)
	a.sync()
}

// probes has a starting replica get its peers' first answers.
func (a *actor) probes(peers ...*actor) {
	for _, p := range peers {
		p.takes(kindProbe, a)
		a.takes(kindProbed, p)
	}
}

// saves has a fact confirmed with one peer's vote.
func (a *actor) saves(source model.SourceID, with *actor) {
	with.settles(source, a)
	a.takes(kindHave, with)
	if a.sync(); !a.facts[source] {
		a.stage.t.Fatal("the fact was not confirmed")
	}
}

// asks begins a barrier, which must pass by the end of the test, and only with the fact in the store.
func (a *actor) asks(source model.SourceID) {
	t, passed := a.stage.t, false
	a.Barrier(func(_ Passed, err error) {
		if passed = true; err != nil || !a.facts[source] {
			t.Errorf("the barrier ended without an acknowledged fact: %v", err)
		}
	})
	t.Cleanup(func() {
		if a.stage.run(5); !passed {
			t.Error("the barrier never passed")
		}
	})
}

func TestNothingIsSaidOfAFactBeforeItIsSynced(t *testing.T) {
	s, a, b, _ := newStage(t)
	silent := func() {
		t.Helper()
		if slices.ContainsFunc(s.letters, func(l letter) bool { return l.facts.any() }) {
			t.Fatal("a message names a fact that is not durable")
		}
	}
	facts := []model.Fact{{Period: 1, Seq: 1, Step: 1, Values: []float64{1}}}
	a.Write(facts, codec.AppendFacts(nil, facts), false, func([]error, uint64) {})
	a.Tick()
	silent()
	a.sync()
	s.letters = slices.DeleteFunc(s.letters, func(l letter) bool { return l.to != b.name })
	b.takes(kindOffer, a)
	b.Tick()
	silent()
}

func TestHaveThatOvertakesABarrierHidesNothing(t *testing.T) {
	_, a, b, c := newStage(t)
	a.saves(1, c)
	b.asks(1)
	b.takes(kindOffer, a)
	b.sync()
	a.takes(kindHave, b)
	a.takes(kindBarrier, b) // A lists nothing, since B has the fact
	b.takes(kindListing, a) // but B has seen no HAVE, so it has not confirmed it
}

func TestGoneDoesNotExcuseAFactThatIsSettledHere(t *testing.T) {
	_, a, b, c := newStage(t)
	a.saves(1, c)
	b.cfg.Limits.QueueBatches = 0 // so B forgets at once what A lists
	b.asks(1)
	a.takes(kindBarrier, b)
	b.takes(kindListing, a)
	b.takes(kindOffer, a)
	b.sync()
	a.takes(kindHave, b)
	a.takes(kindWant, b) // too late: both peers have the batch, so A has forgotten it
	b.takes(kindGone, a)
}

func TestABarrierAsksTheSecondPeerAtTheNextTickAndFirstThereafter(t *testing.T) {
	s, a, b, c := newStage(t)
	expect := func(want *actor) {
		t.Helper()
		s.letters = slices.DeleteFunc(s.letters, func(l letter) bool { return l.kind != kindBarrier })
		if len(s.letters) != 1 || s.letters[0].to != want.name {
			t.Fatalf("%d barriers are sent, and only %s should have one", len(s.letters), want.name)
		}
	}
	passedBy := ""
	b.Barrier(func(p Passed, _ error) { passedBy = p.Peer })
	expect(a)
	s.letters = nil
	b.Tick()
	expect(c)
	c.takes(kindBarrier, b)
	if b.takes(kindListing, c); passedBy != c.name {
		t.Fatalf("the barrier was passed by %q", passedBy)
	}
	b.Barrier(func(Passed, error) {})
	expect(c)
}

func TestQueriesShareABarrierThatBeginsAfterThemAll(t *testing.T) {
	s, a, b, c := newStage(t)
	const barriersAtOnce = 4
	b.cfg.Limits.BarriersAtOnce = barriersAtOnce
	a.saves(1, c)
	for range barriersAtOnce + 1 {
		b.asks(1)
	}
	for range barriersAtOnce {
		a.takes(kindBarrier, b)
	}
	a.saves(2, c)
	for range 4 {
		b.asks(2)
	}
	if slices.ContainsFunc(s.letters, func(l letter) bool { return l.kind == kindBarrier && l.to == a.name }) {
		t.Fatal("every query that waits sends a barrier of its own")
	}
	b.takes(kindOffer, a)
	b.sync()
	for range barriersAtOnce {
		b.takes(kindListing, a) // these know only of the first fact
	}
}

func TestEveryAnswerToAWantHasTheBytes(t *testing.T) {
	s, a, b, c := newStage(t)
	facts := []model.Fact{
		{Source: 1, Period: 1, Seq: 1, Step: 1, Values: []float64{1}},
		{Source: 2, Period: 1, Seq: 1, Step: 1, Values: []float64{1}},
	}
	a.Write(facts, codec.AppendFacts(nil, facts), false, func([]error, uint64) {})
	a.sync()
	s.letters[1].facts.clear(1) // C is offered only the first fact
	c.takes(kindOffer, a)
	c.sync()
	a.takes(kindHave, c)
	a.sync()
	s.letters = nil
	a.Tick()
	b.takes(kindOffer, a)
	s.letters = slices.DeleteFunc(s.letters, func(l letter) bool { return l.kind != kindWant })
	a.takes(kindWant, b)
	for _, l := range s.letters {
		if l.kind != kindGone && !l.Heavy() {
			t.Errorf("a message of kind %d could be met with another WANT", l.kind)
		}
	}
}

func TestStartTakesNoCopyFromAPeerThatIsFencedOutUnawares(t *testing.T) {
	s, a, b, c := newStage(t)
	b.settles(1, a)
	s.letters = nil
	c.begin()
	c.probes(a, b)
	c.sync()
	a.record(a.peers[0], a.state.known[1].out()) // only A knows that B is out
	a.mode = fencing                             // and it gives no copy
	for _, p := range []*actor{a, b} {
		p.takes(kindFence, c)
		p.sync()
	}
	c.takes(kindFenced, a)
	if c.takes(kindListing, b); c.queue.Len() > 0 {
		t.Error("C has taken what B settled")
	}
}

func TestConsentToAFenceOutOutlivesATrustedRestart(t *testing.T) {
	_, a, _, _ := newStage(t)
	a.suspect(1)
	restarted := New(a.cfg)
	if err := restarted.Restore([][]byte{a.state.append(nil)}, true); err != nil {
		t.Fatal(err)
	}
	restarted.Place(a.placement)
	if restarted.serve(); !restarted.suspects(restarted.peers[0]) {
		t.Error("the replica is free to consent about its other peer too")
	}
}

// A peer that has seen the End lifted may count the vote, so A must not give it to a rival.
func TestAnEndTakesNoVoteAway(t *testing.T) {
	_, a, b, c := newStage(t)
	mustKeep := func(s *Replica, when string) {
		t.Helper()
		for b := range s.batches() {
			if b.pending.any() {
				return
			}
		}
		t.Fatalf("the vote is gone once the End is %s", when)
	}
	a.offers(1)
	end := []model.Fact{{Source: 1, Kind: model.End, Period: 1, Seq: 2, Step: 1}}
	b.Write(end, codec.AppendFacts(nil, end), false, func([]error, uint64) {})
	b.sync()
	c.takes(kindOffer, b)
	c.sync()
	a.takes(kindOffer, b)
	a.takes(kindHave, c)
	mustKeep(a.Replica, "settled")

	votes, err := readVotes(a.votes())
	if err != nil {
		t.Fatal(err)
	}
	restarted := New(a.cfg)
	restarted.adoptBatches(votes.batches)
	mustKeep(restarted, "read from the log")

	a.ended = true
	a.recheckPending()
	mustKeep(a.Replica, "stored")
}

func TestManyBarriersAskForABatchOnce(t *testing.T) {
	s, a, b, c := newStage(t)
	a.saves(1, c)
	for range 5 {
		b.asks(1)
		a.takes(kindBarrier, b)
		b.takes(kindListing, a)
	}
	wants := slices.DeleteFunc(slices.Clone(s.letters), func(l letter) bool { return l.kind != kindWant })
	if len(wants) != 1 {
		t.Errorf("the bytes were asked for %d times", len(wants))
	}
}

func TestOneSyncThatConfirmsMoreThanIsRememberedPassesABarrier(t *testing.T) {
	s, a, b, c := newStage(t)
	for source := range model.SourceID(3) {
		a.saves(source, c)
	}
	passed := false
	b.Barrier(func(Passed, error) { passed = true })
	a.takes(kindBarrier, b)
	b.takes(kindListing, a)
	for range 3 {
		b.takes(kindOffer, a)
		b.takes(kindHave, c)
	}
	if b.sync(); !passed {
		t.Error("the barrier has lost track of what it waited for")
	}
	s.run(1)
}

func TestReplicasThatEachHoldAHugeFactTakeEachOthers(t *testing.T) {
	s, a, b, c := newStage(t)
	for i, r := range []*actor{a, b, c} {
		r.cfg.Limits.OpenBytes = 10
		r.offers(model.SourceID(i))
	}
	if s.run(3); len(a.facts)+len(b.facts)+len(c.facts) != 9 {
		t.Errorf("they have saved %v, %v and %v", a.facts, b.facts, c.facts)
	}
}
