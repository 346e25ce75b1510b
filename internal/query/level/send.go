package level

import (
	"cmp"
	"encoding/binary"
	"sort"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// Append appends the share for another node: its start, its cells with their areas and, if the question is not
// additive, its level. It stops early once b has over limit bytes. If it outgrows b, it gives that to package buffers.
func (s *Share) Append(b []byte, m *Merger, limit int64) []byte {
	b = s.appendCells(b, func(b []byte, a *model.Area) []byte {
		return a.Upper.Append(a.Lower.Append(a.Observed.Append(a.Exact.Append(b))))
	})
	return s.appendCurves(b, m, limit, func(b []byte, c *curve) []byte {
		return appendCurve(b, c, 0, func(b []byte, k column, from, to int) []byte {
			sums := &c.columns[k]
			if sums.Plain() {
				return appendPacked(append(b, byte(sums.Places())), sums.Units[from:to])
			}
			return appendListed(append(b, listed), sums, from, to)
		})
	})
}

// Receive adds a share that another node appended for the same buckets. It keeps the bytes.
func (s *Share) Receive(data []byte) error {
	r := &codec.Reader{B: data}
	s.readCells(r, func() model.Area {
		return model.Area{Exact: readSum(r), Observed: readSum(r), Lower: readSum(r), Upper: readSum(r)}
	})
	return s.readCurves(r, readColumn)
}

func readSum(r *codec.Reader) exact.Sum {
	sum, length := exact.Read(r.B)
	if r.Bytes(length); length == 0 {
		r.Fail()
	}
	return sum
}

// columnReader adds the steps from one to another to a column, which is of sums or still 0 there. Flags are the curve's.
type columnReader func(r *codec.Reader, c *curve, k column, from, to int, flags uint64)

func readColumn(r *codec.Reader, c *curve, k column, from, to int, _ uint64) {
	switch sums, places := &c.columns[k], r.Byte(); {
	case places == listed:
		for i := from; i < to; i++ {
			sums.Add(i, readSum(r))
		}
	case places > exact.MaxPlaces:
		r.Fail()
	case k.combiner(c.across) != vector.Sum:
		readPacked(r, sums.Units[from:to])
	default:
		var room [packedSteps]float64
		sums.AddUnits(from, readPacked(r, room[:to-from]), int(places))
	}
}

func (s *Share) appendCells(b []byte, appendArea func([]byte, *model.Area) []byte) []byte {
	b = binary.AppendUvarint(b, uint64(s.Start))
	for i := range s.Cells {
		c := &s.Cells[i]
		stored := c.Stored << 1
		if c.Seen {
			stored++
		}
		for _, v := range [...]int64{stored, c.Missing, c.InTail, c.Alive, c.Holed} {
			b = binary.AppendUvarint(b, uint64(v))
		}
		if len(s.Areas) > 0 {
			b = appendArea(b, &s.Areas[i])
		}
	}
	return b
}

func (s *Share) readCells(r *codec.Reader, readArea func() model.Area) {
	number := func() int64 { return int64(r.Uvarint()) }
	s.Start = min(s.Start, number())
	for i := range s.Cells {
		c := model.LevelCell{Stored: number(), Missing: number(), InTail: number(), Alive: number(), Holed: number()}
		c.Stored, c.Seen = c.Stored>>1, c.Stored&1 != 0
		if s.Cells[i].Add(&c); len(s.Areas) > 0 {
			area := readArea()
			s.Areas[i].Add(&area)
		}
	}
}

const longestStride = 4 << 20

func (s *Share) appendCurves(b []byte, m *Merger, limit int64, appendCurve func([]byte, *curve) []byte) []byte {
	m.reset(s)
	defer m.close()
	// A buffer grows in long strides, since append would copy five times as much.
	grow := func(bytes int) {
		if cap(b)-len(b) < bytes {
			b = buffers.Moved(b, cap(b)+min(cap(b), longestStride))
		}
	}
	for at := s.From; !s.Additive() && at < s.To && int64(len(b)) <= limit; {
		var packed []byte
		key, keeps := m.sentKeyAt(at)
		if keeps {
			packed = m.Sent.find(key)
		}
		if packed != nil {
			grow(len(packed))
			b, at = append(b, packed...), at+model.Day
			continue
		}
		m.seek(at)
		grow(8 * m.curve.steps)
		begins := len(b)
		b, at = appendCurve(b, m.curve), m.curve.To
		if keeps {
			m.Sent.keep(key, b[begins:])
		}
	}
	return b
}

// readCurves reads the rest of a share.
func (s *Share) readCurves(r *codec.Reader, read columnReader) error {
	if !s.Additive() {
		s.tracks = append(s.tracks, receive(r, s.Span, read))
	}
	if len(r.B) > 0 {
		r.Fail()
	}
	return r.Err()
}

// packedSteps is the most figures with one packing, in a message.
const packedSteps = 480

// appendCurve appends a curve for another node: its span, period, steps, a bit for each column that it
// has beside some flags, the size of the rest, its starts unless it has a period, and the columns.
func appendCurve(b []byte, c *curve, flags int64, appendSteps func(b []byte, k column, from, to int) []byte) []byte {
	has := flags
	for k := range curveColumns {
		if c.has(k) {
			has |= 1 << k
		}
	}
	for _, v := range [...]int64{c.From, c.Length(), c.period, int64(c.steps), has} {
		b = binary.AppendUvarint(b, uint64(v))
	}
	b = append(b, 0, 0, 0, 0)
	begin := len(b)
	for i := 1; i < c.steps && c.period == 0; i++ {
		b = binary.AppendUvarint(b, uint64(c.starts[i]-c.starts[i-1]))
	}
	for k := range curveColumns {
		for from := 0; from < c.steps && c.has(k); from += packedSteps {
			b = appendSteps(b, k, from, min(from+packedSteps, c.steps))
		}
	}
	binary.LittleEndian.PutUint32(b[begin-4:], uint32(len(b)-begin))
	return b
}

// received is a track as another node packed it. Only the piece in use is unpacked.
type received struct {
	pieces []packedCurve
	read   columnReader
	open   *curve
	damage error
}

type packedCurve struct {
	model.Span
	period int64
	steps  int
	has    uint64
	data   []byte
}

// maxSteps is more steps than a piece of a track can have.
const maxSteps = model.Day + 1

// receive reads curves that follow one another from the beginning of a span to its end.
func receive(r *codec.Reader, span model.Span, read columnReader) *received {
	t := &received{read: read}
	for at := span.From; at < span.To && r.Err() == nil; {
		var p packedCurve
		p.From = int64(r.Uvarint())
		p.To, p.period, p.steps, p.has = p.From+int64(r.Uvarint()), int64(r.Uvarint()), r.Int(maxSteps), r.Uvarint()
		p.data = r.Bytes(int(r.Uint32()))
		if p.From != at || p.Empty() || p.period < 0 || p.steps == 0 ||
			p.period > 0 && model.SlotsOf(p.Span, p.period).Touch != int64(p.steps) {
			r.Fail()
		}
		t.pieces, at = append(t.pieces, p), p.To
	}
	return t
}

func (t *received) pieceAt(at int64) *packedCurve {
	return &t.pieces[sort.Search(len(t.pieces), func(i int) bool { return t.pieces[i].To > at })]
}

func (t *received) end(at int64) int64 { return t.pieceAt(at).To }

func (t *received) addTo(b *builder) {
	p := t.pieceAt(b.From)
	if b.across.Adds() && p.Span == b.Span && p.period > 0 && p.has%(1<<curveColumns) < 1<<complete {
		t.damage = cmp.Or(t.damage, p.unpack(b.slots(p.period), t.read))
		return
	}
	if t.open == nil || t.open.Span != p.Span {
		if t.open != nil {
			t.open.release()
		}
		t.open = newCurve(b.across, p.Span, p.period)
		if err := p.unpack(t.open, t.read); err != nil {
			t.open, t.damage = nil, err
			return
		}
	}
	b.add(t.open)
}

// unpack adds to a curve with the same span and period, which is empty or has only sums.
func (p *packedCurve) unpack(c *curve, read columnReader) error {
	r := codec.Reader{B: p.data}
	c.steps = p.steps
	for i := 1; i < c.steps && c.period == 0 && r.Err() == nil; i++ {
		next := c.starts[i-1] + int64(r.Uvarint())
		if next <= c.starts[i-1] || next >= c.To {
			r.Fail()
		}
		c.starts = append(c.starts, next)
	}
	for k := range curveColumns {
		if p.has>>k&1 == 0 || r.Err() != nil {
			continue
		}
		if !c.has(k) {
			c.zero(k)
		}
		for from := 0; from < c.steps && r.Err() == nil; from += packedSteps {
			read(&r, c, k, from, min(from+packedSteps, c.steps), p.has)
		}
	}
	return r.Err()
}
