package render

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"reflect"
	"sync/atomic"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query/subanswer"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestNoPieceIsBeingMadeAfterAnEarlyEnd(t *testing.T) {
	var running atomic.Int64
	next := 0
	for piece := range InOrder(100, func(b []byte, i int) []byte {
		running.Add(1)
		defer running.Add(-1)
		return append(b, bytes.Repeat([]byte{byte(i)}, 100_000)...)
	}) {
		if len(piece) != 100_000 || piece[0] != byte(next) {
			t.Fatalf("piece %d has %d bytes of %d", next, len(piece), piece[0])
		}
		if next++; next == 20 {
			break
		}
	}
	if running.Load() != 0 {
		t.Error("a piece is still being made")
	}
}

// numbered names machine i "n" and i, and puts every fifth in its second term.
type numbered struct{}

func (numbered) Name(id uint32) (string, int) { return fmt.Sprint("n", id), int(id%5/4) * 2 }

// Openings knows two machines in three.
func (n numbered) Openings(texts []string, of []subanswer.Report) {
	for i, r := range of {
		if name, term := n.Name(r.Machine); r.Machine%3 != 1 {
			texts[i] = string(AppendOpening(nil, name, term))
		}
	}
}

func (n numbered) MachineByID(id uint32) *catalog.Machine {
	name, _ := n.Name(id)
	return &catalog.Machine{Name: name, Site: `"a" <é>`}
}

// someSeries has exact cells or not, and counts of either width, depending on its number.
func someSeries(id, buckets int, level bool) wire.Series {
	s := wire.Series{Labels: Labels(by, numbered{}.MachineByID(uint32(id)))}
	for i := range int64(buckets) {
		observed, missing := float64(i)/7, i/3%2*int64(id%2)
		s.Observed = append(s.Observed, observed)
		s.Lower, s.Upper = append(s.Lower, observed-float64(missing)), append(s.Upper, observed/float64(1-missing))
		s.Stored = append(s.Stored, i<<(id%3*20))
		s.Missing, s.InTail = append(s.Missing, 2*missing), append(s.InTail, missing)
		if level {
			s.Coverage = append(s.Coverage, 1-float64(missing)/3)
		}
	}
	return s
}

func someReport(i int64) wire.Report {
	r := wire.Report{
		Counts:   wire.Counts{Stored: i << (i % 40), InGaps: 3, InTail: i << (i % 31), AtLeast: 2},
		GapCount: i % 5, TailCount: 1, Gaps: []wire.Gap{}, Tails: []wire.Tail{}, LimitsBroken: i%7 == 0,
		HoldUnknown: i%3 == 0,
	}
	r.Machine, r.Term = numbered{}.Name(uint32(i))
	r.Missing = r.InGaps + r.InTail
	for j := range i % 5 {
		r.Gaps = append(r.Gaps, wire.Gap{
			Epoch: j / 2, First: 9 * j, Last: 9*j + 1, From: 1e12 + 20*j, To: 1e12 + 20*j + i%3,
		})
	}
	if i%2 == 0 {
		r.Tails = append(r.Tails, wire.Tail{From: 2e12, Epoch: 5, Seq: i})
	}
	return r
}

var by = []string{"machine", "site"}

