package simulation

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/replica/engine"
	"github.com/lacuna-archive/lacuna/internal/replica/protocol"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/model"
)

const (
	period          = model.Day / 16
	sourcesPerShard = 2
)

// oracle knows what clients have sent and been told, and checks every answer against that.
type oracle struct {
	sources [][]*source // by shard
	retires bool        // the clients also try retirements, and lift them
	targets bool        // the last source of each shard is one
	askFrom int64       // earlier days may expire
}

// atom is a fact of at most one reading, in a form that can be compared.
type atom struct {
	kind             model.Kind
	epoch, seq, time int64
	value            float64
}

type source struct {
	id    model.SourceID
	taken []atom // the readings so far, before any is made into a rival

	sent      map[atom][]model.Fact // the facts of which it was part
	promised  []atom                // acknowledged or shown, in that order
	isPromise map[atom]bool
	refused   []model.Fact
	metAnEnd  []int // those of refused that are free again if the End is lifted

	attempts int64        // to retire it
	ending   model.Ending // the highest that was sent
}

// binds tells whether an atom still rules out its rivals. An End need not, once a later one is sent.
func (s *source) binds(a atom) bool { return a.kind != model.End || a.seq >= s.ending.Seq }

func (w *world) makeSources(shards int) {
	w.sources = make([][]*source, shards)
	for shard := range shards {
		for i := range sourcesPerShard {
			w.sources[shard] = append(w.sources[shard], &source{
				id: model.NewSourceID(
					1,
					uint32(shard*sourcesPerShard+i),
				),
				sent:      map[atom][]model.Fact{},
				isPromise: map[atom]bool{},
			})
		}
	}
}

func (s *source) fact(a atom) model.Fact {
	f := model.Fact{Source: s.id, Kind: a.kind, Period: period, Step: period, Epoch: a.epoch, Seq: a.seq, Time: a.time}
	if a.kind == model.Run {
		f.Values = []float64{a.value}
	}
	return f
}

func atoms(f model.Fact) (all []atom) {
	if f.Kind != model.Run {
		return []atom{{f.Kind, f.Epoch, f.Seq, f.Time, 0}}
	}
	for i, v := range f.Values {
		all = append(all, atom{model.Run, f.Epoch, f.Seq + int64(i), f.At(i), v})
	}
	return all
}

// take adds a reading, perhaps after a pause or in a new epoch.
func (w *world) take(s *source) {
	last := atom{epoch: 100 * model.Day, time: 100*model.Day - period}
	if len(s.taken) > 0 {
		last = s.taken[len(s.taken)-1]
	}
	next := atom{model.Run, last.epoch, last.seq + 1, last.time + period*pick[int64](w, 1, 1, 1, 1, 3), 0}
	if w.chance(0.03) {
		next.epoch, next.seq = next.time, 1
	}
	s.taken = append(s.taken, next)
}

// invent returns a fact about readings from the ith on. Facts of different variants conflict.
func (w *world) invent(s *source, i, variant int) model.Fact {
	first := s.taken[i]
	switch {
	case w.chance(0.1):
		return s.fact(atom{model.Mark, first.epoch, max(first.seq-1-int64(variant), 0), first.time, 0})
	case w.chance(0.002):
		return s.fact(atom{kind: model.End, time: first.time})
	}
	f := s.fact(first)
	f.Values = nil
	for _, a := range s.taken[i:min(i+1+w.IntN(3), len(s.taken))] {
		if a.epoch == first.epoch {
			f.Times, f.Values = append(f.Times, a.time), append(f.Values, float64(variant))
		}
	}
	return f
}

