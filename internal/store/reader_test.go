package store_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/lacuna-archive/lacuna/model"
)

func TestAnOpenReaderSeesNoLaterChange(t *testing.T) {
	eachSeed(t, 3, func(t *testing.T, rng *rand.Rand) {
		r, facts := newReplica(t), histories(rng, 5)
		rng.Shuffle(len(facts), func(i, j int) { facts[i], facts[j] = facts[j], facts[i] })
		r.Apply(facts[:len(facts)/2])
		ids := r.Sources()
		reader, err := r.Read(ids, model.Always)
		must(t, err)
		defer reader.Close()
		look := func() (state string) {
			for i := range ids {
				runs, err := reader.Runs(i, model.Always)
				must(t, err)
				least, greatest := reader.Extremes(i)
				state += fmt.Sprint(runs, least, greatest, reader.Timeline(i).Stretch(nil, 0, model.Forever))
			}
			return state
		}
		before := look()
		must(t, r.Flush())
		r.Apply(facts[len(facts)/2:])
		if look() != before {
			t.Error("a flush, or later facts, show in the snapshot")
		}
	})
}
