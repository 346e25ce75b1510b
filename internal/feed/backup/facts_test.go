package backup

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// blurEdge forgets what a restore cannot know: where a hole that reaches in from
// expired time began.
func blurEdge(s *client.SourceReadings, from int64) *client.SourceReadings {
	if len(s.Gaps) > 0 && s.Gaps[0].From < from {
		s.Gaps[0].From, s.Gaps[0].First = 0, 0
	}
	if len(s.Tails) > 0 && s.Tails[0].From <= from {
		s.Tails[0] = client.Tail{To: s.Tails[0].To}
	}
	return s
}

func TestFactsRebuildTheSameHoles(t *testing.T) {
	for seed := range uint64(20000) {
		random := rand.New(rand.NewPCG(seed, 0))
		slots := 1 + random.Int64N(16)
		original := randomHistory(random, "n1", slots)
		l := life{period: period, begin: t0, end: []int64{model.Forever, t0 + slots*period}[random.IntN(2)]}
		// The backup is whole from one time on, and the new archive keeps readings from another.
		var backedUp, kept int64
		if random.IntN(2) == 0 {
			kept = t0 + random.Int64N(slots)*period
			backedUp = kept - random.Int64N(3)*period
		}

		var w facts
		w.add("load", view(&original, l, backedUp), l, kept)
		restored := client.Write{Runs: w.runs}
		for _, p := range w.pauses {
			restored.Marks = append(restored.Marks, p.Mark)
		}
		facts := factsOf(&restored)
		for i, f := range facts {
			if err := f.Validate(); err != nil || f.Time < kept || f.Last() > l.end {
				t.Fatalf("seed %d: %+v would be refused: %v", seed, f, err)
			}
			for _, other := range facts[:i] {
				if model.Rivals(&f, &other) {
					t.Fatalf("seed %d: %+v conflicts with %+v", seed, f, other)
				}
			}
		}
		got, want := view(&restored, l, kept), view(&original, l, kept)
		if kept > 0 {
			got, want = blurEdge(got, kept), blurEdge(want, kept)
		}
		if !reflect.DeepEqual(got, want) {
			t.Fatalf("seed %d, from %d:\ngot  %+v\nwant %+v\nmarks %+v", seed, kept, got, want, restored.Marks)
		}
	}
}
