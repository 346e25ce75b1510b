package codec_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/model"
)

// marking notes which bytes of a page are read.
type marking struct {
	memory
	read []bool
}

func mark(bytes []bool, offset, size int64) {
	copy(bytes[offset:], slices.Repeat([]bool{true}, int(size)))
}

func (m *marking) Read(buf []byte, offset, size int64) ([]byte, error) {
	mark(m.read, offset, size)
	return m.memory.Read(buf, offset, size)
}

func TestNeedsNamesTheBytesThatAScanReads(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for _, divisor := range []float64{1, 3} {
		var w codec.PageWriter
		for id, divisor := range []float64{1, divisor} { // with 3, the second source has no integers
			run := model.Fact{Period: 30_000, Step: 30_000, Seq: 1, Time: 7}
			for range 2880 {
				run.Values = append(run.Values, float64(rng.IntN(9))/divisor)
			}
			w.Add(model.SourceID(id), []model.Fact{run}, nil)
		}
		page, at := w.Finish(nil)
		for try := range 100 {
			storage, needed := &marking{page, make([]bool, len(page))}, make([]bool, len(page))
			var p codec.Page
			var table codec.Table
			grid := facttest.Grid{From: rng.Int64N(model.Day / 2), To: model.Day + model.Hour, Step: 100_003 << rng.IntN(10)}
			table.Reset(2, grid.Edges(), codec.Stat(try%5))
			if err := p.Open(storage, at, 0); err != nil {
				t.Fatal(err)
			}
			clear(storage.read)
			table.Needs(&p, func(offset, size int64) { mark(needed, offset, size) })
			if err := table.AddPage(&p, []model.SourceID{0, 1}, 0, nil); err != nil || !slices.Equal(needed, storage.read) {
				t.Fatalf("statistic %d on %v read other bytes than it asked for (%v)", table.Stat, grid, err)
			}
		}
	}
}
