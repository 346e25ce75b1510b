package bounds

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// This file has the bytes in which points and tallies travel between nodes.

// The first byte of a point has its presence, and says which fields follow the lower bound.
const (
	presenceBits = 3
	mayBeNaNBit  = 2 << iota
	upperBit
	missingBit
	lostBit
)

// Append appends the point.
func (p Point) Append(b []byte) []byte {
	head := len(b)
	b = append(b, byte(p.Presence))
	if p.Presence == Absent {
		return b
	}
	b = AppendFloat(b, p.Lower)
	if p.MayBeNaN {
		b[head] |= mayBeNaNBit
	}
	if math.Float64bits(p.Lower) != math.Float64bits(p.Upper) {
		b[head] |= upperBit
		b = AppendFloat(b, p.Upper)
	}
	if p.Missing != 0 {
		b[head] |= missingBit
		b = binary.AppendUvarint(b, uint64(p.Missing))
	}
	if p.lost {
		b[head] |= lostBit
		b = appendBeside(appendBeside(b, p.least, p.Lower), p.most, p.Upper)
	}
	return b
}

// ReadPoint undoes [Point.Append].
func ReadPoint(r *codec.Reader) (p Point) {
	head := r.Byte()
	if head == 0 {
		return p
	}
	p.Presence, p.MayBeNaN, p.Lower = Presence(head&presenceBits), head&mayBeNaNBit != 0, ReadFloat(r)
	p.Upper = p.Lower
	if head&upperBit != 0 {
		p.Upper = ReadFloat(r)
	}
	if head&missingBit != 0 {
		p.Missing = int64(r.Uvarint())
	}
	if head&lostBit != 0 {
		p.lost, p.least, p.most = true, readBeside(r, p.Lower), readBeside(r, p.Upper)
	}
	return p
}

// appendQuickly is [Point.Append], with short ways for a complete point that has one value.
func (p *Point) appendQuickly(b []byte) []byte {
	word := math.Float64bits(p.Lower)
	below, above := int64(math.Float64bits(p.least)-word), int64(math.Float64bits(p.most)-word)
	switch {
	case p.Presence == Absent:
		return append(b, 0)
	case p.Missing != 0 || p.MayBeNaN || word != math.Float64bits(p.Upper):
	case !p.lost:
		return binary.LittleEndian.AppendUint64(append(b, byte(p.Presence)), word)
	case uint64(below+64)|uint64(above+64) < 128: // so each is a varint of one byte
		b = binary.LittleEndian.AppendUint64(append(b, byte(p.Presence)|lostBit), word)
		return append(b, byte(below<<1^below>>63), byte(above<<1^above>>63))
	}
	return p.Append(b)
}

// AppendPoints appends each of some points.
func AppendPoints(b []byte, points []Point) []byte {
	for i := range points {
		b = points[i].appendQuickly(b)
	}
	return b
}

// ReadPoints undoes [AppendPoints].
func ReadPoints(r *codec.Reader, points []Point) {
	b := r.B
	for i := range points {
		p := &points[i]
		*p = Point{}
		switch {
		case len(b) > 0 && b[0] == 0:
			b = b[1:]
		case len(b) > 8 && b[0] == byte(Certain):
			p.SetExactly(math.Float64frombits(binary.LittleEndian.Uint64(b[1:])))
			b = b[9:]
		case len(b) > 10 && b[0] == byte(Certain)|lostBit && b[9]|b[10] < 0x80:
			word := binary.LittleEndian.Uint64(b[1:])
			p.SetExactly(math.Float64frombits(word))
			p.lost, p.least, p.most, b = true, beside(word, b[9]), beside(word, b[10]), b[11:]
		default:
			r.B = b
			*p = ReadPoint(r)
			b = r.B
		}
	}
	r.B = b
}

// beside is [readBeside] for a distance of one byte.
func beside(word uint64, varint byte) float64 {
	return math.Float64frombits(word + uint64(int64(varint>>1)^-int64(varint&1)))
}

// Append is [AppendPoints] for a column.
func (c *Column) Append(b []byte) []byte {
	var p Point
	for step := 0; step < len(c.values); step++ {
		b, step = c.appendUsual(b, step)
		if step < len(c.values) {
			c.Get(step, &p)
			b = p.appendQuickly(b)
		}
	}
	return b
}

// appendUsual appends the points from some step on, up to the first that is odd or has lost much, and returns the step of that.
// It has no branch for losses, since they come at random.
func (c *Column) appendUsual(b []byte, first int) (_ []byte, end int) {
	f, at := c.figures(first, len(c.values)-first), len(b)
	b = slices.Grow(b, 11*len(f.Values))
	room, least, most := b[:cap(b)], f.Least[:len(f.Values)], f.Most[:len(f.Values)]
	for i, v := range f.Values {
		word := math.Float64bits(v)
		if word == absentBits {
			room[at] = byte(Absent)
			at++
			continue
		}
		below, above := int64(math.Float64bits(least[i])-word), int64(math.Float64bits(most[i])-word)
		if v != v || uint64(below+64)|uint64(above+64) >= 128 {
			return room[:at], first + i
		}
		lost, own := oneIf(below|above != 0), (*[11]byte)(room[at:])
		own[0], own[9], own[10] = byte(Certain)|byte(lost*lostBit), byte(below<<1^below>>63), byte(above<<1^above>>63)
		binary.LittleEndian.PutUint64(own[1:], word)
		at += 9 + 2*int(lost)
	}
	return room[:at], len(c.values)
}

