package codec

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sort"

	"github.com/lacuna-archive/lacuna/model"
)

// The ways in which a cell's times can follow from its first.
const (
	timesEven   = iota // one step apart
	timesBroken        // one step apart, but for a few breaks: pairs of a length and a shift
	timesLoose         // a list of distances from the even schedule
	timesListed        // as a run in memory has them; in no page
)

// clock gives the times of one source's readings in one tile.
type clock struct {
	n           int
	first, step int64
	previous    int64 // the time of the reading before them in the page, if there is one
	kind        uint8
	breaks      []byte
	offsets     list
	listed      []int64
}

// appendClock describes a cell that is not standard. Times are nil if its n readings are even.
func appendClock(dst []byte, start, previous, first, step int64, n int, times []int64) []byte {
	kind, breaks := timesEven, 0
	for i := 1; i < len(times); i++ {
		if times[i]-times[i-1] != step {
			kind, breaks = timesBroken, breaks+1
		}
	}
	if breaks > 1+n/24 {
		kind = timesLoose
	}
	dst = binary.AppendUvarint(dst, uint64(n<<2|kind))
	dst = binary.AppendVarint(binary.AppendVarint(dst, first-start), first-previous-step)
	switch kind {
	case timesBroken:
		size, from := len(dst), 0
		dst = append(dst, 0)
		for i := 1; i < len(times); i++ {
			if shift := times[i] - times[i-1] - step; shift != 0 {
				dst, from = binary.AppendVarint(append(dst, byte(i-from)), shift), i
			}
		}
		dst[size] = byte(len(dst) - size - 1)
	case timesLoose:
		var offsets [chunkLen]int64
		for i, t := range times {
			offsets[i] = t - first - int64(i)*step
		}
		dst = appendList(dst, offsets[:n])
	}
	return dst
}

// parse reads what appendClock wrote at b[at:], and returns where it ends. The step is set already.
func (c *clock) parse(b []byte, at uint, start int64) uint {
	tag, next := uvarint(b, int(min(at, uint(len(b)))))
	first, next := uvarint(b, next)
	late, next := uvarint(b, next)
	c.n, c.kind = int(min(tag>>2, chunkLen)), uint8(min(tag&3, timesLoose))
	c.first = start + unzigzag(first)
	c.previous = c.first - c.step - unzigzag(late)
	r := Reader{B: b[min(next, len(b)):]}
	switch c.kind {
	case timesBroken:
		c.breaks = r.Bytes(int(r.Byte()))
	case timesLoose:
		c.offsets.read(&r, c.n)
	}
	return uint(len(b) - len(r.B))
}

// steps returns how many of n readings, one step apart from first on, lie before t. They lie within a day.
func steps(t, first, step int64, n int) int {
	if t <= first {
		return 0
	}
	return min(int(uint32(min(t-first-1, 1<<31))/uint32(min(step, 1<<31)))+1, n)
}

// before returns how many readings lie before t.
func (c *clock) before(t int64) int {
	if c.kind >= timesLoose {
		return c.search(t)
	}
	first, passed := c.first, 0
	for at := 0; c.kind == timesBroken && at < len(c.breaks); {
		length := int(c.breaks[at])
		if t <= first+int64(length-1)*c.step {
			break
		}
		var shift uint64
		shift, at = uvarint(c.breaks, at+1)
		first, passed = first+int64(length)*c.step+unzigzag(shift), passed+length
	}
	return min(passed+steps(t, first, c.step, c.n), c.n)
}

// search starts from the schedule, which is nearly always right to within one reading.
func (c *clock) search(t int64) int {
	low, high := 0, c.n
	for i, tries := steps(t, c.first, c.step, c.n-1), 3; low < high && tries > 0; tries-- {
		if c.at(i) < t {
			i++
			low = i
		} else {
			high = i
			i--
		}
	}
	if low >= high {
		return low
	}
	return low + sort.Search(high-low, func(i int) bool { return c.at(low+i) >= t })
}

// at returns the time of reading i.
func (c *clock) at(i int) int64 {
	if c.kind == timesListed {
		return c.listed[i]
	}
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

// lastOf returns the time of the last of the first j readings or, if j is 0, of the one before the cell.
func (c *clock) lastOf(j int) int64 {
	if j == 0 {
		return c.previous
	}
	return c.at(j - 1)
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

// cut sets each of out to the number of readings before its edge. The edges rise.
func (c *clock) cut(out []uint8, edges []int64) {
	out = out[:len(edges)]
	if c.kind != timesEven || c.step > model.Day {
		for i, edge := range edges {
			out[i] = uint8(c.before(edge))
		}
		return
	}
	// Multiplying by this divides by twice the step, exactly, for numbers below 2^32.
	inverse := math.MaxUint64/uint64(2*c.step) + 1
	origin, n := c.first-c.step+1, uint64(c.n)
	for i, edge := range edges {
		j, _ := bits.Mul64(2*uint64(max(edge-origin, 0)), inverse)
		out[i] = uint8(min(j, n))
	}
}
