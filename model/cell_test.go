package model_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// The sources of these tests have slots of two milliseconds, from time 100.
const shortPeriod, shortStart = 2, 100

// archived is what has arrived of one source.
type archived struct {
	life     model.Span
	limits   model.Limits
	facts    []model.Fact
	timeline model.Timeline
}

func (s *archived) add(f model.Fact) {
	s.facts = append(s.facts, f)
	s.timeline.Add(&f, func(model.Fact, model.Span) {})
}

// shortHistory returns a source of which nothing has arrived, and its true facts.
func shortHistory(rng *rand.Rand, slots int, limits model.Limits) (*archived, []model.Fact) {
	facts := facttest.History(rng, 1, shortPeriod, shortStart, slots, 2)
	for _, f := range facts {
		for i := range f.Values {
			f.Values[i] = min(limits.Max, max(limits.Min, float64(rng.IntN(17)-8)))
		}
	}
	return &archived{life: model.Span{From: shortStart, To: shortStart + int64(slots)*shortPeriod}, limits: limits}, facts
}

// cellOf gives each source a cell of its own and merges them, as replicas do.
func cellOf(sources []*archived, r model.Reduction, w model.Span) *model.Cell {
	var merged, direct [1]model.Cell
	for i, s := range sources {
		readings := facttest.Readings(s.facts, w)
		b := model.Bucket{Stored: int64(len(readings))}
		b.AddCounts(s.timeline.Counts(shortPeriod, s.life, w))
		if b.Stored > 0 {
			b.Value = facttest.BucketValue(r.Over, facttest.ValuesOf(readings, w))
			b.OpenEnd = s.timeline.Counts(shortPeriod, s.life, model.Span{From: readings[b.Stored-1].Time, To: w.To}).Missing() > 0
		}
		if b.Missing == 0 && b.Stored > 0 && i%2 == 0 {
			figure, _ := r.Over.Observed(&b)
			r.Across.AddComplete(&direct[0], figure, b.Stored, 1)
		} else {
			r.Add(&direct[0], &b, s.limits)
		}
		if i%3 == 0 {
			r.Across.Merge(merged[:], direct[:])
			direct[0] = model.Cell{}
		}
	}
	r.Across.Merge(merged[:], direct[:])
	return &merged[0]
}

// histories calls visit with every history that agrees with a source's facts. An absent reading is
// at either time of its slot and at either limit, which is where every extreme lies.
func (s *archived) histories(visit func([]facttest.Reading)) {
	stored := facttest.Readings(s.facts, model.Always)
	agrees := func(history []facttest.Reading) bool {
		taken := func(from, to int64) int64 {
			return int64(len(facttest.ValuesOf(history, model.Span{From: from, To: to})))
		}
		return !slices.ContainsFunc(s.facts, func(f model.Fact) bool {
			k := f.Known()
			return taken(k.Epoch, k.From) != k.Before || taken(k.From, k.To) != k.Count
		})
	}
	var extend func(history []facttest.Reading, slot int64)
	extend = func(history []facttest.Reading, slot int64) {
		i := slices.IndexFunc(stored, func(r facttest.Reading) bool { return model.Floor(r.Time, shortPeriod) == slot })
		switch {
		case slot == s.life.To:
			if agrees(history) {
				visit(history)
			}
		case i >= 0:
			extend(append(history, stored[i]), slot+shortPeriod)
		default:
			extend(history, slot+shortPeriod)
			for choice := range 4 {
				v := [...]float64{s.limits.Min, s.limits.Max}[choice%2]
				extend(append(history, facttest.Reading{Time: slot + int64(choice/2), Bits: math.Float64bits(v)}), slot+shortPeriod)
			}
		}
	}
	extend(nil, s.life.From)
}

// possibleFigures returns each figure that a source can have in a window, by reduction. NaN is for
// having no reading there.
func (s *archived) possibleFigures(w model.Span) map[model.Over][]float64 {
	figures := map[model.Over][]float64{}
	s.histories(func(history []facttest.Reading) {
		values := facttest.ValuesOf(history, w)
		for _, over := range facttest.Overs {
			v := facttest.Reduce(over.String(), values)
			if !slices.ContainsFunc(figures[over], func(seen float64) bool { return math.Float64bits(seen) == math.Float64bits(v) }) {
				figures[over] = append(figures[over], v)
			}
		}
	})
	return figures
}

