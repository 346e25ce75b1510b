package contour

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
)

// Writer makes a day. It takes the hours in order, and in each all the levels. It reuses its memory.
type Writer struct {
	levels  int
	entries []entry
	hours   []byte
	changes []int64
}

type entry struct{ area, end int64 }

// Begin begins a day with so many levels.
func (w *Writer) Begin(levels int) { w.levels, w.entries, w.hours = levels, w.entries[:0], w.hours[:0] }

// Copy adds the next hour of a level as another day has it.
func (w *Writer) Copy(d *Day) {
	hour, level := len(w.entries)/w.levels, len(w.entries)%w.levels
	w.hours = append(w.hours, d.bytes(level, hour)...)
	w.endHour(d.Before(1<<level, 0, hour+1) - d.Before(1<<level, 0, hour))
}

func (w *Writer) endHour(area int64) {
	if len(w.entries) >= w.levels {
		area += w.entries[len(w.entries)-w.levels].area
	}
	w.entries = append(w.entries, entry{area, int64(len(w.hours))})
}

// Add adds the next hour of a level, given that in each of its slots.
func (w *Writer) Add(levels []int64) {
	s := Shape(len(levels))
	w.changes = buffers.Sized(w.changes, s.Stride())
	changes := w.changes[:len(levels)]
	var area, before, falls, rises, union int64
	for i, level := range levels {
		change := level - before
		changes[i], before, area = change, level, area+level
		falls, rises, union = falls-change>>63, rises-(-change)>>63, union|(change^change>>63)
	}
	if falls+rises > 0 {
		// A jump is a change less the least code, which takes at most a bit more.
		w.pack(s, leanOf(falls, rises), bits.Len64(uint64(union))+2)
	}
	w.endHour(area)
}

func leanOf(falls, rises int64) lean {
	const few = 8
	if rises*few < falls {
		return falling
	} else if falls*few < rises {
		return rising
	}
	return either
}

// widthFor returns the width of codes with which the changes take the fewest bits, given those of a jump.
func widthFor(changes []int64, l lean, jumpBits int) (best int) {
	// Neighbours are counted apart, since a count must otherwise wait for the one before.
	var needing [2][65]int32
	for i, change := range changes {
		size := change<<1 ^ change>>63
		if l != either {
			size = change * (2*int64(l) - 3)
		}
		needing[i&1][bits.Len64(uint64(size))]++
	}
	jumps, fewest := len(changes), 0
	for width := range vector.WidestPacked + 1 {
		jumps -= int(needing[0][width] + needing[1][width])
		cost := width*len(changes) + jumps*jumpBits
		if width == 0 || cost < fewest {
			best, fewest = width, cost
		}
		if (width+1)*len(changes) >= fewest {
			break
		}
	}
	return best
}

// pack appends the hour whose changes the writer has. None needs more than so many bits.
func (w *Writer) pack(s Shape, l lean, changeBits int) {
	slotBits := s.slotBits()
	width := widthFor(w.changes[:s], l, (changeBits+slotBits+7)&^7)
	least, head := l.least(width), len(w.hours)
	var room [64]int64
	jumps, union := room[:0], int64(0)
	clear(w.changes[s:])
	end := head + hourHead + len(w.changes)/vector.Block*width
	out := append(slices.Grow(w.hours, end-head+8), byte(width)|byte(l)<<5, 0)[:end+8]
	var word uint64
	at, have := head+hourHead, uint(0)
	for i, change := range w.changes {
		code := uint64(change - least)
		if code>>(width&63) != 0 {
			jump := int64(code)<<slotBits | int64(i)
			jumps, union, code = append(jumps, jump), union|(jump^jump>>63), 0
		}
		word, have = word|code<<(have&63), have+uint(width)
		binary.LittleEndian.PutUint64(out[at:at+8], word)
		at, word, have = at+int(have/8), word>>(have&56), have%8
	}
	out = out[:end]
	size := sizeFor(union)
	for _, jump := range jumps {
		out = appendNumber(out, jump, size)
	}
	out[head+1], w.hours = byte(size), out
}

// Finish returns the day, in memory of its own.
func (w *Writer) Finish() Day {
	var union int64
	for _, e := range w.entries {
		union |= e.area ^ e.area>>63
	}
	areaSize, placeSize := sizeFor(union), sizeFor(int64(len(w.hours)))
	var ends [64]int64
	var passed int64
	for i := range w.entries {
		ends[i%w.levels] += int64(len(w.bytesOf(i)))
	}
	for level, size := range ends[:w.levels] {
		ends[level], passed = passed, passed+size
	}
	b := make([]byte, 0, tableHead+len(w.entries)*(areaSize+placeSize)+len(w.hours)+Overread)
	b = append(b, byte(w.levels), byte(areaSize), byte(placeSize))
	for i, e := range w.entries {
		ends[i%w.levels] += int64(len(w.bytesOf(i)))
		b = appendNumber(appendNumber(b, e.area, areaSize), ends[i%w.levels], placeSize)
	}
	hours := b[len(b):]
	for level := range w.levels {
		for i := level; i < len(w.entries); i += w.levels {
			hours = append(hours, w.bytesOf(i)...)
		}
	}
	return Day{b, hours}
}

// bytesOf returns the hour of an entry.
func (w *Writer) bytesOf(entry int) []byte {
	if entry == 0 {
		return w.hours[:w.entries[0].end]
	}
	return w.hours[w.entries[entry-1].end:w.entries[entry].end]
}