// produce sends new or late facts through one replica, and often rivals of them through others.
func (w *world) produce(shard int) {
	type choice struct {
		source *source
		at     int
	}
	var choices []choice
	for range 1 + w.IntN(3) {
		s := pick(w, w.sources[shard]...)
		at := len(s.taken)
		for range 1 + w.IntN(3) {
			w.take(s)
		}
		if w.chance(0.25) {
			at = max(0, at-w.IntN(pick(w, 8, 100)))
		}
		choices = append(choices, choice{s, at})
	}
	holders, rivals := w.holders(shard), pick(w, 1, 1, 1, 2, 3, 3)
	for variant, seat := range w.Perm(protocol.Seats)[:rivals] {
		var facts []model.Fact
		for _, c := range choices {
			facts = append(facts, w.invent(c.source, c.at, variant*min(w.IntN(8), 1)))
		}
		n := holders[seat]
		if w.chance(0.1) {
			n = pick(w, w.nodes...) // it may believe that it still has a seat
		}
		w.after(pick(w, 0, 0, w.IntN(tick), w.IntN(100*tick)), func() { n.write(shard, facts) })
		for w.chance(0.25) {
			w.after(w.IntN(pick(w, 3, 100)*tick), func() { pick(w, w.nodes...).write(shard, facts) })
		}
	}
}

// retire ends a source near its last reading, and lifts that end a little later. Either fact may
// be lost, be sent again, or overtake the other.
func (w *world) retire(shard int) {
	s := pick(w, w.sources[shard]...)
	w.take(s)
	s.attempts++
	end := s.fact(atom{kind: model.End, seq: 2 * s.attempts, time: s.taken[len(s.taken)-1].time + period*int64(w.IntN(4))})
	send := func(f model.Fact, within int) {
		w.after(w.IntN(within), func() { pick(w, w.holders(shard)...).write(shard, []model.Fact{f}) })
	}
	send(end, tick)
	for range 3 {
		send(pick(w, end, end.Lift(), end.Lift()), pick(w, 2, 10, 40)*tick)
	}
}

func (w *world) source(id model.SourceID) *source {
	return w.sources[id.Machine()/sourcesPerShard][id.Machine()%sourcesPerShard]
}

var errNoReply = errors.New("no reply")

// write sends facts. Its result turns nil if each of them gets a final verdict.
func (n *node) write(shard int, facts []model.Fact) *error {
	result := new(errNoReply)
	facts = n.withScrapes(facts)
	n.later(0, func() {
		for _, f := range facts {
			if s := n.source(f.Source); f.Kind == model.End && f.Ending().Supersedes(s.ending) {
				s.ending = f.Ending()
			}
			for _, a := range atoms(f) {
				sent := n.source(f.Source).sent
				sent[a] = append(sent[a], f)
			}
		}
		n.tell("%s is sent %v", n.name, facts)
		n.engine.Write(shard, facts, codec.AppendFacts(nil, facts), n.chance(0.3), func(verdicts []error, _ uint64) {
			if !n.dark {
				n.tell("%s replies %q to %v", n.name, verdicts, facts)
				*result = n.judge(facts, verdicts)
			}
		})
	})
	return result
}

func (n *node) judge(facts []model.Fact, verdicts []error) (undecided error) {
	for i, err := range verdicts {
		s := n.source(facts[i].Source)
		switch c, conflict := errors.AsType[*model.Conflict](err); {
		case err == nil:
			if facts[i].Kind == model.End && facts[i].Seq%2 == 1 {
				n.seen["ends lifted"]++
			}
			n.seen["saved"]++
			n.promise(s, "acknowledged", atoms(facts[i])...)
		case conflict:
			n.seen["conflict"]++
			if s.refused = append(s.refused, facts[i]); c.Reason == model.ReasonEnded {
				s.metAnEnd = append(s.metAnEnd, len(s.refused)-1)
			}
		case errors.Is(err, protocol.ErrUnavailable), errors.Is(err, protocol.ErrBusy), errors.Is(err, protocol.ErrDisk):
			undecided = err
		default:
			n.failf("%s gave an unknown verdict: %v", n.name, err)
		}
	}
	return undecided
}

