package backup

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

func TestPiecesRestoreWhatTheWholeSourceDoes(t *testing.T) {
	written := func(w facts) *client.Write {
		all := &client.Write{Runs: w.runs}
		for _, p := range w.pauses {
			all.Marks = append(all.Marks, p.Mark)
		}
		return all
	}
	for seed := range uint64(20000) {
		random := rand.New(rand.NewPCG(seed, 1))
		slots := 1 + random.Int64N(24)
		original := randomHistory(random, "n1", slots)
		l := life{period: period, begin: t0, end: []int64{model.Forever, t0 + slots*period}[random.IntN(2)]}
		var backedUp, kept int64
		if random.IntN(2) == 0 {
			kept = t0 + random.Int64N(slots)*period
			backedUp = kept - random.Int64N(8)*period
		}
		source := view(&original, l, backedUp)
		var whole, pieces facts
		whole.add("load", source, l, kept)

		var timeline model.Timeline
		for _, f := range factsOf(&original) {
			timeline.Add(&f, func(model.Fact, model.Span) {})
		}
		c, length := cutter{name: sourceName{machine: "n1"}, life: l, horizon: backedUp, salvager: newSalvager(period)}, 1+random.Int64N(5*period)
		holes, runs := timeline.Stretch(nil, backedUp, model.Forever), source.Runs
		for end := int64(t0); len(holes) > 0; end += max(length, period/2) {
			h := endingAfter(holes, end)
			n := slices.IndexFunc(runs, func(run client.StoredRun) bool { return run.Times[0] >= end })
			if n < 0 {
				n = len(runs)
			}
			if len(holes)+len(runs) == 1 {
				h = 1
			}
			if p, found := c.next(holes[:h], runs[:n], nil); found {
				pieces.addPiece("load", p.SourceReadings, l, p.from(l, kept), p.continues)
			}
			holes, runs = holes[h:], runs[n:]
		}
		got, want := view(written(pieces), l, kept), view(written(whole), l, kept)
		if kept > 0 {
			got, want = blurEdge(got, kept), blurEdge(want, kept)
		}
		if !reflect.DeepEqual(got, want) {
			t.Fatalf("seed %d, from %d:\ngot  %+v\nwant %+v", seed, kept, got, want)
		}
	}
}
