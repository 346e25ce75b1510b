package subanswer

import (
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
	"github.com/lacuna-archive/lacuna/wire"
)

var someCells = []model.Cell{
	{},
	{Stored: 240, Exact: exact.Of(16.5), Complete: 2},
	{Stored: 3, Missing: 9, InTail: 4, Seen: 1, Observed: exact.Of(2), Certain: 1, Lower: exact.Of(-1), Upper: exact.Of(7), Optional: 2, Least: exact.Of(-3), Greatest: exact.Of(8)},
}

var someReport = wire.Report{Machine: "a", TailCount: 1, Tails: []wire.Tail{{From: 5}}}

var someTally = Tally{Totals{1, model.Counts{InGaps: 2, InTail: 3, AtLeast: 4, Gaps: 5, Tails: 6}}, true, false}

func somePart() []byte { return partWith(AppendCells(nil, 1, Stretch, someCells)) }

func partWith(cells []byte) []byte {
	text := func(s string) func([]byte) []byte { return func(b []byte) []byte { return append(b, s...) } }
	b := AppendTotals(cells, Totals{Stored: 5})
	b = AppendReport(AppendSeries(b, 2, text("series")), 3, &someTally, &someReport)
	return AppendTotals(b, Totals{Stored: 6, Counts: model.Counts{Tails: 1}})
}

func TestAPartComesBack(t *testing.T) {
	var p Set
	err := p.Decode(somePart())
	if err != nil || p.Stored != 11 || p.Groups[0].First != Stretch || p.Tails != 1 || !p.Groups[1].Whole || string(p.Groups[1].Data) != "series" ||
		!slices.Equal(p.ReadReport(new(wire.Report), p.Reports[0]), wire.AppendHoles(nil, &someReport)) {
		t.Fatalf("got %+v, %v", p, err)
	}
	cells := make([]model.Cell, len(someCells))
	if err := MergeCells(cells, model.AcrossMin, p.Groups[0].Data); err != nil || !slices.Equal(cells, someCells) {
		t.Errorf("got %+v, %v", cells, err)
	}
	for _, n := range []int{2, 4} {
		if MergeCells(make([]model.Cell, n), model.AcrossSum, p.Groups[0].Data) == nil {
			t.Errorf("3 cells passed for %d", n)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(somePart())
	f.Fuzz(func(t *testing.T, b []byte) {
		var p Set
		if p.Decode(b) != nil {
			return
		}
		for _, r := range p.Reports {
			if len(p.ReadReport(new(wire.Report), r)) > len(b)-headSize {
				t.Fatalf("a report is longer than its subanswer: %+v", r)
			}
		}
		for _, g := range p.Groups {
			if len(g.Data) >= len(b) {
				t.Fatalf("a group of %d bytes in a subanswer of %d", len(g.Data), len(b))
			}
			_ = ReadColumns(new(wire.Series), 3, g.Data)
			_ = MergeCells(make([]model.Cell, 3), model.AcrossAvg, g.Data)
		}
	})
}
