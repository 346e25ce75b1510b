package query

import (
	"fmt"
	"math"
	"testing"

	"github.com/lacuna-archive/lacuna/wire"
)

func TestAveragesOfHugeValuesAreFinite(t *testing.T) {
	const top = math.MaxFloat64
	c := newCluster(t, 5)
	// For an hour, each machine reads 5 for 48 minutes and then the largest value. In the next hour it
	// reads a tiny value, and in the third the largest again, with the last half unknown.
	for i := range 12 {
		name := fmt.Sprint("m", i)
		c.declare(machine(name, fmt.Sprint("site", i/2), minute, 0, top))
		c.save(c.run(name, 1, 48, 5), c.run(name, 49, 60, top), c.run(name, 61, 120, 1e-308), c.run(name, 121, 150, top))
	}
	for over, want := range map[string][3][3]float64{ // observed, lower and upper in each hour
		"avg":  {{top / 5, top / 5, top / 5}, {1e-308, 1e-308, 1e-308}, {top, top / 2, top}},
		"last": {{top, top, top}, {1e-308, 1e-308, 1e-308}, {top, 0, top}},
	} {
		for _, by := range [][]string{nil, {"site"}, {"machine"}} {
			for _, across := range []string{"max", "avg"} {
				q := wire.Query{Metric: "load", From: start, To: start + 180*minute, Step: wire.Hour, Over: over, Across: across, By: by}
				for _, s := range c.nodes[0].answer(t, Request{Query: q}, Binary).Series {
					for i, figures := range want {
						for j, got := range [3]float64{s.Observed[i], s.Lower[i], s.Upper[i]} {
							if !(math.Abs(got-figures[j]) <= 1e-9*figures[j]) {
								t.Errorf("%s of %s by %v, hour %d: figure %d is %v, want %v", across, over, by, i, j, got, figures[j])
							}
						}
					}
				}
			}
		}
	}
}

// Each site's machines read its values at once, and its fourth reads them in turn.
func TestASumThatCancelsOrOverflowsOnItsWayIsExact(t *testing.T) {
	c := newCluster(t, 5)
	sites := map[string][3]float64{"a": {1e17, 1, -1e17}, "b": {-1e13, 1e-4, 1e13}, "c": {1e308, 1e308, -1e308}, "d": {-1e17, -1, 2}}
	truths := map[string]float64{"a": 1, "b": 1e-4, "c": 1e308, "d": -1e17}
	for kind, values := range sites {
		for i, v := range values {
			m := held(fmt.Sprint(kind, i), fmt.Sprint("site", i), minute, int64(1+i%2), math.Inf(-1), math.Inf(1))
			m.Labels, m.End = map[string]string{"kind": kind}, new(start+minute)
			c.declare(m)
			c.save(c.run(m.Name, 1, 1, v))
		}
		c.declare(held(kind, "alone", minute, 1, math.Inf(-1), math.Inf(1)))
		run := c.run(kind, 1, 3, 0)
		copy(run.Values, values[:])
		c.save(run)
	}
	expect := func(q wire.Query, kind string, share float64) {
		t.Helper()
		q.Metric, q.From = "load", start
		a := c.nodes[0].answer(t, Request{Query: q}, Binary)
		s, truth := a.Series[0], truths[kind]*share
		rounding := 1e-15 * math.Abs(truth)
		if !a.Complete || !(math.Abs(s.Observed[0]-truth) <= rounding) || s.Lower[0] != s.Observed[0] || s.Upper[0] != s.Observed[0] {
			t.Errorf("%+v: got %v within %v to %v, want %v", q, s.Observed, s.Lower, s.Upper, truth)
		}
	}
	for range 2 {
		for kind := range sites {
			for across, share := range map[string]float64{"sum": 1, "avg": 1.0 / 3} {
				match := fmt.Sprintf(`{kind=%q}`, kind)
				for _, over := range []string{"last", "avg", "sum", "max"} {
					expect(wire.Query{To: start + minute, Match: match, Over: over, Across: across}, kind, share)
				}
				for _, then := range []string{"avg", "last", "max", "min", "p50"} {
					expect(wire.Query{To: start + minute, Match: match, Then: then, Across: across}, kind, share)
				}
			}
			for _, across := range []string{"sum", "max"} {
				for _, by := range [][]string{nil, {"machine"}} {
					q := wire.Query{To: start + 3*minute, Match: wire.MatchMachines(kind), Across: across, By: by}
					expect(q, kind, 1.0/3)
					q.Over = "sum"
					expect(q, kind, 1)
				}
			}
		}
		c.flush()
	}
}
