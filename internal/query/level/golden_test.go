package level

import (
	"math"
	"testing"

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
func someCurve(across model.Across) *curve {
	c := &curve{Span: someSpan, across: across, steps: 3, starts: []int64{100, 110, 150}}
	for k := range curveColumns {
		for i, v := range [][]float64{{1, 2, 700}, {0.25, 0.5, math.Inf(1)}, {math.Pi, 1e300, 0}, {4, 4, 4}}[k%4] {
			if k >= least {
				c.column(k).Units[i] = v
			} else {
				c.column(k).Add(i, exact.Of(v))
			}
		}
	}
	return c
}

func TestAShareKeepsItsBytes(t *testing.T) {
	share := emptyShare(model.LevelReduction{Across: model.AcrossSum})
	share.Start, share.Cells[0] = 50, *goldentest.Full[model.LevelCell]()
	share.Areas[0] = model.Area{Observed: exact.Of(9.5 * 128), Lower: exact.Of(10.5 * 128), Upper: exact.Of(11.5 * 128)}
	share.Areas[0].Exact = exact.Of(0.1)
	goldentest.Compare(t, "share", "4", share.Append(nil, new(Merger), math.MaxInt64))

	share = emptyShare(model.LevelReduction{Across: model.AcrossAvg})
	share.Walked.add(someCurve(model.AcrossAvg), 0)
	goldentest.Compare(t, "curve", "2", share.Append(nil, new(Merger), math.MaxInt64))
}
