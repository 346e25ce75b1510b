package exact

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// Sums is a column of sums, to which columns of readings are added. It needs a Reset first.
type Sums struct {
	count int
	// planes is empty, or has the four [parts] of each sum: all the whole numbers first, and so on. They hold so many terms.
	planes []int64
	terms  int
	// others is empty, or has what the planes do not.
	others []Sum
}

// mostInPlanes is how many terms below 2⁵⁰ cannot overflow a word.
const mostInPlanes = 4096

// Reset makes it so many sums of nothing, and keeps its memory.
func (s *Sums) Reset(count int) { *s = Sums{count: count, planes: s.planes[:0], others: s.others[:0]} }

func zeros[T any](room []T, n int) []T {
	if cap(room) < n {
		return make([]T, n)
	}
	clear(room[:n])
	return room[:n]
}

func (s *Sums) other(i int) *Sum {
	if len(s.others) == 0 {
		s.others = zeros(s.others, s.count)
	}
	return &s.others[i]
}

// makeRoom prepares the planes for so many more terms.
func (s *Sums) makeRoom(terms int) {
	if len(s.planes) == 0 {
		s.planes = zeros(s.planes, 4*s.count)
	}
	if s.terms+terms > mostInPlanes {
		for i := range s.count {
			*s.other(i) = s.At(i)
		}
		clear(s.planes)
		s.terms = 0
	}
	s.terms += terms
}

// Add adds to each sum what its reading counts as, unless that is NaN. No reading may be infinite.
func (s *Sums) Add(readings []float64) { s.AddWhere(readings, readings) }

// AddWhere is Add for the readings whose place in another column has a number.
func (s *Sums) AddWhere(readings, where []float64) {
	readings, where = readings[:s.count], where[:s.count]
	if !hasWideVectors {
		for i, v := range readings {
			if where[i] == where[i] {
				s.other(i).AddReading(v)
			}
		}
		return
	}
	s.makeRoom(1)
	for at := 0; at < len(readings); {
		taken, left := sumsKernel(&s.planes[at], s.count, &readings[at], &where[at], len(readings)-at)
		at += taken
		for ; left != 0; left &= left - 1 {
			i := at - 8 + bits.TrailingZeros8(left)
			s.other(i).AddReading(readings[i])
		}
	}
}

// At returns one sum.
func (s *Sums) At(i int) (sum Sum) {
	if p, n := s.planes, s.count; len(p) > 0 {
		sum = sumOfParts(p[i], p[n+i], p[2*n+i], p[3*n+i])
	}
	if len(s.others) > 0 {
		sum.Include(&s.others[i])
	}
	return sum
}

// Figure is [Sum.Figure] for one sum.
func (s *Sums) Figure(i int, per int64) (float64, Side) {
	p, n := s.planes, s.count
	switch {
	case len(p) == 0 || len(s.others) > 0 || p[n+i]|p[2*n+i]|p[3*n+i] != 0 || max(p[i], -p[i]) >= maxDigits:
		return s.At(i).Figure(per)
	case per == 1:
		return float64(p[i]), 0
	}
	return WholeQuotient(p[i], per)
}

// Join adds as many other sums.
func (s *Sums) Join(o *Sums) {
	if len(o.planes) > 0 {
		s.makeRoom(o.terms)
	}
	for i, part := range o.planes {
		s.planes[i] += part
	}
	for i := range o.others {
		s.other(i).Include(&o.others[i])
	}
}

// hasOthers is in the first byte of some sums. The bits below it say which planes follow.
const hasOthers = 1 << 4

// Append appends the sums. Their bytes say where they end.
func (s *Sums) Append(b []byte) []byte {
	head := len(b)
	b = binary.LittleEndian.AppendUint16(append(b, 0), uint16(s.terms))
	for k := 0; k < 4 && len(s.planes) > 0; k++ {
		plane := s.planes[k*s.count:][:s.count]
		if !slices.ContainsFunc(plane, func(part int64) bool { return part != 0 }) {
			continue
		}
		b[head] |= 1 << k
		b = slices.Grow(b, 8*s.count)
		for _, part := range plane {
			b = binary.LittleEndian.AppendUint64(b, uint64(part))
		}
	}
	for _, other := range s.others {
		b[head] |= hasOthers
		b = other.Append(b)
	}
	return b
}

// Receive joins as many sums that [Sums.Append] has written, and returns how many bytes they take. That is 0 if they are malformed.
func (s *Sums) Receive(b []byte) (length int) {
	if len(b) < 3 || len(b) < 3+8*s.count*bits.OnesCount8(b[0]%hasOthers) || binary.LittleEndian.Uint16(b[1:]) > mostInPlanes {
		return 0
	}
	head, rest := b[0], b[3:]
	if head%hasOthers != 0 {
		s.makeRoom(int(binary.LittleEndian.Uint16(b[1:])))
	}
	for k := range 4 {
		for i := 0; head>>k&1 != 0 && i < s.count; i++ {
			s.planes[k*s.count+i] += int64(binary.LittleEndian.Uint64(rest))
			rest = rest[8:]
		}
	}
	for i := 0; head&hasOthers != 0 && i < s.count; i++ {
		other, n := Read(rest)
		if n == 0 {
			return 0
		}
		s.other(i).Include(&other)
		rest = rest[n:]
	}
	return len(b) - len(rest)
}
