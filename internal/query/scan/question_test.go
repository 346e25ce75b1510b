package scan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/catalog"
)

func TestVeryManyNamesGroupAsTheFewThatMachinesHave(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	few := Question{By: []string{"machine", "a", "b", "site", "z"}}
	many := Question{By: slices.Clone(few.By)}
	for i := range 1000 {
		many.By = append(many.By, fmt.Sprint("job", i))
	}
	slices.Sort(many.By[1:])
	random := func() *catalog.Machine {
		m := &catalog.Machine{Name: fmt.Sprint(rng.IntN(2)), Site: fmt.Sprint(rng.IntN(2))}
		for _, name := range []string{"a", "b", "other", "z"} {
			if value := rng.IntN(3); value > 0 {
				m.Labels = append(m.Labels, catalog.Label{Name: name, Value: fmt.Sprint(value)})
			}
		}
		return m
	}
	for range 5000 {
		a, b := random(), random()
		want, key := few.Compare(a, b), many.AppendKey(nil, a)
		if many.Compare(a, b) != want || slices.Equal(key, many.AppendKey(nil, b)) != (want == 0) || len(key) > 100 {
			t.Fatalf("%+v and %+v: the order is %d, not %d, or the key of %d bytes is wrong", a, b, many.Compare(a, b), want, len(key))
		}
	}
}
