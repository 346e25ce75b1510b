package store_test

import (
	"cmp"
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/internal/store/series"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

const (
	origin = 20_000 * model.Day
	days   = 4
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// unsynced is the real file system without the waits.
type unsynced struct{ vfs.FS }

type unsyncedFile struct{ vfs.File }

func (unsynced) SyncDir(string) error { return nil }
func (unsyncedFile) Sync() error      { return nil }

func (u unsynced) Create(name string) (vfs.File, error) {
	f, err := u.FS.Create(name)
	return unsyncedFile{f}, err
}

// replica is a shard, with every fact that it was given.
type replica struct {
	*store.Shard
	t   testing.TB
	dir string
	// format is that of new parts, if it is not the newest.
	format int
	// sealedTo is the time before which holes stay on disk, if that is not all days but the last.
	sealedTo int64
	horizons store.Horizons
	// recallTo, if set, is the latest horizon that does not lie in the future.
	recallTo int64
	facts    []model.Fact
	// mayRefuse lets each read of verify report damage. One that does not must still be right.
	mayRefuse bool
	room      *series.Room
}

func newReplica(t testing.TB) *replica {
	r := &replica{t: t, dir: t.TempDir()}
	r.open()
	t.Cleanup(func() { r.Close() })
	return r
}

// options puts machines in cohorts of uneven sizes, which alternate.
func (r *replica) options() store.Options {
	return store.Options{
		Format:     func() int { return cmp.Or(r.format, store.NewestFormat) },
		SealBefore: func() int64 { return cmp.Or(r.sealedTo, origin+(days-1)*model.Day) }, VolumeDays: 1, Room: r.room,
		Horizons: func() (_, _ store.Horizons) { return r.horizons, r.horizons },
		Recalled: func(horizon int64) int64 { return min(horizon, cmp.Or(r.recallTo, horizon)) },
		Cohorts: func(ids []model.SourceID, dst []uint64) {
			for i, id := range ids {
				dst[i] = uint64(id.Machine() % 7 / 5)
			}
		},
	}
}

func (r *replica) open() {
	var err error
	r.Shard, err = store.Open(unsynced{vfs.OS}, r.dir, r.options())
	must(r.t, err)
}

// feed applies facts, with flushes, merges and restarts at random moments.
func (r *replica) feed(rng *rand.Rand, facts []model.Fact) {
	for _, f := range facts {
		_, err := r.Check(&f)
		must(r.t, err)
		r.Apply([]model.Fact{f})
		r.facts = append(r.facts, f)
		switch rng.IntN(len(facts)/3 + 3) {
		case 0:
			must(r.t, r.Flush())
		case 1:
			_, err := r.Compact(1 + rng.Int64N(2*model.Hour))
			must(r.t, err)
		case 2:
			must(r.t, r.Flush())
			r.Close()
			r.open()
		case 3:
			r.sealedTo = origin + rng.Int64N(days+2)*model.Day
			r.chore()
			r.CloseOld()
		}
	}
}

// chore does one, if any is due.
func (r *replica) chore() bool {
	c := r.NextChore(0)
	if c != nil {
		c.Prepare(goOn)
		must(r.t, c.Finish())
	}
	return c != nil
}

func (r *replica) pull(from *replica) (bytes int) {
	p := r.NewPull()
	for request := p.Request(); request != nil; request = p.Request() {
		reply, err := from.Give(request)
		must(r.t, err)
		facts, err := p.Take(reply)
		must(r.t, err)
		r.Apply(facts)
		bytes += len(request) + len(reply)
	}
	r.facts = append(r.facts, from.facts...)
	return bytes
}

func histories(rng *rand.Rand, sources int) (facts []model.Fact) {
	for i := range sources {
		period := []int64{30_000, 83_000, 600_000, 7 * model.Hour}[rng.IntN(4)]
		if i%4 < 2 {
			period = 30_000
		}
		id := model.NewSourceID(uint32(i%2), uint32(i))
		facts = append(facts, facttest.History(rng, id, period, model.Ceil(origin, period), int(days*model.Day/period), 1+int(rng.Int64N(model.Day/period)))...)
	}
	return facts
}

// refused tells whether a read reported damage, and may.
func (r *replica) refused(err error) bool {
	r.t.Helper()
	if r.mayRefuse && errors.Is(err, store.ErrDamaged) {
		return true
	}
	must(r.t, err)
	return false
}

// verify compares every source, from a time on, with the slow twin.
func (r *replica) verify(rng *rand.Rand, from int64) {
	r.t.Helper()
	bySource := map[model.SourceID][]model.Fact{}
	for _, f := range r.facts {
		bySource[f.Source] = append(bySource[f.Source], f)
	}
	ids, span := r.Sources(), model.Span{From: from, To: origin + (days+1)*model.Day}
	reader, err := r.Read(ids, span)
	if r.refused(err) {
		return
	}
	defer reader.Close()
	if len(ids) != len(bySource) {
		r.t.Fatalf("%d sources, want %d", len(ids), len(bySource))
	}
	var all [][]facttest.Reading
	var samples series.Samples
	metric := facttest.Metrics[rng.IntN(len(facttest.Metrics))]
	samples.Reset(metric)
	for i, id := range ids {
		facts := bySource[id]
		life := model.Span{From: model.Ceil(origin, facts[0].Period), To: model.Forever}
		holes, _ := facttest.Holes(facts, facts[0].Period, life)
		holes = slices.DeleteFunc(holes, func(h model.Hole) bool { return h.To <= from || h.From >= span.To })
		if got := reader.Timeline(i).Holes(nil, life, span); !slices.Equal(got, holes) {
			r.t.Fatalf("source %d: holes\n%v, want\n%v", id, got, holes)
		}
		runs, err := reader.Runs(i, span)
		readings := facttest.Readings(facts, span)
		if !r.refused(err) && !slices.Equal(facttest.Readings(runs, span), readings) {
			r.t.Fatalf("source %d: the readings differ", id)
		}
		if n, err := reader.Count(i, span); !r.refused(err) && n != int64(len(readings)) {
			r.t.Fatalf("source %d: counted %d (%v), want %d", id, n, err, len(readings))
		}
		r.verifyScrapes(rng, reader, i, facts, &samples, metric)
		all = append(all, readings)
	}
	for try := range 15 {
		grid := facttest.Grid{From: from + rng.Int64N(model.Day), Step: 20_000<<rng.IntN(15) + rng.Int64N(999)}
		if rng.IntN(3) == 0 {
			grid.From, grid.Step = model.Floor(grid.From, model.Hour), model.Hour<<rng.IntN(6)/4
		}
		grid.To = min(span.To, grid.From+1+rng.Int64N(days*model.Day))
		r.verifyFold(rng, reader, grid, tile.Stat(try%5), all)
	}
}

// readings returns those of each source in a span.
func (r *replica) readings(span model.Span) (all [][]facttest.Reading) {
	for _, id := range r.Sources() {
		others := func(f model.Fact) bool { return f.Source != id }
		all = append(all, facttest.Readings(slices.DeleteFunc(slices.Clone(r.facts), others), span))
	}
	return all
}

// verifyFold folds every source, in whole batches or in parts of them.
func (r *replica) verifyFold(rng *rand.Rand, reader *store.Reader, grid facttest.Grid, stat tile.Stat, all [][]facttest.Reading) {
	edges, whole := grid.Edges(), rng.IntN(2) == 0
	var got tile.Table
	for i, to := 0, 0; i < len(all); i = to {
		if to = reader.Batch(i, len(all), 1+rng.IntN(2*tile.MaxColumns)); !whole {
			to = i + 1 + rng.IntN(to-i)
		}
		if r.refused(reader.Fold(&got, i, to, edges, stat)) {
			continue
		}
		for k := range to - i {
			r.verifyBuckets(&got, k, reader.Timeline(i+k).Period(), grid, all[i+k])
			r.verifyCuts(&got, k, edges, all[i+k])
		}
	}
}

// verifyCuts checks what a table claims of the slots that its edges cut, as far as the readings given tell.
func (r *replica) verifyCuts(got *tile.Table, source int, edges []int64, readings []facttest.Reading) {
	before := func(t int64) int {
		return sort.Search(len(readings), func(i int) bool { return readings[i].Time >= t })
	}
	for e := 0; e < len(edges) && got.Period != 0 && !got.Unslotted.Has(source); e++ {
		slot := model.Span{From: edges[e], To: edges[e]}.Whole(got.Period)
		early, late := before(slot.From) < before(edges[e]), before(edges[e]) < before(slot.To)
		gotEarly, gotLate := got.Cut[e].Early.Has(source), got.Cut[e].Late.Has(source)
		if gotEarly != early && (early || e > 0) || gotLate != late && (late || e < len(edges)-1) {
			r.t.Fatalf("the edge at %d has readings before and after it: %v and %v, want %v and %v",
				edges[e], gotEarly, gotLate, early, late)
		}
	}
}

func (r *replica) verifyBuckets(got *tile.Table, source int, period int64, grid facttest.Grid, readings []facttest.Reading) {
	values := make([][]float64, grid.Len())
	last := make([]int64, grid.Len())
	for _, x := range readings {
		if x.Time >= grid.From && x.Time < grid.To {
			b := grid.Index(x.Time)
			values[b], last[b] = append(values[b], math.Float64frombits(x.Bits)), x.Time
		}
	}
	for b, v := range values {
		i := b*got.Stride + source
		if got.Count[i] != float64(len(v)) {
			r.t.Fatalf("bucket %d of %v counts %v, want %d", b, grid, got.Count[i], len(v))
		}
		if len(v) == 0 || got.Stat == tile.Count {
			if none := map[tile.Stat]float64{tile.Min: math.Inf(1), tile.Max: math.Inf(-1)}[got.Stat]; got.Value[i] != none && got.Stat != tile.Count {
				r.t.Fatalf("bucket %d of %v has the value %v, want none", b, grid, got.Value[i])
			}
			continue
		}
		want := [...]float64{tile.Min: slices.Min(v), tile.Max: slices.Max(v), tile.Last: v[len(v)-1]}[got.Stat]
		if got.Stat == tile.Sum {
			want = facttest.BucketValue(model.OverSum, v).Float()
		}
		if got.Stat == tile.Last && (got.Time[i] > last[b] || got.Time[i] < model.Floor(last[b], period)) {
			r.t.Fatalf("the last reading in bucket %d of %v is at %d, not in the slot of %d", b, grid, last[b], got.Time[i])
		}
		if figure := got.Figure(i).Float(); figure != want {
			r.t.Fatalf("statistic %d in bucket %d of %v is %v, want %v", got.Stat, b, grid, figure, want)
		}
	}
}

func eachSeed(t *testing.T, n uint64, test func(*testing.T, *rand.Rand)) {
	for seed := range n {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			test(t, rand.New(rand.NewPCG(seed, 9)))
		})
	}
}

