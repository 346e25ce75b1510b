package level

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
)

// Track is the level of some sources over all the buckets of a share, in pieces of about a day.
type Track interface {
	// end returns when the piece that has a time ends.
	end(t int64) int64
	// addTo adds the sources to a builder whose span lies within one piece.
	addTo(b *builder)
}

// Curves is a track to which the tasks of a scan add. Its zero value has no source.
type Curves struct{ pieces []*curve } // in time order, without overlap

func (t *Curves) pieceAt(at int64) int {
	return sort.Search(len(t.pieces), func(i int) bool { return t.pieces[i].To > at })
}

func (t *Curves) end(at int64) int64     { return t.pieces[t.pieceAt(at)].To }
func (t *Curves) addTo(b *builder)       { b.add(t.pieces[t.pieceAt(b.From)]) }
func (t *Curves) insert(i int, c *curve) { t.pieces = slices.Insert(t.pieces, i, c) }

// add adds the sources of a curve, which it takes over, and returns by how many bytes the track grew.
func (t *Curves) add(c *curve) (grown int64) {
	grown = t.cut(c.From) + t.cut(c.To)
	for at, i := c.From, t.pieceAt(c.From); at < c.To; at, i = t.pieces[i].To, i+1 {
		if i == len(t.pieces) || t.pieces[i].From > at {
			free := model.Span{From: at, To: c.To}
			if i < len(t.pieces) {
				free.To = min(free.To, t.pieces[i].From)
			}
			if free == c.Span {
				t.insert(i, c)
				return grown + c.fitted()
			}
			t.insert(i, newCurve(c.across, free, 0))
		} else {
			grown -= t.pieces[i].bytes()
		}
		t.pieces[i].absorb(c)
		grown += t.pieces[i].fitted()
	}
	c.release()
	return grown
}

// cut splits the piece that a time lies inside.
func (t *Curves) cut(at int64) (grown int64) {
	i := t.pieceAt(at)
	if i == len(t.pieces) || t.pieces[i].From >= at {
		return 0
	}
	whole := t.pieces[i]
	before := newCurve(whole.across, model.Span{From: whole.From, To: at}, 0)
	after := newCurve(whole.across, model.Span{From: at, To: whole.To}, 0)
	before.absorb(whole)
	after.absorb(whole)
	t.pieces[i] = after
	t.insert(i, before)
	grown = before.fitted() + after.fitted() - whole.bytes()
	whole.release()
	return grown
}

func (t *Curves) release() {
	for _, c := range t.pieces {
		c.release()
	}
	t.pieces = nil
}

// packedSteps is the most figures with one packing, in a message.
const packedSteps = 480

// appendCurve appends a curve for another node: its span, period, steps, a bit for each column that it
// has and one if it is shrunk, the size of the rest, its starts unless it has a period, and the columns.
func appendCurve(b []byte, c *curve) []byte {
	var has int64
	if c.shrunk {
		has = 1 << curveColumns
	}
	for k, values := range &c.columns {
		if len(values) > 0 {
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
	for _, values := range &c.columns {
		for some := range slices.Chunk(values, packedSteps) {
			head := len(b)
			var p packing
			b, p = pack(append(b, make([]byte, 11)...), some)
			binary.LittleEndian.PutUint64(b[head:], uint64(p.base))
			b[head+8], b[head+9], b[head+10] = p.width, p.shift, p.places
		}
	}
	binary.LittleEndian.PutUint32(b[begin-4:], uint32(len(b)-begin))
	return b
}

// received is a track as another node packed it. Only the piece in use is unpacked.
type received struct {
	pieces []packedCurve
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
func receive(r *codec.Reader, span model.Span) *received {
	t := new(received)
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
	if t.open == nil || t.open.Span != p.Span {
		if t.open != nil {
			t.open.release()
		}
		t.open = newCurve(b.across, p.Span, p.period)
		if err := p.unpack(t.open); err != nil {
			t.open, t.damage = nil, err
			return
		}
	}
	b.add(t.open)
}

func (p *packedCurve) unpack(c *curve) error {
	r := codec.Reader{B: p.data}
	c.steps, c.shrunk = p.steps, p.has>>curveColumns&1 != 0
	for i := 1; i < c.steps && c.period == 0 && r.Err() == nil; i++ {
		next := c.starts[i-1] + int64(r.Uvarint())
		if next <= c.starts[i-1] || next >= c.To {
			r.Fail()
		}
		c.starts = append(c.starts, next)
	}
	for k := range c.columns {
		if p.has>>k&1 == 0 || r.Err() != nil {
			continue
		}
		c.columns[k] = zeroed(c.columns[k], c.steps)
		for some := range slices.Chunk(c.columns[k], packedSteps) {
			form := packing{base: int64(r.Uint64()), width: r.Byte(), shift: r.Byte(), places: r.Byte()}
			if form.width > 8 || form.width&(form.width-1) != 0 {
				r.Fail()
			}
			if codes := r.Bytes(len(some) * int(form.width)); r.Err() == nil {
				form.addTo(some, codes, 0)
			}
		}
	}
	return r.Err()
}
