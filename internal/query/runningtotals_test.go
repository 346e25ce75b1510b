package query

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/fulltest"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

var totalsSeeds = flag.Uint64("totals-seeds", fulltest.Seeds(6), "random histories in which answers from running totals are compared with those from readings")

// twoWays is a cluster with running totals, and one without them that has the same stores and inventory.
type twoWays struct {
	*testCluster
	plain *testCluster
	rng   *rand.Rand
	// waiting has the facts that are yet to come, mostly in the order of their times.
	waiting []model.Fact
}

func newTwoWays(t *testing.T, seed uint64) *twoWays {
	w := &twoWays{testCluster: newCluster(t, 3), plain: newCluster(t, 3), rng: rand.New(rand.NewPCG(seed, 77))}
	w.plain.stores = w.stores
	for i, n := range w.nodes {
		n.totals.Config = totalsFor(t, 0)
		w.plain.nodes[i].totals.Memory = 0
	}
	return w
}

// compare asks a question both ways. Each use of the totals is audited too.
func (w *twoWays) compare(r Request) {
	w.t.Helper()
	w.plain.mu.Lock()
	w.plain.revisions = w.revisions
	w.plain.mu.Unlock()
	for _, n := range w.plain.nodes {
		n.revision.Store(w.latest().Revision)
	}
	got, err := w.nodes[0].Answer(w.t.Context(), r)
	want, refusal := w.plain.nodes[0].Answer(w.t.Context(), r)
	if err != nil || refusal != nil {
		if !wire.HasCode(err, wire.CodeExpired) || !wire.HasCode(refusal, wire.CodeExpired) {
			w.t.Fatalf("%+v: with totals %v, and without them %v", r, err, refusal)
		}
		return
	}
	if d := difference(got, want); d != "" {
		w.t.Fatalf("%+v: %s", r, d)
	}
}

// deliver applies some of the facts that wait.
func (w *twoWays) deliver(n int) {
	n = min(n, len(w.waiting))
	for _, f := range w.waiting[:n] {
		m := w.latest().MachineByID(f.Source.Machine())
		if m != nil && f.Time >= w.latest().Horizon {
			w.stores[m.Shard].Apply([]model.Fact{f})
		}
	}
	w.waiting = w.waiting[n:]
}

// try makes a declaration, unless it is refused.
func (w *twoWays) try(machines ...wire.Machine) {
	draft := w.latest().Draft(0)
	if draft.Declare(&wire.Declaration{Backdate: true, Machines: machines}) == nil && !draft.Empty() {
		w.change(w.latest().With(draft.Change()))
	}
}

// disturb does one of the things that may make running totals untrue.
func (w *twoWays) disturb() {
	rng := w.rng
	m, at := pick(rng, w.latest().SelectMachines(nil)...), start+model.Day+rng.Int64N(steadyLength-model.Day)
	s, _ := m.Source(1)
	if holes := w.holesOf(s); len(holes) > 0 && rng.IntN(2) == 0 { // an end or a start in a hole changes what all of it hides
		h := pick(rng, holes...)
		at = h.From + rng.Int64N(min(h.To, start+steadyLength+model.Day)-h.From)
	}
	switch rng.IntN(12) {
	case 0, 1:
		w.try(wire.Machine{Name: m.Name, End: &at})
	case 2, 3:
		w.try(wire.Machine{Name: m.Name, Term: len(w.latest().Terms(m.Name)) + 1, Since: &at, Labels: map[string]string{"gpu": "l4"}})
	case 4, 5, 6:
		void := wire.Correction{ID: fmt.Sprintf("%016x", rng.Uint64()), Kind: wire.Voided, Machine: m.Name, Metric: "load", Reason: "a test", From: at - model.Hour, To: at}
		w.try(wire.Correcting([]wire.Correction{void}).Machines...)
	case 7:
		w.try(wire.Machine{Name: m.Name, Retracted: map[string][]wire.Span{"load": {{From: at, To: at + model.Hour}}}})
	case 8:
		w.try(wire.Machine{Name: m.Name, Streams: map[string]wire.Stream{"load": {Max: new(wire.Float(s.Max + 100))}}})
	case 9:
		w.try(held(fmt.Sprint("new", rng.Uint64()), m.Site, s.Period, s.Hold/s.Period, 0, 9))
	default: // a late reading breaks a limit, or needs another scale
		at := slices.IndexFunc(w.waiting, func(f model.Fact) bool { return f.Source == s.ID && f.Len() > 0 })
		if at >= 0 {
			w.waiting[at].Values[0] = pick(rng, 1e6, -1e6, 7.125, 1e300, 1.0/3)
			w.waiting[0], w.waiting[at] = w.waiting[at], w.waiting[0]
			w.deliver(1)
		}
	}
}

