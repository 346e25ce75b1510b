package level

import (
	"math"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/goldentest"
	"github.com/lacuna-archive/lacuna/model"
)

func TestAShareKeepsItsBytes(t *testing.T) {
	var share Share
	share.Reset(model.Grid{Span: model.Span{From: 100, To: 200}, Width: 100, Buckets: 1},
		model.LevelReduction{Across: model.AcrossSum}, nil)
	share.Start, share.Cells[0] = 50, *goldentest.Full[model.LevelCell]()
	goldentest.Compare(t, "share", "1", share.Append(nil, new(Merger), math.MaxInt64))
	share.AddLarge(0, *goldentest.Full[model.Figures]())
	goldentest.Compare(t, "share", "2", share.Append(nil, new(Merger), math.MaxInt64))
	share.Slacken(0, 0.25)
	goldentest.Compare(t, "share", "3", share.Append(nil, new(Merger), math.MaxInt64))

	c := &curve{Span: model.Span{From: 100, To: 200}, steps: 3, starts: []int64{100, 110, 150}, shrunk: true}
	for k := range c.columns {
		c.columns[k] = [][]float64{{1, 2, 700}, {0.25, 0.5, math.Inf(1)}, {math.Pi, 1e300, 0}, {4, 4, 4}}[k%4]
	}
	goldentest.Compare(t, "curve", "1", appendCurve(nil, c))
}
