package store_test

import (
	"math/rand/v2"
	"testing"

	"github.com/lacuna-archive/lacuna/model"
)

func TestTheLatestAttemptToEndCountsInAnyOrder(t *testing.T) {
	end := func(seq, day int64) model.Fact {
		return model.Fact{Source: 1, Kind: model.End, Period: 1000, Step: 1000, Seq: seq, Time: day * model.Day}
	}
	history := []model.Fact{end(2, 5), end(3, 5), end(8, 9), end(9, 9), end(10, 7)}
	reading := model.Fact{Source: 1, Period: 1000, Step: 1000, Seq: 1, Time: 10 * model.Day, Values: []float64{1}}
	eachSeed(t, 30, func(t *testing.T, rng *rand.Rand) {
		n := 1 + rng.IntN(len(history))
		replicas := []*replica{newReplica(t), newReplica(t)}
		for _, i := range rng.Perm(n) {
			replicas[rng.IntN(2)].feed(rng, history[i:i+1])
		}
		replicas[0].pull(replicas[1])
		replicas[1].pull(replicas[0])
		for _, r := range replicas {
			must(t, r.Flush())
			r.Close()
			r.open()
			if _, err := r.Check(&reading); (err == nil) != (history[n-1].Seq%2 == 1) {
				t.Fatalf("after %+v, a later reading gets %v", history[n-1], err)
			}
		}
	})
}
