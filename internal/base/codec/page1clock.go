package codec

import (
	"slices"
)

// The ways in which a cell's times can follow from its first.
const (
	timesEven   = iota // one step apart
	timesBroken        // one step apart, but for a few breaks: pairs of a length and a shift
	timesLoose         // a list of distances from the even schedule
)

// clock gives the times of one source's readings in one tile.
type clock struct {
	n           int
	first, step int64
	kind        uint8
	breaks      []byte
	offsets     List
}

// parse reads the times of a cell that is not standard, at b[at:], and returns where it ends. The step is set already.
func (c *clock) parse(b []byte, at uint, start int64) uint {
	tag, next := uvarint(b, int(min(at, uint(len(b)))))
	first, next := uvarint(b, next)
	_, next = uvarint(b, next) // the time since the reading before
	c.n, c.kind = int(min(tag>>2, chunkLen)), uint8(min(tag&3, timesLoose))
	c.first = start + unzigzag(first)
	r := Reader{B: b[min(next, len(b)):]}
	switch c.kind {
	case timesBroken:
		c.breaks = r.Bytes(int(r.Byte()))
	case timesLoose:
		c.offsets.read(&r, c.n)
	}
	return uint(len(b) - len(r.B))
}

// at returns the time of reading i.
func (c *clock) at(i int) int64 {
	t := c.first + int64(i)*c.step
	if c.kind == timesLoose {
		return t + c.offsets.at(uint(i))
	}
	for at := 0; c.kind == timesBroken && at < len(c.breaks) && i >= int(c.breaks[at]); {
		i -= int(c.breaks[at])
		var shift uint64
		shift, at = uvarint(c.breaks, at+1)
		t += unzigzag(shift)
	}
	return t
}

func (c *clock) appendAll(dst []int64) []int64 {
	dst = slices.Grow(dst, c.n)[:len(dst)+c.n]
	out, t := dst[len(dst)-c.n:], c.first
	for i := range out {
		if c.kind != timesEven {
			t = c.at(i)
		}
		out[i], t = t, t+c.step
	}
	return dst
}
