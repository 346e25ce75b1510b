package model_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/model"
)

// keptRuns is a timeline with its readings.
type keptRuns struct {
	model.Timeline
	runs []model.Fact
}

func (k *keptRuns) add(f model.Fact) (news bool) {
	k.Add(&f, func(part model.Fact, _ model.Span) {
		if news = true; part.Kind == model.Run {
			k.runs = append(k.runs, part)
		}
	})
	return news
}

func (k *keptRuns) Count(s model.Span) (int64, error) {
	return int64(len(facttest.Readings(k.runs, s))), nil
}

func (k *keptRuns) Runs(s model.Span) (runs []model.Fact, _ error) {
	for _, f := range k.runs {
		if part, ok := f.Within(s); ok {
			runs = append(runs, part)
		}
	}
	slices.SortFunc(runs, func(a, b model.Fact) int { return int(a.Time - b.Time) })
	return runs, nil
}

// countBySlot applies the definition of the counts one slot at a time.
func countBySlot(holes []model.Hole, period int64, w model.Span) (c model.Counts) {
	for _, h := range holes {
		var touch, inside int64
		for at := h.From; at < min(h.To, w.To); at += period {
			if at+period > w.From {
				touch++
			}
			if at >= w.From && at+period <= w.To {
				inside++
			}
		}
		if touch > 0 && h.IsTail() {
			c.Add(model.Counts{InTail: touch, Tails: 1})
		} else if touch > 0 {
			c.Add(model.Counts{InGaps: min(h.Count, touch), AtLeast: max(0, h.Count-((h.To-h.From)/period-inside)), Gaps: 1})
		}
	}
	return c
}

func TestTimelineMatchesItsSlowTwin(t *testing.T) {
	const period, start = 10, 1000
	for seed := range uint64(400) {
		rng := rand.New(rand.NewPCG(seed, 1))
		slots := []int{12, 200, 12000}[min(seed%40/20+seed%40/39, 2)]
		life := model.Span{From: start, To: []int64{model.Forever, start + int64(slots+1)*period}[seed%2]}
		facts := facttest.Scatter(rng, facttest.History(rng, 1, period, start, slots, 4))
		var kept keptRuns
		var known []model.Known
		for _, f := range facts {
			before := kept.Timeline
			digest := before.Digest(0, model.Forever)
			kept.Add(&f, func(part model.Fact, _ model.Span) { known = append(known, part.Known()) })
			if before.Digest(0, model.Forever) != digest {
				t.Fatalf("seed %d: a snapshot changed", seed)
			}
		}
		want, _ := facttest.Holes(facts, period, life)
		if got := kept.Holes(nil, life, model.Always); !slices.Equal(got, want) {
			t.Fatalf("seed %d: holes\n%v, want\n%v", seed, got, want)
		}
		rebuilt, err := model.NewTimeline(period, model.Ending{}, known)
		if err != nil || !slices.Equal(rebuilt.Stretch(nil, 0, model.Forever), kept.Stretch(nil, 0, model.Forever)) {
			t.Fatalf("seed %d: the rebuilt timeline differs (%v)", seed, err)
		}
		for range 30 {
			from := start - 50 + rng.Int64N(int64(slots)*period+100)
			w := model.Span{From: from, To: from + 1 + rng.Int64N(int64(slots)*period)}
			if got, want := kept.Counts(period, life, w), countBySlot(want, period, w); got != want {
				t.Fatalf("seed %d: counts in %v are %+v, want %+v", seed, w, got, want)
			}
			if rebuilt.Digest(w.From, w.To) != kept.Digest(w.From, w.To) {
				t.Fatalf("seed %d: equal holes have different digests in %v", seed, w)
			}
		}
	}
}

func TestAddingFactsTogetherIsAddingEach(t *testing.T) {
	const period, start = 10, 1000
	for seed := range uint64(400) {
		rng := rand.New(rand.NewPCG(seed, 3))
		slots := []int{12, 200, 12000}[min(seed%40/20+seed%40/36, 2)]
		facts := facttest.Scatter(rng, facttest.History(rng, 1, period, start, slots, 4))
		var each, together keptRuns
		for len(facts) > 0 {
			some := facts[:min(len(facts), 1+rng.IntN(150))]
			facts = facts[len(some):]
			for _, f := range some {
				each.add(f)
			}
			before := together.Timeline
			digest := before.Digest(0, model.Forever)
			together.AddAll(some, func(part model.Fact, _ model.Span) {
				if part.Kind == model.Run {
					together.runs = append(together.runs, part)
				}
			})
			if before.Digest(0, model.Forever) != digest {
				t.Fatalf("seed %d: a snapshot changed", seed)
			}
			if got, want := together.Stretch(nil, 0, model.Forever), each.Stretch(nil, 0, model.Forever); !slices.Equal(got, want) {
				t.Fatalf("seed %d: holes\n%v, want\n%v", seed, got, want)
			}
		}
		count := func(k *keptRuns) (n int) {
			for _, run := range k.runs {
				n += run.Len()
			}
			return n
		}
		if count(&together) != count(&each) {
			t.Fatalf("seed %d: %d readings were new, want %d", seed, count(&together), count(&each))
		}
	}
}

