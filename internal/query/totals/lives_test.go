package totals

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/query/level"
	"github.com/lacuna-archive/lacuna/model"
)

// randomGrid has buckets that may overlap or leave time out, in the second and third day of all time.
func randomGrid(r *rand.Rand) model.Grid {
	g := model.Grid{Step: 1 + r.Int64N(model.Hour<<r.IntN(4)), Buckets: 1 + r.IntN(12)}
	g.From, g.Width = model.Day+r.Int64N(model.Day), g.Step
	if r.IntN(2) == 0 {
		g.Width = 1 + r.Int64N(3*g.Step)
	}
	g.To = g.From + int64(g.Buckets-1)*g.Step + 1 + r.Int64N(g.Width)
	return g
}

func randomLives(r *rand.Rand) *Roster {
	roster := new(Roster)
	draw := func() int64 {
		return model.Floor(r.Int64N(4*model.Day), [...]int64{1, model.Hour, model.Day}[r.IntN(3)])
	}
	for lane := range 1 + r.IntN(20) {
		l := life{LevelSource: model.LevelSource{Period: 5000, Hold: 5000 << r.IntN(3), Life: model.Span{From: draw(), To: draw()}}}
		if r.IntN(3) == 0 {
			l.Life.To = model.Forever
		}
		include(&l.lanes, lane)
		include(&l.lanes, 100+lane)
		roster.lives = append(roster.lives, l)
	}
	roster.seasons = seasonsOf(roster.lives)
	return roster
}

func TestSeasonsHaveTheLanesThatAreAlive(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		roster := randomLives(r)
		for midnight := int64(0); midnight < 6*model.Day; midnight += model.Day {
			alive, until := roster.aliveOn(midnight)
			for day := midnight; day == midnight || day < min(until, 6*model.Day); day += model.Day {
				if want := roster.aliveIn(model.Span{From: day, To: day + model.Day}); alive != want {
					t.Fatalf("day %d has %v alive, and not %v, of %+v", day/model.Day, alive, want, roster.lives)
				}
			}
		}
	}
}

func TestACensusAddsLivesAsEachWould(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var c census
	for range 2000 {
		var got, want level.Share
		grid := randomGrid(r)
		got.Reset(grid, model.LevelReduction{}, nil)
		want.Reset(grid, model.LevelReduction{}, nil)
		for range 2 {
			s := Sheaf{Roster: randomLives(r), Lanes: Lanes{r.Uint64(), r.Uint64()}}
			c.addLives(&s, &got)
			for _, l := range s.Roster.lives {
				want.AddLife(&l.LevelSource, int64(count(both(l.lanes, s.Lanes))))
			}
		}
		c.flush(&got.LevelRow)
		if !slices.Equal(got.Cells, want.Cells) {
			t.Fatalf("in %+v, the cells are %+v, and not %+v", grid, got.Cells, want.Cells)
		}
	}
}
