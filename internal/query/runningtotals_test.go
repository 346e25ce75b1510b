package query

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/fulltest"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query/totals"
	"github.com/lacuna-archive/lacuna/internal/view"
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
	return newTwoWaysOn(t, seed, memfs.New(), "/data")
}

func newTwoWaysOn(t *testing.T, seed uint64, disk vfs.FS, dir string) *twoWays {
	w := &twoWays{testCluster: newClusterOn(t, 3, disk, dir), plain: newCluster(t, 3), rng: rand.New(rand.NewPCG(seed, 77))}
	w.plain.stores = w.stores
	for i, n := range w.nodes {
		n.Now = func() time.Time { return time.UnixMilli(start + 7*model.Day) }
		n.totals.Config = totalsFor(t, 0)
		w.plain.nodes[i].totals.Memory = 0
	}
	return w
}

// serveAlone leaves the first node the only one that can scan, so that no hedge asks for the same totals twice.
func (c *testCluster) serveAlone() {
	for _, n := range c.nodes[1:] {
		n.setFault(func(context.Context, int) error { return errors.New("it does not serve") })
	}
}

// plainNode returns a node without totals that has the latest inventory.
func (w *twoWays) plainNode() *testNode {
	w.plain.mu.Lock()
	defer w.plain.mu.Unlock()
	w.plain.revisions = w.revisions
	for _, n := range w.plain.nodes {
		n.revision.Store(w.latest().Revision)
	}
	return w.plain.nodes[0]
}

func (w *twoWays) withoutTotals(r Request) *wire.Answer {
	a, err := w.plainNode().Answer(w.t.Context(), r)
	must(w.t, err)
	return a
}

// compare asks a question both ways. Each use of the totals is audited too.
func (w *twoWays) compare(r Request) {
	w.t.Helper()
	got, err := w.nodes[0].Answer(w.t.Context(), r)
	want, refusal := w.plainNode().Answer(w.t.Context(), r)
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

// settle stores the running totals.
func (w *twoWays) settle() { w.nodes[0].SettleTotals(w.t.Context()) }

// restart leaves the nodes only the totals that are stored.
func (w *twoWays) restart() {
	for _, n := range w.nodes {
		n.totals.Forget()
	}
}

func (w *twoWays) loaded() (loaded int64) {
	for _, n := range w.nodes {
		loaded += n.totals.Loaded()
	}
	return loaded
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
				if rng.IntN(3) == 0 {
					w.settle()
				}
				if rng.IntN(3) == 0 {
					w.restart()
				}
				whole, r := levelHours(steadyLength/model.Hour, pick(rng, "avg", "max")), steadyRequest(rng)
				whole.From, whole.By = max(whole.From, w.latest().Horizon+model.Hour)+rng.Int64N(2)*rng.Int64N(model.Hour), []string{"site"}
				r.Across, r.By = "sum", pick(rng, nil, []string{"site"}, []string{"gpu"})
				w.compare(whole)
				w.compare(r)
			}
			if derived, patched := w.stats(); derived == 0 || patched == 0 || w.loaded() == 0 {
				t.Errorf("%d days were derived, %d patched and %d loaded", derived, patched, w.loaded())
			}
		})
	}
}

