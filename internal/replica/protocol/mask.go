package protocol

import (
	"encoding/binary"
	"iter"
	"math/bits"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
)

// MaxFacts is the most facts that one batch holds.
const MaxFacts = 512

// mask is a set of the facts of one batch, by index.
type mask [MaxFacts / 64]uint64

// firstFacts returns the set of facts 0 to n-1.
func firstFacts(n int) (m mask) {
	for w := range m {
		m[w] = 1<<min(max(n-64*w, 0), 64) - 1
	}
	return m
}

func (m *mask) set(i int)      { m[i/64] |= 1 << (i % 64) }
func (m *mask) clear(i int)    { m[i/64] &^= 1 << (i % 64) }
func (m mask) any() bool       { return m != mask{} }
func (m *mask) has(i int) bool { return m[i/64]>>(i%64)&1 != 0 }

func (m mask) or(o mask) mask {
	for w := range m {
		m[w] |= o[w]
	}
	return m
}

func (m mask) and(o mask) mask {
	for w := range m {
		m[w] &= o[w]
	}
	return m
}

func (m mask) without(o mask) mask {
	for w := range m {
		m[w] &^= o[w]
	}
	return m
}

func (m mask) covers(o mask) bool { return !o.without(m).any() }

func (m mask) count() (n int) {
	for _, word := range m {
		n += bits.OnesCount64(word)
	}
	return n
}

func (m mask) all() iter.Seq[int] {
	return func(yield func(int) bool) {
		for w, word := range m {
			for ; word != 0; word &= word - 1 {
				if !yield(64*w + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}

// appendMask writes "the first n facts", the usual case, as n alone.
func appendMask(dst []byte, m mask) []byte {
	if n := m.count(); m == firstFacts(n) {
		return binary.AppendUvarint(dst, uint64(n))
	}
	dst = binary.AppendUvarint(dst, MaxFacts+1)
	for _, word := range m {
		dst = binary.AppendUvarint(dst, word)
	}
	return dst
}

func readMask(r *codec.Reader) (m mask) {
	if n := r.Int(MaxFacts + 1); n <= MaxFacts {
		return firstFacts(n)
	}
	for w := range m {
		m[w] = r.Uvarint()
	}
	return m
}
