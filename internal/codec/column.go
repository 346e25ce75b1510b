package codec

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	// chunkLen is the number of integers in a full chunk: about an hour at a period of 30 s.
	chunkLen = 128
	// A column that changes at most once in this many integers is kept as its steps.
	stepsRatio = 16
	// maxStep bounds the length of one step, and so how many integers a byte can stand for.
	maxStep = 1 << 10
	// Expansion is the most numbers that one encoded byte can hold.
	Expansion = maxStep / 2
)

// column is a parsed column of integers, in one of two forms.
//
// One that rarely changes is a list of steps: how long the value lasts, and how it then changes.
//
// Any other is cut into chunks, under a table of fixed-width rows. A row gives its chunk's place,
// extremes and last value, and the running total up to its end. So the total before any index
// costs two rows and part of one chunk, however long the column is.
type column struct {
	b       []byte // the steps, or the table and then the chunks
	n       int
	first   int64
	chunked bool

	base                         int64 // the least integer; rows and chunks hold distances from it
	offsetBits, valueBits, row   uint
	offsetMask, valueMask, total uint64
	data                         uint // where the chunks begin, in bits
}

// A row begins with formBits: the width of the chunk's numbers times two, plus one if it is dense.
// A dense chunk holds each integer less the chunk's least. A sparse one holds a bit for each
// position, set where the integer changes, and then the size of each change.
const formBits = 7

// fitsColumn tells whether n integers from least to top can be packed, and summed without overflow.
func fitsColumn(least, top int64, n int) bool {
	return least > -maxInt && top < maxInt && top-least < 1<<(maxWidth-1)/int64(n) && max(top, -least) < 1<<62/int64(n)
}

// appendColumn packs integers, if they fit a column.
func appendColumn(dst []byte, v []int64) (_ []byte, ok bool) {
	least, top, prev, changes := v[0], v[0], v[0], 0
	for _, x := range v {
		d := uint64(x ^ prev)
		least, top, prev, changes = min(least, x), max(top, x), x, changes+int((d|-d)>>63)
	}
	if !fitsColumn(least, top, len(v)) {
		return dst, false
	}
	dst = binary.AppendVarint(dst, v[0])
	if len(v) == 1 {
		return dst, true
	}
	begin, form := len(dst), 0
	if changes*stepsRatio <= len(v) || changes <= 3 {
		dst = appendSteps(dst, v)
	} else {
		dst, form = appendChunks(dst, v, least, top), 1
	}
	var size [binary.MaxVarintLen64]byte
	return slices.Insert(dst, begin, binary.AppendUvarint(size[:0], uint64((len(dst)-begin)<<1|form))...), true
}

func appendSteps(dst []byte, v []int64) []byte {
	for from, i := 0, 1; i < len(v); i++ {
		if v[i] != v[from] || i-from == maxStep {
			dst, from = binary.AppendVarint(binary.AppendUvarint(dst, uint64(i-from)), v[i]-v[from]), i
		}
	}
	return dst
}

type row struct {
	form, end               uint
	last, least, top, total int64
}

func appendChunks(dst []byte, v []int64, base, top int64) []byte {
	var room [32]row
	rows, begin, prev := room[:0], len(dst), row{last: v[0]}
	for chunk := range slices.Chunk(v, chunkLen) {
		total := prev.total
		dst, prev = appendChunk(dst, prev.last, chunk)
		prev.end, prev.total = uint(len(dst)-begin), total+prev.total-base*int64(len(chunk))
		rows = append(rows, prev)
	}
	offsetBits, valueBits, totalBits := uint(bits.Len(prev.end)), uint(bits.Len64(uint64(top-base))), uint(bits.Len64(uint64(prev.total)))
	var table [512]byte
	w := bitWriter{b: append(binary.AppendUvarint(table[:0], uint64(v[0]-base)), byte(offsetBits), byte(valueBits), byte(totalBits))}
	for _, r := range rows {
		w.put(uint64(r.form), formBits)
		w.put(uint64(r.end), offsetBits)
		w.put(uint64(r.last-base), valueBits)
		w.put(uint64(r.least-base), valueBits)
		w.put(uint64(r.top-base), valueBits)
		w.put(uint64(r.total), totalBits)
	}
	return slices.Insert(append(dst, padding[:]...), begin, w.finish()...)
}

