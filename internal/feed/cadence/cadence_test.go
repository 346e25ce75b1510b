package cadence

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestUsual(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	steps := func(n int, next func() int64) (s []int64) {
		for range n {
			s = append(s, next())
		}
		return s
	}
	regular := func(n int, step int64) []int64 { return slices.Repeat([]int64{step}, n) }
	for name, c := range map[string]struct {
		steps []int64
		want  int64
	}{
		"one step":           {regular(1, 60_000), 60_000},
		"an odd interval":    {regular(50, 83_000), 83_000},
		"a long silence":     {append(regular(20, 300_000), 1e9), 300_000},
		"slight jitter":      {steps(500, func() int64 { return 29_990 + random.Int64N(21) }), 30_000},
		"heavy jitter":       {steps(2000, func() int64 { return 60_000 + random.Int64N(24_000) - random.Int64N(24_000) }), 60_000},
		"more lost than not": {append(regular(40, 60_000), regular(60, 120_000)...), 60_000},
		"mostly extra rows":  {append(regular(200, 300_000), steps(1800, func() int64 { return 1000 * (1 + random.Int64N(299)) })...), 300_000},
	} {
		if got := Usual(c.steps); got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
}

func TestPeriod(t *testing.T) {
	for _, c := range [][3]int64{{300_000, 150_000, 150_000}, {300_000, 32_000, 30_000}, {300_000, 1000, 1000}, {15, 7, 5}, {1, 0, 1}} {
		if got := Period(c[0], c[1]); got != c[2] {
			t.Errorf("Period(%d, %d) = %d, want %d", c[0], c[1], got, c[2])
		}
	}
}
