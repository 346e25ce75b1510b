package codec_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/model"
)

// BenchmarkAddRun folds two hours of a page's worth of sources that are in no file yet.
func BenchmarkAddRun(b *testing.B) {
	rng := rand.New(rand.NewPCG(1, 1))
	var runs [codec.PageSources]model.Fact
	for i := range runs {
		runs[i] = model.Fact{Period: 30_000, Step: 30_000, Time: model.Hour + rng.Int64N(30_000)}
		for range 240 {
			runs[i].Values = append(runs[i].Values, float64(rng.IntN(9)))
		}
	}
	for _, stat := range []codec.Stat{codec.Sum, codec.Max} {
		for _, step := range []int64{31_000, 83_000, model.Hour} {
			b.Run(fmt.Sprint("stat", stat, "/", step/1000, "s"), func(b *testing.B) {
				edges := facttest.Grid{From: model.Hour - 1234, To: 3 * model.Hour, Step: step}.Edges()
				var table codec.Table
				for i := 0; b.Loop(); i++ {
					for k := range edges {
						edges[k] += int64(i%7-3) * 4001
					}
					table.Reset(len(runs), edges, stat)
					for i := range runs {
						table.AddRun(i, &runs[i])
					}
				}
			})
		}
	}
}
