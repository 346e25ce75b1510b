package query

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/internal/query/gist"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func slowGist(readings []facttest.Reading, w *gist.Windows) (d gist.Gist) {
	for i, r := range readings {
		v := math.Float64frombits(r.Bits)
		if i == 0 {
			d.FirstAt, d.First, d.Least, d.Greatest = r.Time, v, v, v
		} else if v < d.Last && w.Kind == gist.Counter {
			d.Steps += d.Last
		} else if v < d.Last && w.Kind == gist.Resets || v != d.Last && w.Kind == gist.Changes {
			d.Steps++
		}
		if w.Kind == gist.LastTwo && i > 0 {
			d.FirstAt, d.First = d.LastAt, d.Last
		}
		d.Count, d.LastAt, d.Last, d.Least, d.Greatest = d.Count+1, r.Time, v, min(d.Least, v), max(d.Greatest, v)
	}
	if w.Kind == gist.Ends {
		d.Steps, d.Least, d.Greatest = 0, 0, 0
	}
	return d
}

func (tw *twin) expectGists(t *testing.T, n *testNode, match string, w gist.Windows) {
	t.Helper()
	sources, s := tw.matching(match), wire.Selection{Metric: "load", Match: match, From: w.From, To: w.To}
	must(t, n.Gists(t.Context(), "", s, w, func(all []SourceGists) error {
		if len(all) != len(sources) {
			t.Fatalf("%+v: %d sources, want %d", s, len(all), len(sources))
		}
		for i, source := range sources {
			want, r := source.report(w.Span), codec.Reader{B: all[i].Gists}
			report := wire.Report{}
			report.ListHoles(all[i].Holes)
			if all[i].Counts.Missing() != want.Missing || all[i].LimitsBroken != want.LimitsBroken ||
				!slices.Equal(report.Gaps, want.Gaps) || !slices.Equal(report.Tails, want.Tails) {
				t.Fatalf("%+v: got %+v, want %+v", w, all[i], want)
			}
			for j := range w.Buckets {
				var got gist.Gist
				if len(all[i].Gists) > 0 {
					w.Read(&r, j, &got)
				}
				want := slowGist(source.standing(w.Bucket(j)), &w)
				if math.Abs(got.Steps-want.Steps) < 1e-6 { // they are summed in another order
					got.Steps = want.Steps
				}
				if got != want || r.Err() != nil {
					t.Fatalf("%+v, window %d of %s: got %+v, want %+v", w, j, source.Machine.Name, got, want)
				}
			}
		}
		return nil
	}))
}

func windowsFrom(from, step, width int64, n int, kind gist.Kind) gist.Windows {
	span := model.Span{From: from, To: from + int64(n-1)*step + width}
	return gist.Windows{Grid: model.Grid{Span: span, Step: step, Width: width, Buckets: n}, Kind: kind}
}

func TestGistsMatchTheSlowTwin(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 5))
	c := newCluster(t, 3)
	facts := c.randomFederation(rng, 2*model.Day)
	c.save(facts[:len(facts)*3/4]...)
	must(t, c.stores[0].Flush())
	must(t, c.stores[1].Flush())
	c.save(facts[len(facts)*3/4:]...) // these lie among the readings of the files
	tw := c.twin()
	for i := range 24 {
		if i == 12 {
			c.amend(rng, model.Day, 3)
			tw = c.twin()
		}
		step, width := 1+rng.Int64N(8*model.Hour), 1+rng.Int64N(12*model.Hour)
		w := windowsFrom(start-model.Hour+rng.Int64N(model.Day), step, width, 1+rng.IntN(8), gist.Kind(1+i%5))
		tw.expectGists(t, c.nodes[i%3], pick(rng, "", `{site!="big"}`), w)
	}
}

func TestGistsOfAFinePeriod(t *testing.T) {
	c := newCluster(t, 3)
	c.declare(machine("few", "ayr", 1, 0, 9), machine("many", "ayr", 1, 0, 9))
	c.save(c.run("few", 1, 50, 3), c.run("few", 80, 90, 1))
	c.save(c.run("many", 1, 1<<20, 2), c.run("many", 1<<20+1, 1<<20+99, 1))
	w := windowsFrom(start, model.Hour, model.Hour, 1, gist.Counter)
	want := []gist.Gist{
		{Count: 61, FirstAt: start, LastAt: start + 89, First: 3, Last: 1, Steps: 3, Least: 1, Greatest: 3},
		{
			Count: 1<<20 + 99, FirstAt: start, LastAt: start + 1<<20 + 98, First: 2, Last: 1,
			Steps: 2, Least: 1, Greatest: 2,
		},
	}
	must(t, c.nodes[0].Gists(t.Context(), "", hours(1).Selection(), w, func(all []SourceGists) error {
		for i := range want {
			var got gist.Gist
			if w.Read(&codec.Reader{B: all[i].Gists}, 0, &got); got != want[i] {
				t.Errorf("got %+v, want %+v", got, want[i])
			}
		}
		return nil
	}))
}
