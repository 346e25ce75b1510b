package query

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func (s *twinSource) isRetracted(t int64) bool {
	return slices.ContainsFunc(s.Amendments().Retracted, func(r model.Span) bool { return r.From <= t && t < r.To })
}

// retract gives the twin a tail for each retracted slot that is in no hole.
func (s *twinSource) retract() {
	for _, span := range s.Amendments().Retracted {
		for slot := max(span.From, s.Start); slot < min(span.To, s.End); slot += s.Period {
			if !slices.ContainsFunc(s.holes, func(h model.Hole) bool { return h.From <= slot && slot < h.To }) {
				s.holes = append(s.holes, model.Hole{Epoch: model.NoEpoch, From: slot, To: slot + s.Period})
			}
		}
	}
	slices.SortFunc(s.holes, func(a, b model.Hole) int { return int(a.From - b.From) })
}

// standing returns the readings in a window that are not retracted.
func (s *twinSource) standing(w model.Span) []facttest.Reading {
	if len(s.Amendments().Retracted) == 0 {
		return s.within(w)
	}
	return slices.DeleteFunc(slices.Clone(s.within(w)), func(r facttest.Reading) bool { return s.isRetracted(r.Time) })
}

// correction returns by how much the counts of a window differ from those of its holes, each taken by itself.
func (s *twinSource) correction(w model.Span) model.Counts { return s.correctionBy(s.Interval, w) }

func (s *twinSource) correctionBy(interval int64, w model.Span) (c model.Counts) {
	if !s.Amended() || w.Empty() {
		return c
	}
	if c = s.byInterval(max(interval, s.Period), 0, w); interval > s.Period {
		early, most := s.byInterval(interval, s.Period, w), s.byInterval(s.Period, 0, w)
		inTail := min(early.InTail, most.InTail)
		c.InGaps, c.InTail = min(early.Missing(), most.Missing())-inTail, inTail
	}
	var plain model.Counts
	for _, h := range s.holes {
		plain.Add(h.Counts(s.Period, w))
	}
	return model.Counts{
		InGaps: max(c.InGaps, c.AtLeast-c.InTail) - plain.InGaps, InTail: c.InTail - plain.InTail,
		AtLeast: c.AtLeast - plain.AtLeast,
	}
}

// byInterval counts a reading for each interval, which may be taken so much before that.
func (s *twinSource) byInterval(interval, early int64, w model.Span) (c model.Counts) {
	// eachSlot visits the slots of a hole that touch the window.
	eachSlot := func(h model.Hole, visit func(slot int64)) {
		for slot := max(h.From, model.Floor(w.From, s.Period)); slot < min(h.To, w.To); slot += s.Period {
			visit(slot)
		}
	}
	hiding := map[int64]bool{} // the intervals that hide a reading
	for _, h := range s.holes {
		eachSlot(h, func(slot int64) {
			if h.IsTail() || s.isRetracted(slot) {
				hiding[slot/interval], hiding[(slot+early)/interval] = true, true
			}
		})
	}
	c.InTail = int64(len(hiding))
	for _, h := range s.holes {
		left, inside := h.Count, int64(0)
		var touch int64
		eachSlot(h, func(slot int64) {
			if !s.isRetracted(slot) {
				if touch++; slot >= w.From && slot+s.Period <= w.To {
					inside++
				}
			}
		})
		if !h.IsTail() {
			c.AtLeast += max(0, h.Count-((h.To-h.From)/s.Period-inside))
		}
		if left > (h.To-1+s.Period)/interval-h.From/interval+1 {
			c.InGaps, left = c.InGaps+min(h.Count, touch), 0
		}
		eachSlot(h, func(slot int64) {
			for _, due := range [...]int64{slot / interval, (slot + early) / interval} {
				if left > 0 && !hiding[due] {
					hiding[due], left, c.InGaps = true, left-1, c.InGaps+1
				}
			}
		})
	}
	return c
}

