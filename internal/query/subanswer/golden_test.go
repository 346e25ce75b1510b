package subanswer

import (
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/goldentest"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestASubanswerKeepsItsBytes(t *testing.T) {
	cell := goldentest.Full[model.Cell]()
	goldentest.Compare(t, "cells", "2", AppendCells(nil, 4, 0, []model.Cell{*cell}))
	cell.Slack = 0
	b := AppendCells(somePart(), 4, 0, []model.Cell{*cell})
	b = AppendReport(b, 5, goldentest.Full[Tally](), goldentest.Full[wire.Report]())
	b = AppendShare(b, 6, 0, func(b []byte) []byte { return append(b, "share"...) })
	b = AppendSeries(b, 7, func(b []byte) []byte { return AppendColumns(b, goldentest.Full[wire.Series]()) })
	if err := new(Set).Decode(goldentest.Compare(t, "subanswer", "1", b)); err != nil {
		t.Error(err)
	}
}