// promise notes what a client has been told, which must not contradict anything told before.
func (n *node) promise(s *source, how string, told ...atom) {
	for _, a := range told {
		if s.isPromise[a] {
			continue
		}
		f := s.fact(a)
		for _, b := range s.promised {
			if g := s.fact(b); s.binds(a) && s.binds(b) && model.Rivals(&f, &g) {
				n.failf("%s %s %v of source %d, a rival of %v", n.name, how, a, s.id.Machine(), b)
			}
		}
		s.promised, s.isPromise[a] = append(s.promised, a), true
	}
}

// query reads a shard. Its result turns nil if it is answered. Final says that nothing is undecided.
// About every other query reads the other shard too, if there is one, and so goes through a round.
func (n *node) query(shard int, final bool) *error {
	result := new(errNoReply)
	n.later(0, func() {
		shards, reads := []int{shard}, []func(engine.View){n.reading(shard, final, result)}
		if other := (shard + 1) % len(n.sources); other != shard && n.now%2 == 1 {
			shards, reads = append(shards, other), append(reads, n.reading(other, false, new(error)))
			n.seen["queries of two shards"]++
		}
		n.engine.Barrier(shards, func(i int, view engine.View) { n.spawn(func() { reads[i](view) }) })
	})
	return result
}

// reading notes what a query that arrives now is owed, and returns the function that reads and checks it.
func (n *node) reading(shard int, final bool, result *error) func(engine.View) {
	var ids []model.SourceID
	var owed [][]atom
	for _, s := range n.sources[shard] {
		ids, owed = append(ids, s.id), append(owed, s.promised)
	}
	n.tell("%s is asked about shard %d", n.name, shard)
	return func(view engine.View) {
		reader, err := view.Read(ids, model.Span{From: n.askFrom, To: model.Forever})
		for i := 0; i < len(ids) && err == nil; i++ {
			err = n.checkAnswer(n.sources[shard][i], answer{reader, i}, owed[i], final)
		}
		if reader != nil {
			reader.Close()
		}
		n.tell("%s answers about shard %d, with %s: %v", n.name, shard, view.Peer, err)
		*result = err
	}
}

// answer is one source of a snapshot.
type answer struct {
	reader *store.Reader
	i      int
}

func (a answer) Count(s model.Span) (int64, error)       { return a.reader.Count(a.i, s) }
func (a answer) Runs(s model.Span) ([]model.Fact, error) { return a.reader.Runs(a.i, s) }

func (n *node) checkAnswer(s *source, got answer, owed []atom, final bool) error {
	runs, err := got.Runs(model.Always)
	if err != nil {
		return err
	}
	var shown []atom
	holds := map[atom]bool{}
	for _, run := range runs {
		n.checkScrapes(&run)
		for _, a := range atoms(run) {
			if s.sent[a] == nil || len(shown) > 0 && a.time <= shown[len(shown)-1].time {
				n.failf("%s showed %v of source %d, which is invented or repeated", n.name, a, s.id.Machine())
			}
			shown, holds[a] = append(shown, a), true
		}
	}
	timeline := got.reader.Timeline(got.i)
	for _, h := range timeline.Stretch(nil, n.askFrom, model.Forever) {
		if h.Epoch != model.NoEpoch {
			shown = append(shown, atom{model.Mark, h.Epoch, h.Before, h.From, 0})
		}
	}
	if e := timeline.Ending(); e.Time() >= 0 {
		shown = append(shown, atom{kind: model.End, seq: e.Seq, time: e.Time()})
	}
	for _, a := range owed {
		lacks := !holds[a]
		if f := s.fact(a); !s.binds(a) {
			lacks = f.Ending().Supersedes(timeline.Ending())
		} else if a.kind != model.Run {
			if lacks, err = timeline.Check(&f, got); errors.Is(err, store.ErrDamaged) {
				return err
			}
		}
		if lacks || err != nil {
			n.failf(
				"%s's answer lacks %v of source %d, which was acknowledged or shown before (%v)",
				n.name,
				a,
				s.id.Machine(),
				err,
			)
		}
	}
	n.promise(s, "showed", shown...)
	n.seen["answers"]++
	if final {
		n.checkWhole(s, got, shown)
	}
	return nil
}

