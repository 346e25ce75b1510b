package store_test

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/lacuna-archive/lacuna/model"
)

// A check that goes through the whole head, or a whole day, makes this take many minutes.
func TestManySmallRunsComeAgain(t *testing.T) {
	const runs, period = 100_000, 1000
	r := newReplica(t)
	facts := make([]model.Fact, runs)
	for i, k := range rand.New(rand.NewPCG(1, 2)).Perm(runs) {
		facts[i] = model.Fact{
			Source: 1, Period: period, Step: period, Epoch: origin,
			Seq: int64(2*k + 1), Time: origin + int64(2*k)*period, Values: []float64{float64(k % 7)},
		}
	}
	r.Apply(facts)
	for _, place := range []string{"head", "files"} {
		for i, f := range facts {
			if news, err := r.Check(&f); news || err != nil {
				t.Fatalf("in the %s, reading %d gives %v, %v", place, f.Seq, news, err)
			}
			if f.Values = []float64{9}; i%10 == 0 {
				if _, err := r.Check(&f); !errors.As(err, new(*model.Conflict)) {
					t.Fatalf("in the %s, a rival of reading %d gives %v", place, f.Seq, err)
				}
			}
		}
		must(t, r.Flush())
	}
}