// asSent returns an answer as replicas would have sent it, and the bytes of its reports.
func asSent(t testing.TB, want *wire.Answer, buckets int) (*Answer, []byte) {
	a := &Answer{Head: *want, Machines: numbered{}, By: by, Buckets: buckets}
	for id, s := range want.Series {
		for first := 0; first < buckets; first += subanswer.Stretch {
			end := min(first+subanswer.Stretch, buckets)
			data := subanswer.AppendColumns(nil, &wire.Series{
				Observed: s.Observed[first:end], Lower: s.Lower[first:end], Upper: s.Upper[first:end],
				Stored: s.Stored[first:end], Missing: s.Missing[first:end], InTail: s.InTail[first:end],
				Coverage: s.Coverage[min(first, len(s.Coverage)):min(end, len(s.Coverage))],
			})
			a.Groups = append(a.Groups, subanswer.Group{
				Machine: uint32(id), First: uint32(first), Whole: true, Data: data,
			})
		}
	}
	var b []byte
	for i := range want.Sources {
		r := &want.Sources[i]
		counts := model.Counts{
			InGaps: r.InGaps, InTail: r.InTail, AtLeast: r.AtLeast, Gaps: r.GapCount, Tails: r.TailCount,
		}
		tally := subanswer.Tally{LimitsBroken: r.LimitsBroken, HoldUnknown: r.HoldUnknown}
		tally.Stored, tally.Counts = r.Stored, counts
		b = subanswer.AppendReport(b, uint32(i), &tally, r)
	}
	if err := a.Decode(b); err != nil {
		t.Fatal(err)
	}
	return a, b
}

func TestAnswersOfAnySizeReadBackInEveryForm(t *testing.T) {
	for _, size := range []struct{ series, buckets, reports int }{
		{0, 1, 0}, {1, 1, 0}, {0, 1, 1}, {6, 10, 300}, {100, 100, 20_000}, {2, 2*subanswer.Stretch + 1, 3},
	} {
		for _, listed := range []bool{true, false} {
			want := wire.Answer{
				Metric: "load", Step: wire.Hour, HolesListed: listed, Series: []wire.Series{}, Sources: []wire.Report{},
			}
			if want.Over = "avg"; listed {
				want.Over, want.Then = "", "max"
			}
			for i := range size.series {
				want.Series = append(want.Series, someSeries(i, size.buckets, listed))
			}
			for i := range int64(size.reports) {
				want.Sources = append(want.Sources, someReport(i))
			}
			a, _ := asSent(t, &want, size.buckets)
			for i := 0; i < size.reports && !listed; i++ {
				want.Sources[i].Gaps, want.Sources[i].Tails = nil, nil
			}
			if got, err := a.Figures(); err != nil || !reflect.DeepEqual(*got, want) {
				t.Errorf("%+v, holes listed %t: the figures differ (%v)", size, listed, err)
			}
			for _, format := range []Format{JSON, Binary} {
				small := size.reports <= 300 && size.buckets <= 10
				if got := readBack(t, a.Text(format), small); !reflect.DeepEqual(got, want) {
					t.Errorf("%+v in format %d, holes listed %t: read back differently", size, format, listed)
				}
			}
		}
	}
}

func readBack(t *testing.T, text *Text, small bool) (got wire.Answer) {
	var b bytes.Buffer
	n, err := text.WriteTo(&b)
	if err != nil || n != int64(b.Len()) || text.Len() != n && (text.Len() != -1 || small) {
		t.Fatalf("wrote %d bytes, announced %d and reported %d (%v)", b.Len(), text.Len(), n, err)
	}
	if text.format == JSON {
		err = json.Unmarshal(b.Bytes(), &got)
	} else {
		err = got.UnmarshalBinary(b.Bytes())
	}
	if err != nil {
		t.Fatalf("%v in %.1000q", err, b.Bytes())
	}
	return got
}

func TestDamageEndsTheAnswer(t *testing.T) {
	for name, damage := range map[string]func(*Answer, []byte){
		"columns": func(a *Answer, _ []byte) { a.Groups[0].Data = a.Groups[0].Data[:9] },
		"holes":   func(_ *Answer, report []byte) { report[len(report)-2] = 100 }, // the number of gaps
	} {
		whole := wire.Answer{
			HolesListed: true, Series: []wire.Series{someSeries(0, 2, false)}, Sources: []wire.Report{{}},
		}
		a, report := asSent(t, &whole, 2)
		damage(a, report)
		if _, err := a.Text(JSON).WriteTo(io.Discard); err == nil {
			t.Errorf("an answer with damaged %s was written", name)
		}
		if _, err := a.Figures(); err == nil {
			t.Errorf("an answer with damaged %s has figures", name)
		}
	}
}
