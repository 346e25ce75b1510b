package level

import (
	"errors"
	"math"
	"os"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/goldentest"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

var someSpan = model.Span{From: 100, To: 200}

func emptyShare(r model.LevelReduction) *Share {
	share := new(Share)
	share.Reset(model.Grid{Span: someSpan, Step: 100, Width: 100, Buckets: 1}, r, new(Walked))
	return share
}

// someCurve has sums of each form.
func someCurve(across model.Across, scale float64) *curve {
	c := &curve{Span: someSpan, across: across, steps: 3, starts: []int64{100, 110, 150}}
	for k := range curveColumns {
		for i, v := range [][]float64{{1, 2, 700}, {0.25, 0.5, math.Inf(1)}, {math.Pi, 1e300, 0}, {4, 4, 4}}[k%4] {
			if k >= least {
				c.column(k).Units[i] = v * scale
			} else {
				c.column(k).Add(i, k.scale(scale > 1).Sum(v, 1))
			}
		}
	}
	return c
}

func TestAShareKeepsItsBytes(t *testing.T) {
	share := emptyShare(model.LevelReduction{Across: model.AcrossSum})
	share.Start, share.Cells[0] = 50, *goldentest.Full[model.LevelCell]()
	share.Areas[0] = model.Area{Observed: exact.Of(9.5 * 128), Lower: exact.Of(10.5 * 128), Upper: exact.Of(11.5 * 128)}
	goldentest.Compare(t, "share", "1", share.AppendRounded(nil, new(Merger), math.MaxInt64))
	share.Areas[0].Exact = exact.Of(0.1)
	goldentest.Compare(t, "share", "4", share.Append(nil, new(Merger), math.MaxInt64))

	share = emptyShare(model.LevelReduction{Across: model.AcrossAvg})
	share.Walked.add(someCurve(model.AcrossAvg, 1), 0)
	goldentest.Compare(t, "curve", "2", share.Append(nil, new(Merger), math.MaxInt64))
}

func TestRoundedSharesAreRead(t *testing.T) {
	for name, slack := range map[string]float64{"share-2": 0, "share-3": 0.25} {
		sample, err := os.ReadFile("testdata/" + name + ".golden")
		share := emptyShare(model.LevelReduction{Across: model.AcrossSum})
		err = errors.Join(err, share.ReceiveRounded(sample))
		lower := share.Areas[0].Lower.Add(exact.Of(-3.5 * 0x1p64 * 128)).Float()
		if err != nil || share.Start != 50 || share.Cells[0].Holed != 6 || share.slack[0] != slack || lower != 10.5*128 {
			t.Errorf("%s: got %+v, %v", name, share, err)
		}
	}

	sample, err := os.ReadFile("testdata/curve-1.golden")
	got, want := newCurve(model.AcrossAvg, someSpan, 0), someCurve(model.AcrossAvg, 0x1p64)
	if err = errors.Join(err, receive(&codec.Reader{B: sample}, someSpan, readRoundedColumn).pieces[0].unpack(got, readRoundedColumn)); err != nil {
		t.Fatal(err)
	}
	for k := range curveColumns {
		if a, b := got.columns[k].Floats(make([]float64, 3)), want.columns[k].Floats(make([]float64, 3)); !slices.Equal(a, b) {
			t.Errorf("column %d is %v, want %v", k, a, b)
		}
	}
}
