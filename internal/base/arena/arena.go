// Package arena cuts many small slices and strings from a few large allocations, for decoders.
package arena

import "strings"

// maxBlock is the most items that an arena allocates ahead of need.
const maxBlock = 8192

// Of cuts small slices from blocks that double in size. Its zero value is ready.
type Of[T any] struct {
	free  []T
	block int
}

// Take returns n zeroed items, or nil if n is zero.
func (a *Of[T]) Take(n int) []T {
	if n == 0 {
		return nil
	}
	if n > len(a.free) {
		a.block = min(2*max(a.block, n), maxBlock)
		a.free = make([]T, max(a.block, n))
	}
	items := a.free[:n:n]
	a.free = a.free[n:]
	return items
}

// Text does the same for strings.
type Text struct{ block strings.Builder }

// Keep returns a copy of b.
func (a *Text) Keep(b []byte) string {
	if size := a.block.Cap(); len(b) > size-a.block.Len() {
		a.block.Reset()
		a.block.Grow(len(b) + min(2*size, maxBlock))
	}
	at := a.block.Len()
	a.block.Write(b)
	return a.block.String()[at:]
}
