package numzip

import "github.com/lacuna-archive/lacuna/internal/base/buffers"

// Most of a large answer is a few numerals, then a phrase such as `,"stored":` that came shortly before, and so on. Looking for
// each match where the last one ended would wait for that one. So one kernel first finds all phrases, and another codes them.
// Whatever else there is goes the general way.

//nolint:unused // the assembly reads some
const (
	// The kernel takes a phrase of up to so many bytes, which was seen at most so far back and follows at most so many numerals.
	longestPhrase, farthestPhrase, mostBeforePhrase = 31, 4 << 10, 28
	// phraseWindow is about the most text whose phrases are listed at a time.
	phraseWindow = 8 << 10
	// The kernels read so many bytes before their text, and after it.
	readBefore, readAfter = 8, 128
	// phraseBits is the length of their hashes.
	phraseBits = 11
)

// matchTables has the codes of the kernel's matches: by their lengths, and by their distances less one.
//
//nolint:unused // the assembly reads it
type matchTables struct {
	lengths   [longestPhrase + 2]code
	distances [farthestPhrase]code
}

//nolint:unused // the assembly reads it
var matchCodes = func() (t matchTables) {
	copy(t.lengths[:], lengthCodes[:])
	for i := range t.distances {
		t.distances[i] = distanceCode(i + 1)
	}
	return t
}()

var boundLists buffers.Of[uint32]

// compressPhrases codes all but the end of some text, and returns where it has stopped.
func (w *Writer) compressPhrases(text []byte) (at int) {
	room := boundLists.Get(phraseWindow + readAfter)
	defer boundLists.Put(room)
	room = room[:cap(room)]
	for at = w.compress(text, 0, readBefore); at < len(text)-readAfter; {
		end := min(at+phraseWindow, len(text)-readAfter)
		n := boundsKernel(&room[0], &text[0], at, end) &^ 1
		room[n] = room[max(n-1, 0)]
		for bounds := room[:n]; len(bounds) > 0; {
			if at <= int(bounds[0]) {
				var taken int
				taken, at = phrasesKernel(&w.stream, &w.out[0], &text[0], at, &bounds[0], len(bounds)/2, &w.phrases)
				bounds = bounds[2*taken:]
			}
			switch {
			case len(bounds) == 0:
			case at < int(bounds[0]):
				at = w.compress(text, at, int(bounds[0]))
			default:
				at = w.compress(text, at, int(bounds[1]))
			}
			for len(bounds) > 0 && int(bounds[1]) <= at {
				bounds = bounds[2:]
			}
		}
		at = w.compress(text, at, end)
	}
	return at
}
