package vector

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/model/exact"
	"github.com/lacuna-archive/lacuna/model/exact/exacttest"
)

// expectTwins checks that the kernels and the portable loops make the same of random inputs.
func expectTwins(t *testing.T, work func(*rand.Rand) []any) {
	for seed := range uint64(1000) {
		var want []any
		for way := range eachWay {
			got := work(rand.New(rand.NewPCG(seed, 1)))
			if way == 0 {
				want = got
			}
			for i := range got {
				if !reflect.DeepEqual(got[i], want[i]) {
					t.Fatalf("seed %d, result %d: kernels %d give %v, and the loops %v", seed, i, way, got[i], want[i])
				}
			}
		}
	}
}

func TestTalliesHaveTwins(t *testing.T) {
	tile := new(Tile)
	expectTwins(t, func(r *rand.Rand) []any {
		rows, n := randomTile(t, r, tile)
		by, lanes := Combiner(r.IntN(3)), r.Uint64()<<r.IntN(40)&(1<<n-1)
		var sum, rest Tally
		sum.AddRows(by, rows[1:], lanes, &rest)
		sum.AddRows(by, rows[:1], r.Uint64(), nil)
		var lists []byte
		for i := range rows {
			lists = AppendLanes(lists, rows[i][:n])
		}
		lists = slices.Grow(lists, Overrun)
		left := len(sum.AddFigures(by, lists, 1+r.IntN(len(rows)), n)) + len(rest.AddCounts(lists, 1+r.IntN(len(rows)), n, 120))

		s := Scaling{Factor: float64(1 + r.IntN(9)), Power: float64(1 + 99*r.IntN(2))}
		var counts, values [Lanes + 3]float64
		for i := range values {
			s.Bases[i], values[i] = float64(r.IntN(2000)-1000), float64(r.IntN(2000)-1000)
		}
		first := r.IntN(n)
		RaiseLanes(&rest.Count, r.Uint64(), r.Int32N(1000))
		sum.Pour(by, counts[:1+r.IntN(n-first)], values[:], first, &s)
		sum.Pour(by, counts[:1+r.IntN(n-first)], nil, first, &s)
		above := SqueezeBits(Above(&rows[0], rows[0][first]), lanes)
		var whole [TileRows]Row
		var own [TileRows]float64
		copy(whole[:], rows)
		present := LaneValues(&own, &whole, first, Scale{s.Bases[0], s.Factor, s.Power})
		Squeeze(&rows[0], lanes)
		return []any{sum.Figure[:n], sum.Count[:n], rest.Figure[:n], rest.Count[:n], left, counts, values, own, present, above, rows[0][:bits.OnesCount64(lanes)]}
	})
}

func TestPouredListsHaveTwins(t *testing.T) {
	expectTwins(t, func(r *rand.Rand) []any {
		l := Lists{N: 1 + r.IntN(4), Lanes: 1 + r.IntN(Lanes), Rows: 120, By: Combiner(r.IntN(3))}
		s := Scaling{Factor: float64(1 + r.IntN(9)), Power: math.Pow10(r.IntN(3))}
		for range l.N {
			var absent, sums Row
			most := int32(1) << r.IntN(31)
			for lane := range l.Lanes {
				absent[lane], sums[lane], s.Bases[lane] = r.Int32N(min(most, 121)), r.Int32N(most), float64(r.IntN(2000)-1000)
			}
			l.Absent, l.Figures = AppendLanes(l.Absent, absent[:l.Lanes]), AppendLanes(l.Figures, sums[:l.Lanes])
		}
		l.Absent, l.Figures = slices.Grow(l.Absent, Overrun), slices.Grow(l.Figures, Overrun)
		if r.IntN(3) == 0 {
			l.Figures = nil
		}
		counts, values, n := slices.Repeat([]float64{3}, 5*Lanes), slices.Repeat([]float64{5}, 5*Lanes), 1+r.IntN(l.Lanes)
		l.Pour(counts, values, r.IntN(n), n, n+r.IntN(9), &s)
		return []any{counts, values}
	})
}

func TestBasesHaveTwins(t *testing.T) {
	expectTwins(t, func(r *rand.Rand) []any {
		var s Scaling
		var bases [Lanes]int64
		var greatest Row
		lanes := uint64(math.MaxUint64) >> r.IntN(Lanes)
		for lane := range bases {
			bases[lane], greatest[lane] = int64(r.Uint64())>>(12+r.IntN(50)), r.Int32()
		}
		size := s.SetBases(&bases, &greatest, lanes)
		return []any{size, s.Bases[:bits.Len64(lanes)]}
	})
}

