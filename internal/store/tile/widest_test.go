package tile

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
)

// widest returns lanes that begin at 0, and then stay just below a power of two.
func widest(r *rand.Rand, bits int, period int64) *cohort {
	rows := max(model.Hour/period, 120) + 80
	c := &cohort{period: period, interval: period, span: model.Span{From: midnight, To: midnight + rows*period}}
	for lane := range uint32(oneOf(r, 20, Lanes, MaxColumns)) {
		run := model.Fact{Source: model.NewSourceID(1, lane), Period: period, Step: period, Epoch: midnight,
			Seq: 1, Time: midnight + int64(lane), Values: []float64{0}}
		for range rows - 1 {
			run.Values = append(run.Values, float64(int64(1)<<bits-2-r.Int64N(2)))
		}
		c.runs = append(c.runs, []model.Fact{run})
	}
	return c
}

// The wider the heights, the fewer rows or lanes a kernel can add up in its words.
func TestKernelsAddUpTheWidestHeightsOfEachSize(t *testing.T) {
	t.Parallel()
	for bits := 7; bits <= 27; bits++ {
		for _, period := range []int64{5000, 30_000, 60_000} {
			r := rand.New(rand.NewPCG(uint64(bits), uint64(period)))
			t.Run(fmt.Sprint(bits, " bits each ", period), func(t *testing.T) { expectSumsOfRuns(t, r, widest(r, bits, period)) })
		}
	}
}

// expectSumsOfRuns scans a cohort as groups and as pages, with each set of kernels.
func expectSumsOfRuns(t *testing.T, r *rand.Rand, c *cohort) {
	groups, columns := c.parts(t, r), make([]int16, len(c.runs))
	for i := range columns {
		columns[i] = int16(i)
	}
	var pages []opened
	for lanes := range slices.Chunk(c.runs, Lanes) {
		w := Writer{Day: midnight}
		for _, runs := range lanes {
			w.Add(runs[0].Source, runs, nil)
		}
		bytes, at := w.Finish(nil)
		p, err := openPage(slices.Clone(bytes[:at.Directory]), at, midnight)
		expectNil(t, err)
		pages = append(pages, opened{p, bytes})
	}
	for range eachKernelSet {
		for _, stat := range []Stat{Sum, Sum, Sum, Sum, Min, Max, Last} {
			const ofRuns, ofGroups, ofPages = 0, 1, 2
			var tables [3]Table
			var slots [3]Slots
			edges := c.edges(r)
			for i := range tables {
				tables[i].Reset(len(columns), edges, stat, c.period)
				slots[i].ResetSums(c.span, c.period, make([]int, len(columns)), 1)
			}
			c.eachRun(columns, tables[ofRuns].AddRun)
			c.eachRun(columns, slots[ofRuns].AddRun)
			for g, sources := range groups {
				expectNil(t, tables[ofGroups].AddGroup(g, placesOf(sources, columns)))
				expectNil(t, AddChainLevels(g, make([]int16, len(sources)), 0, []*vector.Sums{&slots[ofGroups].Sums[0]}))
			}
			for i, p := range pages {
				own := columns[i*Lanes:][:p.Len()]
				expectNil(t, tables[ofPages].AddPage(p.Page, p, own))
				expectNil(t, slots[ofPages].AddPage(p.Page, p, own))
			}
			for _, i := range []int{ofGroups, ofPages} {
				expectSameTables(t, &tables[i], &tables[ofRuns], c.period)
				if got, want := floats(&slots[i].Sums[0]), floats(&slots[ofRuns].Sums[0]); !slices.Equal(got, want) {
					t.Fatalf("the slots have %v, want %v", got, want)
				}
			}
		}
	}
}
