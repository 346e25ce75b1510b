package render

import (
	"fmt"
	"iter"
	"runtime/debug"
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
	return Starter(nil).InOrder(n, appendPiece)
}

// Starter has work done in the background, like the go statement, which nil stands for.
type Starter func(work func())

// InOrder is [InOrder] with the pieces made where the starter says. A sole piece is made at once.
func (start Starter) InOrder(n int, appendPiece func(b []byte, i int) []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var slots [PiecesAhead]struct {
			buffer *[]byte
			made   sync.WaitGroup
			broken string // the panic that making it met
		}
		defer func() {
			for i := range min(n, PiecesAhead) {
				slots[i].made.Wait()
				recycle(slots[i].buffer)
			}
		}()
		begin := func(i int) {
			slot := &slots[i%PiecesAhead]
			slot.made.Add(1)
			fill := func() {
				defer slot.made.Done()
				defer func() {
					if cause := recover(); cause != nil {
						slot.broken = fmt.Sprintf("%v\n%s", cause, debug.Stack())
					}
				}()
				*slot.buffer = appendPiece((*slot.buffer)[:0], i)
			}
			switch {
			case n == 1:
				fill()
			case start == nil:
				go fill()
			default:
				start(fill)
			}
		}
		for i := range min(n, PiecesAhead) {
			slots[i].buffer = pieceBuffers.Get().(*[]byte)
			begin(i)
		}
		for i := range n {
			slot := &slots[i%PiecesAhead]
			if slot.made.Wait(); slot.broken != "" {
				panic(slot.broken) // in the request's goroutine, where it costs only the connection
			}
			if !yield(*slot.buffer) {
				return
			}
			if next := i + PiecesAhead; next < n {
				begin(next)
			}
		}
	}
}
