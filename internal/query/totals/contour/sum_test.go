package contour

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
)

// BenchmarkSum adds up two of six levels in days that no processor's cache holds.
func BenchmarkSum(b *testing.B) {
	const s, levels, together = 120, 6, 50
	rng, own := rand.New(rand.NewPCG(1, 2)), make([][]int64, levels)
	days := make([]Day, 20_000)
	for i := range days {
		if i >= 200 {
			like := days[i%200]
			days[i] = Day{slices.Grow(slices.Clone(like.Table), Overread), slices.Grow(slices.Clone(like.Hours), Overread)}
			continue
		}
		for k := range own {
			own[k] = own[k][:0]
			for level := int64(1000); len(own[k]) < dayHours*s; level += rng.Int64N(31) - 15 + rng.Int64N(20)/19*300 {
				own[k] = append(own[k], level)
			}
		}
		days[i] = write(new(Writer), s, own...)
	}
	rng.Shuffle(len(days), func(i, j int) { days[i], days[j] = days[j], days[i] })
	var sum NarrowSum
	var wanted []Hour
	for hour := range dayHours {
		wanted = append(wanted, Hour{Hour: hour, Slots: s})
	}
	for at := 0; b.Loop(); at = (at + together) % len(days) {
		sum.Begin(s, wanted)
		for i := range together {
			vector.Prefetch(days[(at+i+2)%len(days)].Table)
			sum.Add(&days[at+i], 0b10010, 1)
		}
		sum.Finish()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*together*2*dayHours), "ns/hour")
}