func TestAnyOrderAndAnyFlushesGiveTheSameAnswers(t *testing.T) {
	eachSeed(t, 40, func(t *testing.T, rng *rand.Rand) {
		r := newReplica(t)
		facts := facttest.Scatter(rng, histories(rng, []int{6, 6, 6, 140}[rng.IntN(4)]))
		older := len(facts) * rng.IntN(3) / 2
		r.format = 2
		r.feed(rng, facts[:older])
		r.format = 3
		r.feed(rng, facts[older:])
		r.feed(rng, facttest.Scatter(rng, targets(rng, []int{3, 3, 3, 3, 3, 110}[rng.IntN(6)])))
		r.verify(rng, origin)
	})
}

func TestLiveReadingsJoinInTheHead(t *testing.T) {
	eachSeed(t, 10, func(t *testing.T, rng *rand.Rand) {
		var single []model.Fact
		for _, f := range mixed(rng, 4) {
			for i := 0; i < f.Len(); i += 2 {
				single = append(single, f.Slice(i, min(i+2, f.Len())))
			}
		}
		r := newReplica(t)
		r.feed(rng, single)
		r.verify(rng, origin)
	})
}

func TestAReadingThatDiffersFromAStoredOneConflicts(t *testing.T) {
	r := newReplica(t)
	run := model.Fact{Source: 1, Period: 1000, Step: 1000, Epoch: origin, Seq: 1, Time: origin, Values: []float64{1, 2, 3}}
	r.Apply([]model.Fact{run})
	must(t, r.Flush())
	if news, err := r.Check(&run); news || err != nil {
		t.Fatalf("a resend gave %v, %v", news, err)
	}
	run.Values = []float64{1, 2, 4}
	var conflict *model.Conflict
	if _, err := r.Check(&run); !errors.As(err, &conflict) {
		t.Fatalf("another value gave %v", err)
	}
}

