package subanswer

import (
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/goldentest"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
	"github.com/lacuna-archive/lacuna/wire"
)

// otherRecords appends one of each kind but cells.
func otherRecords(b []byte, series *wire.Series) []byte {
	b = AppendReport(b, 5, goldentest.Full[Tally](), goldentest.Full[wire.Report]())
	b = AppendShare(b, 6, 0, func(b []byte) []byte { return append(b, "share"...) })
	return AppendSeries(b, 7, func(b []byte) []byte { return AppendColumns(b, series) })
}

func TestASubanswerKeepsItsBytes(t *testing.T) {
	b := AppendCells(somePart(), 4, 0, []model.Cell{{Stored: 1, Exact: exact.Of(0.1), Complete: 1, Means: model.Means{Rounded: true}}})
	if err := new(Set).Decode(goldentest.Compare(t, "subanswer", "2", otherRecords(b, goldentest.Full[wire.Series]()))); err != nil {
		t.Error(err)
	}
}
