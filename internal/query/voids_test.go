package query

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// cutToLife gives a part what its life has of some facts. It cannot tell how many readings of a gap lie before its end.
func (s *twinSource) cutToLife(facts []model.Fact) {
	s.readings = facttest.Readings(facts, model.Span{From: s.Start, To: s.End})
	s.holes, _ = facttest.Holes(facts, s.Period, model.Always)
	s.holes = slices.DeleteFunc(s.holes, func(h model.Hole) bool { return h.From >= s.End })
	if last := len(s.holes) - 1; last >= 0 && s.holes[last].To > s.End {
		s.holes[last].To, s.holes[last].Count = s.End, 0
	}
}

// voidSome voids parts of a third of the machines, and returns the facts of the replacements that some get.
func (c *testCluster) voidSome(rng *rand.Rand) (facts []model.Fact) {
	for _, m := range c.latest().SelectMachines(nil) {
		for range pick(rng, 0, 0, 0, 0, 1, 3) {
			from := start + rng.Int64N(steadyLength-model.Day)
			void := wire.Correction{
				ID: fmt.Sprintf("%016x", rng.Uint64()), Kind: wire.Voided, Machine: m.Name, Metric: "load", Reason: "a test",
				From: pick(rng, from, from, from, 0), To: pick(rng, from+1, from+model.Hour, from+model.Day, from+model.Day, wire.MaxTime),
			}
			if rng.IntN(2) == 0 && len(c.latest().Terms(m.Name)) == 1 && m.End == model.Forever {
				void.By = wire.ReplacementPrefix + void.ID
				stream := held("", "", pick(rng, 5*minute, 10*minute), 3, 0, 70).Streams["load"]
				stream.Start = new(start)
				c.declare(wire.Machine{Name: m.Name, Streams: map[string]wire.Stream{void.By: stream}})
				source, _ := c.latest().Source(m.Name, void.By)
				facts = append(facts, steadyHistory(rng, source, 2, 1)...)
			}
			c.declare(wire.Correcting([]wire.Correction{void}).Machines...)
		}
	}
	return facts
}

func TestAnswersAboutVoidedSourcesMatchTheSlowTwinHoweverFactsAreFiled(t *testing.T) {
	for seed, name := range slices.Sorted(maps.Keys(levelCuts)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, rng := newCluster(t, 3), rand.New(rand.NewPCG(uint64(seed), *levelSeeds))
			facts, _ := c.steadyFederation(rng, thirdPaces[seed%4])
			levelCuts[name](c, rng, append(facts, c.voidSome(rng)...))
			tw := c.twin()
			for i := range 24 {
				r := pick(rng, steadyRequest(rng), randomRequest(rng, steadyLength))
				if len(tw.matching(r.Match)) == 0 || c.latest().Horizon > start && r.From < c.latest().Horizon+2*model.Day {
					continue
				}
				if d := difference(c.nodes[i%3].answer(t, r, pick(rng, JSON, Binary)), tw.answer(r)); d != "" {
					t.Fatalf("%+v: %s", r, d)
				}
				if i%8 == 0 {
					var text bytes.Buffer
					var readings wire.Readings
					must(t, c.nodes[0].WriteReadings(t.Context(), "", r.Selection(), JSON, &text))
					must(t, json.Unmarshal(text.Bytes(), &readings))
					tw.expectReadings(t, r.Selection(), &readings)
				}
			}
		})
	}
}

func TestAnAnswerNamesJustTheCorrectionsThatTouchIt(t *testing.T) {
	const id = "00000000000000a1"
	c := newCluster(t, 3)
	c.declare(held("a", "ayr", minute, 1, 0, 100), held("b", "ayr", minute, 1, 0, 100), held("c", "troon", minute, 1, 0, 100))
	void := wire.Correction{ID: id, Kind: wire.Voided, From: start + 10*minute, To: start + 20*minute, Reason: "a drill"}
	for _, name := range []string{"a", "c"} {
		c.declare(wire.Machine{Name: name, Corrections: []wire.Correction{void}})
	}
	c.retract("b", start+30*minute, start+31*minute)
	for _, test := range []struct {
		match    string
		from, to int64
		sites    []string
		want     string
	}{
		{"", 0, 60, nil, "[void a 2 retracted b 1]"},
		{"", 0, 60, []string{"troon"}, "[void c 1]"},
		{`{machine="b"}`, 0, 60, nil, "[retracted b 1]"},
		{"", 19, 30, nil, "[void a 2]"},
		{"", 0, 10, nil, "[]"},
		{"", 20, 30, nil, "[]"},
	} {
		ctx := t.Context()
		if test.sites != nil {
			ctx = WithinSites(ctx, test.sites)
		}
		r := Request{Query: wire.Query{Metric: "load", Match: test.match, From: start + test.from*minute, To: start + test.to*minute}}
		a, err := c.nodes[0].Answer(ctx, r)
		must(t, err)
		var got []any
		for _, named := range a.Corrections {
			got = append(got, named.Kind, named.Machine, named.Machines)
		}
		if fmt.Sprint(got) != test.want {
			t.Errorf("%+v: got %v", test, got)
		}
		for _, format := range []Format{JSON, Binary} {
			if sent := c.nodes[0].answer(t, r, format); test.sites == nil && !slices.Equal(sent.Corrections, a.Corrections) {
				t.Errorf("%+v: format %d has %v", test, format, sent.Corrections)
			}
		}
		r.NoNotes = true
		if sent := c.nodes[0].answer(t, r, Binary); sent.Corrections != nil {
			t.Errorf("%+v: a client that cannot read them gets %v", test, sent.Corrections)
		}
	}
}
