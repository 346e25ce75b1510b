package model_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/model"
)

// instant is a slot of a group's level as a reducer is told of it.
type instant struct {
	lower, upper float64
	open         bool
	length       int64
}

// plainly applies a reduction to levels, one for each millisecond.
func plainly(then model.Then, levels []float64) float64 {
	if len(levels) == 0 {
		return math.NaN()
	}
	var sum float64
	for _, v := range levels {
		sum += v
	}
	switch sorted := slices.Sorted(slices.Values(levels)); then {
	case model.ThenAvg:
		return sum / float64(len(levels))
	case model.ThenIntegral:
		return sum / 1000
	case model.ThenMin:
		return sorted[0]
	case model.ThenMax:
		return sorted[len(sorted)-1]
	default:
		return sorted[(int(then.Percent())*len(levels)+99)/100-1]
	}
}

func reduce(then model.Then, instants []instant) model.Figures {
	var r model.Reducer
	r.Reset(then)
	for _, in := range instants {
		r.Add(model.Figures{Observed: math.NaN(), Lower: in.lower, Upper: in.upper}, in.open, in.length)
	}
	return r.Figures()
}

// possibleResults returns the least and the greatest result of any levels that the instants allow.
func possibleResults(then model.Then, instants []instant, levels []float64) (least, greatest float64) {
	if len(instants) == 0 {
		if v := plainly(then, levels); !math.IsNaN(v) {
			return v, v
		}
		return math.Inf(1), math.Inf(-1)
	}
	in := instants[0]
	least, greatest = math.Inf(1), math.Inf(-1)
	choices := [][]float64{slices.Repeat([]float64{in.lower}, int(in.length)), slices.Repeat([]float64{in.upper}, int(in.length)), nil}
	for i, choice := range choices {
		if i < 2 || in.open {
			l, g := possibleResults(then, instants[1:], slices.Concat(levels, choice))
			least, greatest = min(least, l), max(greatest, g)
		}
	}
	return least, greatest
}

func TestReducerBoundsEveryPossibleLevelAndOnlyNarrows(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 3000 {
		then := []model.Then{model.ThenAvg, model.ThenIntegral, model.ThenMin, model.ThenMax, model.ThenLast + model.Then(1+rng.IntN(99))}[rng.IntN(5)]
		instants := make([]instant, 1+rng.IntN(5))
		for i := range instants {
			lower := float64(rng.IntN(9) - 4)
			instants[i] = instant{lower, lower + float64(rng.IntN(4)), rng.IntN(2) == 0, 1 + rng.Int64N(3)}
		}
		got := reduce(then, instants)
		least, greatest := possibleResults(then, instants, nil)
		tight := then != model.ThenAvg && then != model.ThenIntegral || !slices.ContainsFunc(instants, func(in instant) bool { return in.open })
		if got.Lower > least+1e-12 || got.Upper < greatest-1e-12 || tight && (got.Lower < least-1e-12 || got.Upper > greatest+1e-12) {
			t.Fatalf("%v of %v: got %v, but %v to %v is possible", then, instants, got, least, greatest)
		}
		decided := slices.Clone(instants)
		if in := &decided[rng.IntN(len(decided))]; in.open && rng.IntN(2) == 0 {
			in.lower, in.upper = math.NaN(), math.NaN()
		} else {
			in.lower, in.open = in.lower+float64(rng.IntN(int(in.upper-in.lower)+1)), false
		}
		if after := reduce(then, decided); after.Lower < got.Lower-1e-12 || after.Upper > got.Upper+1e-12 {
			t.Fatalf("%v: %v gives %v, but %v gives %v", then, instants, got, decided, after)
		}
	}
}

// Every history of seven slots is tried, with every choice of its readings stored. What the stretches say
// of a slot must be exactly what the histories with the same stored facts have in common. In a retracted slot, a
// history may have any reading or none.
func TestStretchesSayWhatAllPossibleHistoriesShare(t *testing.T) {
	const slots, period = 7, 10
	type possible struct{ off, stored, absent bool }
	for i := range 4 * 4 {
		hold, retracted := int64(1+i%4), [...]int{0, 0b0000100, 0b0011000, 0b0101010}[i/4]
		var a model.Amendments
		for slot := range int64(slots) {
			if retracted>>slot&1 == 1 {
				a.Retracted = model.Union(append(a.Retracted, model.Span{From: slot * period, To: (slot + 1) * period}), slots)
			}
		}
		source := model.LevelSource{Period: period, Hold: hold * period, Life: model.Span{To: slots * period}, Until: model.Forever}
		said, seen := map[string][]model.Stretch{}, map[string]*[slots + 3]possible{}
		for taken := range 1 << slots {
			for stored := range 1 << slots {
				if stored&^taken != 0 {
					continue
				}
				var runs []model.Fact
				var timeline model.Timeline
				for slot, seq := int64(0), int64(0); slot < slots; slot++ {
					if seq += int64(taken >> slot & 1); stored>>slot&1 == 1 {
						runs = append(runs, model.Fact{Period: period, Step: period, Seq: seq, Time: slot*period + 3, Values: []float64{float64(slot)}})
						timeline.Add(&runs[len(runs)-1], func(model.Fact, model.Span) {})
					}
				}
				key := fmt.Sprint(runs)
				if seen[key] == nil {
					window := model.Span{To: (slots + 3) * period}
					holes := a.Holes(nil, &timeline, period, source.Life, window)
					said[key], seen[key] = source.Stretches(nil, a.Standing(runs), holes, &a, window), new([slots + 3]possible)
				}
				for slot := range seen[key] {
					last := slot
					for last > slot-int(hold) && (last < 0 || (taken&^retracted)>>last&1 == 0) {
						seen[key][slot].absent = seen[key][slot].absent || last >= 0 && retracted>>last&1 == 1
						last--
					}
					p, off := &seen[key][slot], last == slot-int(hold)
					p.off, p.stored, p.absent = p.off || off, p.stored || !off && stored>>last&1 == 1, p.absent || !off && stored>>last&1 == 0
				}
			}
		}
		for key, stretches := range said {
			for slot, want := range seen[key] {
				got := possible{off: true}
				if i := slices.IndexFunc(stretches, func(st model.Stretch) bool { return st.To > int64(slot)*period }); i >= 0 && stretches[i].From <= int64(slot)*period {
					st := stretches[i]
					got = possible{off: st.Values == nil && !st.Certain, stored: st.Values != nil || st.Held, absent: st.Doubtful}
				}
				if got.off != want.off || got.absent != want.absent || want.stored && !got.stored {
					t.Fatalf("hold %d, %b retracted, slot %d of %s: the stretches allow %+v, the histories %+v", hold, retracted, slot, key, got, want)
				}
			}
		}
	}
}

func TestParseThen(t *testing.T) {
	for _, name := range []string{"avg", "integral", "min", "max", "last", "p1", "p95", "p99"} {
		if then, err := model.ParseThen(name); err != nil || then.String() != name {
			t.Errorf("%s: got %v, %v", name, then, err)
		}
	}
	for _, name := range []string{"p0", "p100", "p05", "p+5", "95", "sum", "p99.9"} {
		if _, err := model.ParseThen(name); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}