// checkWhole checks, once all is decided, that each fact was saved or refused whole, and rightly.
func (n *node) checkWhole(s *source, got answer, shown []atom) {
	conflicts := func(f model.Fact) bool {
		_, err := got.reader.Timeline(got.i).Check(&f, got)
		return err != nil
	}
	lifted := got.reader.Timeline(got.i).Ending().Seq > 0
	for i, f := range s.refused {
		if !conflicts(f) && (!lifted || !slices.Contains(s.metAnEnd, i)) {
			n.failf("%v was refused, but conflicts with nothing that %s holds", f, n.name)
		}
	}
	for _, a := range shown {
		if a.kind == model.Run && !slices.ContainsFunc(s.sent[a], func(f model.Fact) bool { return !conflicts(f) }) {
			n.failf("%s showed %v, which came only in runs that have lost", n.name, a)
		}
	}
}

// insist repeats a request until it succeeds.
func (w *world) insist(what string, request func() *error) {
	result := request()
	w.await(what, func() error {
		err := *result
		if err != nil && !errors.Is(err, errNoReply) {
			result = request()
		}
		return err
	})
}

// mustServe has each running replica save a new reading and answer a query.
func (w *world) mustServe() {
	for shard := range w.sources {
		for _, n := range w.holders(shard) {
			if n.engine == nil {
				continue
			}
			s := pick(w, w.sources[shard]...)
			w.take(s)
			facts := []model.Fact{s.fact(s.taken[len(s.taken)-1])}
			w.insist(fmt.Sprintf("%s takes no write to shard %d", n.name, shard), func() *error { return n.write(shard, facts) })
			w.insist(
				fmt.Sprintf("%s answers no query of shard %d", n.name, shard),
				func() *error { return n.query(shard, false) },
			)
		}
	}
}

// mustDecideRivals sends rivals through each running replica at once, apart from some. Each must
// get a verdict.
func (w *world) mustDecideRivals(apart ...*node) {
	f := w.readings(1)[0]
	var results []*error
	var requests []func() *error
	for variant, n := range w.holders(0) {
		if f.Values = []float64{float64(variant)}; n.engine != nil && !slices.Contains(apart, n) {
			facts := []model.Fact{f}
			requests, results = append(requests, func() *error { return n.write(0, facts) }), append(results, n.write(0, facts))
		}
	}
	w.await("rivals are not decided", func() (undecided error) {
		for i, result := range results {
			if undecided = errors.Join(undecided, *result); *result != nil && !errors.Is(*result, errNoReply) {
				results[i] = requests[i]()
			}
		}
		return undecided
	})
}

// converged tells whether every shard has three equal replicas, and nothing is undecided.
func (w *world) converged() error {
	for _, n := range w.nodes {
		if err := n.ready(); err != nil {
			return err
		}
	}
	for shard, p := range w.placements() {
		if p.Learner != "" || p.Former != "" {
			return fmt.Errorf("shard %d is still moving: %v", shard, p)
		}
		var digests []uint64
		for _, n := range w.nodes {
			i := slices.IndexFunc(n.statuses(), func(s engine.Status) bool { return s.Shard == shard })
			if p.SeatOf(n.name) < 0 {
				if i >= 0 {
					return fmt.Errorf("%s has not deleted shard %d", n.name, shard)
				}
				continue
			}
			if st := n.status(shard); st.Open > 0 || len(st.Short) > 0 || st.FencedOut != "" || st.Alone {
				return fmt.Errorf("%s has not settled down: %+v", n.name, st)
			}
			digests = append(digests, n.engine.Stores()[i].Digest())
		}
		if len(slices.Compact(digests)) > 1 {
			return fmt.Errorf("the replicas of shard %d differ", shard)
		}
	}
	return nil
}
