package store_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/internal/base/goldentest"
	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/internal/store/series"
	"github.com/lacuna-archive/lacuna/model"
)

func (r *replica) thinAll(may store.MayForget) error {
	for {
		if more, err := r.Thin(may, goOn); !more {
			return err
		}
	}
}

// verifyKept demands all facts from each source's horizon on, and a hole for each earlier reading that is gone.
// It returns how many readings stay that are two days or periods older than that.
func (r *replica) verifyKept(horizon int64) (overdue int) {
	r.t.Helper()
	bySource := map[model.SourceID][]model.Fact{}
	for _, f := range r.facts {
		bySource[f.Source] = append(bySource[f.Source], f)
	}
	for id, facts := range bySource {
		period := facts[0].Period
		life := model.Span{From: model.Ceil(origin, period), To: model.Forever}
		kept := model.Span{From: max(horizon, r.horizons[id.Metric()]), To: origin + 2*longDays*model.Day}
		reader, err := r.Read([]model.SourceID{id}, kept)
		must(r.t, err)
		holes, _ := facttest.Holes(facts, period, life)
		holes = slices.DeleteFunc(holes, func(h model.Hole) bool { return h.To <= kept.From })
		if got := reader.Timeline(0).Holes(nil, life, kept); !slices.Equal(got, holes) {
			r.t.Fatalf("source %d: holes\n%v, want\n%v", id, got, holes)
		}
		var samples series.Samples
		samples.Reset(facttest.Metrics[0])
		r.verifyScrapes(rand.New(rand.NewPCG(uint64(id), 1)), reader, 0, facts, &samples, facttest.Metrics[0])
		whole, err := reader.Reopen(0, model.Span{From: origin, To: kept.To})
		must(r.t, err)
		runs, err := whole.BareRuns(0, whole.Span())
		if err != nil || !slices.Equal(facttest.Readings(runs, kept), facttest.Readings(facts, kept)) {
			r.t.Fatalf("source %d: the readings differ (%v)", id, err)
		}
		left := facttest.Readings(runs, model.Span{To: kept.From})
		for _, x := range facttest.Readings(facts, model.Span{To: kept.From}) {
			if !slices.Contains(left, x) && whole.Timeline(0).After(x.Time).From > x.Time {
				r.t.Fatalf("source %d: the reading at %d is gone, and in no hole", id, x.Time)
			}
		}
		overdue += len(facttest.Readings(runs, model.Span{To: kept.From - 2*max(model.Day, period)}))
		whole.Close()
		reader.Close()
	}
	return overdue
}

func forgetValues(model.SourceID, float64, float64) store.Forgettable { return store.ForgetValues }

func TestMetricsExpireApartOnReplicasThatAreNotInStep(t *testing.T) {
	eachSeed(t, 10, func(t *testing.T, rng *rand.Rand) {
		truth := mixed(rng, 6)
		for _, f := range longHistories(rng) {
			f.Source = model.NewSourceID(uint32(f.Source%3/2), 100+uint32(f.Source))
			truth = append(truth, f)
		}
		a, b := newReplica(t), newReplica(t)
		facts, horizons, horizon := facttest.Scatter(rng, truth), store.Horizons{}, int64(origin)
		for some := range slices.Chunk(facts, len(facts)/8+1) {
			next := store.Horizons{}
			for _, metric := range []uint32{0, 1, 2} {
				next[metric] = max(origin, horizons[metric]) + rng.Int64N(4-int64(metric)/2)/2*model.Day
			}
			horizons = next
			horizon += rng.Int64N(6) / 5 * model.Day
			for _, r := range []*replica{a, b} {
				r.feed(rng, some)
				if rng.IntN(3) > 0 {
					r.horizons = horizons
				}
				for range rng.IntN(6) {
					_, err := r.Thin(nil, goOn)
					must(t, err)
				}
				must(t, r.Expire(horizon, forgetValues))
				r.verifyKept(horizon)
			}
			if a, b = b, a; rng.IntN(2) == 0 {
				own := a.facts
				a.pull(b)
				a.facts = own
			}
		}
		fresh := newReplica(t)
		a.horizons, b.horizons, fresh.horizons = horizons, horizons, horizons
		fresh.pull(b)
		for _, r := range []*replica{a, fresh, b} {
			must(t, errors.Join(r.Flush(), r.Expire(horizon, forgetValues), r.thinAll(nil)))
			r.Close()
			r.open()
			if r.pull(b); r.HeadBytes() > 0 || r.Digest() != b.Digest() {
				t.Fatal("a replica that has yet to delete differs from one that has")
			}
			if overdue := r.verifyKept(horizon); overdue > 0 {
				t.Fatalf("%d expired readings stay", overdue)
			}
			must(t, r.Damage())
		}
	})
}

