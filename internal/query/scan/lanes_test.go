package scan

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact/exacttest"
)

// Lanes that are added together make the cell that they make one by one.
func TestLanesAddUpAsSourcesDo(t *testing.T) {
	const period = 10
	rng := rand.New(rand.NewPCG(1, 2))
	var f folder
	b := &f.lanes
	stream := &catalog.Stream{Period: period}
	for range 10_000 {
		r := model.Reduction{Over: facttest.Overs[rng.IntN(len(facttest.Overs))],
			Across: facttest.Acrosses[rng.IntN(len(facttest.Acrosses))]}
		sources := make([]source, 1+rng.IntN(tile.MaxColumns))
		from := tile.CutSlot{Slot: 5, Offset: rng.Int32N(2)}
		to := tile.CutSlot{Slot: 6 + rng.Int64N(5), Offset: rng.Int32N(2)}
		var table tile.Buckets
		table.Reset(len(sources), 1, stats[r.Over])
		kind := exacttest.Kinds[rng.IntN(len(exacttest.Kinds))]
		for lane := range sources {
			sources[lane].Stream = stream
			sources[lane].limits = []model.Limits{{Min: 0, Max: 9}, {Min: -9, Max: -1}, {Min: math.Inf(-1), Max: math.Inf(1)},
				{Min: 1e-3, Max: 1e15}}[rng.IntN(2+rng.IntN(21)/10)]
			for slot, absent := from.Slot, rng.IntN(4); slot < to.Slot+int64(to.Offset); slot++ {
				switch outside := rng.IntN(2) == 0; {
				case rng.IntN(3) < absent:
				case slot == from.Slot && from.Offset > 0 && outside:
					from.Early.Flip(lane)
				case slot == to.Slot && outside:
					to.Late.Flip(lane)
				default:
					switch table.Count[lane]++; table.Stat {
					case tile.Sum:
						table.Sums.AddAll(lane, kind.Some(rng, 1))
					case tile.Last:
						table.Value[lane], table.Time[lane] = kind.Draw(rng), slot*period
					default:
						table.Value[lane] = kind.Draw(rng)
					}
					if slot == to.Slot {
						to.Early.Flip(lane)
					} else if slot == from.Slot && from.Offset > 0 {
						from.Late.Flip(lane)
					}
				}
			}
		}
		b.begin(&table, sources, r.Over, period, 6*period)
		b.moveTo(0)
		var want model.Cell
		cells := make([]model.Cell, 1)
		f.Reduction, f.target, f.buckets, f.grid.Buckets, f.holed = r, cells, 1, 1, make([]tile.Set, 1)
		f.clearListed()
		for _, column := range rng.Perm(len(sources))[:min(1+rng.IntN(4), len(sources))] {
			one, lastHole := model.Bucket{Missing: rng.Int64N(4)}, rng.Int64N(12*period)
			one.InTail, one.Uncounted = rng.Int64N(one.Missing+1), rng.Int64N(one.Missing+1)
			one.AtLeast = rng.Int64N(one.Missing - one.InTail + 1)
			f.addAbsent(column, 0, &table, 0, new(one), lastHole)
			one.Stored, one.OpenEnd = int64(table.Count[column]), r.Over == model.OverLast && lastHole > table.Time[column]
			if one.Stored > 0 {
				one.Value = table.Figure(column)
			}
			r.Add(&want, &one, sources[column].limits)
		}
		f.addListed(0)
		got := cells[0]
		b.cut(&from, &to, new(tile.Set))
		b.bare = rng.IntN(2) == 0
		m := rowSources{first: rng.IntN(len(b.pages)), end: len(b.pages)}
		var but tile.Set
		for i := m.first; i < m.end; i++ {
			m.sources[i], but[i] = (rng.Uint64()|rng.Uint64()>>rng.IntN(70))&b.pages[i].all, math.MaxUint64>>rng.IntN(200)
			b.addEach(&want, r, &b.pages[i], m.sources[i]&^but[i])
		}
		b.addTo(&got, r, &m, &but)
		if b.bare {
			got.Inexact = want.Inexact
		}
		if !slices.Equal(got.Append(nil), want.Append(nil)) {
			t.Fatalf("%v of %s:\ngot  %+v\nwant %+v", r, kind.Name, got, want)
		}
	}
}
