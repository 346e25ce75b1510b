package wire

import "strings"

// arenaBlock is the most items that an arena allocates ahead of need.
const arenaBlock = 8192

// arena cuts small slices from blocks that double in size.
type arena[T any] struct {
	free  []T
	block int
}

// take returns n zeroed items, or nil if n is zero.
func (a *arena[T]) take(n int) []T {
	if n == 0 {
		return nil
	}
	if n > len(a.free) {
		a.block = min(2*max(a.block, n), arenaBlock)
		a.free = make([]T, max(a.block, n))
	}
	items := a.free[:n:n]
	a.free = a.free[n:]
	return items
}

// textArena does the same for strings.
type textArena struct{ block strings.Builder }

// keep returns a copy of b.
func (a *textArena) keep(b []byte) string {
	if size := a.block.Cap(); len(b) > size-a.block.Len() {
		a.block.Reset()
		a.block.Grow(len(b) + min(2*size, arenaBlock))
	}
	at := a.block.Len()
	a.block.Write(b)
	return a.block.String()[at:]
}