// Facts from two unrelated histories of a few slots meet in every kind of conflict.
func TestCensusCountsTheStoredReadings(t *testing.T) {
	const period, start = 10, 1000
	var windows, unaided int
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 2))
		slots := []int{12, 200, 12000}[min(seed%40/20+seed%40/39, 2)]
		life := model.Span{From: start, To: []int64{model.Forever, start + int64(slots+1)*period}[seed%2]}
		var kept keptRuns
		for _, f := range facttest.Scatter(rng, facttest.History(rng, 1, period, start, slots, 4+int(seed%3)*4)) {
			kept.add(f)
		}
		for i := range 100 {
			w := model.Span{From: start + (rng.Int64N(int64(slots)+10)-5)*period}
			if w.To = w.From + (1+rng.Int64N(1+int64(slots)>>(i%6)))*period; i%10 == 0 {
				w.To += rng.Int64N(period)
			}
			var c model.Census
			kept.Census(&c, period, life, w)
			before, _ := kept.Count(c.Uncounted[0])
			after, _ := kept.Count(c.Uncounted[1])
			if want, _ := kept.Count(w); before+c.Stored+after != want || c.Counts != kept.Counts(period, life, w) {
				t.Fatalf("seed %d: the census of %v is %+v, with %d and %d uncounted; want %d stored", seed, w, c, before, after, want)
			}
			if windows++; c.Uncounted == [2]model.Span{} {
				unaided++
			}
		}
	}
	if unaided < windows/3 {
		t.Errorf("the numbering sufficed for only %d of %d windows", unaided, windows)
	}
}

func TestConflictsAreExactlyTheImpossibleHistories(t *testing.T) {
	const period, start = 2, 100
	life := model.Span{From: start, To: model.Forever}
	conflicts := 0
	for seed := range uint64(20000) {
		rng := rand.New(rand.NewPCG(seed, 2))
		facts := facttest.Scatter(rng, append(facttest.History(rng, 1, period, start, 8, 3), facttest.History(rng, 1, period, start, 8, 3)...))
		var kept keptRuns
		var saved []model.Fact
		for _, f := range facts {
			for i := range f.Values {
				f.Values[i] = float64(seed % 2 * uint64(f.Epoch%4))
			}
		}
		for _, f := range facts {
			if err := f.Validate(); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			_, possible := facttest.Holes(append(saved, f), period, life)
			news, err := kept.Check(&f, &kept)
			rival := slices.ContainsFunc(saved, func(g model.Fact) bool { return model.Rivals(&f, &g) })
			if (err == nil) != possible || rival == possible {
				t.Fatalf("seed %d: after %+v\n%+v: possible %v, rival %v, Check says %v", seed, saved, f, possible, rival, err)
			}
			if err != nil {
				conflicts++
			} else if saved = append(saved, f); kept.add(f) != news {
				t.Fatalf("seed %d: Check and Add disagree on whether %+v is new", seed, f)
			}
		}
	}
	if conflicts < 1000 {
		t.Fatalf("only %d conflicts were tried", conflicts)
	}
}

func TestEndConflictsWithLaterFacts(t *testing.T) {
	run := model.Fact{Period: 10, Step: 10, Epoch: 100, Seq: 1, Time: 105, Values: []float64{1, 2}}
	for at, want := range map[int64]bool{100: true, 110: true, 120: false} {
		end := model.Fact{Kind: model.End, Period: 10, Time: at}
		if model.Rivals(&run, &end) != want || model.Rivals(&end, &run) != want {
			t.Errorf("an end at %d: want rivals to be %v", at, want)
		}
	}
}

func TestValidateRefusesImpossibleFacts(t *testing.T) {
	two := []float64{1, 2}
	for name, f := range map[string]model.Fact{
		"no values":         {Seq: 1, Time: 100, Step: 10},
		"number 0":          {Time: 100, Step: 10, Values: two},
		"two in a slot":     {Seq: 1, Time: 100, Step: 9, Values: two},
		"time runs back":    {Seq: 1, Time: 120, Times: []int64{120, 110}, Values: two},
		"too few times":     {Seq: 1, Time: 120, Times: []int64{120}, Values: two},
		"before its epoch":  {Seq: 1, Time: 90, Step: 10, Values: two},
		"step overflows":    {Seq: 1, Time: 100, Step: model.Forever, Values: two},
		"mark inside slot":  {Kind: model.Mark, Time: 105},
		"negative mark":     {Kind: model.Mark, Time: 110, Seq: -1},
		"more than slots":   {Seq: 3, Time: 110, Step: 10, Values: two},
		"mark beyond slots": {Kind: model.Mark, Time: 110, Seq: 2},
	} {
		f.Period, f.Epoch = 10, 100
		var conflict *model.Conflict
		if err := f.Validate(); err == nil || errors.As(err, &conflict) != (name == "more than slots" || name == "mark beyond slots") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// BenchmarkGaps makes a million gaps of one reading in one source, and fills them, in three orders.
func BenchmarkGaps(b *testing.B) {
	const n = 1_000_000
	for _, order := range []string{"forwards", "backwards", "random"} {
		slots := rand.New(rand.NewPCG(1, 1)).Perm(n)
		if order != "random" {
			slices.Sort(slots)
		}
		if order == "backwards" {
			slices.Reverse(slots)
		}
		b.Run(order, func(b *testing.B) {
			for b.Loop() {
				var t model.Timeline
				f := model.Fact{Period: 1, Step: 1, Values: []float64{1}}
				for _, odd := range []int64{1, 0} {
					for _, i := range slots {
						f.Time = 2*int64(i) + odd
						f.Seq = f.Time + 1
						t.Add(&f, func(model.Fact, model.Span) {})
					}
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(2*n*b.N), "ns/fact")
		})
	}
}
