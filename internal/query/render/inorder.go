package render

import (
	"iter"
	"sync"
)

// PiecesAhead is how many pieces of one reply are made at once, and held in memory.
const PiecesAhead = 6

// maxPooled is the size of the largest piece whose memory is kept for later replies.
const maxPooled = 2 << 20

var pieceBuffers = sync.Pool{New: func() any { return new([]byte) }}

func recycle(buffer *[]byte) {
	if cap(*buffer) <= maxPooled {
		pieceBuffers.Put(buffer)
	}
}

// InOrder yields n pieces of a reply, each valid until the next. Printing figures takes longer than
// sending them, so it has several pieces appended at once. None is being made once it has returned.
func InOrder(n int, appendPiece func(b []byte, i int) []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var slots [PiecesAhead]struct {
			buffer *[]byte
			made   sync.WaitGroup
		}
		defer func() {
			for i := range min(n, PiecesAhead) {
				slots[i].made.Wait()
				recycle(slots[i].buffer)
			}
		}()
		fill := func(i int) {
			b := slots[i%PiecesAhead].buffer
			*b = appendPiece((*b)[:0], i)
		}
		for i := range min(n, PiecesAhead) {
			if slots[i].buffer = pieceBuffers.Get().(*[]byte); i > 0 {
				slots[i].made.Go(func() { fill(i) })
			}
		}
		for i := range n {
			slot := &slots[i%PiecesAhead]
			if i == 0 {
				fill(0) // a small reply needs no other goroutine
			}
			if slot.made.Wait(); !yield(*slot.buffer) {
				return
			}
			if next := i + PiecesAhead; next < n {
				slot.made.Go(func() { fill(next) })
			}
		}
	}
}
