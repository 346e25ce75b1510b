package vector

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTotalsOfLanes(t *testing.T) {
	eitherWay(t, func(t *testing.T, r *rand.Rand) {
		for range 1000 {
			var tally Tally
			var bases [Lanes]int64
			var readings, sum int64
			lanes := r.Uint64() >> r.IntN(Lanes+1)
			for lane := range Lanes {
				tally.Count[lane], tally.Figure[lane], bases[lane] = r.Int32N(3000), int32(r.Uint32()), r.Int64N(1<<39)-1<<38
				if n := int64(tally.Count[lane]); lanes>>lane&1 != 0 {
					readings, sum = readings+n, sum+n*bases[lane]+int64(tally.Figure[lane])
				}
			}
			if n, got := tally.Total(lanes, &bases); n != readings || got != sum {
				t.Fatalf("%d readings add up to %d, for %d and %d", n, got, readings, sum)
			}
		}
	})
}

func TestStepsAddUp(t *testing.T) {
	eitherWay(t, func(t *testing.T, r *rand.Rand) {
		for n := range 100 {
			steps, got, want := make([]int64, n+Block), make([]float64, n+Block), make([]float64, n+Block)
			var level, most int64
			for i := range steps {
				steps[i], got[i], want[i] = r.Int64N(1<<40)-1<<39, float64(i), float64(i)
				if i < n {
					level += steps[i]
					want[i], most = want[i]+float64(10*level), max(most, level, -level)
				}
			}
			after := steps[n]
			size := AddUp(steps[:n])
			AddMultiples(got, steps[:n], 10)
			if size < most || size > 2*most+1 || steps[n] != after || !slices.Equal(got, want) {
				t.Fatalf("got %v of size %d, for %v of size %d", got, size, want, most)
			}
		}
	})
}

// randomLists returns rising lists of spans before some end, and where each begins.
func randomLists(r *rand.Rand, end int32) (spans []Span, begins []int32) {
	for range 1 + r.IntN(20) {
		begins = append(begins, int32(len(spans)))
		for at, scale := r.Int32N(end), int32(2)<<r.IntN(9); at < end; at += r.Int32N(scale) {
			spans = append(spans, Span{at, min(at+1+r.Int32N(scale), end)})
			at = spans[len(spans)-1].To
		}
		spans = append(spans, EndOfSpans)
	}
	return slices.Grow(spans, Block), begins
}

func TestSpansAreRaisedWindowByWindow(t *testing.T) {
	eitherWay(t, func(t *testing.T, r *rand.Rand) {
		const end = 1000
		limits, zeros := []float64{1, 48, -7, 0.5, 1e15, math.Pi, math.Inf(1)}, make([]float64, end+1)
		for range 300 {
			spans, cursors := randomLists(r, end)
			by := [2]float64{limits[r.IntN(len(limits))], limits[r.IntN(len(limits))]}
			classes := [2][]int32{cursors[:len(cursors)/2], cursors[len(cursors)/2:]}
			want := Sums{Units: make([]float64, end)}
			for k, class := range classes {
				for _, i := range class {
					for ; spans[i] != EndOfSpans; i++ {
						want.Raise(int(spans[i].From), int(spans[i].To), by[k])
					}
				}
			}
			for window := (Span{}); window.To < end; {
				window = Span{window.To, min(window.To+1+r.Int32N(400), end)}
				var all []Raising
				for k, class := range classes {
					all = append(all, Raising{AppendWithin(make([]Span, 0, cap(spans)), spans, class, window), len(class), by[k]})
				}
				got := Sums{Units: make([]float64, window.To-window.From)}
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

func TestReachedAgreesWithTryingEachLevel(t *testing.T) {
	r, answered := rand.New(rand.NewPCG(1, 2)), 0
	for range 3000 {
		levels, sign := make([]float64, 1+r.IntN(1+r.IntN(mostRanked+40))), float64(2*r.IntN(2)-1)
		distinct := 2 << r.IntN(10)
		for i := range levels {
			levels[i] = [...]float64{math.Inf(1), math.Inf(-1), float64(r.IntN(distinct) - 5)}[min(r.IntN(distinct+1), 2)]
		}
		l := Lasting{10, r.Int64N(5), r.Int64N(5)}
		lengths := slices.Repeat([]int64{l.Period}, len(levels))
		lengths[0] -= l.FirstLacks
		lengths[len(levels)-1] -= l.LastLacks
		time, want := 1+r.Int64N(1+r.Int64N(int64(len(levels))*l.Period-l.FirstLacks-l.LastLacks)), math.Inf(-1)
		got, ok := Reached(levels, l, time, sign)
		if !ok {
			continue
		}
		answered++
		for _, level := range levels {
			var lasts int64
			for i, other := range levels {
				if other*sign >= level*sign {
					lasts += lengths[i]
				}
			}
			if lasts >= time {
				want = max(want, level*sign)
			}
		}
		if got != want*sign {
			t.Fatalf("got %v for %v, which %v reach for %d with %+v", got, want*sign, levels, time, l)
		}
	}
	if hasWide && answered < 1000 {
		t.Fatalf("only %d were answered", answered)
	}
}

// BenchmarkSpans puts the gaps of 128 sources into the curves of 30 days, by each set of kernels.
func BenchmarkSpans(b *testing.B) {
	const day, days = 2880, 30
	r := rand.New(rand.NewPCG(1, 1))
	var spans []Span
	var begins, cursors []int32
	for range 128 {
		begins = append(begins, int32(len(spans)))
		for at := r.Int32N(800); at < day*days; at += 9 + int32(800*r.ExpFloat64()) {
			spans = append(spans, Span{at, at + 1 + r.Int32N(8)})
		}
		spans = slices.Grow(append(spans, EndOfSpans), Block)
	}
	sums, zeros, today := Sums{Units: make([]float64, day)}, make([]float64, day+1), make([]Span, 0, cap(spans))
	today = AppendWithin(today, spans, slices.Clone(begins), Span{0, day})
	for way := range eachWay {
		name := [...]string{"go", "avx2", "avx512"}[way]
		b.Run(name+"/gather", func(b *testing.B) {
			for b.Loop() {
				cursors = append(cursors[:0], begins...)
				for i := range int32(days) {
					today = AppendWithin(today[:0], spans, cursors, Span{i * day, (i + 1) * day})
				}
			}
		})
		b.Run(name+"/raise", func(b *testing.B) {
			for b.Loop() {
				for range days {
					sums.RaiseAll([]Raising{{today, len(begins), 1}}, zeros)
				}
			}
		})
	}
}

func TestPairsOfLanes(t *testing.T) {
	eitherWay(t, func(t *testing.T, r *rand.Rand) {
		for n := range 200 {
			lanes, want := [4]uint64{r.Uint64(), r.Uint64(), r.Uint64(), r.Uint64()}, []uint16{7}
			var pairs []byte
			for range n {
				lane, rest := r.IntN(256), r.IntN(256)
				pairs = append(pairs, byte(lane), byte(rest))
				if lanes[lane/Lanes]&(1<<(lane%Lanes)) != 0 {
					want = append(want, uint16(rest<<8|lane))
				}
			}
			if got := AppendOfLanes([]uint16{7}, pairs, &lanes); !slices.Equal(got, want) {
				t.Fatalf("got %v for %v", got, want)
			}
		}
	})
}
