package vector

import (
	"encoding/binary"
	"math/bits"
)

// TileRows is the most rows in a tile.
const TileRows = 60

// The bytes of a tile's patches.
const smallPatch, largePatch = 3, 6

// These stand in place of the bytes of a tile's nibbles, if it has one byte for each lane and row instead, or two.
const denseTile, wideTile = 0xffff, 0xfffe

// Steps is the change from row to row that each nibble stands for. Any other change is a patch.
type Steps [16]int8

// Tile is some rows of one page, as changes from the row before. It reuses its memory, and is quickest at
// the beginning of a cache line.
type Tile struct {
	patches      [Lanes * Lanes]int32 // all 0 between calls
	narrow       [Lanes * Lanes]uint16
	wide, spread [TileRows*Lanes + Overrun]byte

	small, large, masks, changes []byte
	words                        []byte // the changes of a wide tile, which are laid out with the patches
	lanes, rows                  int
	stride                       int // of narrow, after Lay
	steps                        *Steps
	dense                        bool
}

// Read takes the tile of a page from some bytes, which have the capacity of [Overrun], and returns what follows.
// It copies nothing, and decodes nothing yet. A tile without any change has no bytes.
func (t *Tile) Read(b []byte, lanes, rows int, steps *Steps) (rest []byte, ok bool) {
	const sizes = 6
	if len(b) == 0 {
		b = noChanges[:sizes]
	}
	if len(b) < sizes || uint(lanes-1) >= Lanes || uint(rows-1) >= TileRows {
		return nil, false
	}
	le := binary.LittleEndian
	n, small, large, masks := int(le.Uint16(b)), int(le.Uint16(b[2:])), int(le.Uint16(b[4:])), 0
	t.dense = n == denseTile
	words := 0
	switch {
	case t.dense:
		n = rows * lanes
	case n == wideTile:
		n, words = 0, 2*rows*lanes
	case 2*n > lanes*rows+1:
		return nil, false
	case n > 0:
		masks = rows * (padded(lanes) >> 3)
	}
	if sizes+small+large+words+masks+n > len(b) || uint(small)%smallPatch != 0 || uint(large)%largePatch != 0 {
		return nil, false
	}
	_ = b[:len(b)+Overrun]
	t.small, b = b[sizes:][:small], b[sizes+small:]
	t.large, b = b[:large], b[large:]
	t.words, b = b[:words], b[words:]
	t.masks, t.changes, t.lanes, t.rows, t.steps = b[:masks], b[masks:][:n], lanes, rows, steps
	return b[masks+n:], true
}

// Heights sets the first rows of the tile, given the row before it, which may be one of them. What it leaves
// beyond the tile's lanes means nothing.
func (t *Tile) Heights(dst []Row, before *Row) {
	if dst = dst[:min(len(dst), t.rows)]; len(dst) == 0 {
		return
	}
	t.patch()
	defer t.unpatch()
	if accelerated && hasWide {
		wideHeightsKernel(t, &dst[0], before, len(dst), false)
		return
	}
	changes, stride := t.expand(0, len(dst))
	if accelerated {
		heightsKernel(&dst[0], before, &changes[0], &t.patches[0], stride, len(dst), t.lanes)
	} else {
		for lane := range t.lanes {
			height := before[lane]
			for r := range dst {
				height += int32(int8(changes[r*stride+lane])) + t.patches[r*Lanes+lane]
				dst[r][lane] = height
			}
		}
	}
}

var noChanges [2 * Overrun]byte

// expand returns a byte for each lane of the rows from one to another, which lie stride apart from row 0 on.
// Patches are not among them.
func (t *Tile) expand(from, to int) (changes []byte, stride int) {
	if t.dense {
		return t.changes, t.lanes
	}
	if len(t.masks) == 0 {
		return noChanges[:], 0
	}
	stride = padded(t.lanes) >> 3
	masks, dst := t.masks[from*stride:to*stride], t.spread[from*stride*8:]
	skip := ones(t.masks[:from*stride])
	if accelerated {
		if first := skip >> 1; first < len(t.changes) { // all that follow are widened sooner than the wanted ones are counted
			widenKernel(&t.wide[2*first], &t.changes[first], (*[16]int8)(t.steps), len(t.changes)-first)
		}
		spreadKernel(&dst[0], &t.wide[skip], &masks[0], len(masks))
		return t.spread[:], stride * 8
	}
	for i := range 8 * len(masks) {
		if dst[i] = 0; masks[i/8]>>(i%8)&1 != 0 && skip/2 < len(t.changes) {
			dst[i], skip = byte(t.steps[t.changes[skip/2]>>(skip%2*4)&15]), skip+1
		}
	}
	return t.spread[:], stride * 8
}

// ones counts the set bits of some bytes, which have capacity for eight more.
func ones(b []byte) (n int) {
	for ; len(b) >= 8; b = b[8:] {
		n += bits.OnesCount64(binary.LittleEndian.Uint64(b))
	}
	return n + bits.OnesCount64(binary.LittleEndian.Uint64(b[:8])&(1<<(8*len(b))-1))
}

// spreads has, for each mask of eight lanes, which of the next changes each takes.
//
//nolint:unused // the assembly reads it
var spreads = func() (table [257][8]byte) {
	for m := range 256 {
		for lane := range 8 {
			if table[m][lane] = 0x80; m>>lane&1 != 0 {
				table[m][lane] = byte(bits.OnesCount(uint(m) & (1<<lane - 1)))
			}
		}
	}
	return table
}()

func (t *Tile) word(row, lane int) int32 {
	return int32(int16(binary.LittleEndian.Uint16(t.words[2*(row*t.lanes+lane):])))
}

// patch lays out the patches by row and lane, until unpatch.
func (t *Tile) patch() {
	if accelerated && len(t.words) > 0 {
		layWordsKernel(&t.patches[0], &t.words[0], t.rows, t.lanes)
	} else {
		for i := range len(t.words) / 2 {
			t.patches[i/t.lanes*Lanes+i%t.lanes] = t.word(i/t.lanes, i%t.lanes)
		}
	}
	for b := t.small; len(b) > 0; b = b[smallPatch:] {
		x := int32(binary.LittleEndian.Uint32(b[:4]))
		t.patches[x&4095] = x << 8 >> 20
	}
	for b := t.large; len(b) > 0; b = b[largePatch:] {
		t.patches[binary.LittleEndian.Uint16(b)&4095] = int32(binary.LittleEndian.Uint32(b[2:]))
	}
}

func (t *Tile) unpatch() {
	if len(t.words) > 0 {
		clear(t.patches[:t.rows*Lanes])
	}
	for b := t.small; len(b) > 0; b = b[smallPatch:] {
		t.patches[binary.LittleEndian.Uint16(b)&4095] = 0
	}
	for b := t.large; len(b) > 0; b = b[largePatch:] {
		t.patches[binary.LittleEndian.Uint16(b)&4095] = 0
	}
}
