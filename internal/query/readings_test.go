package query

import (
	"bytes"
	"encoding/json"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func flatten(runs []wire.StoredRun) (readings []facttest.Reading) {
	for _, run := range runs {
		for i, v := range run.Values {
			readings = append(readings, facttest.Reading{Epoch: run.Epoch, Seq: run.Seq + int64(i), Time: run.Times[i], Bits: math.Float64bits(v)})
		}
	}
	return readings
}

func (tw *twin) expectReadings(t *testing.T, s wire.Selection, got *wire.Readings) {
	t.Helper()
	sources, span := tw.matching(s.Match), model.Span{From: s.From, To: s.To}
	if len(got.Sources) != len(sources) {
		t.Fatalf("%+v: %d sources, want %d", s, len(got.Sources), len(sources))
	}
	var totals wire.Counts
	for i, source := range sources {
		want := source.report(span)
		addCounts(&totals, want.Counts)
		if g := got.Sources[i]; !sameReport(g.Report, want) || !slices.Equal(flatten(g.Runs), source.within(span)) {
			t.Fatalf("%+v: got\n%+v with %d readings, want\n%+v", s, g.Report, len(flatten(g.Runs)), want)
		}
	}
	if got.Counts != totals || got.Complete != (totals.Missing == 0) || got.Inventory != tw.version {
		t.Fatalf("%+v: totals %+v, complete %v; want %+v", s, got.Counts, got.Complete, totals)
	}
}

func TestReadingsMatchTheSlowTwin(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 5))
	c := newCluster(t, 4)
	c.save(c.randomFederation(rng, 2*model.Day)...)
	must(t, c.stores[0].Flush())
	tw := c.twin()
	for i := range 16 {
		r := randomRequest(rng, 2*model.Day)
		if i < 2 {
			r.From, r.To = 0, wire.MaxTime
		}
		var text bytes.Buffer
		format, got := Format(i%2), new(wire.Readings)
		must(t, c.nodes[i%4].WriteReadings(t.Context(), "", r.Selection(), format, &text))
		if format == JSON {
			must(t, json.Unmarshal(text.Bytes(), got))
		} else {
			var sources []wire.SourceReadings
			var err error
			got, err = wire.DecodeReadings(&text, func(s *wire.SourceReadings) error {
				kept := wire.SourceReadings{Report: s.Report}
				for _, run := range s.Runs {
					run.Times, run.Values = slices.Clone(run.Times), slices.Clone(run.Values)
					kept.Runs = append(kept.Runs, run)
				}
				sources = append(sources, kept)
				return nil
			})
			must(t, err)
			got.Sources = sources
		}
		tw.expectReadings(t, r.Selection(), got)
	}
}

// writerFunc lets a test act while a stream is being written.
type writerFunc func([]byte) (int, error)

func (w writerFunc) Write(b []byte) (int, error) { return w(b) }

func TestALongSourceIsStreamedInOneState(t *testing.T) {
	const n = pageReadings
	c := newCluster(t, 3)
	c.declare(machine("a", "ayr", 10, 0, 9), machine("b", "ayr", 10, 0, 9))
	c.save(c.run("a", 1, n+100, 1), c.run("a", n+201, n+300, 2), c.run("b", 1, 3, 3))
	before := c.twin()
	var text bytes.Buffer
	s := hours(24).Selection()
	must(t, c.nodes[0].WriteReadings(t.Context(), "", s, JSON, writerFunc(func(b []byte) (int, error) {
		if text.Len() == 0 { // the first page is out; fill the gap and the tail of the second
			c.save(c.run("a", n+101, n+200, 4), c.run("a", n+301, n+400, 4))
		}
		return text.Write(b)
	})))
	got := new(wire.Readings)
	must(t, json.Unmarshal(text.Bytes(), got))
	before.expectReadings(t, s, got)
}

func FuzzReplies(f *testing.F) {
	entry := pageEntry{stored: 1, holes: []model.Hole{{From: 1, To: 2}}, runs: []model.Fact{{Period: 1, Step: 1, Seq: 1, Values: []float64{1}}}}
	f.Add(entry.append(encode(&replyHead{failed: []int{3}, cause: "down"}), 7))
	f.Fuzz(func(t *testing.T, b []byte) {
		var v, again replyHead
		rest, err := decode(b, &v)
		if err != nil {
			return
		}
		if _, err := decode(encode(&v), &again); err != nil || again.cause != v.cause || !slices.Equal(again.failed, v.failed) {
			t.Fatalf("%+v came back as %+v (%v)", v, again, err)
		}
		_ = decodePage(map[model.SourceID]*pageEntry{}, rest)
	})
}
