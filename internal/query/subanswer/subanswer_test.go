package subanswer

import (
	"cmp"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/goldentest"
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

func someBriefs(b []byte) []byte {
	first, _ := Brief(8, &Totals{1, model.Counts{InGaps: 4, InTail: 3, AtLeast: 2, Gaps: 5, Tails: 6}})
	second, _ := Brief(9, &Totals{})
	return AppendBriefs(b, first, second)
}

func TestABriefReportSaysWhatALongOneDoes(t *testing.T) {
	random, briefs := rand.New(rand.NewPCG(1, 2)), 0
	var long, mixed []byte
	for machine := range uint32(5000) {
		near := func(bits int) int64 { return max(int64(1)<<bits>>random.IntN(3)-random.Int64N(3), 0) }
		tally := Tally{Totals: Totals{near(storedBits), model.Counts{InGaps: near(absentBits), InTail: near(absentBits), Gaps: near(holeBits), Tails: near(holeBits)}}}
		tally.AtLeast = tally.InGaps - near(unsureBits)
		long = AppendReport(long, machine, &tally, nil)
		brief, ok := Brief(machine, &tally.Totals)
		if ok {
			mixed, briefs = AppendBriefs(mixed, brief), briefs+1
		} else {
			mixed = AppendReport(mixed, machine, &tally, nil)
		}
	}
	var want, first, got Set
	err := cmp.Or(want.Decode(long), first.Decode(mixed), got.Decode(first.AppendReports(nil)))
	if err != nil || len(got.Reports) != len(want.Reports) || briefs < 1000 || briefs > 4000 {
		t.Fatalf("%d reports came of %d, with %d brief ones: %v", len(got.Reports), len(want.Reports), briefs, err)
	}
	wantCounts, gotCounts := make([]ShortCounts, len(want.Reports)), make([]ShortCounts, len(want.Reports))
	want.ReadShortCounts(wantCounts, want.Reports)
	got.ReadShortCounts(gotCounts, got.Reports)
	for i, r := range got.Reports {
		wantReport, gotReport := wire.Report{}, wire.Report{LimitsBroken: true, HoldUnknown: true}
		want.ReadReport(&wantReport, want.Reports[i])
		holes := len(got.ReadReport(&gotReport, r)) + r.HoleBytes() + len(got.ShortHoles(r))
		if r.Machine != uint32(i) || !reflect.DeepEqual(gotReport, wantReport) || gotCounts[i] != wantCounts[i] || holes > 0 {
			t.Fatalf("report %d is %+v and %v, not %+v and %v", i, gotReport, gotCounts[i], wantReport, wantCounts[i])
		}
	}
	whole := goldentest.Compare(t, "brief-reports", "1", someBriefs(nil))
	for n := range len(whole) {
		if (new(Set).Decode(whole[:n]) == nil) != (n%briefSize == 0) {
			t.Errorf("the first %d bytes of two brief reports are judged wrongly", n)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(somePart())
	f.Add(someBriefs(somePart()))
	f.Fuzz(func(t *testing.T, b []byte) {
		var p Set
		if p.Decode(b) != nil {
			return
		}
		for _, r := range p.Reports {
			if len(p.ReadReport(new(wire.Report), r)) > max(len(b)-headSize, 0) {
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
