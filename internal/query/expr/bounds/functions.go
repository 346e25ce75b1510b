package bounds

import (
	"math"
	"time"
)

// Functions holds PromQL's functions of one value, by name.
var Functions = map[string]func(Point) Point{
	"abs": abs, "cosh": func(p Point) Point { return monotone(math.Cosh, -inf, inf)(abs(p)) },

	"ceil": monotone(math.Ceil, -inf, inf), "floor": monotone(math.Floor, -inf, inf), "sgn": monotone(sign, -inf, inf),
	"exp": monotone(math.Exp, -inf, inf), "sqrt": monotone(math.Sqrt, minusZero, inf),
	"ln": monotone(math.Log, minusZero, inf), "log2": monotone(math.Log2, minusZero, inf),
	"log10": monotone(math.Log10, minusZero, inf),
	"deg":   monotone(func(v float64) float64 { return v * (180 / math.Pi) }, -inf, inf),
	"rad":   monotone(func(v float64) float64 { return v * (math.Pi / 180) }, -inf, inf),

	"asin": monotone(math.Asin, -1, 1), "acos": monotone(math.Acos, -1, 1), "atan": monotone(math.Atan, -inf, inf),
	"sinh": monotone(math.Sinh, -inf, inf), "tanh": monotone(math.Tanh, -inf, inf),
	"asinh": monotone(math.Asinh, -inf, inf), "acosh": monotone(math.Acosh, 1, inf),
	"atanh": monotone(math.Atanh, -1, 1),

	"sin": periodic(math.Sin, -1, 1), "cos": periodic(math.Cos, -1, 1), "tan": periodic(math.Tan, -inf, inf),

	"minute": calendar(time.Time.Minute, 0, 59), "hour": calendar(time.Time.Hour, 0, 23),
	"day_of_week":  calendar(time.Time.Weekday, 0, 6),
	"day_of_month": calendar(time.Time.Day, 1, 31), "day_of_year": calendar(time.Time.YearDay, 1, 366),
	"month": calendar(time.Time.Month, 1, 12), "year": calendar(time.Time.Year, -inf, inf),
	"days_in_month": calendar(func(t time.Time) int {
		return time.Date(t.Year(), t.Month()+1, 0, 0, 0, 0, 0, time.UTC).Day()
	}, 28, 31),
}

func abs(p Point) Point {
	least := min(math.Abs(p.Lower), math.Abs(p.Upper))
	if p.holdsZero() {
		least = 0
	}
	p.Lower, p.Upper = least, p.magnitude()
	return p
}

func sign(v float64) float64 {
	if v == 0 || v != v {
		return v
	}
	return math.Copysign(1, v)
}

// monotone bounds a function that only rises, or only falls, from one end of its domain to the other, and
// is NaN outside it.
func monotone(f func(float64) float64, from, to float64) func(Point) Point {
	return func(p Point) Point {
		if p.Known() || p.Upper < from || p.Lower > to {
			return p.At(f(p.Lower))
		}
		a, b := f(max(p.Lower, from)), f(min(p.Upper, to))
		return p.within(min(a, b), max(a, b), p.MayBeNaN || p.Lower < from || p.Upper > to)
	}
}

// periodic bounds a function by its whole range.
func periodic(f func(float64) float64, least, most float64) func(Point) Point {
	return func(p Point) Point {
		if p.Known() {
			return p.At(f(p.Lower))
		}
		return p.within(least, most, p.MayBeNaN || p.isInfinite())
	}
}

func calendar[N ~int](field func(time.Time) N, least, most float64) func(Point) Point {
	return periodic(func(v float64) float64 { return float64(field(time.Unix(int64(v), 0).UTC())) }, least, most)
}

// Round is PromQL's round: to the nearest multiple, with ties going up.
func Round(p, multiple Point) Point {
	inverse := 1 / multiple.Lower
	round := func(v float64) float64 { return math.Floor(float64(v*inverse)+0.5) / inverse }
	p = p.Needing(multiple)
	if !multiple.Known() || !p.Known() && (inverse == 0 || math.IsInf(inverse, 0) || inverse != inverse) {
		return p.unknown()
	}
	return monotone(round, -inf, inf)(p)
}

// ClampMin is PromQL's clamp_min.
func ClampMin(p, least Point) Point {
	p = p.Needing(least)
	p.Lower, p.Upper, p.MayBeNaN = max(p.Lower, least.Lower), max(p.Upper, least.Upper), p.MayBeNaN || least.MayBeNaN
	return p
}

// ClampMax is PromQL's clamp_max.
func ClampMax(p, most Point) Point { return Neg(ClampMin(Neg(p), Neg(most))) }

// Clamp is PromQL's clamp, which gives no point if its limits are the wrong way round.
func Clamp(p, least, most Point) Point {
	p = ClampMin(ClampMax(p, most), least)
	p.Presence = min(p.Presence, Comparisons["<"].Passes(most, least).Not())
	return p
}
