package tile

import (
	"encoding/binary"
	"math/bits"
)

// Most blocks are narrow: their heights are so small that a kernel can keep a whole row, its sums and its counts
// in registers, as words of 16 bits. It can also undo rows from the next checkpoint, which halves the mean way
// to an edge. Other blocks, and processors without the kernels, decode rows into memory and then add them up.

// The heights of a narrow block have from leastBits to mostBits. The other bits of a word make room for the sum of
// several rows, or for the number of a row.
const leastBits, mostBits = 11, 13

// wordBits returns the bits of a narrow block with some greatest height and width of changes, or 0 if it is not narrow.
func wordBits(greatest int32, width uint8) uint8 {
	if greatest >= 1<<mostBits || width > 16 {
		return 0
	}
	return uint8(max(bits.Len32(uint32(greatest)), leastBits))
}

// inWords tells whether the kernels for narrow blocks apply.
func (b *Block) inWords() bool { return accelerated && b.wordBits != 0 }

// wordRows returns the most rows of a narrow block that a kernel takes at a time.
func (b *Block) wordRows() int { return 1<<(16-b.wordBits) - 1 }

// spreadWords has, for each mask of eight lanes, the bytes of the change that each lane takes, or of none.
//
//nolint:unused // the assembly reads it
var spreadWords = func() (table [256][8]uint16) {
	for m := range table {
		for i := range 8 {
			if table[m][i] = 0x8080; m>>i&1 != 0 {
				table[m][i] = 0x0100 + 0x0202*uint16(bits.OnesCount(uint(m)&(1<<i-1)))
			}
		}
	}
	return table
}()

// words is the changes of a narrow tile.
type words [tileRows*Lanes + 64]int16

// widen decodes a tile's changes from one index to another. They keep their indexes.
func (w *words) widen(b *Block, t *tile, from, to int) {
	if from &^= 1; from >= to {
		return
	}
	widenWordsKernel(&w[from:to][0], &b.data[int(t.changes)+packedSize(from, b.width)], to-from, int(b.width))
	patches := b.data[t.patches:t.least.at]
	if from > 0 {
		for ; len(patches) >= patchSize; patches = patches[:len(patches)-patchSize] {
			if !w.patch(patches[len(patches)-patchSize:], from, to) {
				return
			}
		}
	}
	for len(patches) >= patchSize && w.patch(patches, from, to) {
		patches = patches[patchSize:]
	}
}

// patch applies a patch, and tells whether it lies from one index to another.
func (w *words) patch(patch []byte, from, to int) bool {
	both := binary.LittleEndian.Uint32(patch)
	index := int(uint16(both))
	w[index] = int16(both >> 16)
	return from <= index && index < to
}

// forwards passes the row in hand and all but the last of a move's, in a narrow block. It returns the changes that it
// used.
func (t *tally) forwards(b *Block, m *move, changes []int16) (used int) {
	for done, most := 0, b.wordRows(); done < m.rows; done += most {
		used += wordRowsKernel(t, &m.masks[done*b.stride], b.stride, &changes[used], min(m.rows-done, most),
			int(m.stat), int(b.wordBits), m.tag+tagOf(done))
	}
	return used
}

// backwards goes from the last of some rows of a narrow tile to an earlier one, and takes all those out of the sums
// and the counts. End is the number of the tile's changes.
func (t *tally) backwards(b *Block, masks []byte, from, to int, w *words, end int) {
	for most := b.wordRows(); from >= to; from -= most {
		end -= wordRowsBackKernel(t, &masks[from*b.stride], b.stride, &w[end], min(from-to+1, most), from-to)
	}
}
