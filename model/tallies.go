package model

import (
	"encoding/binary"
	"math"
)

// MaxTallies is the most tallies that are packed together.
const MaxTallies = 24

// Tallies is [MaxTallies] tallies, packed without loss, a figure at a time. Most figures are zero or
// small whole numbers all day, so it takes about a third of their room.
type Tallies struct {
	widths [tallyFigures]uint8 // of each figure's column, in bytes a tally
	data   []byte
}

// Where the figures of a tally lie in its row. Counts are exact as floats: one slice has fewer than
// 2^53 milliseconds in a bucket.
const (
	atCounts      = 0
	atSum         = 7
	atMin         = atSum + 4
	atMax         = atMin + 4
	atSumOptional = atMax + 4
	atOptional    = atSumOptional + 2
	tallyFigures  = atOptional + 2
)

type tallyColumn [MaxTallies]float64

func (t *Tally) row() [tallyFigures]float64 {
	c := &t.sum
	return [...]float64{
		float64(c.Stored), float64(c.Missing), float64(c.InTail), float64(c.Complete), float64(c.Seen), float64(c.Certain), float64(c.Optional),
		c.Exact, c.Observed, c.Lower, c.Upper,
		t.min.exact, t.min.observed, t.min.lower, t.min.upper,
		t.max.exact, t.max.observed, t.max.lower, t.max.upper,
		c.Least, c.Greatest, t.least, t.greatest,
	}
}

// With returns a copy that has other tallies from some place on.
func (p *Tallies) With(first int, tallies []Tally) (q Tallies) {
	var columns [tallyFigures]tallyColumn
	p.unpack(columns[:], 0)
	for i := range tallies {
		for f, v := range tallies[i].row() {
			columns[f][first+i] = v
		}
	}
	size := 0
	for f := range columns {
		q.widths[f] = columns[f].width()
		size += MaxTallies * int(q.widths[f])
	}
	q.data = make([]byte, 0, size)
	for f := range columns {
		for _, v := range &columns[f] {
			switch q.widths[f] {
			case 2:
				q.data = binary.LittleEndian.AppendUint16(q.data, uint16(v))
			case 4:
				q.data = binary.LittleEndian.AppendUint32(q.data, math.Float32bits(float32(v)))
			case 8:
				q.data = binary.LittleEndian.AppendUint64(q.data, math.Float64bits(v))
			}
		}
	}
	return q
}

// width returns the fewest bytes that hold every bit of each figure.
func (c *tallyColumn) width() (width uint8) {
	for _, v := range c {
		switch bits := math.Float64bits(v); {
		case bits == 0:
		case bits == math.Float64bits(float64(uint16(v))):
			width = max(width, 2)
		case bits == math.Float64bits(float64(float32(v))):
			width = 4
		default:
			return 8
		}
	}
	return width
}

// unpack fills zeroed columns, from some figure on.
func (p *Tallies) unpack(columns []tallyColumn, first int) {
	b := p.data
	for _, width := range p.widths[:first] {
		b = b[MaxTallies*int(width):]
	}
	for f := range columns {
		width := int(p.widths[first+f])
		switch c := &columns[f]; width {
		case 2:
			in := (*[2 * MaxTallies]byte)(b)
			for i := range c {
				c[i] = float64(binary.LittleEndian.Uint16(in[2*i:]))
			}
		case 4:
			in := (*[4 * MaxTallies]byte)(b)
			for i := range c {
				c[i] = float64(math.Float32frombits(binary.LittleEndian.Uint32(in[4*i:])))
			}
		case 8:
			in := (*[8 * MaxTallies]byte)(b)
			for i := range c {
				c[i] = math.Float64frombits(binary.LittleEndian.Uint64(in[8*i:]))
			}
		}
		b = b[MaxTallies*width:]
	}
}

// Cells sets cells to those for one reduction, from some place on.
func (p *Tallies) Cells(cells []Cell, first int, a Across) {
	at, atBounds := atSum, atOptional
	switch a {
	case AcrossSum:
		atBounds = atSumOptional
	case AcrossMin:
		at = atMin
	case AcrossMax:
		at = atMax
	}
	var n [atSum]tallyColumn
	var v [4]tallyColumn
	var optional [2]tallyColumn
	p.unpack(n[:], atCounts)
	p.unpack(v[:], at)
	p.unpack(optional[:], atBounds)
	for j := range cells {
		c, i := &cells[j], first+j
		c.Stored, c.Missing, c.InTail = int64(n[0][i]), int64(n[1][i]), int64(n[2][i])
		c.Complete, c.Seen, c.Certain, c.Optional = int32(n[3][i]), int32(n[4][i]), int32(n[5][i]), int32(n[6][i])
		c.Exact, c.Observed, c.Lower, c.Upper = v[0][i], v[1][i], v[2][i], v[3][i]
		c.Least, c.Greatest, c.Shrunk, c.Slack = optional[0][i], optional[1][i], false, 0
	}
}

// Size returns the bytes that the tallies hold outside the struct.
func (p *Tallies) Size() int { return len(p.data) }
