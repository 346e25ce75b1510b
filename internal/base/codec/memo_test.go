package codec_test

import (
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/model"
)

// A step of 26 ms once made a memo of millions of places, for which a cache dropped all its others.
func TestAnEmptyMemoIsSmallAtAnyPeriod(t *testing.T) {
	for _, period := range []int64{2, 100, 1000, 30_000} {
		var w codec.PageWriter
		w.Add(1, []model.Fact{{Period: period, Step: period, Seq: 1, Values: make([]float64, 500)}}, nil)
		page, at := w.Finish(nil)
		var p codec.Page
		if err := p.Open(memory(page), at, 0); err != nil {
			t.Fatal(err)
		}
		var table codec.Table
		tracks := 0
		for step := 13 * period; step < model.Hour; step *= 2 {
			table.Reset(1, facttest.Grid{From: 1, To: 3 * step, Step: step}.Edges(), codec.Sum)
			if k, ok := table.Track(&p); ok {
				if tracks++; codec.NewMemo(k).Size() > 100<<10 {
					t.Fatalf("an empty memo for %+v takes %d bytes", k, codec.NewMemo(k).Size())
				}
			}
		}
		if tracks == 0 {
			t.Errorf("no step has a memo at a period of %d ms", period)
		}
	}
}
