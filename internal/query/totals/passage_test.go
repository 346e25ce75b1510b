package totals

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/model"
)

// someRecord returns a record of a simple cast, with random levels, pieces and phases.
func someRecord(random *rand.Rand, p pace, midnight int64) *record {
	var lanes Lanes
	limits := make([]model.Limits, 1+random.IntN(256))
	kinds, unbounded := 1+random.IntN(40), random.IntN(4)
	for lane := range limits {
		include(&lanes, lane)
		limits[lane].Max = float64((math.MaxInt32 - random.IntN(kinds)) >> (unbounded * 10))
		if unbounded >= 2 {
			limits[lane].Min = math.Inf(-1)
		}
		if unbounded%2 == 1 {
			limits[lane].Max = math.Inf(1)
		}
	}
	r, d := newRecord(lists{summary: summary{midnight: midnight}}), new(draft)
	r.cast, _ = newCast(lanes, scale{}, limits)
	d.reset(p, 1)
	for h := range dayHours {
		d.open[h] = true
		bits := random.IntN(40)
		for slot := range d.levelsOf(h) {
			d.levelsOf(h)[slot] = random.Int64N(1<<bits) - 77
		}
		for rank, most := range slices.Repeat([]int{random.IntN(4)}, len(limits)) {
			for from := random.IntN(d.hourSlots); from < d.hourSlots && most > 0; most-- {
				to := from + 1 + random.IntN(d.hourSlots-from)
				d.pieces[h], from = append(d.pieces[h], newPiece(from, to, rank, kind(random.IntN(14)))), to
			}
		}
		d.held[h] = []heldLevel{{newPiece(0, d.hourSlots/2+1, 0, isHeld), 5}}
	}
	for rank := range limits {
		earliest := random.Int32N(int32(p.width) - 100)
		r.widen(rank, phases{earliest, earliest + random.Int32N(100)})
	}
	d.finish(r, nil, false)
	return r
}

func TestTheKernelAddsADayAsTheAdderDoes(t *testing.T) {
	hasKernel := hasPassKernel // without AVX-512, the adder must be left its days
	defer func() { hasPassKernel = hasKernel }()
	random, passed := rand.New(rand.NewPCG(1, 2)), 0
	for round := range 300 {
		period := [...]int64{5000, 30_000, 600_000}[round%3]
		p, q := pace{period, period << random.IntN(2)}, Question{Then: model.ThenAvg}
		q.From, q.Step = model.Day+random.Int64N(model.Hour)*int64(min(round%5, 1)), model.Hour+random.Int64N(model.Hour)*int64(round%2)
		q.To, q.Width = 3*model.Day-random.Int64N(model.Hour), q.Step
		q.Buckets = int((q.Length()-1)/q.Step) + 1
		records := []*record{someRecord(random, p, model.Day), someRecord(random, p, 2*model.Day)}
		var want, got adder
		e, values := extent{scale: scale{places: random.IntN(2)}}, random.IntN(4) > 0
		for i, a := range [...]*adder{&want, &got} {
			hasPassKernel = hasKernel && i == 1
			a.reset(q.planFor(p), e, values)
			a.addSheaf(records, nil, make([]*part, 2), make([]*dayTotal, 2))
		}
		if !slices.Equal(got.at, want.at) || !slices.Equal(got.doubts, want.doubts) {
			t.Fatalf("round %d gives %+v and the doubts %v, not %+v and %v", round, got.at[0], got.doubts, want.at[0], want.doubts)
		}
		if len(got.pass(records[0], nil, got.stopsOf(0), 1)) == 0 {
			passed++
		}
	}
	if (passed >= 100) != hasKernel {
		t.Errorf("%d rounds went through the kernel, and whether the processor has it is %v", passed, hasKernel)
	}
}
