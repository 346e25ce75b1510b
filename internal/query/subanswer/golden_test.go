package subanswer

import (
	"cmp"
	"reflect"
	"slices"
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

func TestTerseColumnsKeepTheirBytesAndTheirFigures(t *testing.T) {
	cells := slices.Repeat([]model.LevelCell{{Stored: 7, Missing: 1, Alive: 8, Holed: 1, Figures: model.Figures{Observed: 1.5, Lower: 1.5, Upper: 2}}}, 5)
	for round := range 4 {
		cells[4].InTail, cells[4].Lower = int64(round&1), 1.5-float64(round>>1)
		full, terse := new(ColumnWriter).AppendLevels(nil, cells, false), (&ColumnWriter{Terse: true}).AppendLevels(nil, cells, false)
		if round == 0 {
			terse = goldentest.Compare(t, "terse-columns", "1", terse)
		}
		want, got := wire.Series{}, wire.Series{InTail: slices.Repeat([]int64{9}, 5)}
		err := cmp.Or(ReadColumns(&want, 5, full), ReadColumns(&got, 5, terse))
		if err != nil || !reflect.DeepEqual(got, want) || len(terse) < len(full) != (round < 3) {
			t.Errorf("round %d: %d bytes give %+v, and %d give %+v (%v)", round, len(terse), got, len(full), want, err)
		}
	}
}
