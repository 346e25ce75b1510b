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
			var split Bases
			split.Set(bases[:])
			if n, got := tally.Total(lanes, &split); n != readings || got != sum {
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
		got, ok := new(Ranker).Reached(levels, l, time, sign)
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
	if accelerated && answered < 1000 {
		t.Fatalf("only %d were answered", answered)
	}
}

func TestEnoughLevelsReachWhatIsSurelyReached(t *testing.T) {
	eitherWay(t, func(t *testing.T, r *rand.Rand) {
		levels, sign := make([]float64, 1+r.IntN(300)), float64(2*r.IntN(2)-1)
		for i := range levels {
			levels[i] = float64(r.IntN(2000) - 1000)
		}
		for n := 1; n <= len(levels); n++ {
			got := SurelyReached(levels, n, sign)
			short := AppendBeyond(nil, levels, got, -sign)
			if len(levels)-len(short) < n || n+2*Block <= len(levels) && !slices.Contains(levels, got) {
				t.Fatalf("got %v for %d of %v, with the sign %v", got, n, levels, sign)
			}
		}
	})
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

func TestHeightsAreCountedInTheirLanesAlone(t *testing.T) {
	eitherWay(t, func(t *testing.T, r *rand.Rand) {
		for n := range TileRows + 1 {
			rows, lanes := make([]NarrowRow, n), r.Uint64()&r.Uint64()>>r.IntN(Lanes)<<r.IntN(Lanes)
			got, want := new(HeightCounts), new(HeightCounts)
			for i := range n * Lanes {
				height := r.IntN(1 + r.IntN(FewHeights))
				rows[i/Lanes][i%Lanes] = uint16(height)
				want[i%Lanes][height] += int32(lanes >> (i % Lanes) & 1)
			}
			got.Add(lanes, rows)
			if !slices.Equal(got[:Lanes], want[:Lanes]) {
				t.Fatalf("lanes %x of %d rows were miscounted", lanes, n)
			}
		}
	})
}
