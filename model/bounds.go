package model

import "math"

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
	Value  float64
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

// Observed reduces n > 0 stored readings, given their [Bucket.Value].
func (o Over) Observed(n int64, value float64) float64 {
	switch o {
	case OverAvg:
		return value / float64(n)
	case OverCount:
		return float64(n)
	}
	return value
}

// Bounds returns the least and greatest figure that the source can have in
// the window, given that it took a reading there. It needs Stored+Missing > 0.
func (o Over) Bounds(b *Bucket, l Limits) (lower, upper float64) {
	n, value := b.Stored, b.Value
	fewest, most := float64(b.AtLeast), float64(b.Missing+b.Uncounted)
	switch {
	case b.Missing == 0:
		v := o.Observed(n, value)
		return v, v
	case n == 0:
		value, fewest = 0, max(fewest, 1)
	}
	switch {
	case o == OverCount:
		return float64(n) + fewest, float64(n) + most
	case o == OverSum:
		return value + min(times(fewest, l.Min), most*l.Min), value + max(times(fewest, l.Max), most*l.Max)
	case n == 0:
		return l.Min, l.Max
	case o == OverAvg:
		all := float64(n) + most
		return (value + most*l.Min) / all, (value + most*l.Max) / all
	case o == OverMin:
		return l.Min, value
	case o == OverMax:
		return value, l.Max
	case b.OpenEnd:
		return l.Min, l.Max
	}
	return value, value
}

// times returns k·limit, where 0·∞ is 0.
func times(k, limit float64) float64 {
	if k == 0 {
		return 0
	}
	return k * limit
}
