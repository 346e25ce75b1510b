package vector

import (
	"math"
	"slices"
	"unsafe"

	"github.com/lacuna-archive/lacuna/model/exact"
)

// Sums is a column of exact sums. While its terms are short decimals, each sum is a whole number of units of one
// decimal place. Floats add those without rounding, so the kernels serve them. Any other term goes to an [exact.Sum].
type Sums struct {
	// Units may be read, and be added to within the [Sums.Room] that was made. They are whole numbers or infinite.
	Units  []float64
	places int
	// reach is no less than any finite one of the Units, whatever its sign, and no more than maxUnits.
	reach float64
	// rest, unless it is empty, has what each sum is beyond its units.
	rest []exact.Sum
}

const (
	// maxUnits lets two of the Units be added without rounding.
	maxUnits = 1 << 52
	// maxTerm leaves room for some terms between two looks at the reach.
	maxTerm = maxUnits / 4
)

// Reset begins with some memory that is all 0.
func (s *Sums) Reset(zeros []float64) {
	clear(s.rest)
	s.Units, s.places, s.reach, s.rest = zeros, 0, 0, s.rest[:0]
}

// Load begins with some whole numbers of units, up to 2⁵² or infinite.
func (s *Sums) Load(units []float64, places int) {
	s.Reset(units)
	s.places = places
	s.measure()
}

// Set makes the column a copy of another, in its own memory.
func (s *Sums) Set(o *Sums) {
	s.Reset(append(s.Units[:0], o.Units...))
	s.places, s.reach, s.rest = o.places, o.reach, append(s.rest, o.rest...)
}

// SetSum makes the column the sum of two others, in its own memory.
func (s *Sums) SetSum(a, b *Sums) {
	if !a.Plain() || !b.Plain() || a.places != b.places && b.reach > 0 || a.reach+b.reach > maxUnits {
		s.Set(a)
		s.AddSums(0, b, 0, len(b.Units))
		return
	}
	s.Reset(slices.Grow(s.Units[:0], len(a.Units))[:len(a.Units)])
	s.places, s.reach = a.places, a.reach+b.reach
	Add(s.Units, a.Units, b.Units)
}

// Places returns the decimal place of a unit.
func (s *Sums) Places() int { return s.places }

// Plain tells whether the Units are all there is to the sums.
func (s *Sums) Plain() bool { return len(s.rest) == 0 }

// Addable tells whether the sums are plain, and any n of their Units add up to some that Load takes.
func (s *Sums) Addable(n int) bool {
	if s.Plain() && s.reach*float64(n) > maxUnits {
		s.measure()
	}
	return s.Plain() && s.reach*float64(n) <= maxUnits
}

// Bytes returns the memory that the column holds.
func (s *Sums) Bytes() int {
	n := 8*cap(s.Units) + int(unsafe.Sizeof(exact.Sum{}))*cap(s.rest)
	for _, rest := range s.rest {
		n += rest.Bytes()
	}
	return n
}

// Trim gives up the memory that the column has from longer ones.
func (s *Sums) Trim() { s.Units, s.rest = Trimmed(s.Units), Trimmed(s.rest) }

// Trimmed returns a slice, or a copy if it has far more memory than it needs.
func Trimmed[T any](s []T) []T {
	const slack = 64
	if cap(s) <= 2*len(s)+slack {
		return s
	}
	return append([]T(nil), s...)
}

// SumOfUnits returns a whole number of units, or an infinity.
func SumOfUnits(units float64, places int) exact.Sum {
	if math.Abs(units) > math.MaxFloat64 {
		return exact.Binary(units)
	}
	return exact.Decimal(int64(units), places)
}

// At returns sum i.
func (s *Sums) At(i int) exact.Sum {
	if s.Plain() {
		return SumOfUnits(s.Units[i], s.places)
	}
	return s.rest[i].Add(SumOfUnits(s.Units[i], s.places))
}

// Room prepares for adding to each of the Units, up to some size in all, in units of some place. Those must then be
// multiplied by scale. It fails if they are too large for that.
func (s *Sums) Room(size float64, places int) (scale float64, ok bool) {
	if places > s.places && size <= maxTerm {
		s.refine(places)
	}
	if places > s.places || size*exact.Power(s.places-places) > maxTerm {
		return 0, false
	}
	scale = exact.Power(s.places - places)
	if s.reach+size*scale > maxUnits {
		s.shrinkTo(maxUnits / 2)
	}
	s.reach += size * scale
	return scale, true
}