// flushUnsealed leaves the totals as they are. Sealing would drop them.
func (w *twoWays) flushUnsealed() {
	for _, s := range w.stores {
		must(w.t, s.Flush())
	}
}

func (w *twoWays) holesOf(s catalog.Source) []model.Hole {
	span := model.Span{From: start + model.Day, To: start + steadyLength}
	r, err := w.stores[s.Machine.Shard].Read([]model.SourceID{s.ID}, span)
	must(w.t, err)
	defer r.Close()
	return r.Timeline(0).Holes(nil, model.Span{From: s.Start, To: s.End}, span)
}

func (w *twoWays) stats() (derived, patched int64) {
	for _, n := range w.nodes {
		_, days, patches := n.totals.Stats()
		derived, patched = derived+days, patched+patches
	}
	return derived, patched
}

func TestRunningTotalsFollowEveryChange(t *testing.T) {
	const rounds = 40
	for seed := range *totalsSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newTwoWays(t, seed)
			rng := w.rng
			facts, hidden := w.steadyFederation(rng, [...]pace{{2 * minute, 1, 1}, {minute, 9, 6}, {5 * minute, 3, 1}}[seed%3])
			w.waiting = append(facts, hidden...)
			slices.SortStableFunc(w.waiting, func(a, b model.Fact) int { return cmp.Compare(a.Time, b.Time) })
			for range len(w.waiting) / 6 {
				i, j := rng.IntN(len(w.waiting)), rng.IntN(len(w.waiting))
				w.waiting[i], w.waiting[j] = w.waiting[j], w.waiting[i]
			}
			all := len(w.waiting)
			w.deliver(all / 2)
			for round := range rounds {
				w.deliver(pick(rng, 1, 10, all/rounds))
				for range rng.IntN(4) {
					w.disturb()
				}
				if rng.IntN(5) == 0 {
					pick(rng, w.flushUnsealed, w.flushUnsealed, w.flush)()
				}
				if round == 3*rounds/4 {
					w.change(w.latest().With(w.latest().Expire(start + model.Day)))
					for _, s := range w.stores {
						must(t, cmp.Or(s.Flush(), s.Expire(start+model.Day, nil)))
					}
				}
				whole, r := levelHours(steadyLength/model.Hour, pick(rng, "avg", "max")), steadyRequest(rng)
				whole.From, whole.By = max(whole.From, w.latest().Horizon+model.Hour)+rng.Int64N(2)*rng.Int64N(model.Hour), []string{"site"}
				r.Across, r.By = "sum", pick(rng, nil, []string{"site"}, []string{"gpu"})
				w.compare(whole)
				w.compare(r)
			}
			if derived, patched := w.stats(); derived == 0 || patched == 0 {
				t.Errorf("%d days were derived and %d patched", derived, patched)
			}
		})
	}
}

// newSteadySlice has a slice whose machines have all their readings of some days, but for those of one hour.
func newSteadySlice(t *testing.T, machines, days int64) *twoWays {
	w := newTwoWays(t, 1)
	for _, n := range w.nodes { // so it does not matter which replica is asked
		n.scanner = w.nodes[0].scanner
	}
	for i := range machines {
		name := fmt.Sprint("m", i)
		w.declare(held(name, "ayr", minute, 1, 0, 9))
		w.save(w.run(name, 1, 600, 3), w.run(name, 661, days*1440, 4))
	}
	w.flush()
	w.compare(levelHours(days*24, "avg"))
	return w
}

func TestAChangeToOneSourceCostsOnlyItsDays(t *testing.T) {
	const days = 6
	at := start + (days-1)*model.Day + model.Hour
	for name, test := range map[string]struct {
		change           func(w *twoWays)
		derived, patched int64
	}{
		"none":           {func(*twoWays) {}, 0, 0},
		"a late reading": {func(w *twoWays) { w.save(w.run("m1", 630, 630, 5)) }, 0, 1},
		"a flush":        {func(w *twoWays) { w.save(w.run("m1", 630, 630, 5)); w.flushUnsealed() }, 0, 1},
		"an end":         {func(w *twoWays) { w.declare(wire.Machine{Name: "m1", End: &at}) }, 1, 0},
		"a term": {func(w *twoWays) {
			w.declare(wire.Machine{Name: "m1", Term: 2, Since: &at, Labels: map[string]string{"os": "new"}})
		}, 1, 0},
		"a new machine": {func(w *twoWays) {
			m := held("new", "ayr", minute, 1, 0, 9)
			m.Start = &at
			w.declare(m)
		}, 1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			w := newSteadySlice(t, 8, days)
			derived, patched := w.stats()
			test.change(w)
			w.compare(levelHours(days*24, "avg"))
			if d, p := w.stats(); d-derived != test.derived || p-patched != test.patched {
				t.Errorf("%d days were derived and %d patched, want %d and %d", d-derived, p-patched, test.derived, test.patched)
			}
		})
	}
}
