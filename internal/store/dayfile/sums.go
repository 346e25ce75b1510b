package dayfile

import (
	"math"
	"math/bits"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// The forms of some sums. In each, any sum can be read without those before it.
const (
	scaledSums = iota // short decimals, as integers of one scale
	paddedSums        // any, as exact.Sum.Append writes them
	fixedSums         // those bytes of their words that tell them apart
)

const (
	wordBytes = 24
	// mostPadded is more than any sum's bytes.
	mostPadded = 1 << 10
)

// appendSums appends sums without rounding. Their number is not recorded.
func appendSums(dst []byte, sums []exact.Sum) []byte {
	var room [2 * PageLanes]int64
	ints := slices.Grow(room[:0], len(sums))[:len(sums)]
	if s, ok := scaleSums(ints, sums); ok {
		return codec.AppendList(s.append(append(dst, scaledSums)), ints)
	}
	if slices.ContainsFunc(sums, func(sum exact.Sum) bool { return exact.AnyWide(&sum) }) {
		return appendPadded(append(dst, paddedSums), sums)
	}
	return appendFixed(append(dst, fixedSums), sums)
}

// scaleSums turns sums into integers of one scale, if they are short decimals.
func scaleSums(ints []int64, sums []exact.Sum) (s scale, ok bool) {
	for i := 0; i < len(sums); i++ {
		digits, places, ok := sums[i].Decimal()
		if ok && places > s.places {
			s, i = scale{places: places}, -1
			continue
		}
		if !ok || math.Abs(digits)*exact.Power(s.places-places) >= mostDigits {
			return s, false
		}
		ints[i] = int64(digits * exact.Power(s.places-places))
		s.factor = gcd(s.factor, ints[i])
	}
	s.factor = max(s.factor, 1)
	for i := 0; i < len(ints) && s.factor > 1; i++ {
		ints[i] /= s.factor
	}
	return s, true
}

func appendPadded(dst []byte, sums []exact.Sum) []byte {
	var room [mostPadded]byte
	width := 0
	for _, sum := range sums {
		width = max(width, len(sum.Append(room[:0])))
	}
	dst = appendUvarints(dst, width)
	for _, sum := range sums {
		clear(room[len(sum.Append(room[:0])):width])
		dst = append(dst, room[:width]...)
	}
	return dst
}

func appendFixed(dst []byte, sums []exact.Sum) []byte {
	var set, unlikeSign [3]uint64
	for _, sum := range sums {
		words := sum.Words()
		for i, word := range words {
			set[i], unlikeSign[i] = set[i]|word, unlikeSign[i]|(word^uint64(int64(words[2])>>63))
		}
	}
	from, to := wordBytes-1, 0
	for i := range set {
		if set[i] != 0 {
			from = min(from, 8*i+bits.TrailingZeros64(set[i])/8)
		}
		if unlikeSign[i] != 0 {
			to = 8*i + bits.Len64(unlikeSign[i])/8 + 1
		}
	}
	to = max(to, from+1)
	dst = append(append(dst, byte(from), byte(to)), noBytes[:from]...)
	for _, sum := range sums {
		var b [wordBytes]byte
		for i, word := range sum.Words() {
			le.PutUint64(b[8*i:], word)
		}
		dst = append(dst, b[from:to]...)
	}
	return dst
}

// readSums fills dst with what appendSums wrote into a group's bytes.
func readSums(r *codec.Reader, dst []exact.Sum) { readSomeSums(r, dst, 0, len(dst)) }

// readSomeSums passes over n sums, and fills dst with those from some index on.
func readSomeSums(r *codec.Reader, dst []exact.Sum, first, n int) {
	switch r.Byte() {
	case scaledSums:
		var ints [PageLanes]int64
		s, list := readScale(r), r.List(n)
		for len(dst) > 0 {
			some := ints[:min(len(dst), len(ints))]
			list.Unpack(some, first)
			for i, n := range some {
				dst[i] = exact.Decimal(n*s.factor, s.places)
			}
			dst, first = dst[len(some):], first+len(some)
		}
	case paddedSums:
		width := r.Int(mostPadded)
		all := r.Bytes(n * width)
		for i := 0; i < len(dst) && r.Err() == nil; i++ {
			var length int
			dst[i], length = exact.Read(all[(first+i)*width:][:width])
			if length == 0 {
				r.Fail()
			}
		}
	case fixedSums:
		from, to := r.Int(wordBytes), r.Int(wordBytes)
		if from >= to {
			r.Fail()
		}
		all := r.Bytes(from + n*(to-from))
		if r.Err() == nil {
			readFixed(dst, all[first*(to-from):], from, to)
		}
	default:
		r.Fail()
	}
}

// readFixed loads each sum's words together with its neighbours' bytes, and masks those.
func readFixed(dst []exact.Sum, b []byte, from, to int) {
	below := func(end, word int) uint64 { return 1<<max(8*end-64*word, 0) - 1 }
	var own, above [3]uint64
	for i := range own {
		own[i], above[i] = below(to, i)&^below(from, i), ^below(to, i)
	}
	for i := range dst {
		words := b[i*(to-from):][:wordBytes]
		sign := uint64(int8(words[to-1]) >> 7)
		dst[i] = exact.OfWords(le.Uint64(words)&own[0]|sign&above[0], le.Uint64(words[8:])&own[1]|sign&above[1], le.Uint64(words[16:])&own[2]|sign&above[2])
	}
}

func readSum(r *codec.Reader) exact.Sum {
	sum, n := exact.Read(r.B)
	if n == 0 {
		r.Fail()
	}
	r.B = r.B[n:]
	return sum
}
