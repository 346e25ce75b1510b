package vector

import (
	"math/rand/v2"
	"testing"
)

func TestEveryReadingIsCountedOnceAndThoseInRangeByTheirHeight(t *testing.T) {
	eitherWay(t, func(t *testing.T, r *rand.Rand) {
		for range 100 {
			c, rows, lanes := new(BeyondCounts), make([]NarrowRow, r.IntN(TileRows+1)), r.Uint64()|r.Uint64()
			var want HeightCounts
			for lane := range Lanes {
				c.Least[lane] = uint16(1 + r.IntN(FewHeights-1))
				c.Sizes[lane] = uint16(r.IntN(FewHeights - int(c.Least[lane]) + 1))
				for i := range rows {
					rows[i][lane] = uint16(r.IntN(FewHeights) * min(r.IntN(9), 1))
					want[lane][rows[i][lane]] += 2 * int32(lanes>>lane&1)
				}
			}
			c.Add(lanes, rows)
			c.Add(lanes, rows)
			for lane := range Lanes {
				lacking := -c.Outside[lane]
				for height := uint16(1); height < FewHeights; height++ {
					n := want[lane][height] - c.Of(lane)[height]
					lacking += n
					if n != 0 && height-c.Least[lane] < c.Sizes[lane] {
						t.Fatalf("lane %d lacks %d of the height %d", lane, n, height)
					}
				}
				if lacking != 0 {
					t.Fatalf("lane %d lacks %d readings", lane, lacking)
				}
			}
		}
	})
}

func TestBeyondAndAddLanes(t *testing.T) {
	eitherWay(t, func(t *testing.T, r *rand.Rand) {
		for range 100 {
			var row, bounds Row
			for lane := range Lanes {
				row[lane], bounds[lane] = r.Int32N(9), r.Int32N(19)-9
			}
			sign, sum := r.Int32N(2)*2-1, bounds
			lanes := Beyond(&row, &bounds, sign)
			AddLanes(&sum, &row, lanes)
			for lane, x := range row {
				if bit := int32(lanes >> lane & 1); (bit == 1) != (x*sign > bounds[lane]) || sum[lane] != bounds[lane]+x*bit {
					t.Fatalf("lane %d has %d times %d, and the bound %d; its bit is %d, and its sum %d", lane, x, sign, bounds[lane], bit, sum[lane])
				}
			}
		}
	})
}
