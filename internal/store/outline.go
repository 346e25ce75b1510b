package store

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/big"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
)

// outline is what the facts of some days say of one source, but for the holes that are sealed.
type outline struct {
	period     int64
	ending     model.Ending
	least, top float64
	holes      []model.Hole // as a timeline's whole Stretch
	sealed     sealed
	kept       int // the place among the holes of the one that sealed keeps
}

func (o *outline) reset() {
	o.period, o.ending, o.least, o.top = 0, model.Ending{}, math.Inf(1), math.Inf(-1)
	o.holes = append(o.holes[:0], new(model.Timeline).Tail())
	o.sealNothing()
}

func (o *outline) sealNothing() {
	o.sealed.volumes.SetInt64(0)
	o.sealed.digest, o.sealed.span, o.kept = 0, model.Span{From: model.Forever}, 0
}

// set makes it that of a source with no sealed holes.
func (o *outline) set(src *source) {
	t := &src.timeline
	o.period, o.ending, o.least, o.top = t.Period(), t.Ending(), src.least, src.top
	o.holes = t.Stretch(o.holes[:0], -1, model.Forever)
	o.sealNothing()
}

func (o *outline) source(id model.SourceID) *source {
	src := &source{id: id, least: o.least, top: o.top, timeline: model.TimelineOf(o.period, o.ending, o.holes)}
	if o.kept > 0 {
		src.sealed = o.sealed.clone()
		src.sealed.keepsLast = true
		src.limit()
	}
	return src
}

// seal takes the inner holes out of a whole outline, but for the last, and appends them all to dst.
func (o *outline) seal(dst []byte) []byte {
	inner, leading := model.InnerHoles(o.holes)
	if len(inner) == 0 {
		return dst
	}
	last := len(inner) - 1
	dst = model.AppendLeaves(dst, inner, o.period)
	o.sealed.volumes.SetInt64(1)
	o.sealed.span = model.Span{From: inner[0].From, To: inner[last].To}
	for _, h := range inner[:last] {
		o.sealed.digest += h.Digest()
	}
	o.holes, o.kept = slices.Delete(o.holes, leading, leading+last), leading
	return dst
}

// unseal undoes that.
func (o *outline) unseal(inner []byte, room *model.HoleRoom) (ok bool) {
	tail := o.holes[len(o.holes)-1]
	o.holes, ok = room.UnpackLeaves(o.holes[:o.kept], inner, o.period)
	o.holes = append(o.holes, tail)
	o.sealNothing()
	return ok
}

// join adds the outline of later days, whose first volume has some place on the shelf. It spoils that one.
func (o *outline) join(later *outline, place int) (ok bool) {
	o.period, o.least, o.top = cmp.Or(later.period, o.period), min(o.least, later.least), max(o.top, later.top)
	if later.ending.Supersedes(o.ending) {
		o.ending = later.ending
	}
	o.holes, ok = model.JoinHoles(o.holes, later.holes, later.sealed.span.From, o.period)
	if !ok || later.kept == 0 {
		return ok
	}
	own, added := &o.sealed, &later.sealed
	if o.kept > 0 {
		own.digest += o.holes[o.kept].Digest()
		o.holes = slices.Delete(o.holes, o.kept, o.kept+1)
	}
	o.kept = len(o.holes) - len(later.holes) + later.kept
	own.volumes.Or(&own.volumes, added.volumes.Lsh(&added.volumes, uint(place)))
	own.digest, own.span = own.digest+added.digest, model.Span{From: min(own.span.From, added.span.From), To: added.span.To}
	return true
}

// appendWhole appends all but what is sealed. An index of one file has just that.
func (o *outline) appendWhole(b []byte) []byte {
	tail := o.holes[len(o.holes)-1]
	for _, v := range [...]int64{o.period, o.ending.Seq, o.ending.Time() + 1, tail.Epoch + 1, tail.From, tail.Before} {
		b = binary.AppendUvarint(b, uint64(v))
	}
	b = binary.LittleEndian.AppendUint64(b, math.Float64bits(o.least))
	b = binary.LittleEndian.AppendUint64(b, math.Float64bits(o.top))
	var room [128]byte
	return codec.AppendSized(b, model.AppendHoles(room[:0], o.holes[:len(o.holes)-1], o.period))
}

func (o *outline) readWhole(r *codec.Reader) {
	number := func() int64 { return int64(r.Uvarint()) }
	o.period, o.ending = number(), model.NewEnding(number(), number()-1)
	tail := model.Hole{Epoch: number() - 1, From: number(), To: model.Forever, Before: number()}
	o.least, o.top = math.Float64frombits(r.Uint64()), math.Float64frombits(r.Uint64())
	o.holes = append(model.UnpackHoles(o.holes[:0], r.Sized(), o.period, -1, model.Forever), tail)
	o.sealNothing()
	if o.period < 1 {
		r.Fail()
	}
}

func (o *outline) append(b []byte) []byte {
	b = binary.AppendUvarint(o.appendWhole(b), uint64(o.kept))
	if o.kept == 0 {
		return b
	}
	b = binary.AppendUvarint(b, uint64((o.sealed.span.To-o.sealed.span.From)/o.period))
	return codec.AppendSized(binary.LittleEndian.AppendUint64(b, o.sealed.digest), o.sealed.volumes.Bytes())
}

func (o *outline) read(r *codec.Reader) {
	o.readWhole(r)
	o.kept = r.Int(len(o.holes) - 2)
	if o.kept == 0 {
		return
	}
	end := o.holes[o.kept].To
	o.sealed.span, o.sealed.digest = model.Span{From: end - int64(r.Uvarint())*o.period, To: end}, r.Uint64()
	o.sealed.volumes.SetBytes(r.Sized())
}

// sealed describes the holes of a source that lie only in volumes. Sources share it, so it is replaced and never changed.
type sealed struct {
	volumes big.Int    // a bit for each place on the shelf whose inner holes the timeline lacks
	digest  uint64     // of the holes that it lacks
	span    model.Span // covers those volumes' inner holes
	// keepsLast says that it has the last of them even so. A question about later time then needs no volume.
	keepsLast bool
}

func (z *sealed) clone() *sealed {
	c := &sealed{digest: z.digest, span: z.span, keepsLast: z.keepsLast}
	c.volumes.SetBits(slices.Clone(z.volumes.Bits()))
	return c
}
