package vector

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestGapsAreUnpackedUpToAZeroOrTheLimit(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		var packed []byte
		var all []Span
		start, farthest := rng.Int32N(1<<30), int32(1)<<rng.IntN(21)
		for end, n := start, rng.IntN(GapsAtOnce+9); len(all) < n; end = all[len(all)-1].To {
			skip, size := rng.Int32N(farthest), 1+rng.Int32N(1<<gapBits-1)
			packed = binary.LittleEndian.AppendUint32(packed, uint32(skip<<gapBits|size))
			all = append(all, Span{end + skip, end + skip + size})
		}
		want, limit, length := all[:min(len(all), GapsAtOnce)], int32(1<<30-1), int32(0)
		if zero := rng.IntN(2 * GapsAtOnce); zero < len(want) {
			clear(packed[4*zero:][:4])
			want = want[:zero]
		}
		if last := rng.IntN(2 * GapsAtOnce); last < len(all) {
			limit = min(limit, all[last].To-rng.Int32N(2))
		}
		want = slices.DeleteFunc(want, func(s Span) bool { return s.To > limit })
		for _, s := range want {
			length += s.To - s.From
		}
		for way := range eachWay {
			var got [GapsAtOnce]Span
			if n, sum := UnpackGaps(&got, append(packed, 7, 7), start, limit); !slices.Equal(got[:n], want) || sum != length {
				t.Fatalf("way %d gives %v of length %d, want %v of %d", way, got[:n], sum, want, length)
			}
		}
	}
}

func TestEachSpanIsAddedToItsBinOrLeft(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for n := range 3000 {
		unit := []int64{1, 7, 30_000, 65_535}[n%4]
		beside := func() int64 { return []int64{0, 0, 1, unit - 1, rng.Int64N(unit)}[rng.IntN(5)] % unit }
		bins := Bins{Unit: unit, Begin: beside(), Width: (9+rng.Int64N(1<<rng.IntN(28)))*unit + beside()}
		var spans, left []Span
		var want [5]int64
		for range n % 150 {
			from := (bins.Begin+(1+rng.Int64N(4))*bins.Width)/unit + rng.Int64N(7) - 4
			to := from + 1 + rng.Int64N(3)
			span, bin := Span{int32(from), int32(to)}, (from*unit-bins.Begin)/bins.Width
			spans = append(spans, span)
			if to*unit > bins.Begin+(bin+1)*bins.Width {
				left = append(left, span)
			} else {
				want[bin] += to - from
			}
		}
		for way := range eachWay {
			var got [5]int64
			if others := bins.AddLengths(got[:], slices.Clone(spans)); got != want || !slices.Equal(others, left) {
				t.Fatalf("way %d adds %v and leaves %v, want %v and %v", way, got, others, want, left)
			}
		}
	}
}
