package codec_test

import (
	"errors"
	"io"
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

type memory []byte

func (m memory) Read(_ []byte, offset, size int64) ([]byte, error) {
	if offset < 0 || size < 0 || size > int64(len(m))-offset {
		return nil, io.EOF
	}
	return m[offset : offset+size], nil
}

// FuzzPage changes a page, and mends the checksums so that the change reaches the decoders.
func FuzzPage(f *testing.F) {
	var w codec.PageWriter
	var ids []model.SourceID
	for id := range model.SourceID(12) {
		facts := facttest.History(rand.New(rand.NewPCG(uint64(id), 3)), id, 1000, 0, 400, 200)
		marks := slices.DeleteFunc(slices.Clone(facts), func(f model.Fact) bool { return f.Kind == model.Run })
		if w.Add(id, slices.DeleteFunc(facts, func(f model.Fact) bool { return f.Kind != model.Run }), marks) {
			ids = append(ids, id)
		}
	}
	page, at := w.Finish(nil)
	f.Add(uint16(0), []byte{})
	f.Add(uint16(at.Directory+500), []byte{0xff, 0x80, 0x7f})
	f.Add(uint16(325), []byte{0xf1}) // a cell at a negative offset
	uneven, fine := []int64{500, 7000, 7001, 9000, 12000, 150_000, 390_000}, facttest.Grid{From: 300, To: 400_000, Step: 7001}.Edges()
	sliding := facttest.Grid{From: 500, To: 400_000, Step: 120_000}.Edges()
	f.Fuzz(func(t *testing.T, offset uint16, change []byte) {
		b := slices.Clone(page)
		copy(b[int(offset)%len(b):], change)
		codec.MendChecksums(b, at)
		var p codec.Page
		err := p.Open(memory(b), at, 0)
		for slot := 0; slot < p.Len() && err == nil; slot++ {
			_, _, err = p.Facts(nil, nil, slot, model.Always)
		}
		var table codec.Table
		for stat := codec.Count; stat <= codec.Last && p.Len() > 0; stat++ {
			memo := codec.NewMemo(codec.Track{Stat: stat, Step: 120_000, Period: 1000})
			for _, edges := range [][]int64{uneven, fine, sliding, sliding} {
				table.Reset(len(ids), edges, stat)
				table.Needs(&p, func(int64, int64) {})
				table.Track(&p)
				err = errors.Join(err, table.AddPage(&p, ids, 0, memo))
			}
		}
		if err != nil && slices.Equal(b, page) {
			t.Fatal(err)
		}
	})
}
