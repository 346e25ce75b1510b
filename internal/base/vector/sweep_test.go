package vector

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSweepsTallyAsStoredRowsDo(t *testing.T) {
	eitherWay(t, func(t *testing.T, r *rand.Rand) {
		tile := new(Tile)
		for range 1000 {
			rows, lanes := randomTile(t, r, tile)
			s, low := Sweep{Heights: *wrapped(&rows[0]), Row: -1, By: Combiner(r.IntN(3)), Low: r.IntN(2) == 0}, uint64(0)
			narrow := make([]NarrowRow, len(rows))
			for i := range rows {
				narrow[i] = *wrapped(&rows[i])
			}
			for lane := range lanes {
				if !s.Low || !slices.ContainsFunc(narrow, func(row NarrowRow) bool { return row[lane] > MaxLow }) {
					low |= 1 << lane
				}
			}
			tile.Lay(-1, len(rows)-2)
			var got, want [2]Tally
			for range 4 {
				from, to, first, last := s.Row+1, r.IntN(len(rows)), r.Uint64()*r.Uint64N(2), r.Uint64()
				present := s.To(tile, to-1, first, last, &got[0], &got[1]) ^ NarrowPresent(&narrow[to])
				if to < from {
					from, to, first, last = to, from, last, first
				}
				want[0].AddNarrow(s.By, narrow[from:to+1], first, last, &want[1])
				for i := range 2 * lanes {
					a, b, lane := &got[i%2], &want[i%2], i/2
					if low>>lane&1 != 0 && (a.Figure[lane] != b.Figure[lane] || a.Count[lane] != b.Count[lane] || present>>lane&1 != 0) {
						t.Fatalf("by %d, rows %d to %d of lane %d give %v for %v", s.By, from, to, lane, a, b)
					}
				}
			}
		}
	})
}

// BenchmarkSweep passes half a tile, as for an edge at a random time, and pours the tally.
func BenchmarkSweep(b *testing.B) {
	for way := range eachWay {
		tile, s := &Tile{stride: Lanes}, &Sweep{Low: true}
		var own, rest Tally
		b.Run(fmt.Sprint("sweep/", way), func(b *testing.B) {
			for b.Loop() {
				s.Row = -1
				s.To(tile, TileRows/2, 0, math.MaxUint32, &own, &rest)
			}
		})
		counts, values, scaling := make([]float64, 2*Lanes), make([]float64, 2*Lanes), &Scaling{Factor: 1}
		b.Run(fmt.Sprint("pour/", way), func(b *testing.B) {
			for b.Loop() {
				own.Pour(Sum, counts[3:][:Lanes-4], values[3:], 4, scaling)
			}
		})
	}
}
