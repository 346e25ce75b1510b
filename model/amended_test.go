package model

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// Stretches of any length arrive in any order, and split the tails wherever they fall.
func TestTailsCountedByIntervalNeverGrow(t *testing.T) {
	const slots = 60
	rng := rand.New(rand.NewPCG(1, 4))
	for range 200 {
		a := Amendments{Interval: 10 * (1 + rng.Int64N(9)), Retracted: []Span{{200, 230}}}
		window := Span{rng.Int64N(300), 301 + rng.Int64N(300)}
		var line Timeline
		before := int64(Forever)
		for _, slot := range rng.Perm(slots) {
			at := int64(slot) * 10
			line.Add(&Fact{Period: 10, Epoch: at, Seq: 1, Time: at, Step: 10, Values: []float64{1}},
				func(Fact, Span) {})
			holes := slices.DeleteFunc(a.Holes(nil, &line, 10, Always, window), func(h Hole) bool {
				return h.Span().Empty()
			})
			missing := a.Counts(holes, 10, window).Missing()
			if missing > before || (missing == 0) != (len(holes) == 0) {
				t.Fatalf("%+v in %v: missing went from %d to %d, with the holes %v", a, window, before, missing, holes)
			}
			before = missing
		}
	}
}

// A source that keeps its interval sends its readings and marks in any order, so tails turn into gaps, and
// gaps split and fill. Some of its time may be retracted.
func TestAmendedCountsNeverGrowAndCoverWhatIsAbsent(t *testing.T) {
	const period, slots = 10, 60
	rng := rand.New(rand.NewPCG(2, 4))
	for range 2000 {
		from, every := period*rng.Int64N(slots), 1+rng.Int64N(9)
		a := Amendments{Interval: period * every}
		if every == 1 && rng.IntN(2) == 0 {
			a.Interval = 0
		}
		a.Retracted = []Span{{from, from + period*(1+rng.Int64N(9))}, {from + 120, from + 130}}[:rng.IntN(3)]
		var facts []Fact
		var taken int64
		jitters, early := every > 1 && rng.IntN(2) == 0, Span{rng.Int64N(slots), rng.Int64N(slots)} // across the edges of its intervals
		for first := int64(0); first < slots; first += every {
			mark, at := Fact{Kind: Mark, Period: period, Seq: taken, Time: first * period}, (first+rng.Int64N(every))*period
			if jitters && early.From < first && first <= early.To {
				at = (first - 1) * period
			} else if jitters {
				at = first * period
			}
			if rng.IntN(3) > 0 {
				if taken++; at < mark.Time {
					mark.Seq++
				}
				facts = append(facts, Fact{Period: period, Seq: taken, Time: at, Step: period, Values: []float64{1}})
			}
			facts = append(facts, mark)
		}
		rng.Shuffle(len(facts), func(i, j int) { facts[i], facts[j] = facts[j], facts[i] })
		window := Span{rng.Int64N(300), 301 + rng.Int64N(300)}
		var line Timeline
		before := Counts{InTail: Forever}
		for i := range facts {
			line.Add(&facts[i], func(Fact, Span) {})
			var absent int64
			for _, f := range facts[i+1:] {
				if f.Kind != Mark && window.From <= f.Time && f.Time < window.To {
					absent++
				}
			}
			holes := a.Holes(nil, &line, period, Always, window)
			c := a.Counts(holes, period, window)
			if c.Missing() > before.Missing() || c.InTail > before.InTail || c.InGaps < 0 ||
				c.Missing() < absent || c.AtLeast > absent || (c.Missing() == 0) != (c.Gaps+c.Tails == 0) {
				t.Fatalf("%+v in %v: %+v became %+v, with %d absent in the holes %v",
					a, window, before, c, absent, holes)
			}
			before = c
		}
	}
}

func TestAGapThatBreaksTheIntervalCountsInFull(t *testing.T) {
	a := Amendments{Interval: 100}
	holes := []Hole{{From: 0, To: 200, Count: 7}, {From: 210, To: 400}}
	if c := a.Counts(holes, 10, Span{100, 400}); c.InGaps != 7 || c.InTail != 3 {
		t.Errorf("got %+v", c)
	}
}

func TestUnionJoinsTheNearestSpans(t *testing.T) {
	got := Union([]Span{{50, 60}, {0, 10}, {5, 20}, {62, 70}, {20, 21}, {100, 101}, {72, 73}}, 3)
	if want := []Span{{0, 21}, {50, 73}, {100, 101}}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestTailsAloneCountAsTheyDoBesideARetraction(t *testing.T) {
	const period = 5
	rng := rand.New(rand.NewPCG(3, 4))
	for range 20_000 {
		var holes []Hole
		for at := rng.Int64N(9) * period; at < 300; at += rng.Int64N(9) * period {
			holes = append(holes, Hole{From: at, To: at + (1+rng.Int64N(12))*period})
			at = holes[len(holes)-1].To
		}
		from := rng.Int64N(300)
		window, plain := Span{from, from + 1 + rng.Int64N(200)}, Amendments{Interval: rng.Int64N(8) * period}
		retracted := Amendments{Interval: plain.Interval, Retracted: []Span{{1000, 1005}}}
		var got, want Bucket
		plain.AddAbsent(&got, holes, period, window)
		retracted.AddAbsent(&want, holes, period, window)
		if got != want || plain.Counts(holes, period, window) != retracted.Counts(holes, period, window) {
			t.Fatalf("%v in %v, by an interval of %d: got %+v, want %+v", holes, window, plain.Interval, got, want)
		}
	}
}