// appendChunk packs a chunk in the smaller form, and returns its own summary.
func appendChunk(dst []byte, prev int64, v []int64) ([]byte, row) {
	var changed [2]uint64
	sum, least, top, last := int64(0), v[0], v[0], prev
	for half := range (len(v) + 63) / 64 {
		part := v[half*64 : min(half*64+64, len(v))]
		var m uint64
		for _, x := range part {
			d := uint64(x ^ last)
			m = m>>1 | (d|-d)&(1<<63)
			sum, least, top, last = sum+x, min(least, x), max(top, x), x
		}
		changed[half] = m >> (64 - len(part))
	}
	r := row{form: 1, last: last, least: least, top: top, total: sum}
	width := uint(bits.Len64(uint64(top - least)))
	var sizes [chunkLen]uint64
	var union uint64
	count := 0
	// Every size takes a bit or more, so a chunk that changes nearly everywhere stays dense.
	if n := bits.OnesCount64(changed[0]) + bits.OnesCount64(changed[1]); width > 1 && (n < len(v)*7/8 || width > 12) {
		for half, m := range changed {
			for ; m != 0; m &= m - 1 {
				i := half<<6 + bits.TrailingZeros64(m)
				sizes[count] = zigzag(v[i]-prev) - 1
				union, prev, count = union|sizes[count], v[i], count+1
			}
		}
		if narrow := uint(bits.Len64(union)); chunkLen+narrow*uint(count) < width*uint(len(v)) {
			w := bitWriter{b: binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, changed[0]), changed[1])}
			for _, size := range sizes[:count] {
				w.put(size, narrow)
			}
			r.form = narrow << 1
			return w.finish(), r
		}
	}
	w := bitWriter{b: dst}
	for _, x := range v {
		w.put(uint64(x-least), width)
	}
	r.form = width<<1 | 1
	return w.finish(), r
}

// read parses the column of n integers that appendColumn wrote, and passes over it.
func (c *column) read(r *Reader, n int) {
	c.b, c.n, c.first, c.chunked = nil, n, r.Varint(), false
	if n == 1 {
		return
	}
	size := r.Int(2*len(r.B) + 1)
	in := Reader{B: r.Bytes(size >> 1)}
	if n > (len(in.B)+2)*Expansion {
		r.Fail()
	}
	if c.b, c.chunked = in.B, size&1 != 0; !c.chunked {
		return
	}
	c.base = c.first - int64(in.Uvarint())
	widths := in.Bytes(3)
	if in.failed || max(widths[0], widths[1], widths[2]) > maxWidth {
		r.Fail()
		return
	}
	c.b, c.offsetBits, c.valueBits = in.B, uint(widths[0]), uint(widths[1])
	c.row = formBits + c.offsetBits + 3*c.valueBits + uint(widths[2])
	c.offsetMask, c.valueMask, c.total = lowBits(c.offsetBits), lowBits(c.valueBits), lowBits(uint(widths[2]))
	c.data = (uint((n+chunkLen-1)/chunkLen)*c.row + 7) &^ 7
}

// decode appends all of a column's integers.
func decode[T int64 | float64](dst []T, c *column) []T {
	dst = slices.Grow(dst, c.n)
	out := dst[len(dst) : len(dst)+c.n]
	if !c.chunked {
		for s := c.steps(); s.from < c.n; s.next() {
			run, v := out[s.from:s.to], T(s.value)
			for i := range run {
				run[i] = v
			}
		}
		return dst[:len(dst)+c.n]
	}
	var values [chunkLen]int64
	for k := 0; len(out) > 0; k++ {
		n := c.expand(k, &values)
		for i, v := range values[:n] {
			out[i] = T(v)
		}
		out = out[n:]
	}
	return dst[:len(dst)+c.n]
}

// stepper walks the steps of a column that is not chunked. Indexes from to to-1 hold value.
type stepper struct {
	b               []byte
	at, from, to, n int
	value, change   int64
}

func (c *column) steps() stepper {
	s := stepper{b: c.b, n: c.n, value: c.first}
	s.next()
	return s
}

func (s *stepper) next() {
	s.from, s.to, s.value = s.to, s.n, s.value+s.change
	if s.at < len(s.b) {
		length, at := uvarint(s.b, s.at)
		change, at := uvarint(s.b, at)
		s.at, s.to, s.change = at, s.from+int(min(max(length, 1), uint64(s.n-s.from))), unzigzag(change)
	}
}
