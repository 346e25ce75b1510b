package api

import (
	"math"
	"testing"

	"github.com/lacuna-archive/lacuna/wire"
)

// A cell is all tail at first. Its facts come after each number of the queries that one answer takes.
func TestAMarkIsOfTheSameStateAsItsCell(t *testing.T) {
	state := func(observed float64, stored, missing, inTail int64) wire.Series {
		return wire.Series{
			Observed: wire.Floats{observed}, Lower: wire.Floats{0}, Upper: wire.Floats{4},
			Stored: []int64{stored}, Missing: []int64{missing}, InTail: []int64{inTail},
		}
	}
	for name, after := range map[string]wire.Series{"readings": state(4, 3, 1, 1), "a gap": state(math.NaN(), 0, 4, 0)} {
		for before := range 4 {
			asked := 0
			a, err := markedAnswer(wire.Query{Over: "max", Tolerance: "20"}, func(q wire.Query) (*wire.Answer, error) {
				s := after
				if asked++; asked <= before {
					s = state(math.NaN(), 0, 4, 4)
				} else if q.Over == "count" {
					s.Lower = wire.Floats{3}
				}
				return &wire.Answer{Over: q.Over, Series: []wire.Series{s}}, nil
			})
			if err != nil {
				t.Fatal(err)
			}
			if s := a.Series[0]; s.GoodEnough[0] != (s.InTail[0] < 4) || *a.GoodEnough != s.GoodEnough[0] {
				t.Errorf("with %s after %d queries, the answer is good enough: %v, and has %+v", name, before, *a.GoodEnough, s)
			}
		}
	}
}
