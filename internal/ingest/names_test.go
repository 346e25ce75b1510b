package ingest

import (
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/catalog"
)

func TestScatteredMachinesAreGatheredAndKeepTheirFactsInOrder(t *testing.T) {
	for _, c := range []struct {
		ids  []uint32 // 0 is a machine that is not declared
		want []int
	}{
		{[]uint32{9, 3, 9, 0, 3, 5}, []int{1, 4, 5, 0, 2, 3}},
		{[]uint32{7, 7, 8, 9, 1, 2, 2, 3}, []int{0, 1, 2, 3, 4, 5, 6, 7}},
	} {
		machines := make([]*catalog.Machine, len(c.ids))
		for i, id := range c.ids {
			if id != 0 {
				machines[i] = &catalog.Machine{ID: id}
			}
		}
		if got := slices.Collect(neighboursTogether(machines)); !slices.Equal(got, c.want) {
			t.Errorf("machines %v go in the order %v, want %v", c.ids, got, c.want)
		}
	}
}