// twoMetrics has longDays of gappyDay for the metrics 0 and 1.
func twoMetrics(t *testing.T) (*memfs.FS, []model.Fact) {
	fs := memfs.New()
	r := openSealed(t, fs)
	for day := range int64(longDays) {
		for _, f := range gappyDay(day, 4, false) {
			f.Source = model.NewSourceID(uint32(f.Source%2), uint32(f.Source))
			r.facts = append(r.facts, f)
		}
	}
	r.Apply(r.facts)
	must(t, errors.Join(r.Flush(), r.doChores()))
	return fs, r.facts
}

func TestThinningFreesRoomWaitsForLeaveAndReadsOnlyItsDay(t *testing.T) {
	fs, _ := twoMetrics(t)
	r := openSealed(t, fs)
	_, before := r.Usage()
	r.horizons = store.Horizons{1: origin + 6*model.Day}
	must(t, r.thinAll(func(model.SourceID, float64, float64) store.Forgettable { return store.ForgetNothing }))
	if _, after := r.Usage(); after != before {
		t.Errorf("without leave, %d bytes have become %d", before, after)
	}
	must(t, r.thinAll(nil))
	if _, after := r.Usage(); after > before*4/5 {
		t.Errorf("without a quarter of the readings, %d bytes have become %d", before, after)
	}
	must(t, r.Expire(origin, nil)) // any commit saves that the last day is done
	r = openSealed(t, fs)
	r.horizons = store.Horizons{1: origin + 7*model.Day}
	if got, _, _ := strings.Cut(readBy(fs, func() { must(t, r.thinAll(nil)) }), " index"); got != "0 20007" {
		t.Errorf("one more day reads the parts %q", got)
	}
	p := r.NewPull()
	reply, err := r.Give(p.Request())
	must(t, err)
	_, err = p.Take(reply)
	must(t, err)
	goldentest.Compare(t, "pull-kept", "3", fmt.Appendf(nil, "%x\n", p.Request()))
}

func TestThinningSurvivesAPowerCutAtEveryStepAndAFullDisk(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	before, facts := twoMetrics(t)
	open := func(fs *memfs.FS) *replica {
		r := openSealed(t, fs)
		r.facts, r.horizons = facts, store.Horizons{1: origin + 4*model.Day}
		return r
	}
	check := func(r *replica, fs *memfs.FS) {
		r.verifyKept(origin)
		checkIndex(t, fs)
		if must(t, r.thinAll(nil)); r.verifyKept(origin) > 0 {
			t.Fatal("expired readings stay")
		}
	}
	errPower := errors.New("the power is off")
	for fuse, err := 0, errPower; err != nil; fuse++ {
		fs, left := before.Clone(), fuse
		r := open(fs)
		fs.SetFault(func(op memfs.Op, _ string) error {
			if op != memfs.OpRead {
				left--
			}
			return map[bool]error{true: errPower}[left < 0]
		})
		err = r.thinAll(nil)
		fs = fs.PowerCut(rng)
		check(open(fs), fs)
	}
	for room, err := int64(0), errPower; err != nil; room += 1 + room/4 {
		fs := before.Clone()
		r := open(fs)
		fs.SetRoom(room)
		err = r.thinAll(nil)
		fs.SetRoom(-1)
		check(r, fs)
	}
}

func TestALateReadingOvertakesThinning(t *testing.T) {
	fs, facts := twoMetrics(t)
	r, late := openSealed(t, fs), gappyDay(0, 1, true)
	r.facts, r.horizons = append(facts, late...), store.Horizons{1: origin + 4*model.Day}
	_, err := r.Thin(func(model.SourceID, float64, float64) store.Forgettable {
		r.Apply(late)
		must(t, r.Flush())
		return store.ForgetValues
	}, goOn)
	if must(t, errors.Join(err, r.thinAll(nil))); r.verifyKept(origin) > 0 {
		t.Error("expired readings stay")
	}
}
