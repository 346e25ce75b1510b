package subanswer

import (
	"bytes"
	"os"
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

func TestARoundedSubanswerKeepsItsBytes(t *testing.T) {
	sample, err := os.ReadFile("testdata/subanswer-1.golden")
	series := goldentest.Full[wire.Series]()
	series.Rounding = nil
	if err != nil || !bytes.HasPrefix(sample, partWith(AppendRoundedCells(nil, 1, Stretch, model.AcrossMin, someCells))) ||
		!bytes.HasSuffix(sample, otherRecords(nil, series)) {
		t.Errorf("the bytes differ from the sample (%v)", err)
	}
}

func TestAShrunkCellWithSlackIsRead(t *testing.T) {
	var set Set
	sample, err := os.ReadFile("testdata/cells-2.golden")
	if err != nil || set.Decode(sample) != nil {
		t.Fatal("the sample cannot be read", err)
	}
	cells, slack := make([]model.Cell, 1), make([]float64, 1)
	err = MergeRoundedCells(cells, slack, model.AcrossSum, set.Groups[0].Data)
	if c := cells[0]; err != nil || slack[0] != 16.5*0x1p64 || c.Exact.Float() != 3.5*0x1p64 || c.Greatest.Float() != 14.5*0x1p64 || c.InTail != 9 {
		t.Errorf("got %+v with slack %v, %v", c, slack, err)
	}
}
