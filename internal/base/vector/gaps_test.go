package vector

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/model"
)

func randomTrains(r *rand.Rand, end int64) (trains []model.Train) {
	for range r.IntN(12) {
		t := model.Train{Slot: -r.Int64N(1 << 19)}
		for at, scale := r.Int64N(end), int64(2)<<r.IntN(9); at < end; at += r.Int64N(scale) {
			length := min(1+r.Int64N(scale), end-at)
			t.Gaps, at = append(t.Gaps, model.NewGap(at-t.Slot, length)), at+length
		}
		trains = append(trains, t)
	}
	return trains
}

func TestGapsAreRaisedWindowByWindow(t *testing.T) {
	eitherWay(t, func(t *testing.T, r *rand.Rand) {
		const end = 1000
		limits, zeros := []float64{1, 48, -7, 0.5, 1e15, math.Pi, math.Inf(1)}, make([]float64, end+1)
		for range 300 {
			by := [2]float64{limits[r.IntN(len(limits))], limits[r.IntN(len(limits))]}
			classes, want := [2][]model.Train{randomTrains(r, end), randomTrains(r, end)}, Sums{Units: make([]float64, end)}
			for k, class := range classes {
				for _, train := range class {
					for _, g := range train.Gaps {
						want.Raise(int(train.Slot+g.From()), int(train.Slot+g.To()), by[k])
					}
				}
			}
			classes[0] = append(classes[0], model.Train{Slot: 1 << 32, Gaps: []model.Gap{model.NewGap(0, 9)}})
			for window := (model.Span{}); window.To < end; {
				window = model.Span{From: window.To, To: min(window.To+1+r.Int64N(400), end)}
				var all []Raising
				for k, class := range classes {
					all = append(all, Raising{AppendWithin(make([]Span, 0, 400*len(class)+Block), class, window), len(class), by[k]})
				}
				got := Sums{Units: make([]float64, window.Length())}
				got.RaiseAll(all, zeros)
				for i := range got.Units {
					if a, b := got.At(i).Float(), want.At(int(window.From)+i).Float(); a != b {
						t.Fatalf("raised by %v, sum %d of %v is %v for %v", by, i, window, a, b)
					}
				}
			}
		}
	})
}

func TestBinsCountTheSlotsOfGapsBeforeEachEdge(t *testing.T) {
	eitherWay(t, func(t *testing.T, r *rand.Rand) {
		var b GapBins
		served := 0
		for range 600 {
			period, edges := []int64{1, 7, 30_000, 65_535}[r.IntN(4)], 2+r.Int64N(1<<r.IntN(10))
			beside := func() int64 { return []int64{0, 0, 1, period - 1, r.Int64N(period)}[r.IntN(5)] % period }
			first, step := beside(), (1+r.Int64N(1<<r.IntN(24)))*period+beside()
			slotOf := func(edge int64) int64 { return (first + edge*step) / period }
			if !b.Reset(int(edges), slotOf(edges-1)+1, period, first, step) {
				continue
			}
			served++
			var all []model.Span
			for range r.IntN(40) {
				from := slotOf(r.Int64N(edges)) + r.Int64N(9) - 5 + r.Int64N(2)*r.Int64N(step)/period
				gap, n := model.NewGap(r.Int64N(1<<20), 1+r.Int64N(1<<r.IntN(12))), r.IntN(60)
				if from*period >= first && from+gap.Length() <= slotOf(edges-1) {
					b.Add(slices.Repeat([]model.Gap{gap}, n), from-gap.From())
					all = append(all, slices.Repeat([]model.Span{{From: from, To: from + gap.Length()}}, n)...)
				}
			}
			for i, edge := range b.Finish() {
				var before, open int64
				slot := slotOf(int64(i))
				for _, gap := range all {
					before += gap.Intersect(model.Span{To: slot}).Length()
					open += gap.Intersect(model.Span{From: slot, To: slot + 1}).Length()
				}
				if edge.Before(slot) != before || edge.Open() != open {
					t.Fatalf("edge %d has %d and %d, want %d and %d", i, edge.Before(slot), edge.Open(), before, open)
				}
			}
		}
		if served < 400 {
			t.Errorf("only %d were served", served)
		}
	})
}
