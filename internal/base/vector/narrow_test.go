package vector

import (
	"math/rand/v2"
	"testing"
)

func wrapped(r *Row) *NarrowRow {
	var n NarrowRow
	for lane, height := range r {
		n[lane] = uint16(height)
	}
	return &n
}

func TestNarrowTilesComeBack(t *testing.T) {
	eitherWay(t, func(t *testing.T, r *rand.Rand) {
		tile, got := new(Tile), new([TileRows]NarrowRow)
		for range 2000 {
			rows, lanes := randomTile(t, r, tile)
			from, to := 0, len(rows)-1
			if r.IntN(2) == 0 {
				to = r.IntN(len(rows))
				tile.NarrowHeights(got[:to], wrapped(&rows[0]))
			} else {
				from = r.IntN(to)
				tile.NarrowHeightsBack(got, from, wrapped(&rows[to]))
			}
			for i := from * lanes; i < to*lanes; i++ {
				if row, lane := i/lanes, i%lanes; got[row][lane] != uint16(rows[1+row][lane]) {
					t.Fatalf("row %d is %v for %v", row, got[row], rows[1+row])
				}
			}
		}
	})
}

func TestNarrowRowsAddUpAsWideOnes(t *testing.T) {
	eitherWay(t, func(t *testing.T, r *rand.Rand) {
		for range 1000 {
			var got, want [2]Tally
			by, top, gotRest, wantRest := [...]Combiner{Sum, Least, Greatest}[r.IntN(3)], int32(2)<<r.IntN(16), &got[1], &want[1]
			for range 2 {
				rows, first, last := make([]NarrowRow, 1+r.IntN(1+r.IntN(TileRows))), r.Uint64(), r.Uint64()
				for i := range rows {
					var wide, back Row
					for lane := range wide {
						wide[lane] = r.Int32N(top) * min(r.Int32N(4), 1)
					}
					ToNarrow(&rows[i], &wide)
					if FromNarrow(&back, &rows[i]); back != wide || NarrowPresent(&rows[i]) != Above(&wide, 0) {
						t.Fatalf("%v became %v", wide, rows[i])
					}
					lanes := ^uint64(0)
					if i == 0 {
						lanes = first
					}
					if i == len(rows)-1 {
						lanes &= last
					}
					want[0].AddRows(by, []Row{wide}, lanes, wantRest)
				}
				if got[0].AddNarrow(by, rows, first, last, gotRest); got != want {
					t.Fatalf("%d rows give %v for %v", len(rows), got, want)
				}
				gotRest, wantRest = nil, nil
			}
		}
	})
}
