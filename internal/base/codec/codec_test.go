package codec_test

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/model"
)

func sameBits(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }

func TestValuesComeBackBitForBit(t *testing.T) {
	for seed := range uint64(3000) {
		rng := rand.New(rand.NewPCG(seed, 1))
		value, values := facttest.Values(rng), make([]float64, rng.IntN(1<<(seed%12)))
		for i := range values {
			values[i] = value()
		}
		if len(values) > 0 && seed%50 == 0 {
			values[0] = []float64{math.NaN(), math.Inf(-1), math.MaxFloat64, -1 << 63}[seed/50%4]
		}
		r := codec.Reader{B: append(codec.AppendValues(nil, values), 0xff)}
		got := r.Values(nil, len(values))
		if err := r.Err(); err != nil || len(r.B) != 1 || !slices.EqualFunc(got, values, sameBits) {
			t.Fatalf("seed %d: got %v (%v), want %v", seed, got, err, values)
		}
	}
}

func TestTimesComeBack(t *testing.T) {
	for _, times := range [][]int64{nil, {5}, {5, 3}, {1000, 2001, 2999, 4000}, {math.MinInt64, math.MaxInt64, 0, 7}} {
		r := codec.Reader{B: codec.AppendTimes(nil, times)}
		got := r.Times(nil, len(times))
		if err := r.Err(); err != nil || !slices.Equal(got, times) {
			t.Errorf("got %v (%v), want %v", got, err, times)
		}
	}
}

func someFacts(seed uint64) []model.Fact {
	rng := rand.New(rand.NewPCG(seed, 2))
	return facttest.Scatter(rng, append(facttest.History(rng, 7, 1000, 5000, 900, 300), facttest.History(rng, 1<<32, 30, 60, 90, 3)...))
}

func TestFactsComeBack(t *testing.T) {
	for seed := range uint64(300) {
		facts := someFacts(seed)
		if got, err := new(codec.FactBuffer).Decode(codec.AppendFacts(nil, facts)); err != nil || !reflect.DeepEqual(got, facts) {
			t.Fatalf("seed %d: the facts differ (%v)", seed, err)
		}
	}
}

func FuzzFacts(f *testing.F) {
	f.Add(codec.AppendFacts(nil, someFacts(1)))
	f.Fuzz(func(t *testing.T, b []byte) {
		facts, err := new(codec.FactBuffer).Decode(b)
		if err != nil || slices.ContainsFunc(facts, func(f model.Fact) bool { return f.Validate() != nil }) {
			return
		}
		again, err := new(codec.FactBuffer).Decode(codec.AppendFacts(nil, facts))
		if err != nil || !slices.Equal(facttest.Readings(again, model.Always), facttest.Readings(facts, model.Always)) {
			t.Fatalf("valid facts did not come back (%v)", err)
		}
	})
}

func TestAnyStretchOfPackedValuesComesBackBitForBit(t *testing.T) {
	widths := map[int]int{}
	for seed := range uint64(1500) {
		rng := rand.New(rand.NewPCG(seed, 4))
		value, values := facttest.Values(rng), make([]float64, 1+rng.IntN(1<<(seed%11)))
		if reach, unit := int64(1)<<(seed%37), []int64{1, 3, 4096}[seed%3]; seed%2 == 0 {
			value = func() float64 { return float64(unit*(rng.Int64N(reach+1)-9)) / math.Pow10(int(seed%5)) }
		}
		for i := range values {
			values[i] = value()
		}
		packed := codec.Pack(values)
		if widths[packed.Bytes()/len(values)]++; packed.Len() == 0 {
			continue
		}
		from := rng.IntN(len(values))
		got := slices.Repeat([]float64{7}, len(values)-from)
		if packed.Unpack(got, from); packed.Len() != len(values) || !slices.EqualFunc(got, values[from:], sameBits) {
			t.Fatalf("seed %d: got %v, want %v", seed, got, values[from:])
		}
	}
	if len(widths) != 4 {
		t.Errorf("by bytes for each value, the cases were %v", widths)
	}
}

// BenchmarkValues times what a node does to each reading of a backlog, with everything in the processor's cache.
func BenchmarkValues(b *testing.B) {
	rng, values := rand.New(rand.NewPCG(1, 1)), make([]float64, 720)
	for i := range values[1:] {
		values[i+1] = values[i] + [7]float64{-1, 1}[rng.IntN(7)]
	}
	encoded, packed := codec.AppendValues(nil, values), codec.Pack(values)
	for name, step := range map[string]func(){
		"encode": func() { codec.AppendValues(encoded[:0], values) },
		"decode": func() { (&codec.Reader{B: encoded}).Values(values[:0], len(values)) },
		"pack":   func() { codec.Pack(values) },
		"unpack": func() { packed.Unpack(values, 0) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				step()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(values)), "ns/value")
		})
	}
}
