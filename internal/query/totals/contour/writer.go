package contour

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
)

// Writer makes a day. It takes the levels in order, and of each all the hours. It reuses its memory.
type Writer struct {
	levels  int
	entries []entry
	hours   []byte
	changes []int64
}

type entry struct{ area, end int64 }

// Begin begins a day with so many levels.
func (w *Writer) Begin(levels int) { w.levels, w.entries, w.hours = levels, w.entries[:0], w.hours[:0] }

// Copy adds the next few hours of a level as another day has them.
func (w *Writer) Copy(d *Day, hours int) {
	level, first := len(w.entries)/dayHours, len(w.entries)%dayHours
	if hours == 0 {
		return
	}
	size, placeSize, from := int(d.Table[1]), int(d.Table[2]), d.place(level, first)
	shift := entry{w.area() - d.Before(1<<level, 0, first), int64(len(w.hours) - from)}
	w.hours = append(w.hours, d.Hours[from:d.place(level, first+hours)]...)
	for hour := first; hour < first+hours; hour++ {
		own := d.Table[tableHead+(hour*w.levels+level)*(size+placeSize):]
		w.entries = append(w.entries, entry{shift.area + number(own, size), shift.end + number(own[size:], placeSize)})
	}
}

// area returns the area that the level in hand has so far.
func (w *Writer) area() int64 {
	if len(w.entries)%dayHours == 0 {
		return 0
	}
	return w.entries[len(w.entries)-1].area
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
	w.entries = append(w.entries, entry{w.area() + area, int64(len(w.hours))})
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
	b := make([]byte, 0, tableHead+len(w.entries)*(areaSize+placeSize)+len(w.hours)+Overread)
	b = append(b, byte(w.levels), byte(areaSize), byte(placeSize))
	for hour := range dayHours {
		for i := hour; i < len(w.entries); i += dayHours {
			b = appendNumber(appendNumber(b, w.entries[i].area, areaSize), w.entries[i].end, placeSize)
		}
	}
	return Day{b, append(b[len(b):], w.hours...)}
}
