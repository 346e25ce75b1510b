package model_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/model"
)

func allHoles(t *model.Timeline) []model.Hole { return t.Stretch(nil, -1, model.Forever) }

// timelineIn returns that of the facts in a span, into which a reading falls by its time and not by its slot.
func timelineIn(facts []model.Fact, span model.Span) *model.Timeline {
	var t model.Timeline
	for _, f := range facts {
		inside := span.From <= f.Time && f.Time < span.To
		if f.Kind == model.Run {
			f, inside = f.Within(span)
		}
		if inside {
			t.Add(&f, func(model.Fact, model.Span) {})
		}
	}
	return &t
}

func TestPiecesJoinToTheWholeWhicheverHolesComeLater(t *testing.T) {
	const period, start = 10, 1000
	for seed := range uint64(1500) {
		rng := rand.New(rand.NewPCG(seed, 3))
		slots, length := []int{4, 12, 40, 100}[rng.IntN(4)], []int64{4, 10, 25, 30, 170}[rng.IntN(5)]
		history := facttest.History(rng, 1, period, start, slots, 1+rng.IntN(6))
		if seed%100 == 0 {
			slots, length = 20_000, 8000<<rng.IntN(5)
			history = facttest.MostlyRegular(rng, 1, period, start, slots)
		}
		facts := facttest.Scatter(rng, history)
		holes := allHoles(new(model.Timeline))
		var turns [2][][]byte
		for from := int64(start); from <= start+int64(slots)*period; from += length {
			piece, lackedFrom := allHoles(timelineIn(facts, model.Span{From: from, To: from + length})), int64(model.Forever)
			if inner, leading := model.InnerHoles(piece); len(inner) > 0 && rng.IntN(4) > 0 {
				if inner[0].From < from || inner[len(inner)-1].To >= from+length {
					t.Fatalf("seed %d: the piece from %d has the inner holes %v", seed, from, inner)
				}
				turn := rng.IntN(2)
				turns[turn], lackedFrom = append(turns[turn], model.AppendLeaves(nil, inner, period)), inner[0].From
				piece = slices.Delete(piece, leading, leading+len(inner)-rng.IntN(2))
			}
			var ok bool
			if holes, ok = model.JoinHoles(holes, piece, lackedFrom, period); !ok {
				t.Fatalf("seed %d: the piece from %d was refused", seed, from)
			}
		}
		got, want := model.TimelineOf(period, model.Ending{}, holes), timelineIn(facts, model.Always)
		digest := got.Digest(-1, model.Forever)
		for _, pieces := range turns {
			lacked, _ := got.Insert(new(model.HoleRoom), pieces)
			digest += lacked
		}
		if !slices.Equal(allHoles(&got), allHoles(want)) || digest != want.Digest(-1, model.Forever) || digest != got.Digest(-1, model.Forever) {
			t.Fatalf("seed %d: holes\n%v, want\n%v", seed, allHoles(&got), allHoles(want))
		}
		life, window := model.Span{From: start, To: model.Forever}, model.Span{From: start + rng.Int64N(int64(slots)*period), To: 1e6}
		if g, w := got.Counts(period, life, window), want.Counts(period, life, window); g != w {
			t.Fatalf("seed %d: counts %v, want %v", seed, g, w)
		}
	}
}

// The mark that expiry leaves may be later than some facts.
func TestAMarkOutOfOrderIsJoinedRightlyOrRefused(t *testing.T) {
	const period = 10
	for seed := range uint64(5000) {
		rng := rand.New(rand.NewPCG(seed, 4))
		history := facttest.History(rng, 1, period, 1000, 12, 3)
		if len(history) == 0 {
			continue
		}
		var marks []model.Fact
		for _, f := range history {
			k := f.Known()
			marks = append(marks, model.Fact{Kind: model.Mark, Period: period, Epoch: k.Epoch, Time: k.From, Seq: k.Before},
				model.Fact{Kind: model.Mark, Period: period, Epoch: k.Epoch, Time: k.To, Seq: k.Before + k.Count})
		}
		mark, facts := marks[rng.IntN(len(marks)):][:1], facttest.Scatter(rng, append(history, marks...))
		facts = facts[:rng.IntN(len(facts)+1)]
		got, ok := model.JoinHoles(allHoles(timelineIn(mark, model.Always)), allHoles(timelineIn(facts, model.Always)), model.Forever, period)
		if want := allHoles(timelineIn(append(facts, mark...), model.Always)); ok && !slices.Equal(got, want) {
			t.Fatalf("seed %d: holes\n%v, want\n%v", seed, got, want)
		}
	}
}
