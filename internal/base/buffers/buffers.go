// Package buffers lends byte slices for large messages. Fresh memory must be cleared, lies in no processor's
// cache, and brings the next garbage collection nearer; journal/answer-cost.md has what that costs.
package buffers

import (
	"math/bits"
	"slices"
	"sync"
)

// Sizes between these are pooled. They are rounded up to four classes in each doubling.
const (
	leastBits, mostBits = 6, 23
	classBits           = 2
)

// Of lends slices of some type, by their number of items. The zero value is ready.
type Of[T any] [(mostBits - leastBits) << classBits]sync.Pool

var bytes Of[byte]

// classOf returns the pool for a size, or nil, and the capacity of that pool's buffers.
func (o *Of[T]) classOf(size int) (pool *sync.Pool, capacity int) {
	if size <= 1<<leastBits || size > 1<<mostBits {
		return nil, size
	}
	doubling := bits.Len(uint(size-1)) - 1
	steps := (size-1)>>(doubling-classBits) + 1 // from 5 to 8
	return &o[(doubling-leastBits-1)<<classBits+steps-1], steps << (doubling - classBits)
}

// Get returns an empty buffer with room for so many items, and at most a quarter more. It need not be given back.
func (o *Of[T]) Get(size int) []T {
	pool, capacity := o.classOf(size)
	if pool != nil {
		if b, ok := pool.Get().(*[]T); ok {
			return *b
		}
	}
	return make([]T, 0, capacity)
}

// Put gives a buffer back. Nothing may refer to it any more.
func (o *Of[T]) Put(b []T) {
	if pool, capacity := o.classOf(cap(b)); pool != nil && capacity == cap(b) {
		pool.Put(new(b[:0]))
	}
}

// Moved returns a buffer with room for so many items, and with those of another, which it gives back.
func (o *Of[T]) Moved(b []T, size int) []T {
	defer o.Put(b)
	return append(o.Get(size), b...)
}

// Moved is [Of.Moved] for bytes.
func Moved(b []byte, size int) []byte { return bytes.Moved(b, size) }

// Get is [Of.Get] for bytes.
func Get(size int) []byte { return bytes.Get(size) }

// Put is [Of.Put] for bytes.
func Put(b []byte) { bytes.Put(b) }

// Join returns a buffer that holds some pieces, one after the other.
func Join(pieces ...[]byte) []byte {
	size := 0
	for _, piece := range pieces {
		size += len(piece)
	}
	b := Get(size)
	for _, piece := range pieces {
		b = append(b, piece...)
	}
	return b
}

// Sized returns a slice of n items, in the memory of s if they fit. They may hold what s held.
func Sized[S ~[]T, T any](s S, n int) S { return slices.Grow(s[:0], n)[:n] }
