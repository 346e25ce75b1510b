package judge

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
)

const halfMinute = 30_000

// steadyRun is the facts of some readings of one value, in consecutive slots from a given one.
func steadyRun(seq, slot, count int64, value float64) (atoms []held) {
	for i := range count {
		a := atom{seq: seq + i, time: (slot + i) * halfMinute, bits: math.Float64bits(value)}
		atoms = append(atoms, held{atom: a})
	}
	return atoms
}

// levelOf returns the one cell of a level question about sources with limits 0 and 64, a period of
// half a minute and the given facts.
func levelOf(q client.Query, hold int64, facts ...[]held) cell {
	stream := client.Stream{Min: new(client.Float), Max: new(client.Float(64))}
	declared := &stage{end: forever, streams: map[string]client.Stream{"": stream}}
	var views []*view
	for _, atoms := range facts {
		s := &source{machine: &machine{}, period: halfMinute, hold: hold, atoms: atoms}
		views = append(views, s.view(declared, slices.Repeat([]bool{true}, len(atoms)), &q, bucketEdges(&q)))
	}
	return levelFigures(views, []int64{0}, &q, bucketEdges(&q))[0]
}

// One machine runs 10 jobs for an hour. The other runs 40, is off, runs 20 and has a tail, for a quarter each.
func TestLevelsOfTwoMachines(t *testing.T) {
	a, b := steadyRun(1, 0, 120, 10), slices.Concat(steadyRun(1, 0, 30, 40), steadyRun(31, 60, 30, 20))
	for then, want := range map[string][3]float64{
		"avg": {25, 25, 41}, "max": {50, 50, 74}, "min": {10, 10, 10}, "p50": {10, 10, 30}, "p51": {30, 30, 50},
		"integral": {90_000, 90_000, 147_600}, "last": {10, 10, 74},
	} {
		c := levelOf(client.Query{To: 120 * halfMinute, Then: then, Across: "sum"}, halfMinute, a, b)
		got := [3]float64{c.observed, c.lower, c.upper}
		if got != want || c.Stored != 180 || c.Missing != 30 || c.coverage != 0.875 {
			t.Errorf("%s is %v, want %v", then, c, want)
		}
		if c.tightLower != c.lower || c.tightUpper != c.upper {
			t.Errorf("%s: the examples give %v to %v, though %v is tight", then, c.tightLower, c.tightUpper, c)
		}
	}
}

// A machine reads 8 in slots 0 and 4, with a pause between them.
func TestAPauseUnderEachHold(t *testing.T) {
	facts := slices.Concat(steadyRun(1, 0, 1, 8), steadyRun(2, 4, 1, 8))
	for hold, want := range map[int64]string{
		0:              "observed 3.2 in [3.2, 41.6], stored 2, missing 3, in_tail 3, coverage 1",
		halfMinute:     "observed 3.2 in [3.2, 3.2], stored 2, missing 0",
		3 * halfMinute: "observed 6.4 in [6.4, 6.4], stored 2, missing 0",
	} {
		c := levelOf(client.Query{To: 5 * halfMinute, Then: "avg", Across: "sum"}, hold, facts)
		if !strings.Contains(c.String(), want) {
			t.Errorf("with a hold of %d ms: %v, want %s", hold, c, want)
		}
	}
}

// The sound record's source declares no hold. Its eight slots are 8, 8, a full gap of two, 8, 8 and a tail of two.
func TestDoctoredLevelsFail(t *testing.T) {
	for says, doctor := range map[string]func(*client.Series, *client.Report){
		"":                   func(*client.Series, *client.Report) {},
		"the true value":     func(s *client.Series, _ *client.Report) { s.Upper[0] = 10 },
		"is wider than":      func(s *client.Series, _ *client.Report) { s.Upper[0] = 37 },
		"[4, 35]":            func(s *client.Series, _ *client.Report) { s.Upper[0] = 35 },
		"observed 8 in":      func(s *client.Series, _ *client.Report) { s.Observed[0] = 8 },
		"coverage 0.75":      func(s *client.Series, _ *client.Report) { s.Coverage[0] = 0.75 },
		"does not have 1":    func(s *client.Series, _ *client.Report) { s.Coverage = nil },
		"HoldUnknown:false ": func(_ *client.Series, r *client.Report) { r.HoldUnknown = false },
	} {
		l, _ := sound(t)
		q, a := l[lineQuery].Query, l[lineQuery].Answer
		q.Over, q.Then, a.Over, a.Then = "", "avg", "", "avg"
		s := &a.Series[0]
		s.Observed[0], s.Lower[0], s.Upper[0], s.Coverage, a.Sources[0].HoldUnknown = 4, 4, 36, client.Floats{0.5}, true
		doctor(s, &a.Sources[0])
		v := Judge(l[1:], nil, 0)
		found := slices.ContainsFunc(v.Violations, func(x Violation) bool { return strings.Contains(x.Detail, says) })
		if found != (says != "") {
			t.Errorf("want a violation that says %q, or none for \"\":\n%s", says, v.Text(5))
		}
	}
}
