package dayfile_test

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

func TestMalformedRecordsKeepScansInBounds(t *testing.T) {
	t.Parallel()
	r := rand.New(rand.NewPCG(1, 2))
	var table tile.Table
	var series tile.Series
	dayfile.TryMalformed(t, func(g *dayfile.Group) error {
		e := g.Entry()
		columns, shares := make([]int16, e.Lanes()), make([]int16, e.Lanes())
		for lane := range columns {
			columns[lane], shares[lane] = int16(lane), int16(lane%3-1)
		}
		grid := facttest.Grid{From: g.Day() + 20*model.Hour + r.Int64N(2)*r.Int64N(model.Hour), Step: []int64{30_000, 420_017, model.Hour}[r.IntN(3)]}
		if r.IntN(4) == 0 {
			grid = facttest.Grid{From: g.Day(), Step: model.Day}
		}
		grid.To = grid.From + 20*grid.Step
		table.Reset(len(columns), grid.Edges(), tile.Stat(r.IntN(5)), e.Period)
		series.Reset(grid.Span(), tile.Set{r.Uint64(), 1})
		errs := []error{table.AddGroup(g, columns), series.AddGroup(g, columns)}
		if e.Kind != dayfile.Loose {
			first, end := int((grid.From-g.Day())/e.Period), int(model.Day/e.Period)
			slots := []int{first, (3*first + end) / 4, end}
			errs = append(errs,
				tile.AddChainAreas(g, shares, slots, [][]exact.Sum{make([]exact.Sum, 3), make([]exact.Sum, 3)}),
				tile.AddChainLevels(g, shares, first, []*vector.Sums{{Units: make([]float64, 200)}, {Units: make([]float64, 200)}}))
		}
		return errors.Join(errs...)
	})
}
