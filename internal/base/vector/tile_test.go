package vector

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// eachWay runs a loop with the portable code, and then with each set of kernels that the processor has.
func eachWay(yield func(int) bool) {
	had, hadWide := accelerated, hasWide
	defer func() { accelerated, hasWide = had, hadWide }()
	for i := range 3 {
		accelerated, hasWide = had && i > 0, hadWide && i > 1
		if !yield(i) {
			return
		}
	}
}

func eitherWay(t *testing.T, test func(*testing.T, *rand.Rand)) {
	for range eachWay {
		test(t, rand.New(rand.NewPCG(1, 2)))
	}
}

func TestLanesComeBack(t *testing.T) {
	eitherWay(t, func(t *testing.T, r *rand.Rand) {
		for range 2000 {
			v, width := make([]int32, r.IntN(4*Lanes+1)), r.IntN(32)
			for i := range v {
				v[i] = r.Int32() >> (31 - width)
			}
			b, got := slices.Grow(AppendLanes(nil, v), Overrun), make([]int32, 4*Lanes)
			if rest, ok := ReadLanes(got, b, len(v)); !ok || len(rest) > 0 || !slices.Equal(got[:len(v)], v) {
				t.Fatalf("wrote %v and read %v", v, got)
			}
			if _, ok := ReadLanes(got, b[:max(len(b)-1, 0)], len(v)); ok && len(v) > 0 {
				t.Fatal("lanes that lack a byte were read")
			}
		}
	})
}

// randomTile reads a tile of random heights, and returns them after the row before.
func randomTile(t *testing.T, r *rand.Rand, tile *Tile) (rows []Row, lanes int) {
	steps := &Steps{1, -1, 2, -2, 3, -3, 4, -4, 5, -5, 6, -6, 7, -7, 127, -128}
	rows, lanes = make([]Row, 2+r.IntN(TileRows)), min(1+r.IntN(90), Lanes)
	calm, top := 1+r.IntN(1<<r.IntN(12)), int32(2)<<r.IntN(24)
	usual := [...]int32{10, 10, 1000, 40_000}[r.IntN(4)]
	for lane := range Lanes {
		height := r.Int32N(top)
		for i := range rows {
			if r.IntN(calm) == 0 {
				height = [...]int32{0, r.Int32N(top), height + 127, height - 128, height + r.Int32N(2*usual+1) - usual}[min(r.IntN(20), 4)]
			}
			height = min(max(height, 0), top-1)
			rows[i][lane] = height
		}
	}
	var w TileWriter
	w.Reset(steps)
	if rest, ok := tile.Read(slices.Grow(w.Append(nil, rows, lanes), Overrun), lanes, len(rows)-1, steps); !ok || len(rest) > 0 {
		t.Fatal("a tile was refused")
	}
	return rows, lanes
}

func TestTilesComeBack(t *testing.T) {
	eitherWay(t, func(t *testing.T, r *rand.Rand) {
		tile := new(Tile)
		for range 1000 {
			rows, lanes := randomTile(t, r, tile)
			got := make([]Row, r.IntN(len(rows)))
			tile.Heights(got, &rows[0])
			lane, alone := r.IntN(lanes), new([Lanes]int32)
			tile.LaneChanges(alone, lane)
			for i := range got {
				if !slices.Equal(got[i][:lanes], rows[1+i][:lanes]) || alone[i] != got[i][lane]-rows[i][lane] {
					t.Fatalf("row %d is %v for %v", i, got[i], rows[1+i])
				}
			}
		}
	})
}

func TestSumPresent(t *testing.T) {
	eitherWay(t, func(t *testing.T, r *rand.Rand) {
		heights := make([]int32, 200)
		var sum, present int64
		for i := range heights {
			heights[i] = r.Int32() * r.Int32N(2)
		}
		for i, height := range heights {
			gotSum, gotPresent := SumPresent(heights[:i])
			if gotSum != sum || gotPresent != present {
				t.Fatalf("%d heights give %d and %d, and not %d and %d", i, gotSum, gotPresent, sum, present)
			}
			sum, present = sum+int64(height), present+int64(min(height, 1))
		}
	})
}

func TestTranspose(t *testing.T) {
	eitherWay(t, func(t *testing.T, r *rand.Rand) {
		const stride = 100
		columns := make([]int32, Lanes*stride)
		for i := range columns {
			columns[i] = int32(i)
		}
		for range 100 {
			rows, lanes := make([]Row, r.IntN(stride), stride), 1+r.IntN(Lanes)
			Transpose(rows, columns, stride, lanes)
			for i := range len(rows) * lanes {
				if row, lane := i/lanes, i%lanes; rows[row][lane] != int32(lane*stride+row) {
					t.Fatalf("row %d has %d in lane %d", row, rows[row][lane], lane)
				}
			}
		}
	})
}
