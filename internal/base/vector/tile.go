package vector

import (
	"encoding/binary"
	"math/bits"
)

// TileRows is the most rows in a tile.
const TileRows = 60

// The bytes of a tile's patches.
const smallPatch, largePatch = 3, 6

// Steps says how the tiles of a group have the changes from row to row. Any other change is a patch.
type Steps struct {
	Changes [16]int8 // what each nibble stands for
	Dense   bool     // a byte for each lane and row, in place of masks and nibbles
}

// Tile is some rows of one page, as changes from the row before. It reuses its memory.
type Tile struct {
	small, large, masks, changes []byte
	lanes, rows                  int
	steps                        *Steps

	patches      [Lanes * Lanes]int32 // all 0 between calls
	wide, spread [TileRows*Lanes + Overrun]byte
}

// Read takes the tile of a page from some bytes, which have the capacity of [Overrun], and returns what follows.
// It copies nothing, and decodes nothing yet.
func (t *Tile) Read(b []byte, lanes, rows int, steps *Steps) (rest []byte, ok bool) {
	const sizes = 6
	if len(b) < sizes || uint(lanes-1) >= Lanes || uint(rows-1) >= TileRows {
		return nil, false
	}
	le := binary.LittleEndian
	n, small, large, masks := int(le.Uint16(b)), int(le.Uint16(b[2:])), int(le.Uint16(b[4:])), 0
	switch {
	case 2*n > lanes*rows+1:
		return nil, false
	case steps.Dense:
		n = rows * lanes
	case n > 0:
		masks = rows * (padded(lanes) >> 3)
	}
	if sizes+small+large+masks+n > len(b) || uint(small)%smallPatch != 0 || uint(large)%largePatch != 0 {
		return nil, false
	}
	_ = b[:len(b)+Overrun]
	t.small, b = b[sizes:][:small], b[sizes+small:]
	t.large, b = b[:large], b[large:]
	t.masks, t.changes, t.lanes, t.rows, t.steps = b[:masks], b[masks:][:n], lanes, rows, steps
	return b[masks+n:], true
}

// Heights sets the first rows of the tile, given the row before it, which may be one of them. What it leaves
// beyond the tile's lanes means nothing.
func (t *Tile) Heights(dst []Row, before *Row) {
	if dst = dst[:min(len(dst), t.rows)]; len(dst) == 0 {
		return
	}
	changes, stride := t.expand(0, len(dst))
	t.patch()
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
	t.unpatch()
}

var noChanges [Overrun]byte

// expand returns a byte for each lane of the rows from one to another, which lie stride apart from row 0 on.
// Patches are not among them.
func (t *Tile) expand(from, to int) (changes []byte, stride int) {
	if t.steps.Dense {
		return t.changes, t.lanes
	}
	if len(t.masks) == 0 {
		return noChanges[:], 0
	}
	stride = padded(t.lanes) >> 3
	masks, dst := t.masks[from*stride:to*stride], t.spread[from*stride*8:]
	skip := ones(t.masks[:from*stride])
	if accelerated {
		end := min((skip+ones(masks)+1)>>1, len(t.changes))
		if first := skip >> 1; first < end {
			widenKernel(&t.wide[2*first], &t.changes[first], &t.steps.Changes, end-first)
		}
		spreadKernel(&dst[0], &t.wide[skip], &masks[0], len(masks))
		return t.spread[:], stride * 8
	}
	for i := range 8 * len(masks) {
		if dst[i] = 0; masks[i/8]>>(i%8)&1 != 0 && skip/2 < len(t.changes) {
			dst[i], skip = byte(t.steps.Changes[t.changes[skip/2]>>(skip%2*4)&15]), skip+1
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

// patch lays out the patches by row and lane, until unpatch.
func (t *Tile) patch() {
	for b := t.small; len(b) > 0; b = b[smallPatch:] {
		x := int32(binary.LittleEndian.Uint32(b[:4]))
		t.patches[x&4095] = x << 8 >> 20
	}
	for b := t.large; len(b) > 0; b = b[largePatch:] {
		t.patches[binary.LittleEndian.Uint16(b)&4095] = int32(binary.LittleEndian.Uint32(b[2:]))
	}
}

func (t *Tile) unpatch() {
	for b := t.small; len(b) > 0; b = b[smallPatch:] {
		t.patches[binary.LittleEndian.Uint16(b)&4095] = 0
	}
	for b := t.large; len(b) > 0; b = b[largePatch:] {
		t.patches[binary.LittleEndian.Uint16(b)&4095] = 0
	}
}
