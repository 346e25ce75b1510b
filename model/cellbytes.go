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

// A cell's [Means] are one number: its two flags, and then the sizes.
const positiveShift, negativeShift = 2, 13

func (c *Cell) appendCounts(b []byte) []byte {
	means := int64(c.Negative)<<negativeShift | int64(c.Positive)<<positiveShift
	if c.Rounded {
		means |= 1
	}
	if c.Inexact {
		means |= 2
	}
	counts := []int64{c.Stored, int64(c.Complete), means, c.Missing, c.InTail, int64(c.Seen), int64(c.Certain), int64(c.Optional)}
	if c.Missing == 0 {
		counts = counts[:4]
	}
	for _, n := range counts {
		b = binary.AppendUvarint(b, uint64(n))
	}
	return b
}

func (c *Cell) appendFigures(b []byte) []byte {
	if c.Complete > 0 {
		b = c.Exact.Append(b)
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
	c.Stored, c.Complete = r.count(), int32(r.count())
	means := r.count()
	c.Means = Means{means&1 != 0, means&2 != 0, Size(means >> negativeShift), Size(means % (1 << negativeShift) >> positiveShift)}
	c.Missing = r.count()
	if c.InTail, c.Seen, c.Certain, c.Optional = 0, 0, 0, 0; c.Missing != 0 {
		c.InTail, c.Seen, c.Certain, c.Optional = r.count(), int32(r.count()), int32(r.count()), int32(r.count())
	}
	r.failed = r.failed || c.Complete|c.Seen|c.Certain|c.Optional < 0
}

func (r *cellReader) figures(c *Cell) {
	if c.Complete > 0 {
		c.Exact = r.sum()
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
