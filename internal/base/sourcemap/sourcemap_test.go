package sourcemap

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/model"
)

func TestAgreesWithAPlainMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	// Metrics share lanes, and blocks have so few sources that they often empty.
	anyID := func() model.SourceID { return model.NewSourceID(4*random.Uint32N(5), 13*random.Uint32N(12)) }
	var m Map[int]
	want := map[model.SourceID]int{}
	for range 20_000 {
		id, item := anyID(), max(random.IntN(6)-2, 0)
		if item > 0 {
			m.Set(id, item)
			want[id] = item
		} else {
			m.Delete(id)
			delete(want, id)
		}
		c := m.Cursor()
		for _, id := range []model.SourceID{id, anyID(), anyID()} {
			if m.Find(id) != want[id] || c.Get(id) != want[id] {
				t.Fatalf("source %x has %d and %d, not %d", id, m.Find(id), c.Get(id), want[id])
			}
		}
	}
	if got := slices.Sorted(m.IDs()); !slices.Equal(got, slices.Sorted(maps.Keys(want))) {
		t.Fatalf("the map lists %x, but should hold %v", got, want)
	}
	for id := range want {
		m.Delete(id)
	}
	if len(m.blocks) > 0 {
		t.Errorf("%d pages are left in an empty map", len(m.blocks))
	}
}
