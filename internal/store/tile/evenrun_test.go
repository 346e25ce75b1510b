package tile

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/lacuna-archive/lacuna/model"
)

func TestEvenRunsFillTablesAsRunsWithListedTimesDo(t *testing.T) {
	const period, sources = 1000, 6
	kinds := []func(*rand.Rand) float64{
		func(r *rand.Rand) float64 { return float64(r.IntN(200) - 100) },
		func(r *rand.Rand) float64 { return float64(r.IntN(2000)-1000) / math.Pow10(r.IntN(3)) },
		func(r *rand.Rand) float64 { return float64(r.Int64N(1 << 43)) },
		func(r *rand.Rand) float64 { return float64(r.Int64N(1<<51) - 1<<49) },
		(*rand.Rand).NormFloat64,
	}
	var got, want Table
	for seed := range uint64(1500) {
		r := rand.New(rand.NewPCG(seed, 0))
		edges, widest := []int64{r.Int64N(100 * period)}, int64(period/2)<<r.IntN(8)
		for range 1 + r.IntN(80) {
			edge := edges[len(edges)-1] + 1 + r.Int64N(widest)
			edges = append(edges, []int64{edge, model.Ceil(edge, period)}[r.IntN(2)])
		}
		got.Reset(sources, edges, Stat(seed%5), period)
		want.Reset(sources, edges, Stat(seed%5), period)
		for column := range sources {
			draw := kinds[max(int(seed/5%5)-r.IntN(2), 0)]
			for at := r.Int64N(150 * period); at < edges[len(edges)-1]+20*period; at += period * r.Int64N(9) {
				run := model.Fact{Kind: model.Run, Time: at, Step: period}
				listed := model.Fact{Kind: model.Run, Time: at}
				for range 1 + r.IntN(200) {
					run.Values, listed.Times, at = append(run.Values, draw(r)), append(listed.Times, at), at+period
				}
				listed.Values = run.Values
				got.AddRun(column, &run)
				want.AddRun(column, &listed)
			}
		}
		expectSameTables(t, &got, &want, period)
	}
}
