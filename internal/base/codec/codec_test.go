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