// amend shortens the interval of some terms, and retracts a little of some machines.
func (c *testCluster) amend(rng *rand.Rand, length, periods int64) {
	for _, m := range c.latest().SelectMachines(nil) {
		in := wire.Machine{Name: m.Name, Term: m.Term()}
		if s, _ := m.Source(1); rng.IntN(3) == 0 {
			// With an interval, it could otherwise be a relay's sum, which refuses a label that no machine has.
			noSum := &wire.Summed{Complete: true}
			in.Streams = map[string]wire.Stream{"load": {Interval: wire.Duration(periods * s.Period), Summed: noSum}}
		}
		if from := start + rng.Int64N(length); rng.IntN(5) == 0 {
			to := from + pick[int64](rng, 1, 1, 3*model.Hour)
			in.Retracted = map[string][]wire.Span{"load": {{From: from, To: to},
				{From: to + 50*minute, To: to + 51*minute}}}
		}
		draft := c.latest().Draft(start + 2*length)
		must(c.t, draft.Declare(&wire.Declaration{Backdate: true, Machines: []wire.Machine{in}}))
		c.change(c.latest().With(draft.Change()))
	}
}

// The same questions are asked after each amendment.
func TestAnswersAboutAmendedSourcesMatchTheSlowTwin(t *testing.T) {
	const length = model.Day
	for seed := range *levelSeeds / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 14))
			c := newCluster(t, 3)
			federations := [...]func(*rand.Rand, int64) []model.Fact{c.levelFederation, c.termsFederation}
			facts := federations[seed%2](rng, length)
			c.save(facts[:len(facts)*9/10]...)
			requests := []Request{hours(24), hours(24), levelHours(24, "")}
			requests[1].Detail = wire.DetailSummary
			for range 8 {
				requests = append(requests, randomRequest(rng, length), randomLevelRequest(rng, length))
			}
			for _, periods := range []int64{7, 3} {
				c.amend(rng, length, periods)
				tw := c.twin()
				for _, r := range requests {
					if len(tw.matching(r.Match)) == 0 {
						continue
					}
					if d := difference(c.nodes[0].answer(t, r, pick(rng, JSON, Binary)), tw.answer(r)); d != "" {
						t.Fatalf("%d periods, %+v: %s", periods, r, d)
					}
				}
				var text bytes.Buffer
				var readings wire.Readings
				must(t, c.nodes[0].WriteReadings(t.Context(), "", requests[0].Selection(), JSON, &text))
				must(t, json.Unmarshal(text.Bytes(), &readings))
				tw.expectReadings(t, requests[0].Selection(), &readings)
			}
		})
	}
}

func TestBoundsHoldWhateverARetractedReadingShouldHaveBeen(t *testing.T) {
	c := newCluster(t, 3)
	c.declare(held("a", "ayr", minute, 1, 0, 100))
	c.save(c.run("a", 1, 60, 10))
	draft := c.latest().Draft(start + model.Hour)
	must(t, draft.Declare(&wire.Declaration{Machines: []wire.Machine{
		{Name: "a", Retracted: map[string][]wire.Span{"load": {{From: start + minute, To: start + minute + 1}}}},
	}}))
	c.change(c.latest().With(draft.Change()))
	for over, want := range map[string]string{"": "[9.833333333333334] [11.5]",
		"sum": "[590] [690]", "min": "[0] [10]"} {
		a := c.expectTwin(Request{Query: wire.Query{Metric: "load", From: start, To: start + model.Hour, Over: over}})
		if got := fmt.Sprint(a.Series[0].Lower, a.Series[0].Upper); got != want || a.Stored != 60 || a.Missing != 1 {
			t.Errorf("over=%q: got %s with %+v, want %s", over, got, a.Counts, want)
		}
	}
}

func (c *testCluster) retract(machine string, from, to int64) {
	draft := c.latest().Draft(to)
	must(c.t, draft.Declare(&wire.Declaration{Machines: []wire.Machine{
		{Name: machine, Retracted: map[string][]wire.Span{"load": {{From: from, To: to}}}},
	}}))
	c.change(c.latest().With(draft.Change()))
}
