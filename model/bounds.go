package model

import (
	"math"

	"github.com/lacuna-archive/lacuna/model/exact"
)

// Limits are the least and greatest values that a source may take. An
// undeclared side is infinite.
type Limits struct{ Min, Max float64 }

// Effective returns the limits that still hold for a source whose stored
// values run from least to greatest, and whether any was broken. A limit that
// a stored value breaks is known to be false, so that side becomes infinite.
func (l Limits) Effective(least, greatest float64) (_ Limits, broken bool) {
	if least < l.Min {
		l.Min, broken = math.Inf(-1), true
	}
	if greatest > l.Max {
		l.Max, broken = math.Inf(1), true
	}
	return l, broken
}

// Bucket is what is known of one source in one window of time.
type Bucket struct {
	// Stored is the number of stored readings that stand, and Value is their sum (for
	// OverAvg and OverSum), least, greatest or last, as the reduction needs.
	Stored int64
	Value  exact.Sum
	// From AtLeast to Missing readings are absent, InTail of them in tails.
	AtLeast, Missing, InTail int64
	// OpenEnd tells that a hole touches the window after the last of those readings.
	OpenEnd bool
	// Retracted counts the other stored readings, whose slots are among the missing.
	Retracted int64
	// Uncounted is how many more readings the holes have slots for than an interval lets them count.
	Uncounted int64
}

// AddCounts adds what some holes may hide in the window.
func (b *Bucket) AddCounts(c Counts) {
	b.AtLeast += c.AtLeast
	b.Missing += c.Missing()
	b.InTail += c.InTail
}

// Certain reports whether the source surely took a reading in the window.
func (b *Bucket) Certain() bool { return b.Stored+b.AtLeast > 0 }

// Observed reduces the stored readings of a bucket that has some. A mean is rounded, which is the only rounding before
// the sources are combined. Observed tells what that did.
func (o Over) Observed(b *Bucket) (exact.Sum, Means) {
	switch o {
	case OverAvg:
		mean, side := b.Value.Over(b.Stored)
		inexact := side != 0
		if !exact.IsBinary(mean) {
			inexact = b.Value.Add(exact.Of(-mean).Times(b.Stored)).Sign() != 0
		}
		m := Means{side != 0, inexact, SizeOf(-mean), SizeOf(mean)}
		if mean == 0 {
			m.coverSigns(b.Value, b.Value)
		}
		return exact.Binary(mean), m
	case OverCount:
		return whole(b.Stored), Means{}
	}
	return b.Value, Means{}
}

func whole(n int64) exact.Sum { return exact.Decimal(n, 0) }

// Bounds returns the least and greatest figure that the source can have in
// the window, given that it took a reading there. It needs Stored+Missing > 0.
func (o Over) Bounds(b *Bucket, l Limits) (lower, upper exact.Sum) {
	n, value := b.Stored, b.Value
	fewest, most := b.AtLeast, b.Missing+b.Uncounted
	switch {
	case b.Missing == 0:
		v, _ := o.Observed(b)
		return v, v
	case n == 0:
		value, fewest = exact.Sum{}, max(fewest, 1)
	}
	switch {
	case o == OverCount:
		return whole(n + fewest), whole(n + most)
	case o == OverAvg && n == 0:
		return exact.Binary(l.Min), exact.Binary(l.Max)
	}
	least, greatest := exact.Of(l.Min), exact.Of(l.Max)
	switch {
	case o == OverSum:
		lowest, highest := l.Widest(fewest, most)
		return value.Add(least.Times(lowest)), value.Add(greatest.Times(highest))
	case n == 0:
		return least, greatest
	case o == OverAvg:
		low, _ := value.Add(least.Times(most)).Over(n + most)
		high, _ := value.Add(greatest.Times(most)).Over(n + most)
		return exact.Binary(low), exact.Binary(high)
	case o == OverMin:
		return least, value
	case o == OverMax:
		return value, greatest
	case b.OpenEnd:
		return least, greatest
	}
	return value, value
}

// Widest returns how many absent readings, from fewest to most, make a sum least, and how many make it greatest.
func (l Limits) Widest(fewest, most int64) (atMin, atMax int64) {
	if atMin, atMax = fewest, fewest; l.Min < 0 {
		atMin = most
	}
	if l.Max > 0 {
		atMax = most
	}
	return atMin, atMax
}
