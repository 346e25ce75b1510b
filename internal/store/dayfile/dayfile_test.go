package dayfile

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
)

var seeds = flag.Int("seeds", 200, "how many random parts to try")

// checkPart compares a part with what was written, and audits it. It counts the sorts of group in seen.
func checkPart(t *testing.T, r *rand.Rand, part []byte, day int64, cohorts []cohort, seen map[string]int) {
	facts := map[model.SourceID][]model.Fact{}
	for _, c := range cohorts {
		for i, id := range c.ids {
			if len(c.facts[i]) > 0 {
				facts[id] = c.facts[i]
			}
		}
	}
	must(t, eachGroup(part, day, func(g *Group) error {
		e := g.Entry()
		for lane := range e.Lanes() {
			id := e.Source(lane)
			if found, ok := e.Lane(id); !ok || found != lane || facts[id] == nil {
				t.Fatalf("lane %d has source %d, which was not written or is out of place", lane, id)
			}
			checkLane(t, r, g, lane, facts[id])
			delete(facts, id)
		}
		seen[fmt.Sprint("kind ", e.Kind, " totals ", e.HasTotals, " bridged ", e.Bridge > 1)]++
		return cmp.Or(g.Audit(), g.Verify())
	}))
	if len(facts) > 0 {
		t.Fatalf("%d sources are lost", len(facts))
	}
}

func checkLane(t *testing.T, r *rand.Rand, g *Group, lane int, want []model.Fact) {
	near := func() int64 { f := pick(r, want...); return f.At(r.IntN(max(f.Len(), 1))) + r.Int64N(3) - 1 }
	for _, span := range []model.Span{{From: near(), To: near()}, {From: 0, To: g.Day() + r.Int64N(model.Day)}, model.Always} {
		runs, marks, err := g.Facts(nil, nil, lane, span)
		must(t, err)
		count := 0
		for _, run := range runs {
			must(t, run.Validate())
			count += run.Len()
		}
		readings := facttest.Readings(want, span)
		if got := facttest.Readings(runs, model.Always); !slices.Equal(got, readings) || count != len(got) {
			t.Fatalf("lane %d of kind %d has other readings in %v: %d for %d", lane, g.entry.Kind, span, count, len(readings))
		}
		others := slices.DeleteFunc(slices.Clone(want), func(f model.Fact) bool { return f.Kind == model.Run })
		if !bytes.Equal(codec.AppendFacts(nil, marks), codec.AppendFacts(nil, others)) {
			t.Fatalf("the marks are %v for %v", marks, others)
		}
	}
	least, greatest, err := g.Extremes(lane)
	must(t, err)
	if low, high := vector.Extremes(facttest.ValuesOf(facttest.Readings(want, model.Always), model.Always)); least != low || greatest != high {
		t.Fatalf("the extremes are %v and %v for %v and %v", least, greatest, low, high)
	}
}

func tryRandomPart(t *testing.T, seed uint64, seen map[string]int) {
	r := rand.New(rand.NewPCG(seed, 1))
	day := pick(r, int64(0), someDay, someDay, model.MaxTime-400*model.Day)
	cohorts := []cohort{randomCohort(r, 0, day, 500), randomCohort(r, 1, day, 20_000)}
	cohorts = append(cohorts, cohorts[1].twin(r, pick(r, uint32(2), math.MaxUint32)))
	part := written(t, day, cohorts...)
	checkPart(t, r, part, day, cohorts, seen)

	var copied bytes.Buffer
	w := NewWriter(&copied, day)
	must(t, eachGroup(part, day, w.Copy))
	_, err := w.Close()
	must(t, err)
	if !bytes.Equal(copied.Bytes(), part) {
		t.Fatal("a copy of every group is another part")
	}
}

func TestRandomPartsComeBack(t *testing.T) {
	seen := map[string]int{}
	for seed := 0; seed < *seeds && !t.Failed(); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { tryRandomPart(t, uint64(seed), seen) })
	}
	if len(seen) != 9 {
		t.Fatalf("some sort of group never came up: %v", seen)
	}
}

func FuzzRandomParts(f *testing.F) {
	f.Add(uint64(1 << 40))
	f.Fuzz(func(t *testing.T, seed uint64) { tryRandomPart(t, seed, map[string]int{}) })
}

func TestALaneTooLongForAnyBeatIsStreamed(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var c cohort
	for machine, n := range []int{100, 5 * mostRows, mostRows, 3 * mostRows, 100} {
		id := model.NewSourceID(3, uint32(machine))
		history := scraped(r, id, 1, 20, int64(machine), someDay, n, pick(r, 30, 4*mostRows))
		facttest.Walk(r, history, 8)
		c.add(id, history)
	}
	seen := map[string]int{}
	checkPart(t, r, written(t, someDay, c), someDay, []cohort{c}, seen)
	if groups := slices.Collect(maps.Values(seen)); !slices.Equal(groups, []int{3}) {
		t.Fatalf("the groups are %v", seen)
	}
}

func TestWholeDaysOfSecondsAreCutIntoGroups(t *testing.T) {
	t.Parallel()
	r := rand.New(rand.NewPCG(1, 2))
	var c cohort
	for id := range model.SourceID(36) {
		history := scraped(r, id, 1000, 1000, int64(id%2*300), someDay, mostRows, 9000)
		for _, f := range history {
			for i := range f.Values {
				f.Values[i] = float64(i/100%2*(math.MaxInt32/3600-9) + r.IntN(7)) // up to the highest height
			}
		}
		c.add(id, inDay(history, someDay))
	}
	part := written(t, someDay, c)
	checkPart(t, r, part, someDay, []cohort{c}, map[string]int{})
	must(t, eachGroup(part, someDay, func(g *Group) error {
		if e := g.Entry(); e.Kind != Rows || e.Readings > mostReadings || e.Lanes() == len(c.ids) {
			t.Errorf("a group of kind %d has %d lanes and %d readings", e.Kind, e.Lanes(), e.Readings)
		}
		return nil
	}))
}
