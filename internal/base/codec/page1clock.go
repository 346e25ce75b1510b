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
	late        int64 // the time since the reading before them, less a step
	kind        uint8
	breaks      []byte
	offsets     List
}

// parse reads the times of a cell that is not standard, at b[at:], and returns where it ends. The step is set already.
func (c *clock) parse(b []byte, at uint, start int64) uint {
	tag, next := uvarint(b, int(min(at, uint(len(b)))))
	first, next := uvarint(b, next)
	late, next := uvarint(b, next)
	c.n, c.kind = int(min(tag>>2, chunkLen)), uint8(min(tag&3, timesLoose))
	c.first, c.late = start+unzigzag(first), unzigzag(late)
	r := Reader{B: b[min(next, len(b)):]}
	switch c.kind {
	case timesBroken:
		c.breaks = r.Bytes(int(r.Byte()))
	case timesLoose:
		c.offsets.read(&r, c.n)
	}
	return uint(len(b) - len(r.B))
}

func (c *clock) appendAll(dst []int64) []int64 {
	dst = slices.Grow(dst, c.n)[:len(dst)+c.n]
	out, t := dst[len(dst)-c.n:], c.first
	if c.kind == timesLoose {
		unpack(out, c.offsets.b, 0, c.offsets.width, c.offsets.least)
		for i := range out {
			out[i], t = out[i]+t, t+c.step
		}
		return dst
	}
	for at := 0; len(out) > 0; {
		n, shift := len(out), uint64(0)
		if c.kind == timesBroken && at < len(c.breaks) {
			n = min(int(c.breaks[at]), n)
			shift, at = uvarint(c.breaks, at+1)
		}
		for i := range out[:n] {
			out[i], t = t, t+c.step
		}
		out, t = out[n:], t+unzigzag(shift)
	}
	return dst
}
