package codec_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/facttest"
)

func TestSamplesComeBackBitForBit(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		var values []float64
		for e, n := facttest.NewExporter(rng, 1), rng.IntN(1<<rng.IntN(10)); n > 0; n-- {
			values = append(values, e.Scrape().Values...)
		}
		r := codec.Reader{B: codec.AppendSamples(nil, values)}
		got := r.Samples(nil, len(values))
		if r.Err() != nil || len(r.B) > 0 || !slices.EqualFunc(got, values, func(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }) {
			t.Fatalf("%v came back as\n%v (%v)", values, got, r.Err())
		}
	}
}

// BenchmarkSamples decodes an hour of scrapes.
func BenchmarkSamples(b *testing.B) {
	rng := rand.New(rand.NewPCG(1, 1))
	for _, kind := range []struct {
		name   string
		change func() int64
	}{
		{"counter", func() int64 { return 1 + rng.Int64N(3000) }},
		{"slow-counter", func() int64 { return rng.Int64N(3) / 2 * rng.Int64N(9) }},
		{"gauge", func() int64 { return rng.Int64N(200) - 100 }},
	} {
		values, hundredths := make([]float64, 120), int64(1e8)
		for i := range values {
			hundredths += kind.change()
			values[i] = float64(hundredths) / 100
		}
		packed := codec.AppendSamples(nil, values)
		b.Run(kind.name, func(b *testing.B) {
			for b.Loop() {
				r := codec.Reader{B: packed}
				values = r.Samples(values[:0], len(values))
			}
		})
	}
}