// Read undoes [Column.Append].
func (c *Column) Read(r *codec.Reader) {
	c.lost, c.odd = false, c.odd[:0]
	vector.Fill(c.values, absent)
	var p [1]Point
	for step := 0; step < len(c.values); step++ {
		r.B, step = c.readUsual(r.B, step)
		if step < len(c.values) {
			ReadPoints(r, p[:])
			c.Put(step, &p[0])
		}
	}
}

// readUsual reads into absent points from some step on, up to the first that it leaves to [Column.Put], and returns the step of that.
func (c *Column) readUsual(b []byte, step int) (rest []byte, end int) {
	mayDiffer := byte(oneIf(c.lost) * lostBit)
	for values := c.values; step < len(values) && len(b) >= 11; step++ {
		own := (*[11]byte)(b)
		word := binary.LittleEndian.Uint64(own[1:])
		if own[0] == byte(Absent) {
			n := min(1+bits.TrailingZeros64(word)/8, len(values)-step)
			b, step = b[n:], step+n-1
			continue
		}
		lost := own[0] / lostBit
		below, above := own[9]&-lost, own[10]&-lost
		// A value of such a size, or 0, is usual however little it has lost.
		isOrdinary := word<<1>>53-(1023-499) < 2*499 || word|uint64(lost) == 0
		if own[0]&^mayDiffer != byte(Certain) || !isOrdinary || below|above >= 0x80 {
			break
		}
		values[step], b = math.Float64frombits(word), b[9+2*lost:]
		if c.lost {
			c.least[step], c.most[step] = beside(word, below), beside(word, above)
		}
	}
	return b, step
}

// appendBeside appends a number as its distance from another, which mostly is a few last digits.
func appendBeside(b []byte, v, other float64) []byte {
	return binary.AppendVarint(b, int64(math.Float64bits(v)-math.Float64bits(other)))
}

func readBeside(r *codec.Reader, other float64) float64 {
	return math.Float64frombits(math.Float64bits(other) + uint64(r.Varint()))
}

// AppendFloat appends the bits of a number.
func AppendFloat(b []byte, v float64) []byte {
	return binary.LittleEndian.AppendUint64(b, math.Float64bits(v))
}

// ReadFloat undoes [AppendFloat].
func ReadFloat(r *codec.Reader) float64 { return math.Float64frombits(r.Uint64()) }

// The first byte of a tally says which parts it has.
const (
	hasSum = 1 << iota
	hasLoss
	hasRest
)

// sumSpelling appends a sum.
type sumSpelling func(sum *exact.Sum, b []byte) []byte

// briefly is the spelling that every version reads.
func briefly(sum *exact.Sum, b []byte) []byte { return sum.Append(b) }

// wordsTag begins the three words of a sum. No brief sum begins so.
const wordsTag = 0xff

// inWords takes more bytes, but no division.
func inWords(sum *exact.Sum, b []byte) []byte {
	if exact.AnyWide(sum) || *sum == (exact.Sum{}) {
		return sum.Append(b)
	}
	b = append(b, wordsTag)
	for _, word := range sum.Words() {
		b = binary.LittleEndian.AppendUint64(b, word)
	}
	return b
}

// append appends the tally.
func (t *Tally) append(b []byte, spell sumSpelling) []byte {
	head := len(b)
	b = append(b, 0)
	if t.count > 0 {
		b[head] |= hasSum
		b = spell(&t.sum, binary.AppendUvarint(b, uint64(t.count)))
	}
	if t.lossy > 0 {
		b[head] |= hasLoss
		b = spell(&t.lost, binary.AppendUvarint(b, uint64(t.lossy)))
	}
	if u := t.rest; u != nil {
		b[head] |= hasRest
		b = binary.AppendUvarint(u.any.Append(u.possible.append(u.certain.append(b, spell), spell)), uint64(u.missing))
	}
	return b
}

// Receive joins a tally that [Tally.append] has written.
func (t *Tally) Receive(r *codec.Reader) {
	var o Tally
	head := r.Byte()
	if head&hasSum != 0 {
		o.count, o.sum = int32(r.Uvarint()), readSum(r)
	}
	if head&hasLoss != 0 {
		o.lossy, o.lost = int32(r.Uvarint()), readSum(r)
	}
	if t.Join(&o); head&hasRest != 0 {
		t.unsure().join(&unsure{readTerms(r), readTerms(r), ReadPoint(r), int64(r.Uvarint())})
	}
}

func (t *terms) append(b []byte, spell sumSpelling) []byte {
	b = spell(&t.most, spell(&t.least, spell(&t.upper, spell(&t.lower, t.shape().Append(b)))))
	return AppendFloat(b, t.count)
}

func readTerms(r *codec.Reader) terms {
	shape := ReadPoint(r)
	return terms{readSum(r), readSum(r), readSum(r), readSum(r), shape.Lower, shape.Upper, shape.MayBeNaN, ReadFloat(r)}
}

func readSum(r *codec.Reader) exact.Sum {
	if b := r.B; len(b) > 24 && b[0] == wordsTag {
		r.B = b[25:]
		return exact.OfWords(binary.LittleEndian.Uint64(b[1:]), binary.LittleEndian.Uint64(b[9:]), binary.LittleEndian.Uint64(b[17:]))
	}
	sum, length := exact.Read(r.B)
	if length == 0 {
		r.Fail()
	}
	r.Bytes(length)
	return sum
}