func TestPullMakesTheUnion(t *testing.T) {
	eachSeed(t, 30, func(t *testing.T, rng *rand.Rand) {
		truth := append(targets(rng, 4), histories(rng, 8)...)
		a, b, empty := newReplica(t), newReplica(t), newReplica(t)
		a.feed(rng, facttest.Scatter(rng, truth))
		b.feed(rng, facttest.Scatter(rng, truth[:rng.IntN(len(truth))]))
		b.pull(a)
		a.pull(b)
		empty.pull(a)
		for _, r := range []*replica{a, b, empty} {
			if r.verify(rng, origin); r.Digest() != a.Digest() {
				t.Fatal("equal replicas have different digests")
			}
		}
		if bytes := b.pull(a); bytes > 1000 {
			t.Fatalf("a pull between equal replicas moved %d bytes", bytes)
		}
	})
}

func TestPullTakesManyPages(t *testing.T) {
	a, b := newReplica(t), newReplica(t)
	values := make([]float64, 1500)
	for id := range model.SourceID(2500) {
		f := model.Fact{Source: id, Period: 1000, Step: 1000, Epoch: origin, Seq: 1, Time: origin, Values: values}
		a.Apply([]model.Fact{f})
		b.Apply([]model.Fact{f.Slice(int(id%2), 2)})
	}
	if b.pull(a); b.Digest() != a.Digest() {
		t.Fatal("the replicas still differ")
	}
}