// refine makes the units those of a later place.
func (s *Sums) refine(places int) {
	scale := exact.Power(places - s.places)
	if s.reach*scale > maxUnits {
		s.shrinkTo(maxUnits / scale)
	}
	for i := 0; i < len(s.Units) && s.reach > 0; i++ {
		s.Units[i] *= scale
	}
	s.places, s.reach = places, s.reach*scale
}

// shrinkTo brings the reach within a limit. If need be, it moves all the units to the rest.
func (s *Sums) shrinkTo(limit float64) {
	if s.measure(); s.reach <= limit {
		return
	}
	for i, units := range s.Units {
		s.addRest(i, SumOfUnits(units, s.places))
	}
	clear(s.Units)
	s.reach = 0
}

func (s *Sums) measure() { s.reach = reachOf(s.Units) }

func reachOf(units []float64) float64 {
	least, greatest := Extremes(units)
	if least < -math.MaxFloat64 {
		_, _, least = Split(units, least)
	}
	if greatest > math.MaxFloat64 {
		_, greatest, _ = Split(units, math.MaxFloat64)
	}
	return max(-least, greatest, 0)
}

func (s *Sums) addRest(i int, term exact.Sum) {
	if s.Plain() {
		s.rest = append(s.rest, make([]exact.Sum, len(s.Units))...)
	}
	if !s.rest[i].Grow(&term) {
		s.rest[i] = s.rest[i].Add(term)
	}
}

// addUnits adds to one of the Units, if that leaves it in reach.
func (s *Sums) addUnits(i int, units float64) bool {
	sum := s.Units[i] + units
	if size := math.Abs(sum); size > maxUnits && size <= math.MaxFloat64 {
		return false
	} else if size > s.reach && size <= maxUnits {
		s.reach = size
	}
	s.Units[i] = sum
	return true
}

// Add adds a term to sum i.
func (s *Sums) Add(i int, term exact.Sum) {
	if s.Plain() {
		digits, places, ok := term.Decimal()
		if ok && places > s.places && math.Abs(digits) <= maxTerm {
			s.refine(places)
		}
		if ok && places <= s.places {
			if units := digits * exact.Power(s.places-places); math.Abs(units) <= maxUnits && s.addUnits(i, units) {
				return
			}
		}
	}
	s.addRest(i, term)
}

// AddProduct adds n × factor units of some place to sum i.
func (s *Sums) AddProduct(i int, n, factor int64, places int) {
	units := float64(n) * float64(factor)
	if places != s.places || math.Abs(units) > maxUnits || !s.addUnits(i, units) {
		s.Add(i, exact.Decimal(n, places).Times(factor))
	}
}

// AddAll adds some readings to sum i.
func (s *Sums) AddAll(i int, values []float64) {
	const many = 16 // from which the kernel is quicker
	if !s.Plain() || len(values) > many {
		s.Add(i, exact.Total(values))
		return
	}
	units, taken := exact.AddDigits(values, exact.Power(s.places))
	if max(units, -units) > maxUnits || !s.addUnits(i, float64(units)) {
		s.addRest(i, exact.Decimal(units, s.places))
	}
	if taken < len(values) {
		s.Add(i, exact.Total(values[taken:]))
	}
}

// AddEach adds a reading to each sum from some index on.
func (s *Sums) AddEach(first int, values []float64) {
	if s.Plain() {
		taken := s.addScaled(first, values)
		first, values = first+taken, values[taken:]
	}
	for i, v := range values {
		if !s.Plain() && v != math.Trunc(v) { // most likely no short decimal either
			s.addRest(first+i, exact.Of(v))
			continue
		}
		units, ok := exact.Digits(v, exact.Power(s.places))
		if math.IsInf(v, 0) {
			units, ok = v, true
		}
		if !ok || !s.addUnits(first+i, units) {
			s.Add(first+i, exact.Of(v))
		}
	}
}

