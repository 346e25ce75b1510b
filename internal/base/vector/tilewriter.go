package vector

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// Transpose sets some rows from columns, which begin stride numbers apart. It reads each column, and sets rows,
// on to a multiple of 4, and does so for whole blocks of lanes.
func Transpose(rows []Row, columns []int32, stride, lanes int) {
	n := (len(rows) + 3) &^ 3
	rows, columns = rows[:n], columns[:(padded(lanes)-1)*stride+n]
	if accelerated && n > 0 {
		transposeKernel(&rows[0], &columns[0], 4*stride, n, padded(lanes))
		return
	}
	for r := range rows {
		for lane := range padded(lanes) {
			rows[r][lane] = columns[lane*stride+r]
		}
	}
}

// Differences sets a mask for each row after the first, of the lanes that differ from the row before or are among
// always, and lists their changes. It returns how many those are, and needs room for a row more.
func Differences(changes []int32, masks []uint64, rows []Row, always uint64) (n int) {
	_, _ = changes[len(rows)*Lanes-1], masks[len(rows)-2]
	if accelerated {
		return differencesKernel(&changes[0], &masks[0], &rows[0], len(rows)-1, always)
	}
	for r := range rows[1:] {
		masks[r] = 0
		for lane, height := range &rows[r+1] {
			if change := height - rows[r][lane]; change != 0 || always>>lane&1 != 0 {
				changes[n], masks[r], n = change, masks[r]|1<<lane, n+1
			}
		}
	}
	return n
}

// setLanes has, for each mask of eight lanes, those that are set.
//
//nolint:unused // the assembly reads it
var setLanes = func() (table [256][Block]int32) {
	for m := range table {
		for n, left := 0, uint8(m); left != 0; n, left = n+1, left&(left-1) {
			table[m][n] = int32(bits.TrailingZeros8(left))
		}
	}
	return table
}()

// TileWriter makes what a [Tile] reads.
type TileWriter struct {
	nibbles      [256]uint8 // one more than the nibble of each change, or 0
	changes      [(1 + TileRows) * Lanes]int32
	masks        [TileRows]uint64
	small, large []byte
}

// Reset prepares for the tiles of a group.
func (w *TileWriter) Reset(s *Steps) {
	w.nibbles = [256]uint8{}
	for i, change := range s {
		w.nibbles[uint8(change)] = uint8(i + 1)
	}
}

// Append appends the tile of one page. The first of the rows is that before the tile. What they have beyond the
// lanes does not count.
func (w *TileWriter) Append(dst []byte, rows []Row, lanes int) []byte {
	all, masks := uint64(1)<<lanes-1, w.masks[:len(rows)-1]
	w.small, w.large = w.small[:0], w.large[:0]
	n, nibbles := Differences(w.changes[:], masks, rows, 0), 0
	if n == 0 {
		return dst
	}
	width := w.chooseWidth(w.changes[:n], len(masks), lanes)
	switch width {
	case 4:
		n = w.keepNibbles(masks, all, smallPatch*n > len(masks)*padded(lanes)/8+n/2)
		nibbles = (n + 1) / 2
	case 8:
		n, nibbles = w.keepAll(rows, lanes, width), denseTile
	case 16:
		n, nibbles = w.keepAll(rows, lanes, width), wideTile
	}
	for _, size := range [...]int{nibbles, len(w.small), len(w.large)} {
		dst = binary.LittleEndian.AppendUint16(dst, uint16(size))
	}
	dst = append(append(dst, w.small...), w.large...)
	for r := 0; r < len(masks) && nibbles > 0 && width == 4; r++ {
		dst = binary.LittleEndian.AppendUint64(dst, masks[r])[:len(dst)+padded(lanes)/8]
	}
	size := (n*width + 7) / 8
	dst = slices.Grow(dst, size)[:len(dst)+size]
	Pack(dst[len(dst)-size:], w.changes[:n], 0, width)
	return dst
}

// chooseWidth returns the bits of each of a tile's changes. It takes bytes if they are at most a seventh longer than
// nibbles, since they are twice as quick to scan.
func (w *TileWriter) chooseWidth(changes []int32, rows, lanes int) int {
	dense, masks := rows*lanes*7/8, rows*padded(lanes)/8
	if smallPatch*len(changes) < dense {
		return 4
	}
	patches, uncommon := Wider(changes, 8), 0
	for _, change := range changes {
		uncommon += int((w.nibbles[uint8(change)] - 1) >> 7)
	}
	uncommon = max(uncommon-patches, 0)
	sparse := masks + (len(changes)-uncommon-patches)/2 + smallPatch*uncommon
	switch {
	case min(rows*lanes, sparse)+smallPatch*(patches+Wider(changes, 12))-largePatch*Wider(changes, 16) > 2*rows*lanes:
		return 16
	case dense <= sparse:
		return 8
	}
	return 4
}

// keepAll leaves a change that fits some bits for each lane and row, and returns their number.
func (w *TileWriter) keepAll(rows []Row, lanes, width int) (n int) {
	at, masks := 0, w.masks[:len(rows)-1]
	Differences(w.changes[:], masks, rows, 1<<lanes-1)
	for _, mask := range masks {
		n, at = n+copy(w.changes[n:], w.changes[at:at+lanes]), at+bits.OnesCount64(mask)
	}
	half := int32(1) << (width - 1)
	for r := range masks {
		row := w.changes[r*lanes:][:lanes]
		for lane, left := 0, Wider(row, width); left > 0; lane++ {
			if change := row[lane]; change < -half || change >= half {
				w.patch(r, lane, change)
				row[lane], left = 0, left-1
			}
		}
	}
	return n
}

// keepNibbles leaves the nibbles of the common changes, and only their bits in the masks. It returns their number.
// Changes that are too few to be worth the masks all become patches.
func (w *TileWriter) keepNibbles(masks []uint64, all uint64, worth bool) (n int) {
	at := 0
	for r, mask := range masks {
		masks[r] &= all
		for i, left := at, mask&all; left != 0; i, left = i+1, left&(left-1) {
			change := w.changes[i]
			if nibble := w.nibbles[uint8(change)]; nibble != 0 && change == int32(int8(change)) && worth {
				w.changes[n], n = int32(nibble-1), n+1
			} else {
				w.patch(r, bits.TrailingZeros64(left), change)
				masks[r] &^= left & -left
			}
		}
		at += bits.OnesCount64(mask)
	}
	return n
}

func (w *TileWriter) patch(row, lane int, change int32) {
	place := int32(row*Lanes + lane)
	if change >= -2048 && change < 2048 {
		w.small = binary.LittleEndian.AppendUint32(w.small, uint32(change<<12|place))[:len(w.small)+smallPatch]
	} else {
		w.large = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint16(w.large, uint16(place)), uint32(change))
	}
}
