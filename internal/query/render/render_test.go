package render

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"reflect"
	"sync/atomic"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/query/subanswer"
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

// asSent returns an answer's reports as a replica would send them.
func asSent(t *testing.T, reports []wire.Report) (found []*subanswer.Report) {
	var b []byte
	for i := range reports {
		b = subanswer.AppendReport(b, uint32(i), &reports[i], true)
	}
	var p subanswer.Set
	if err := p.Decode(b); err != nil {
		t.Fatal(err)
	}
	for i := range p.Reports {
		found = append(found, &p.Reports[i])
	}
	return found
}

func TestAnswersOfAnySizeReadBack(t *testing.T) {
	for _, reports := range []int{0, 1, 300, 20_000} {
		for _, listed := range []bool{true, false} {
			want := wire.Answer{Metric: "load", Step: wire.Hour, HolesListed: listed, Series: []wire.Series{}, Sources: []wire.Report{}}
			for i := range int64(reports) {
				r := wire.Report{Machine: fmt.Sprint("n", i), Counts: wire.Counts{Stored: i}, Gaps: []wire.Gap{}, Tails: []wire.Tail{}, LimitsBroken: i%7 == 0}
				for j := range i % 5 {
					r.Gaps = append(r.Gaps, wire.Gap{Epoch: j / 2, First: 9 * j, Last: 9*j + 1, From: 1e12 + 20*j, To: 1e12 + 20*j + i%3})
				}
				if i%2 == 0 {
					r.Tails = append(r.Tails, wire.Tail{From: 2e12, Epoch: 5, Seq: i})
				}
				want.Sources = append(want.Sources, r)
			}
			sent := asSent(t, want.Sources)
			for i := 0; i < reports && !listed; i++ {
				want.Sources[i].Gaps, want.Sources[i].Tails = nil, nil
			}
			for _, format := range []Format{JSON, Binary} {
				var text bytes.Buffer
				var got wire.Answer
				a := NewAnswer(format, &want, 0, nil, sent)
				n, err := a.WriteTo(&text)
				if err != nil || n != int64(text.Len()) || a.Len() != n && (a.Len() != -1 || format == Binary || reports <= 300) {
					t.Fatalf("%d reports: wrote %d bytes, announced %d and reported %d (%v)", reports, text.Len(), a.Len(), n, err)
				}
				if format == JSON {
					err = json.Unmarshal(text.Bytes(), &got)
				} else {
					err = got.UnmarshalBinary(text.Bytes())
				}
				if err != nil || !reflect.DeepEqual(got, want) {
					t.Errorf("%d reports in format %d, holes listed %t: read back differently (%v)", reports, format, listed, err)
				}
			}
		}
	}
}

func TestADamagedReportEndsTheAnswer(t *testing.T) {
	sent := asSent(t, []wire.Report{{Machine: "a"}})
	sent[0].Bytes(true)[0] = 100 // the length of the name
	if _, err := NewAnswer(JSON, &wire.Answer{}, 0, nil, sent).WriteTo(io.Discard); err == nil {
		t.Error("the answer was written")
	}
}
