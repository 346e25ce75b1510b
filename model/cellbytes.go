package model

import (
	"encoding/binary"

	"github.com/lacuna-archive/lacuna/model/exact"
)

// Append appends the cell. A figure is written only if some source has a share in it.
func (c *Cell) Append(b []byte) []byte { return c.appendOptional(c.appendFigures(c.appendCounts(b))) }

// Read undoes Append, and returns how many bytes the cell takes. That is 0 if they are malformed.
func (c *Cell) Read(b []byte) (length int) {
	*c = Cell{}
	r := cellReader{b: b}
	r.counts(c)
	r.figures(c)
	if r.optional(c); r.failed {
		return 0
	}
	return len(b) - len(r.b)
}

// negativeShift puts [Means.Negative] above the count of complete sources and its flag.
const negativeShift = 33

func (c *Cell) appendCounts(b []byte) []byte {
	complete := int64(c.Negative)<<negativeShift | int64(c.Complete)<<1
	if c.Rounded {
		complete |= 1
	}
	counts := []int64{c.Stored, complete, c.Missing, c.InTail, int64(c.Seen), int64(c.Certain), int64(c.Optional)}
	if c.Missing == 0 {
		counts = counts[:3]
	}
	for _, n := range counts {
		b = binary.AppendUvarint(b, uint64(n))
	}
	return b
}

func (c *Cell) appendFigures(b []byte) []byte {
	if c.Complete > 0 {
		var inexact byte
		if c.Inexact {
			inexact = 1
		}
		b = append(c.Exact.Append(b), inexact)
	}
	if c.Seen > 0 {
		b = c.Observed.Append(b)
	}
	if c.Certain > 0 {
		b = c.Upper.Append(c.Lower.Append(b))
	}
	return b
}

func (c *Cell) appendOptional(b []byte) []byte {
	if c.Optional > 0 {
		b = c.Greatest.Append(c.Least.Append(b))
	}
	return b
}

// cellReader reads the parts of cells.
type cellReader struct {
	b      []byte
	failed bool
}

func (r *cellReader) count() int64 {
	if b := r.b; len(b) > 0 && b[0] < 0x80 {
		r.b = b[1:]
		return int64(b[0])
	}
	v, n := binary.Uvarint(r.b)
	r.b, r.failed = r.b[max(n, 0):], r.failed || n <= 0
	return int64(v)
}

func (r *cellReader) sum() exact.Sum {
	s, n := exact.Read(r.b)
	r.b, r.failed = r.b[n:], r.failed || n == 0
	return s
}

func (r *cellReader) counts(c *Cell) {
	c.Stored = r.count()
	complete := r.count()
	c.Means = Means{Rounded: complete&1 != 0, Negative: Size(complete >> negativeShift)}
	c.Complete, c.Missing = int32(complete>>1), r.count()
	if c.InTail, c.Seen, c.Certain, c.Optional = 0, 0, 0, 0; c.Missing != 0 {
		c.InTail, c.Seen, c.Certain, c.Optional = r.count(), int32(r.count()), int32(r.count()), int32(r.count())
	}
	r.failed = r.failed || c.Complete|c.Seen|c.Certain|c.Optional < 0
}

func (r *cellReader) figures(c *Cell) {
	if c.Complete > 0 {
		c.Exact, c.Inexact = r.sum(), r.count() != 0
	}
	if c.Seen > 0 {
		c.Observed = r.sum()
	}
	if c.Certain > 0 {
		c.Lower, c.Upper = r.sum(), r.sum()
	}
}

func (r *cellReader) optional(c *Cell) {
	if c.Optional > 0 {
		c.Least, c.Greatest = r.sum(), r.sum()
	}
}
