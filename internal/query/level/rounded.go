package level

import (
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/query/rounded"
	"github.com/lacuna-archive/lacuna/model"
)

// This file has shares in the form of package rounded: any slack, the start, the cells with their areas, any of
// those that are shrunk, and, if the question is not additive, the curves.

// areaDivisor returns what an area is divided by in that form.
func (s *Share) areaDivisor() int64 {
	if s.Then == model.ThenLast {
		return 1
	}
	return 1 << bits.Len64(uint64(s.Width))
}

func appendFloats(b []byte, figures ...float64) []byte {
	for _, f := range figures {
		b = binary.LittleEndian.AppendUint64(b, math.Float64bits(f))
	}
	return b
}

// AppendRounded is Append in the form of package rounded.
func (s *Share) AppendRounded(b []byte, m *Merger, limit int64) []byte {
	begin, slack, anyShrunk := len(b), make([]float64, s.Buckets), false
	scaleOf := func(a *model.Area) rounded.Scale { return rounded.ScaleOf(a.Exact, a.Observed, a.Lower, a.Upper) }
	for i := range s.Areas {
		a := &s.Areas[i]
		anyShrunk = anyShrunk || scaleOf(a) == rounded.Shrunk
		length := s.Bucket(i).Intersect(model.Span{From: s.Start, To: model.Forever}).Length()
		slack[i] = rounded.Plain.Slack(max(s.Weight(length, true), 1), a.Exact.Add(a.Observed), a.Exact.Add(a.Lower), a.Exact.Add(a.Upper))
	}
	appendArea := func(b []byte, a *model.Area, scale rounded.Scale) []byte {
		if scaleOf(a) != scale {
			return appendFloats(b, 0, 0, 0)
		}
		over := s.areaDivisor()
		return appendFloats(b, scale.Float(a.Exact.Add(a.Observed), over), scale.Float(a.Exact.Add(a.Lower), over), scale.Float(a.Exact.Add(a.Upper), over))
	}
	b = s.appendCells(b, func(b []byte, a *model.Area) []byte { return appendArea(b, a, rounded.Plain) })
	for i := 0; i < len(s.Areas) && anyShrunk; i++ {
		b = appendArea(b, &s.Areas[i], rounded.Shrunk)
	}
	b = s.appendCurves(b, m, limit, func(b []byte, c *curve) []byte { return s.appendRoundedCurve(b, c, slack) })
	if slices.Max(slack) > 0 {
		b = slices.Insert(b, begin, appendFloats(binary.AppendUvarint(nil, rounded.SlackFollows), slack...)...)
	}
	return b
}

// shrunkCurve is the bit, beside those of its columns, for a curve whose levels are shrunk.
const shrunkCurve = 1 << curveColumns

// appendRoundedCurve also raises the slack of each cell to that of the curve's levels.
func (s *Share) appendRoundedCurve(b []byte, c *curve, slack []float64) []byte {
	var flags int64
	scale := rounded.Plain
	for k := sure; k <= upper && c.across.Sums(); k++ {
		for i := range c.columns[k].Units {
			level := c.columns[k].At(i)
			if rounded.ScaleOf(level) == rounded.Shrunk {
				scale, flags = rounded.Shrunk, shrunkCurve
			}
			if level.Sign() >= 0 {
				continue
			}
			for at, end := s.Overlapping(model.Span{From: c.start(i), To: c.start(i + 1)}); at < end; at++ {
				slack[at] = max(slack[at], rounded.Plain.Slack(1, level))
			}
		}
	}
	return appendCurve(b, c, flags, func(b []byte, k column, from, to int) []byte {
		figures := make([]float64, to-from)
		for i := range figures {
			figures[i] = k.scale(scale).Float(c.at(k, from+i), 1)
		}
		return appendPacked(b, figures)
	})
}

// scale returns that of a column, in a curve that has some. Counts are never shrunk.
func (k column) scale(ofCurve rounded.Scale) rounded.Scale {
	return ofCurve && (k <= upper || k >= least)
}

// ReceiveRounded is Receive for the form of package rounded.
func (s *Share) ReceiveRounded(data []byte) error {
	r := &codec.Reader{B: data}
	figure := func() float64 { return math.Float64frombits(r.Uint64()) }
	if s.slack == nil {
		s.slack = make([]float64, s.Buckets)
	}
	if ahead := *r; ahead.Uvarint() == rounded.SlackFollows {
		*r = ahead
		for i := range s.slack {
			s.slack[i] += figure()
		}
	}
	readArea := func(scale rounded.Scale) model.Area {
		over := s.areaDivisor()
		return model.Area{Observed: scale.Sum(figure(), over), Lower: scale.Sum(figure(), over), Upper: scale.Sum(figure(), over)}
	}
	s.readCells(r, func() model.Area { return readArea(rounded.Plain) })
	for i, shrunk := 0, len(r.B) > 0; shrunk && i < len(s.Areas); i++ {
		s.Areas[i].Add(new(readArea(rounded.Shrunk)))
	}
	return s.readCurves(r, readRoundedColumn)
}

func readRoundedColumn(r *codec.Reader, c *curve, k column, from, to int, flags uint64) {
	figures, scale := readPacked(r, make([]float64, to-from)), k.scale(flags&shrunkCurve != 0)
	if k.combiner(c.across) != vector.Sum {
		for i, f := range figures {
			c.columns[k].Units[from+i] = scale.Sum(f, 1).Float()
		}
		return
	}
	for i, f := range figures {
		c.columns[k].Add(from+i, scale.Sum(f, 1))
	}
}

// allowForSlack widens the finished cells of a share that has received rounded ones.
func (s *Share) allowForSlack() {
	for i, slack := range s.slack {
		c := &s.Cells[i]
		if s.Then == model.ThenIntegral {
			slack *= float64(s.Bucket(i).Length()) / 1000
		}
		if c.Seen {
			c.Figures = rounded.Allowing(c.Figures, slack, c.Missing == 0)
		}
	}
}

// Picked yields the steps of the least or greatest level in a complete bucket, and when each lasts.
func (s *Share) Picked(m *Merger, bucket model.Span) iter.Seq2[model.Span, float64] {
	return func(yield func(model.Span, float64) bool) {
		if s.Then == model.ThenLast {
			bucket.From = bucket.To - 1
		}
		m.reset(s)
		for rest := bucket; !rest.Empty(); rest.From = m.curve.To {
			m.seek(rest.From)
			c := m.curve
			for i, j := c.stepsOf(rest.Intersect(c.Span)); i < j; i++ {
				if c.isPicked(i) && !yield(bucket.Intersect(model.Span{From: c.start(i), To: c.start(i + 1)}), c.unit(sure, i)) {
					return
				}
			}
		}
	}
}