// extremes returns the least and the greatest result over every choice of one figure a source.
func extremes(across model.Across, chosen []float64, choices [][]float64) (least, greatest float64) {
	least, greatest = math.Inf(1), math.Inf(-1)
	switch {
	case len(choices) > 0:
	case len(chosen) > 0:
		v := facttest.Reduce(across.String(), chosen)
		return v, v
	case across == model.AcrossSum || across == model.AcrossCount:
		return 0, 0
	default:
		return least, greatest
	}
	for _, v := range choices[0] {
		next := chosen
		if !math.IsNaN(v) {
			next = append(chosen, v)
		}
		l, g := extremes(across, next, choices[1:])
		least, greatest = min(least, l), max(greatest, g)
	}
	return least, greatest
}

func randomWindow(rng *rand.Rand, slots int64) model.Span {
	from := shortStart - 1 + rng.Int64N(slots*shortPeriod)
	return model.Span{From: from, To: from + 1 + rng.Int64N(slots*shortPeriod)}
}

func TestBoundsAreTheExtremesOfEveryPossibleHistory(t *testing.T) {
	const slots, slack = 5, 1e-9
	for seed := range uint64(1500) {
		rng := rand.New(rand.NewPCG(seed, 3))
		w := randomWindow(rng, slots)
		var sources []*archived
		var figures []map[model.Over][]float64
		for range 1 + rng.IntN(3) {
			s, facts := shortHistory(rng, slots, []model.Limits{{Min: 0, Max: 6}, {Min: -4, Max: 5}, {Min: 2, Max: 7}, {Min: -7, Max: -1}}[rng.IntN(4)])
			for _, f := range facttest.Scatter(rng, facts) {
				s.add(f)
			}
			sources, figures = append(sources, s), append(figures, s.possibleFigures(w))
		}
		for _, over := range facttest.Overs {
			var choices [][]float64
			for _, f := range figures {
				choices = append(choices, f[over])
			}
			for _, across := range facttest.Acrosses {
				cell := cellOf(sources, model.Reduction{Over: over, Across: across}, w)
				f := model.Reduction{Over: over, Across: across}.Figures(cell)
				lower, upper := f.Lower, f.Upper
				f.Rounding = 0
				if bare := (model.Reduction{Over: over, Across: across}).BareFigures(cell); fmt.Sprint(bare) != fmt.Sprint(f) {
					t.Fatalf("seed %d, %v/%v: the bare figures are %v for %v", seed, over, across, bare, f)
				}
				if empty := cell.Stored+cell.Missing == 0; empty != math.IsNaN(lower) || empty != math.IsNaN(upper) {
					t.Fatalf("seed %d, %v/%v: bounds [%v, %v] for %+v", seed, over, across, lower, upper, cell)
				} else if empty {
					continue
				}
				least, greatest := extremes(across, nil, choices)
				contains := lower <= least+slack && upper >= greatest-slack
				tight := lower >= least-slack && upper <= greatest+slack
				if !contains || !tight && (across != model.AcrossAvg || cell.Optional < 2) {
					t.Fatalf("seed %d, %v/%v in %v: bounds are [%v, %v], histories give [%v, %v]", seed, over, across, w, lower, upper, least, greatest)
				}
			}
		}
	}
}

