package model

import "math"

// A sum of float64 is right to a tiny share of its terms' magnitudes. That is a tiny share of the sum too, unless large
// terms cancel, and for that some must be negative. So each large negative term widens the bounds of its sum by what
// rounding may have lost of it and of the terms that cancel it.
const (
	// deep is the size from which a negative term does.
	deep = 0x1p40
	// lostShare allows for the worst rounding of thousands of terms, and for the usual one of any number.
	lostShare = 0x1p-40
	// tolerance is the share of itself within which a figure counts as exact.
	tolerance = 1e-9
)

// slackOf returns by how much a term widens the bounds of a sum, to each side.
func slackOf(term float64) float64 {
	if term > -deep || math.IsInf(term, 0) {
		return 0
	}
	return -term * lostShare
}

// MayCancel tells whether values from least to greatest may lose much of their sum to rounding.
func MayCancel(least, greatest float64) bool { return least <= -deep && greatest >= deep/(1<<20) }

// settled returns the figures of a complete cell. They are equal, unless terms have cancelled.
func (f Figures) settled() Figures {
	if slack := f.Upper - f.Observed; !(slack > tolerance*max(math.Abs(f.Observed), 1)) {
		f.Lower, f.Upper = f.Observed, f.Observed
	}
	return f
}

// Roughen appends some stretches, with each stored level that may cancel or overflow as a Rough one.
func Roughen(dst, stretches []Stretch, period int64) []Stretch {
	for _, st := range stretches {
		for i := 0; i < len(st.Values); i++ {
			if v := st.Values[i]; !IsHuge(v, v) {
				continue
			}
			at := st.From + int64(i)*period
			if i > 0 {
				dst = append(dst, Stretch{Span: Span{st.From, at}, Values: st.Values[:i]})
			}
			dst = append(dst, Stretch{Span: Span{at, at + period}, Value: st.Values[i]}.rough())
			st.From, st.Values, i = at+period, st.Values[i+1:], -1
		}
		if st.Held && !st.Doubtful && IsHuge(st.Value, st.Value) {
			st = st.rough()
		}
		if !st.Empty() {
			dst = append(dst, st)
		}
	}
	return dst
}

func (st Stretch) rough() Stretch {
	st.Held, st.Doubtful, st.Certain, st.Rough = true, true, true, true
	return st
}