// newSteadySlice has a slice whose machines have all their readings of some days, but for those of one hour.
func newSteadySlice(t *testing.T, machines, days int64) *twoWays {
	w := newTwoWays(t, 1)
	w.serveAlone()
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

// newHoledSlice has eight machines with some hold in minutes, and totals of all six days. From the second day to the fifth,
// m1 has one gap. Its readings end in the sixth.
func newHoledSlice(t *testing.T, hold int64) *twoWays {
	return newHoledSliceOn(t, hold, memfs.New(), "/data")
}

func newHoledSliceOn(t *testing.T, hold int64, disk vfs.FS, dir string) *twoWays {
	w := newTwoWaysOn(t, 1, disk, dir)
	w.serveAlone()
	for i := range 8 {
		name := fmt.Sprint("m", i)
		w.declare(held(name, "ayr", minute, hold, 0, 9))
		if i != 1 {
			w.save(w.run(name, 1, 6*1440, 3))
		}
	}
	w.save(w.run("m1", 1, 2000, 4), w.run("m1", 6000, 8000, 5))
	w.flushUnsealed()
	return w
}

func TestRunningTotalsNoticeWhatReachesOtherDays(t *testing.T) {
	inGap, seam := start+3*model.Day+model.Hour, start+8010*minute
	void := wire.Correction{ID: "00000000000000a1", Kind: wire.Voided, Machine: "m1", Reason: "a test", From: 0, To: start + 2*model.Day}
	for name, steps := range map[string][]func(w *twoWays){
		"an end in a gap":  {func(w *twoWays) { w.declare(wire.Machine{Name: "m1", End: &inGap}) }},
		"a start in a gap": {func(w *twoWays) { w.declare(wire.Correcting([]wire.Correction{void}).Machines...) }},
		"retractions": {
			func(w *twoWays) { w.retract("m2", inGap, inGap+model.Hour) },
			func(w *twoWays) { w.retract("m2", start, start+model.Hour) },
		},
		"the term before is found to have been off": {
			func(w *twoWays) { w.declare(wire.Machine{Name: "m1", Term: 2, Since: &seam}) },
			func(w *twoWays) {
				id, _ := w.latest().Terms("m1")[1].Source(1)
				w.save(model.Fact{Source: id.ID, Kind: model.Mark, Period: minute, Epoch: seam, Time: seam + model.Hour})
			},
			func(w *twoWays) {
				id, _ := w.latest().Terms("m1")[0].Source(1)
				w.save(model.Fact{Source: id.ID, Kind: model.Mark, Period: minute, Epoch: start, Seq: 8000, Time: seam})
			},
		},
		"a write during a flush": {func(w *twoWays) {
			w.save(w.run("m1", 8001, 8010, 6))
			w.flushing = sync.OnceFunc(func() { w.save(w.run("m1", 8011, 8020, 7)) })
			w.flushUnsealed()
		}},
	} {
		for _, hold := range []int64{1, 5} {
			t.Run(fmt.Sprint(name, ", hold ", hold), func(t *testing.T) {
				w := newHoledSlice(t, hold)
				w.compare(levelHours(6*24, "avg"))
				for _, step := range steps {
					step(w)
					w.compare(levelHours(6*24, "avg"))
				}
			})
		}
	}
}

// The write fills a gap on both sides of a midnight, and comes before each of the question's looks at the store in turn.
func TestRunningTotalsShowAWriteWhollyOrNotAtAll(t *testing.T) {
	for hold, detail := range map[int64]string{1: wire.DetailSummary, 2: wire.DetailSummary, 5: wire.DetailHoles} {
		for turn, written := int64(1), true; written; turn++ {
			w, r := newHoledSlice(t, hold), levelHours(6*24, "avg")
			w.nodes[0].totals.Audit, r.Detail = false, detail
			w.compare(levelHours(2*24, "avg"))
			r.To = start + 4*model.Day
			before := w.withoutTotals(r)
			var looks atomic.Int64
			w.reading.Store(new(func() {
				if looks.Add(1) == turn {
					w.save(w.run("m1", 2870, 2890, 6))
				}
			}))
			got, err := w.nodes[0].Answer(t.Context(), r)
			must(t, err)
			w.reading.Store(nil)
			written = looks.Load() >= turn
			if d := difference(got, w.withoutTotals(r)); d != "" && difference(got, before) != "" {
				t.Fatalf("hold %d, with a write before look %d: %s", hold, turn, d)
			}
			w.compare(r)
		}
	}
}

func TestRunningTotalsStayWithinTheirMemory(t *testing.T) {
	const memory = 100 << 10
	w := newHoledSlice(t, 1)
	keeper := w.nodes[0].totals
	var seconds atomic.Int64
	keeper.Config, keeper.Elapsed = totals.Config{Memory: memory}, func() time.Duration { return time.Duration(seconds.Load()) * time.Second }
	ask := func(day int64) (bytes, derived int64) {
		r := levelHours(24, "max")
		r.From, r.To = r.From+day*model.Day, r.To+day*model.Day
		w.compare(r)
		bytes, derived, _ = keeper.Stats()
		if bytes > memory {
			t.Fatalf("%d days take %d bytes", derived, bytes)
		}
		return bytes, derived
	}
	var fitting int64
	for day := range int64(40) {
		_, fitting = ask(day)
	}
	if fitting < 6 || fitting >= 40 {
		t.Fatalf("%d days have been derived", fitting)
	}
	waittest.Eventually(t, "older days to make room", func() bool {
		seconds.Add(200)
		_, derived := ask(39)
		return derived > fitting
	})
	waittest.Eventually(t, "idle days to go", func() bool {
		seconds.Add(7 * 3600)
		bytes, _ := ask(0)
		return bytes < memory/4
	})
}

func TestSealedTimeGetsNoRunningTotals(t *testing.T) {
	w := newHoledSlice(t, 1)
	w.nodes[0].totals.Audit = false
	w.seal(start + 3*model.Day)
	w.compare(levelHours(48, "avg"))
	if derived, _ := w.stats(); derived > 0 {
		t.Errorf("%d days have been derived", derived)
	}
}

// keepTotals has all nodes derive running totals in the background, as at a start at some time. It waits for their home shards.
func (c *testCluster) keepTotals(now int64) {
	ctx, cancel := context.WithCancel(context.Background())
	var running, ready sync.WaitGroup
	c.t.Cleanup(func() {
		cancel()
		running.Wait()
	})
	for _, n := range c.nodes {
		n.Now = func() time.Time { return time.UnixMilli(now) }
		ready.Add(1)
		running.Go(func() { n.KeepTotals(ctx, func(shard int) view.Shard { return c.stores[shard] }, ready.Done) })
	}
	ready.Wait()
}

func TestAQuestionLeavesMostDerivingToTheBackground(t *testing.T) {
	for name, now := range map[string]int64{"at a start": start + 5*model.Day, "after a question": start - model.Day} {
		t.Run(name, func(t *testing.T) {
			w, r := newHoledSlice(t, 1), levelHours(6*24, "avg")
			for _, n := range w.nodes {
				n.totals.Audit, n.totals.Memory = false, 0
			}
			w.nodes[0].totals.Memory = 1 << 20
			if now < start {
				w.compare(r)
			}
			if derived, _ := w.stats(); derived > 0 {
				t.Fatalf("the question has derived %d days", derived)
			}
			w.keepTotals(now)
			waittest.Eventually(t, "all days to be derived", func() bool {
				derived, _ := w.stats()
				return derived == 6
			})
			w.save(w.run("m1", 2500, 2500, 6))
			waittest.Eventually(t, "a question to use them", func() bool {
				w.compare(r)
				_, patched := w.stats()
				return patched > 0
			})
		})
	}
}