// Whatever the order of arrival: the bounds contain the truth (P3), stored never falls and missing
// never rises (P4), and the bounds only narrow (P6).
func TestAnswersStayHonestAndOnlyImprove(t *testing.T) {
	const slots, slack = 14, 1e-9
	inf := math.Inf(1)
	for seed := range uint64(4000) {
		rng := rand.New(rand.NewPCG(seed, 4))
		w := randomWindow(rng, slots)
		r := model.Reduction{Over: facttest.Overs[seed%6], Across: facttest.Acrosses[seed/6%5]}
		var sources []*archived
		var trueFigures []float64
		var arrivals []func()
		for range 1 + rng.IntN(4) {
			s, facts := shortHistory(rng, slots, []model.Limits{{Min: 0, Max: 6}, {Min: 0, Max: inf}, {Min: -inf, Max: inf}, {Min: -7, Max: -1}}[rng.IntN(4)])
			if values := facttest.ValuesOf(facttest.Readings(facts, w), w); len(values) > 0 {
				trueFigures = append(trueFigures, facttest.Reduce(r.Over.String(), values))
			}
			for _, f := range append(facttest.Scatter(rng, facts), facts...) {
				arrivals = append(arrivals, func() { s.add(f) })
			}
			sources = append(sources, s)
		}
		rng.Shuffle(len(arrivals), func(i, j int) { arrivals[i], arrivals[j] = arrivals[j], arrivals[i] })
		truth := facttest.Reduce(r.Across.String(), trueFigures)
		before, wasLower, wasUpper := &model.Cell{Missing: math.MaxInt64, InTail: math.MaxInt64}, -inf, inf
		for step, arrive := range append([]func(){func() {}}, arrivals...) {
			arrive()
			cell := cellOf(sources, r, w)
			f := r.Figures(cell)
			observed, lower, upper := f.Observed, f.Lower, f.Upper
			switch {
			case !math.IsNaN(truth) && !(lower <= truth+slack && truth-slack <= upper):
				t.Fatalf("seed %d, step %d: [%v, %v] misses %v", seed, step, lower, upper, truth)
			case cell.Missing == 0 && cell.Stored > 0 && (lower != observed || upper != observed):
				t.Fatalf("seed %d, step %d: a complete cell has %v in [%v, %v]", seed, step, observed, lower, upper)
			case math.IsNaN(observed) != (cell.Stored == 0):
				t.Fatalf("seed %d, step %d: observed is %v with %d stored", seed, step, observed, cell.Stored)
			case cell.Stored < before.Stored || cell.Missing > before.Missing || cell.InTail > before.InTail:
				t.Fatalf("seed %d, step %d: %+v follows %+v", seed, step, cell, before)
			case lower < wasLower || upper > wasUpper:
				t.Fatalf("seed %d, step %d: [%v, %v] follows [%v, %v]", seed, step, lower, upper, wasLower, wasUpper)
			}
			before, wasLower, wasUpper = cell, lower, upper
		}
	}
}

func TestABrokenLimitBecomesInfinite(t *testing.T) {
	declared, inf := model.Limits{Min: 0, Max: 64}, math.Inf(1)
	for _, c := range []struct {
		least, greatest float64
		want            model.Limits
	}{
		{inf, -inf, declared},
		{0, 64, declared},
		{-1, 64, model.Limits{Min: -inf, Max: 64}},
		{0, 65, model.Limits{Min: 0, Max: inf}},
	} {
		if got, broken := declared.Effective(c.least, c.greatest); got != c.want || broken != (c.want != declared) {
			t.Errorf("values from %v to %v: limits %v, broken %v", c.least, c.greatest, got, broken)
		}
	}
}

func TestASumThatOverflowsKeepsHonestBounds(t *testing.T) {
	var cell model.Cell
	r := model.Reduction{Over: model.OverSum}
	r.Add(&cell, &model.Bucket{Stored: 2, Value: exact.Of(1e308).Times(2)}, model.Limits{})
	if f := r.Figures(&cell); !math.IsInf(f.Observed, 1) || f.Lower != math.MaxFloat64 || !math.IsInf(f.Upper, 1) {
		t.Errorf("got %+v", f)
	}
	cell, r.Over = model.Cell{}, model.OverAvg
	r.Add(&cell, &model.Bucket{Stored: 2, Value: exact.Of(1e308).Times(2), Missing: 1}, model.Limits{Min: math.Inf(-1), Max: math.Inf(1)})
	if f := r.Figures(&cell); f.Observed != 1e308 || !math.IsInf(f.Lower, -1) || !math.IsInf(f.Upper, 1) {
		t.Errorf("an incomplete mean is %+v", f)
	}
}

func TestMergingTellsTheMemoryOfTinyAndHugeSums(t *testing.T) {
	var cells [1]model.Cell
	add := func(v float64) int64 {
		return model.AcrossSum.Merge(cells[:], []model.Cell{{Stored: 1, Complete: 1, Exact: exact.Of(v)}})
	}
	if usual, huge, both := add(0.3), add(1e300), add(1e-300); usual != 0 || huge < 64 || both < 240 {
		t.Errorf("grew by %d, %d and %d bytes", usual, huge, both)
	}
}
