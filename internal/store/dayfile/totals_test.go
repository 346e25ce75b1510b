package dayfile

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
	"github.com/lacuna-archive/lacuna/model/exact/exacttest"
)

func TestSumsComeBack(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	forms := map[byte]bool{}
	for range 3000 {
		sums, kind := make([]exact.Sum, r.IntN(150)), pick(r, exacttest.Kinds...)
		for i := range sums {
			sums[i] = exact.Total(kind.Some(r, r.IntN(3)))
		}
		if r.IntN(4) == 0 {
			sums = append(sums, pick(r, exact.Of(math.Inf(1)), exact.Of(math.Inf(-1)), exact.OfWords(0, 0, 1<<63), exact.OfWords(1<<r.IntN(64), 0, 0).Neg()))
		}
		b := append(appendSums(nil, sums), bytes.Repeat([]byte{0xa5}, vector.Overrun)...)
		first := r.IntN(len(sums) + 1)
		got, reader := make([]exact.Sum, len(sums)-first), codec.Reader{B: b}
		readSomeSums(&reader, got, first, len(sums))
		if len(reader.B) != vector.Overrun || !slices.EqualFunc(got, sums[first:], equal) {
			t.Fatalf("%s sums in form %d do not come back", kind.Name, b[0])
		}
		forms[b[0]] = true
	}
	if len(forms) != 3 {
		t.Fatalf("only the forms %v came up", forms)
	}
}

// An audit asks for every slot. Any few of them must agree with that.
func TestTotalsOfSomeSlots(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	must(t, eachGroup(written(t, someDay, everySort()...), someDay, func(g *Group) error {
		if !g.entry.HasTotals {
			return nil
		}
		n := int(model.Day / g.entry.Period)
		all, before := make([]int, n+1), make([]exact.Sum, n+1)
		for i := range all {
			all[i] = i
		}
		must(t, g.AreasBefore(before, all))
		for range 200 {
			slots, areas := []int{r.IntN(n), n - r.IntN(n/5), n - r.IntN(n/5), n - r.IntN(n/5)}, make([]exact.Sum, 4)
			slices.Sort(slots)
			must(t, g.AreasBefore(areas, slots))
			if !slices.EqualFunc(areas, slots, func(area exact.Sum, slot int) bool { return equal(area, before[slot]) }) {
				t.Fatalf("metric %d has other areas before the slots %v", g.entry.Metric, slots)
			}
			var levels vector.Sums
			first, had := n-r.IntN(n+9), pick(r, 0, 0.001, math.Pi, 1<<50)
			levels.Reset(make([]float64, r.IntN(n+20)))
			levels.Raise(0, len(levels.Units), had)
			must(t, g.AddLevels(&levels, first))
			for i := range levels.Units {
				want := exact.Of(had)
				if slot := first + i; slot >= 0 && slot < n {
					want = want.Add(before[slot+1]).Add(before[slot].Neg())
				}
				if !equal(levels.At(i), want) {
					t.Fatalf("metric %d has %v in slot %d, for %v", g.entry.Metric, levels.At(i).Float(), first+i, want.Float())
				}
			}
		}
		return nil
	}))
}
