package query

import (
	"fmt"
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

// Such sources lie in rows, which are reduced where they lie. Edges cut through the rows, within the reach of their jitter.
func TestGistsOfRegularSourcesMatchTheSlowTwin(t *testing.T) {
	const period, length = 2 * minute, 30 * model.Hour
	rng, c := rand.New(rand.NewPCG(3, 6)), newCluster(t, 3)
	var machines []wire.Machine
	for i := range 80 {
		machines = append(machines, machine(fmt.Sprintf("m%02d", i), []string{"whole", "tenths"}[i/70], period, -99, 9999))
	}
	c.declare(machines...)
	var parts [3][]model.Fact
	for k, m := range machines {
		for _, f := range facttest.MostlyRegular(rng, c.source(m.Name).ID, period, start, int(length/period)) {
			for i := range f.Values {
				f.Values[i] = float64(4*(3*k-20+rng.IntN(5))) / []float64{1, 10}[k/70]
			}
			if part := (f.Time - start) / (11 * model.Hour); rng.IntN(12) > 0 {
				parts[min(part, 2)] = append(parts[min(part, 2)], f)
			}
		}
	}
	for _, part := range []int{1, 0, 2} {
		for _, s := range c.stores {
			must(t, s.Flush())
		}
		c.save(parts[part]...)
	}
	tw := c.twin()
	for i := range 40 {
		step := pick(rng, period, model.Hour, 1+rng.Int64N(period<<rng.IntN(9)))
		w := windowsFrom(start+rng.Int64N(length)-step, step, step+rng.Int64N(2)*rng.Int64N(step), 1+rng.IntN(20), gist.Kind(1+i%5))
		tw.expectGists(t, c.nodes[0], "", w)
	}
}