func TestDigestsAreExact(t *testing.T) {
	eitherWay(t, func(t *testing.T, r *rand.Rand) {
		var d Digest
		for range 1000 {
			kind, power := exacttest.Kinds[r.IntN(len(exacttest.Kinds))], float64(r.IntN(3))
			figures, lanes := (*[Lanes]float64)(kind.Some(r, Lanes)), (r.Uint64()>>r.IntN(Lanes)|1)<<r.IntN(20)
			var counts [Lanes]float64
			var binary, readings exact.Sum
			want := Digest{Least: math.Inf(1), Greatest: math.Inf(-1)}
			for lane, figure := range figures {
				if lanes>>lane&1 == 0 {
					continue
				}
				counts[lane] = float64(1 + r.IntN(2+lane/50))
				inexact := figure != math.Floor(figure)
				if power != 0 {
					figure /= counts[lane] * power
					inexact = math.FMA(figure, counts[lane]*power, -figures[lane]) != 0
				}
				want.Count, want.Inexact = want.Count+counts[lane], want.Inexact || inexact
				want.Least, want.Greatest = min(want.Least, figure), max(want.Greatest, figure)
				binary, readings = binary.Add(exact.Binary(figure)), readings.Add(exact.Of(figure))
			}
			d.Take(figures, &counts, lanes, power)
			if d.Count != want.Count || d.Inexact != want.Inexact || d.Least != want.Least || d.Greatest != want.Greatest ||
				d.Binary().Add(binary.Neg()).Sign() != 0 || power == 0 && d.Readings().Add(readings.Neg()).Sign() != 0 {
				t.Fatalf("%s: got %+v, want %+v", kind.Name, d, want)
			}
		}
	})
}

func TestTilesAreScannedBackwardsAndAcross(t *testing.T) {
	eitherWay(t, func(t *testing.T, r *rand.Rand) {
		tile := new(Tile)
		for range 1000 {
			rows, lanes := randomTile(t, r, tile)
			var got [TileRows]Row
			from := r.IntN(len(rows) - 1)
			tile.HeightsBack(&got, from, &rows[len(rows)-1])
			s := Sorting{Members: make([][Lanes]byte, 3)}
			for lane := range lanes {
				s.Of[lane] = uint8(r.IntN(3))
				s.Members[s.Of[lane]][lane] = 1
			}
			s.Members = s.Members[:2]
			var sums [3][1 + TileRows]int64
			tile.AddChanges([][]int64{sums[0][:], sums[1][:], sums[2][:]}, 1, &s)
			for i := 1; i < len(rows); i++ {
				for lane := range lanes {
					sums[s.Of[lane]][i] -= int64(rows[i][lane] - rows[i-1][lane])
				}
				if sums[0][i] != 0 || sums[1][i] != 0 || i > from && !slices.Equal(got[i-1][:lanes], rows[i][:lanes]) {
					t.Fatalf("row %d is %v for %v, and its sums are off by %d and %d", i-1, got[i-1], rows[i], sums[0][i], sums[1][i])
				}
			}
		}
	})
}

// BenchmarkRows decodes and tallies a tile in which a quarter of the heights change, by each set of kernels.
func BenchmarkRows(b *testing.B) {
	r, steps, rows := rand.New(rand.NewPCG(1, 1)), &Steps{1, -1, 2, -2}, make([]Row, 1+TileRows)
	for i := range TileRows * Lanes {
		rows[1+i/Lanes][i%Lanes] = rows[i/Lanes][i%Lanes] + int32(steps[r.IntN(16)])
	}
	var w TileWriter
	w.Reset(steps)
	room := new(struct {
		heights [TileRows]Row
		tally   Tally
		tile    Tile
	})
	room.tile.Read(slices.Grow(w.Append(nil, rows, Lanes), Overrun), Lanes, TileRows, steps)
	for way := range eachWay {
		name := [...]string{"go", "avx2", "avx512"}[way]
		b.Run(name+"/decode", func(b *testing.B) {
			for b.Loop() {
				room.tile.Heights(room.heights[:], &rows[0])
			}
		})
		b.Run(name+"/tally", func(b *testing.B) {
			for b.Loop() {
				room.tally.AddRows(Sum, room.heights[:], 1<<Lanes-1, nil)
			}
		})
	}
}
