package scan

import (
	"math/rand/v2"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

func TestJoinedPanesAreTheBucketsFoldedOneByOne(t *testing.T) {
	const period = 10
	var p panes
	var table, alone tile.Table
	for seed := range uint64(400) {
		r := rand.New(rand.NewPCG(seed, 0))
		stat, sources := tile.Stat(seed%5), []int{1, 3, 5, 32, 70}[r.IntN(5)]
		g := model.Grid{Step: 1 + r.Int64N(60), Width: 1 + r.Int64N(300), Buckets: 1 + r.IntN(40)}
		g.From = r.Int64N(200)
		g.To = g.From + int64(g.Buckets-1)*g.Step + g.Width
		runs := make([][]model.Fact, sources)
		for column := range runs {
			for at := r.Int64N(400); at < g.To; at += period * r.Int64N(40) {
				run := model.Fact{Kind: model.Run, Time: at, Step: period, Values: make([]float64, 1+r.IntN(60))}
				for i := range run.Values {
					run.Values[i] = float64(r.IntN(2001)-1000) / []float64{1, 100}[seed/5%2]
				}
				runs[column], at = append(runs[column], run), run.Last()+period
			}
		}
		fold := func(into *tile.Table, edges []int64) {
			into.Reset(sources, edges, stat, period)
			for column := range runs {
				for i := range runs[column] {
					into.AddRun(column, &runs[column][i])
				}
			}
		}
		p.reset(&g)
		fold(&table, p.edges)
		got := p.join(&table.Buckets, sources)
		for i := range g.Buckets {
			fold(&alone, []int64{g.Bucket(i).From, g.Bucket(i).To})
			for column := range sources {
				at := i*got.Stride + column
				if got.Count[at] != alone.Count[column] ||
					got.Count[at] > 0 && got.Figure(at) != alone.Figure(column) || stat == tile.Last && got.Time[at] != alone.Time[column] {
					t.Fatalf("seed %d: bucket %d of source %d has %v readings and %v, but alone %v and %v",
						seed, i, column, got.Count[at], got.Value[at], alone.Count[column], alone.Value[column])
				}
			}
		}
	}
}