// Raise adds a reading or a limit to the sums from i to j-1.
func (s *Sums) Raise(i, j int, v float64) {
	units, ok := exact.Digits(v, exact.Power(s.places))
	if ok || math.IsInf(v, 0) {
		s.RaiseUnits(i, j, units, s.places)
	} else if places, ok := exact.Places(v); ok {
		s.RaiseUnits(i, j, math.RoundToEven(v*exact.Power(places)), places)
	} else {
		s.raiseRest(i, j, exact.Binary(v))
	}
}

// RaiseUnits is Raise for a whole number of units of some place, or an infinity.
func (s *Sums) RaiseUnits(i, j int, units float64, places int) {
	if math.IsInf(units, 0) {
		Raise(s.Units[i:j], units)
	} else if scale, ok := s.roomIn(i, j, math.Abs(units), places); ok {
		Raise(s.Units[i:j], units*scale)
	} else {
		s.raiseRest(i, j, SumOfUnits(units, places))
	}
}

// roomIn is Room for the sums from i to j-1. It measures only those if it can, since a few large terms use up the reach.
func (s *Sums) roomIn(i, j int, size float64, places int) (scale float64, ok bool) {
	if places > s.places || i == j {
		return s.Room(size, places)
	}
	scale = exact.Power(s.places - places)
	if s.reach+size*scale > maxUnits {
		if own := reachOf(s.Units[i:j]) + size*scale; own <= maxUnits {
			s.reach = max(s.reach, own)
			return scale, true
		}
		return 0, false
	}
	return s.Room(size, places)
}

// RaiseSum is Raise for any sum.
func (s *Sums) RaiseSum(i, j int, term exact.Sum) {
	if !s.Plain() {
		s.raiseRest(i, j, term)
	} else if digits, places, ok := term.Decimal(); ok {
		s.RaiseUnits(i, j, digits, places)
	} else {
		s.raiseRest(i, j, term)
	}
}

// RaiseBy is Raise for one of the sums of another column.
func (s *Sums) RaiseBy(i, j int, o *Sums, index int) {
	if s.RaiseUnits(i, j, o.Units[index], o.places); !o.Plain() {
		s.raiseRest(i, j, o.rest[index])
	}
}

func (s *Sums) raiseRest(i, j int, term exact.Sum) {
	for ; i < j && term != (exact.Sum{}); i++ {
		s.addRest(i, term)
	}
}

// AddUnits adds some units that Load takes to the sums from some index on.
func (s *Sums) AddUnits(first int, units []float64, places int) {
	if s.addWithin(first, units, places, reachOf(units)) {
		return
	}
	for i, n := range units {
		s.addRest(first+i, SumOfUnits(n, places))
	}
}

// addWithin is AddUnits for units with some reach. It fails if there is no room for that.
func (s *Sums) addWithin(first int, units []float64, places int, reach float64) bool {
	dst := s.Units[first:][:len(units)]
	scale, ok := s.Room(reach, places)
	if ok && scale == 1 {
		Add(dst, dst, units)
		return true
	}
	for i := 0; i < len(units) && ok; i++ {
		dst[i] += units[i] * scale
	}
	return ok
}

// AddSums adds those of another column from one index to another, to the sums from some index on.
func (s *Sums) AddSums(first int, o *Sums, from, to int) {
	if units := o.Units[from:to]; !s.addWithin(first, units, o.places, o.reach) {
		s.AddUnits(first, units, o.places)
	}
	for i := 0; i < to-from && !o.Plain(); i++ {
		s.addRest(first+i, o.rest[from+i])
	}
}

// Floats returns the nearest float64 of each sum. They lie in room, which may be the Units, unless the Units are those floats.
func (s *Sums) Floats(room []float64) []float64 {
	switch {
	case !s.Plain():
		for i := range s.Units {
			room[i] = s.At(i).Float()
		}
	case s.places == 0:
		return s.Units
	default:
		Divide(room, s.Units, exact.Power(s.places))
	}
	return room[:len(s.Units)]
}

// Rounds tells whether any of the sums from i to j-1 is not what its float64 counts as.
func (s *Sums) Rounds(i, j int) bool {
	if s.Plain() && i < j {
		if s.places == 0 {
			return false
		}
		if least, greatest := Extremes(s.Units[i:j]); max(-least, greatest) < 1<<51 {
			return false
		}
	}
	for ; i < j; i++ {
		if _, side := s.At(i).Figure(1); side != 0 {
			return true
		}
	}
	return false
}