func TestExpiryChangesNothingThatIsKept(t *testing.T) {
	eachSeed(t, 30, func(t *testing.T, rng *rand.Rand) {
		r, fresh := newReplica(t), newReplica(t)
		r.feed(rng, facttest.Scatter(rng, mixed(rng, 8)))
		must(t, r.Flush())
		_, before := r.Usage()
		for _, horizon := range []int64{origin + model.Day, origin + 3*model.Day} {
			must(t, r.Expire(horizon, nil))
			r.Close()
			r.open()
			r.verify(rng, horizon)
			fresh.pull(r)
			fresh.verify(rng, horizon)
			if _, err := fresh.Read(nil, model.Span{From: horizon - 1, To: horizon + 1}); !errors.Is(err, store.ErrExpired) {
				t.Fatalf("a read before the horizon gave %v", err)
			}
		}
		if _, after := r.Usage(); after >= before {
			t.Fatalf("expiry left %d of %d bytes", after, before)
		}
	})
}

func TestExpiredDaysStayUntilTheyMayBeForgotten(t *testing.T) {
	eachSeed(t, 3, func(t *testing.T, rng *rand.Rand) {
		r := newReplica(t)
		r.feed(rng, facttest.Scatter(rng, mixed(rng, 8)))
		must(t, r.Flush())
		_, before := r.Usage()
		const horizon = origin + 3*model.Day
		for _, may := range []bool{false, true} {
			must(t, r.Expire(horizon, func(model.SourceID, float64, float64) store.Forgettable {
				return map[bool]store.Forgettable{false: store.ForgetNothing, true: store.ForgetValues}[may]
			}))
			r.Close()
			r.open()
			r.verify(rng, horizon)
			fresh := newReplica(t)
			fresh.pull(r)
			fresh.verify(rng, horizon)
			if _, after := r.Usage(); may != (after < before) {
				t.Fatalf("with leave to forget %v, expiry left %d of %d bytes", may, after, before)
			}
		}
	})
}

func TestDamageIsFoundNeverServedAndRepaired(t *testing.T) {
	eachSeed(t, 60, func(t *testing.T, rng *rand.Rand) {
		r, peer := newReplica(t), newReplica(t)
		r.feed(rng, facttest.Scatter(rng, mixed(rng, 5)))
		must(t, r.Flush())
		peer.pull(r)
		paths, _ := filepath.Glob(filepath.Join(r.dir, "*"))
		paths = slices.DeleteFunc(paths, func(path string) bool { return strings.Contains(path, "/index-") }) // holds no fact
		path := paths[rng.IntN(len(paths))]
		content, err := os.ReadFile(path)
		must(t, err)
		switch at := rng.IntN(len(content)); rng.IntN(4) {
		case 0:
			must(t, os.Truncate(path, int64(at)))
		case 1:
			must(t, os.Remove(path))
		default:
			content[at] ^= 1 << rng.IntN(8)
			must(t, os.WriteFile(path, content, 0o600))
		}
		if rng.IntN(2) == 0 {
			r.Close()
			r.open()
		}
		r.mayRefuse = true
		r.verify(rng, origin)
		r.mayRefuse = false
		if err := r.Scrub(func(int) error { return nil }); !errors.Is(err, store.ErrDamaged) || r.Damage() == nil {
			t.Fatalf("the scrub gave %v", err)
		}
		_, err = r.Salvage()
		must(t, err)
		r.pull(peer)
		r.verify(rng, origin)
		must(t, r.Scrub(func(int) error { return nil }))
	})
}

func FuzzPull(f *testing.F) {
	rng := rand.New(rand.NewPCG(1, 1))
	giver := newReplica(f)
	giver.feed(rng, facttest.Scatter(rng, mixed(rng, 3)))
	p := newReplica(f).NewPull()
	for range 12 {
		if request := p.Request(); request != nil {
			reply, _ := giver.Give(request)
			_, _ = p.Take(reply)
			f.Add(request, reply)
		}
	}
	f.Fuzz(func(t *testing.T, request, reply []byte) {
		if _, _ = giver.Give(request); giver.Damage() != nil {
			t.Fatal("a request made the giver call itself damaged")
		}
		p := newReplica(t).NewPull()
		for i := 0; i < 3 && p.Request() != nil; i++ {
			_, _ = p.Take(reply)
		}
	})
}
