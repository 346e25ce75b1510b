package model

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// slotFacts returns a fact for each reading of a source that seldom pauses, begins an epoch or skips very many slots.
func slotFacts(rng *rand.Rand, period int64, n, seldom int) (facts []Fact) {
	f := Fact{Period: period, Step: period, Epoch: period, Time: period, Seq: 1, Values: []float64{1}}
	for range n {
		facts = append(facts, f)
		f.Time, f.Seq = f.Time+period, f.Seq+1
		switch skip := int64(1)<<[]int{lengthBits, skipBits}[rng.IntN(2)] - rng.Int64N(4); rng.IntN(seldom) {
		case 0:
			f.Time += period * rng.Int64N(5)
		case 1:
			f.Epoch, f.Seq = f.Time, 1
		case 2:
			f.Time, f.Seq = f.Time+skip*period, f.Seq+skip
		}
	}
	return facts
}

// Trains grow, split, are broken by other holes and vanish, while a plain list takes the same facts.
func TestATreeOfTrainsIsAPlainListOfHoles(t *testing.T) {
	const period = 10
	var longest, tallest int
	for seed := range uint64(12) {
		rng := rand.New(rand.NewPCG(seed, 1))
		facts := slotFacts(rng, period, 6000, []int{30, 300, 9000}[seed%3])
		rng.Shuffle(len(facts), func(i, j int) { facts[i], facts[j] = facts[j], facts[i] })
		slices.SortFunc(facts[:seed%2*3000], func(a, b Fact) int { return int(a.Time - b.Time) })
		var timeline, earlier Timeline
		list, listed := []Hole{timeline.Tail()}, []Hole{timeline.Tail()}
		for some := range slices.Chunk(facts, 40) {
			for few := range slices.Chunk(some, 1+rng.IntN(8)) {
				timeline.AddAll(few, func(Fact, Span) {})
			}
			for i := range some {
				list, _ = fillAmong(list, &some[i], func(Fact, Span) {})
			}
			if !slices.Equal(timeline.Stretch(nil, -1, Forever), list) || !slices.Equal(earlier.Stretch(nil, -1, Forever), listed) {
				t.Fatalf("seed %d: the holes differ, or those of a snapshot have changed", seed)
			}
			earlier, listed = timeline, slices.Clone(list)
			for range 5 {
				a, b := list[rng.IntN(len(list))].From+rng.Int64N(5)*period/2, list[rng.IntN(len(list))].From+rng.Int64N(5)*period/2
				checkWindow(t, &timeline, list, Span{min(a, b), max(a, b) + rng.Int64N(2)})
			}
			for f, height := timeline.closed, 1; len(f) > 0; f, height = f[len(f)/2].children, height+1 {
				longest, tallest = max(longest, len(f[len(f)/2].Gaps)), max(tallest, height)
			}
		}
	}
	if longest != MostGaps || tallest < 2 {
		t.Errorf("the longest train had %d gaps, and the tallest tree %d levels", longest, tallest)
	}
}

func checkWindow(t *testing.T, timeline *Timeline, list []Hole, w Span) {
	t.Helper()
	var want Counts
	var digest uint64
	for _, h := range list {
		want.Add(h.Counts(timeline.period, w))
		if h.To > w.From && h.To <= w.To {
			digest += h.Digest()
		}
	}
	var census, listed Census
	var sieve Sieve
	timeline.Census(&census, timeline.period, Always, w)
	timeline.List(new(HoleList), &listed, timeline.period, Always, w)
	sieve.Reset(8)
	timeline.Sift(&sieve, Always, w, w.From, w.Length()/7+1)
	for _, h := range sieve.Others {
		sieve.Counted.Add(h.Counts(timeline.period, w))
	}
	for way, got := range []Counts{timeline.Counts(timeline.period, Always, w), census.Counts, listed.Counts, sieve.Counted} {
		if got != want {
			t.Fatalf("way %d counts %+v in %v, want %+v", way, got, w, want)
		}
	}
	if timeline.Digest(w.From, w.To) != digest || timeline.After(w.From) != list[slices.IndexFunc(list, func(h Hole) bool { return h.To > w.From })] {
		t.Fatalf("the digest or the first hole of %v is wrong", w)
	}
}

// A start repeats millions of facts that its files have already.
func TestARepeatedFactAllocatesNothing(t *testing.T) {
	facts := slotFacts(rand.New(rand.NewPCG(1, 1)), 10, 3, 9000)
	var timeline Timeline
	if n := testing.AllocsPerRun(100, func() { timeline.AddAll(facts, func(Fact, Span) {}) }); n > 0 {
		t.Errorf("it allocates %v times", n)
	}
}
