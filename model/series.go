package model

import (
	"math"

	"github.com/lacuna-archive/lacuna/model/exact"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// This file has the bounds for a target's series. Each series that is stored counts as a source, and a hole adds optional
// ones. The counts of an answer go by scrapes, so in these cells Missing only tells whether anything is in doubt.

// Countless is the number of optional sources that stands for any number.
const Countless = 1<<30 - 1

// SampleLimits returns the limits of each sample.
func SampleLimits(l scrape.Limits) Limits { return Limits{l.Min, min(l.Max, l.TotalMax)} }

// optional returns the cell of n optional sources with the same bounds. There may be infinitely many.
func (a Across) optional(lower, upper exact.Sum, n float64) Cell {
	if a == AcrossSum {
		lower, upper = repeated(exact.Min(lower, exact.Sum{}), n), repeated(exact.Max(upper, exact.Sum{}), n)
	}
	return Cell{Missing: 1, Optional: int32(min(n, Countless)), Least: lower, Greatest: upper}
}

func repeated(s exact.Sum, n float64) exact.Sum {
	if n >= Countless && s.Sign() != 0 {
		return exact.Of(math.Inf(s.Sign()))
	}
	return s.Times(int64(min(n, Countless)))
}

// Hidden returns what a target gives to each of its groups at an instant that a hole could affect.
func (a Across) Hidden(l scrape.Limits) Cell {
	each := SampleLimits(l)
	c := a.optional(exact.Of(each.Min), exact.Of(each.Max), l.MaxSeries)
	if a == AcrossSum {
		c.Greatest = exact.Min(c.Greatest, exact.Of(l.TotalMax))
	}
	return c
}

// Knows tells whether a sample gives a level. A count needs no value.
func (a Across) Knows(sample float64) bool { return a == AcrossCount || scrape.IsKnown(sample) }

// known returns the figure and the number of the samples that give a level.
func (a Across) known(samples []float64) (figure exact.Sum, n int32) {
	for _, v := range samples {
		if a == AcrossCount {
			n++
		} else if scrape.IsKnown(v) {
			figure, n = a.combine(figure, n, exact.Of(v), 1), n+1
		}
	}
	return figure, n
}

// Held returns what a group's samples in one scrape add to [Across.Hidden] while they are held. That is no bound, unless
// they break a limit which is still believed.
func (a Across) Held(samples []float64, l scrape.Limits) Cell {
	c := Cell{Missing: 1}
	if breach := l.BrokenBy(samples); breach != 0 {
		c = a.Hidden(l.Without(breach))
	}
	c.Observed, c.Seen = a.known(samples)
	return c
}

// Unknown returns what those of a group's samples in one scrape add that give no level, at an instant in no doubt.
func (a Across) Unknown(samples []float64, l scrape.Limits) Cell {
	known, n := a.known(samples)
	if n = int32(len(samples)) - n; n == 0 {
		return Cell{}
	}
	each := SampleLimits(l)
	c := Cell{Missing: 1, Certain: n, Lower: exact.Of(each.Min), Upper: exact.Of(each.Max)}
	if a.Sums() {
		c.Lower, c.Upper = c.Lower.Times(int64(n)), c.Upper.Times(int64(n))
	}
	if left := exact.Of(l.TotalMax).Add(known.Neg()); a == AcrossSum && !left.Less(c.Lower) {
		c.Upper = exact.Min(c.Upper, left)
	}
	return c
}

// Hidden returns the cell of n series that a bucket's stored scrapes lack. Each may have a sample in any of so many
// missing ones.
func (r Reduction) Hidden(n float64, missing int64, l Limits) Cell {
	lower, upper := r.Over.Bounds(&Bucket{Missing: missing}, l)
	c := r.Across.optional(lower, upper, n)
	if r.Over == OverAvg {
		c.Cover(l.Min, l.Max)
	}
	return c
}

// SeriesBucket is what is known of one series in one window of time.
type SeriesBucket struct {
	// Known is the number of its finite samples, and Value is as in a [Bucket]. Unknown counts its other samples.
	Known, Unknown int64
	Value          exact.Sum
	// Missing is the most scrapes that are absent. Any of them may lack the series.
	Missing int64
	// OpenEnd tells that its last sample is unknown, or that a hole follows it.
	OpenEnd bool
}

// AddSeries adds a series that has a sample to a cell. An unknown sample is like a reading that is certainly absent.
func (r Reduction) AddSeries(c *Cell, s *SeriesBucket, l Limits) {
	b := Bucket{Stored: s.Known, Value: s.Value, AtLeast: s.Unknown, Missing: s.Missing + s.Unknown, OpenEnd: s.OpenEnd}
	switch {
	case r.Over == OverCount:
		b = Bucket{Stored: s.Known + s.Unknown, Missing: s.Missing}
	case r.Over != OverSum && b.Missing > 0 && b.Stored > 0: // the samples may be newer than the limits
		figure, _ := r.Over.Observed(&b)
		v := figure.Float()
		l, _ = l.Effective(v, v)
	}
	r.Add(c, &b, l)
}
