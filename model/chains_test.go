package model_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/model"
)

const chainPeriod, chainSlots = 10, 40

type slotLevel struct {
	value                   float64
	held, doubtful, certain bool
}

func bySlot(stretches []model.Stretch) (each [chainSlots + 16]slotLevel) {
	for _, st := range stretches {
		for at := st.From; at < st.To; at += chainPeriod {
			each[at/chainPeriod] = slotLevel{st.Value, st.Held, st.Doubtful, st.Certain}
			if st.Values != nil {
				each[at/chainPeriod] = slotLevel{value: st.Values[(at-st.From)/chainPeriod], held: true, certain: true}
			}
		}
	}
	return each
}

// dealHistory makes readings with pauses, gaps, marks and epochs, and deals them out to three parts.
func dealHistory(rng *rand.Rand) (line model.Timeline, all []model.Fact, parts [3][]model.Fact) {
	var epoch, seq int64
	part, pace, steady := 0, 1+rng.Int64N(5), rng.IntN(2) == 0
	for slot := range int64(chainSlots) {
		at := slot * chainPeriod
		if rng.IntN(40) == 0 {
			epoch, seq = at, 0
		}
		if rng.IntN(12) == 0 {
			line.Add(&model.Fact{Kind: model.Mark, Period: chainPeriod, Epoch: epoch, Seq: seq, Time: at}, func(model.Fact, model.Span) {})
		}
		if steady && slot%pace > 0 || !steady && rng.Int64N(pace) > 0 {
			continue
		}
		if seq++; rng.IntN(6) == 0 {
			continue
		} else if rng.IntN(5) == 0 {
			part = rng.IntN(3)
		}
		f := model.Fact{Period: chainPeriod, Epoch: epoch, Seq: seq, Time: at + 3, Step: pace * chainPeriod, Values: []float64{float64(1 + slot)}}
		if !steady {
			f.Time = at + rng.Int64N(chainPeriod)
			f.Times = []int64{f.Time}
		}
		line.Add(&f, func(model.Fact, model.Span) {})
		all = append(all, f)
		runs := parts[part]
		if n := len(runs) - 1; n < 0 || runs[n].Epoch != epoch || runs[n].Seq+int64(runs[n].Len()) != seq || rng.IntN(4) == 0 {
			parts[part] = append(runs, f)
		} else {
			runs[n].Values, runs[n].Times = append(runs[n].Values, f.Values...), append(runs[n].Times, f.Times...)
		}
	}
	return line, all, parts
}

// The chains' own levels and what lies between them must be what all readings give, if the source bridges the chains.
func TestChainsOfPartsAddUpToTheLevel(t *testing.T) {
	rng, window := rand.New(rand.NewPCG(4, 5)), model.Span{To: (chainSlots + 16) * chainPeriod}
	bridged, wrongIfNot := 0, 0
	for range 100_000 {
		source := model.LevelSource{
			Period: chainPeriod, Hold: rng.Int64N(10) * chainPeriod, Life: model.Span{To: chainSlots * chainPeriod},
			Until: (chainSlots + rng.Int64N(12)) * chainPeriod, Blind: rng.IntN(4) == 0,
		}
		line, all, parts := dealHistory(rng)
		var chains []model.Chain
		var longest int64
		for _, runs := range parts {
			width, bridge := 1+rng.Int64N(5), int64(0)
			chains, bridge = model.AppendChains(chains, runs, width*chainPeriod, rng.Int64N(width)*chainPeriod)
			if longest = max(longest, bridge); 2*bridge > 3*width {
				t.Fatalf("rows of %d slots have a bridge of %d", width, bridge)
			}
		}
		slices.SortFunc(chains, func(a, b model.Chain) int { return cmp.Compare(a.From, b.From) })
		holes := line.Holes(nil, source.Life, window)
		want := bySlot(source.Stretches(nil, all, holes, new(model.Amendments), window))
		got := bySlot(source.Between(nil, chains, holes, new(model.Amendments), window))
		for _, c := range chains {
			for at := c.From; at < c.To; at += chainPeriod {
				next, _ := slices.BinarySearchFunc(all, at+chainPeriod, func(f model.Fact, t int64) int { return cmp.Compare(f.Time, t) })
				if got[at/chainPeriod] != (slotLevel{}) {
					t.Fatalf("%d is both in a chain and between", at)
				}
				got[at/chainPeriod] = slotLevel{value: all[next-1].Values[0], held: true, certain: true}
			}
		}
		switch bridges := source.Bridges(longest); {
		case bridges && got != want:
			t.Fatalf("%+v with %+v:\n got %v\nwant %v", source, parts, got, want)
		case bridges && longest > 1:
			bridged++
		case got != want:
			wrongIfNot++
		}
	}
	if bridged < 10_000 || wrongIfNot < 1000 {
		t.Errorf("only %d histories had long steps that the hold bridges, and %d differed where it does not", bridged, wrongIfNot)
	}
}

func TestWhereChainsBreak(t *testing.T) {
	run := func(seq int64, times ...int64) model.Fact {
		f := model.Fact{Period: 10, Seq: seq, Time: times[0], Times: times}
		for _, at := range times {
			f.Values = append(f.Values, float64(at))
		}
		return f
	}
	chain := func(from, to int64, last float64) model.Chain {
		return model.Chain{Span: model.Span{From: from, To: to}, Last: last}
	}
	// A step of seven slots, an empty row, and a skipped number.
	got, bridge := model.AppendChains(nil, []model.Fact{run(1, 5, 65), run(3, 81, 159, 161, 241), run(8, 281)}, 40, 0)
	want := []model.Chain{chain(0, 90, 81), chain(150, 170, 161), chain(240, 250, 241), chain(280, 290, 281)}
	if !slices.Equal(got, want) || bridge != 6 {
		t.Errorf("got %v with a bridge of %d, want %v with 6", got, bridge, want)
	}
}
