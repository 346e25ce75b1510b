package catalog

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/lacuna-archive/lacuna/wire"
)

func TestCountedSlicesOutlastOtherChangesAndEqualFreshOnes(t *testing.T) {
	for seed := range uint64(30) {
		v, rng := emptyVoiding(t), rand.New(rand.NewPCG(seed, 47))
		streams := map[string]wire.Stream{"a": {Period: 1000, Hold: 5000}, "b": {Period: 500}}
		v.take(wire.Declaration{Machines: []wire.Machine{
			{Name: "m", Term: 1, Site: "ayr", Start: new(int64(voidingStart)), Streams: streams},
			{Name: "m", Term: 2, Site: "bude", Since: new(int64(voidingStart + 50_000))},
			{Name: "n", Site: "ayr", Start: new(int64(voidingStart)), Streams: streams},
		}})
		for round := range 12 {
			v.voidOrReverse(rng) // which leaves the first term's slice as it is declared
			before := v.Counted()
			expectAsFresh(t, before)
			v.take(wire.Declaration{Machines: []wire.Machine{{Name: fmt.Sprint("other", round), Site: "crewe", Streams: streams}}})
			after := v.Counted()
			expectAsFresh(t, after)
			for _, m := range v.Terms("m") {
				if after.slices[m.Slice] != before.slices[m.Slice] {
					t.Fatalf("seed %d: a machine at another site has made the slice of %s anew", seed, m.Site)
				}
			}
		}
	}
}

// expectAsFresh compares a counted catalog with one that takes nothing from earlier ones.
func expectAsFresh(t *testing.T, counted *Catalog) {
	t.Helper()
	declared := counted.Uncounted()
	fresh := declared.Apply(declared.countingChange(declared.correctedIndex().voided))
	for id, slice := range fresh.slices {
		if !reflect.DeepEqual(counted.slices[id].Machines, slice.Machines) {
			t.Fatalf("slice %d differs from a fresh one", id)
		}
		for _, m := range counted.slices[id].Machines {
			if counted.MachineByID(m.ID) != m {
				t.Fatalf("slice %d has another term of %s than the catalog", id, m.Name)
			}
		}
	}
}
