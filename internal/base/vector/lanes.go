package vector

import (
	"encoding/binary"
	"math/bits"
)

const (
	// Lanes is how many sources lie side by side in a page.
	Lanes = 64
	// Overrun is the capacity that packed lanes and tiles must have beyond their end, for the kernels to read.
	Overrun = 128
	// widestPacked is the most bits that four bytes hold wherever they begin. Wider numbers take 32.
	widestPacked = 25
)

// Row has a number for each lane of a page.
type Row = [Lanes]int32

// padded rounds a number of lanes up to whole blocks.
func padded(lanes int) int { return (lanes + Block - 1) &^ (Block - 1) }

// AppendLanes packs numbers that are not negative. Each page of them has a byte of width, and is padded to whole blocks.
func AppendLanes(dst []byte, v []int32) []byte {
	for ; len(v) > 0; v = v[min(len(v), Lanes):] {
		var page Row
		var union uint32
		n := padded(copy(page[:], v))
		for _, x := range page[:n] {
			union |= uint32(x)
		}
		width := bits.Len32(union)
		if width > widestPacked {
			width = 32
		}
		dst = append(dst, byte(width))
		end := len(dst) + width*n/8
		var word uint64
		for i, have := 0, 0; i < n && width > 0; i++ {
			word, have = word|uint64(uint32(page[i]))<<have, have+width
			if have >= 32 {
				dst, word, have = binary.LittleEndian.AppendUint32(dst, uint32(word)), word>>32, have-32
			}
		}
		dst = binary.LittleEndian.AppendUint32(dst, uint32(word))[:end]
	}
	return dst
}

// ReadLanes unpacks what AppendLanes wrote for some lanes, or for one page of them, and returns what follows.
// A nil dst skips them. Otherwise its capacity must reach to a whole block.
func ReadLanes(dst []int32, b []byte, lanes int) (rest []byte, ok bool) {
	for at := 0; at < lanes; at += Lanes {
		if len(b) == 0 {
			return nil, false
		}
		n, width := padded(min(lanes-at, Lanes)), int(b[0])
		end := 1 + width*(n>>3)
		if width > widestPacked && width != 32 || end > len(b) {
			return nil, false
		}
		if dst != nil {
			unpack(dst[at:at+n], b[1:end], width)
		}
		b = b[end:]
	}
	return b, true
}

func unpack(dst []int32, b []byte, width int) {
	if accelerated && cap(b)-len(b) >= 32 {
		unpackKernel(&dst[0], &b[:1][0], &unpackers[width], width, len(dst))
		return
	}
	var word uint64
	have := 0
	for i := range dst {
		for ; have < width; have, b = have+8, b[1:] {
			word |= uint64(b[0]) << have
		}
		dst[i], word, have = int32(word&(1<<width-1)), word>>width, have-width
	}
}

// unpacker is how a block of numbers of one width is brought to 32 bits. Its second half begins at byte width / 2.
type unpacker struct {
	bytes  [4 * Block]byte
	shifts [Block]uint32
	mask   uint32
}

var unpackers = func() (table [33]unpacker) {
	for width := range table {
		u := &table[width]
		u.mask = uint32(uint64(1)<<width - 1)
		for i := range Block {
			bit := i*width - i/4*(width/2)*8
			u.shifts[i] = uint32(bit % 8)
			for j := range 4 {
				u.bytes[4*i+j] = byte(bit/8 + j)
			}
		}
	}
	return table
}()

// FindLists appends where each of n lists begins, which lie one after another and are each of one page.
func FindLists(begins []int32, b []byte, n, lanes int) (_ []int32, ok bool) {
	at, blocks := 0, padded(lanes)/Block
	for range n {
		if at >= len(b) || b[at] > widestPacked && b[at] != 32 {
			return begins, false
		}
		begins, at = append(begins, int32(at)), at+1+int(b[at])*blocks
	}
	return begins, at <= len(b)
}
