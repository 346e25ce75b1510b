package promapi

import (
	"bufio"
	"fmt"
	"iter"
	"math"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/digits"
	"github.com/lacuna-archive/lacuna/internal/query/expr"
	"github.com/lacuna-archive/lacuna/internal/query/render"
)

// pointsInPiece is about a millisecond of encoding.
const pointsInPiece = 4096

// labelPoints returns how many points take as long to encode as some labels, and as much memory.
func labelPoints(set labels.Labels) int { return 1 + int(set.ByteSize()/32) }

// inPieces cuts inputs into runs of about pointsInPiece, each of which yields items by itself.
func inPieces[In, Item any](inputs []In, points func(In) int, items func([]In) iter.Seq[Item]) (pieces []iter.Seq[Item]) {
	first, size := 0, 0
	for i, in := range inputs {
		if size += points(in); size >= pointsInPiece || i == len(inputs)-1 {
			pieces, first, size = append(pieces, items(inputs[first:i+1])), i+1, 0
		}
	}
	return pieces
}

// encodeArray writes the items of all pieces, in order, as one JSON array.
func encodeArray[Item any](w *bufio.Writer, pieces []iter.Seq[Item], appendItem func([]byte, Item) []byte) {
	_ = w.WriteByte('[')
	comma := 1 // the first item's is left out
	for b := range render.InOrder(len(pieces), func(b []byte, i int) []byte {
		for item := range pieces[i] {
			b = appendItem(append(b, ','), item)
		}
		return b
	}) {
		if len(b) > 0 {
			if _, err := w.Write(b[comma:]); err != nil {
				return
			}
			comma = 0
		}
	}
	_ = w.WriteByte(']')
}

// labelSets is the data of the series endpoint.
type labelSets []labels.Labels

func (sets labelSets) encode(w *bufio.Writer) {
	encodeArray(w, inPieces(sets, labelPoints, slices.Values), func(b []byte, set labels.Labels) []byte {
		return appendLabels(b, set, expr.Plain)
	})
}

// series is one series of a result.
type series struct {
	labels  labels.Labels
	variant expr.Variant
	// points have the index of their step in place of a time, if the result has stamps.
	points []promql.FPoint
	// spelled has the points that were last written, and starts where the text of each begins in the piece, and where all ends.
	// An upper bound mostly equals the lower one that comes just before it.
	spelled []promql.FPoint
	starts  []int
}

func (s *series) reset(l labels.Labels, v expr.Variant) {
	s.labels, s.variant, s.points = l, v, s.points[:0]
}

func (s *series) add(t int64, v float64) { s.points = append(s.points, promql.FPoint{T: t, F: v}) }

// result is the data of a query. No series is empty, and in a scalar or a vector each has one point.
type result struct {
	kind   parser.ValueType
	pieces []iter.Seq[*series]
	// stamps, unless it is nil, has the text before the value for each step.
	stamps []stamp
}

// stamp is the text before the value of a point. Its last byte has its length.
type stamp [32]byte

func stampsOf(at expr.Instants) []stamp {
	stamps := make([]stamp, at.Count)
	var text []byte
	for i := range stamps {
		text = appendTime(text[:0], at.At(i))
		stamps[i][len(stamp{})-1] = byte(copy(stamps[i][:], text))
	}
	return stamps
}

func (r *result) encode(w *bufio.Writer) {
	_, _ = fmt.Fprintf(w, `{"resultType":"%s","result":`, r.kind)
	if r.kind == parser.ValueTypeScalar {
		for s := range r.pieces[0] {
			_, _ = w.Write(r.appendPoints(nil, s.points[:1]))
		}
	} else {
		encodeArray(w, r.pieces, r.appendSeries)
	}
	_ = w.WriteByte('}')
}

func (r *result) appendSeries(b []byte, s *series) []byte {
	b = appendLabels(append(b, `{"metric":`...), s.labels, s.variant)
	if r.kind == parser.ValueTypeVector {
		return append(r.appendPoints(append(b, `,"value":`...), s.points[:1]), '}')
	}
	b = append(b, `,"values":[`...)
	switch s.variant {
	case expr.Lower:
		s.starts = buffers.Sized(s.starts, len(s.points)+1)
		b = r.spell(b, s.points, s.starts)
		s.starts[len(s.points)], s.spelled = len(b), append(s.spelled[:0], s.points...)
	case expr.Upper:
		b = r.spellAgain(b, s)
	default:
		b = r.spell(b, s.points, nil)
	}
	return append(b[:len(b)-1], "]}"...)
}

// spellAgain is spell for a series, but copies the text of the points that it has in common with the one last spelled.
func (r *result) spellAgain(b []byte, s *series) []byte {
	isSame := func(i int) bool {
		return i < len(s.spelled) && s.spelled[i].T == s.points[i].T && math.Float64bits(s.spelled[i].F) == math.Float64bits(s.points[i].F)
	}
	for from, to := 0, 0; from < len(s.points); from = to {
		same := isSame(from)
		for to++; to < len(s.points) && isSame(to) == same; {
			to++
		}
		if same {
			b = append(b, b[s.starts[from]:s.starts[to]]...)
		} else {
			b = r.spell(b, s.points[from:to], nil)
		}
	}
	return b
}

// appendPoints writes [seconds,"value"] for each point as Prometheus does, with commas between them.
func (r *result) appendPoints(b []byte, points []promql.FPoint) []byte {
	b = r.spell(b, points, nil)
	return b[:len(b)-1]
}

// spell is appendPoints with a comma after each point. It notes where each begins, unless starts is nil.
func (r *result) spell(b []byte, points []promql.FPoint, starts []int) []byte {
	const together = 256 // so that room for the longest text is needed only for a few
	for some := range slices.Chunk(points, together) {
		at := len(b)
		b = digits.Reserve(b, len(some)*(len(stamp{})+digits.Room)+digits.Room)
		for _, p := range some {
			if len(starts) > 0 {
				starts[0], starts = at, starts[1:]
			}
			if r.stamps == nil {
				at = len(appendTime(b[:at], p.T))
			} else {
				own := &r.stamps[p.T]
				*(*stamp)(b[at:]) = *own
				at += int(own[len(own)-1])
			}
			if p.F-p.F == 0 {
				at = digits.PutFloat(b, at, p.F)
			} else {
				at = len(strconv.AppendFloat(b[:at], p.F, 'f', -1, 64))
			}
			*(*[4]byte)(b[at:]) = [4]byte{'"', ']', ','}
			at += 3
		}
		b = b[:at]
	}
	return b
}

func appendLabels(b []byte, set labels.Labels, p expr.Variant) []byte {
	b = append(b, '{')
	empty := len(b)
	add := func(l labels.Label) {
		if len(b) > empty {
			b = append(b, ',')
		}
		// Quoting fails only on bytes that are not UTF-8, and has replaced them by then.
		b, _ = jsontext.AppendQuote(b, l.Name)
		b, _ = jsontext.AppendQuote(append(b, ':'), l.Value)
	}
	if p != expr.Plain {
		add(labels.Label{Name: expr.VariantLabel, Value: string(p)})
	}
	set.Range(add)
	return append(b, '}')
}

// appendTime writes a point up to its value.
func appendTime(b []byte, ms int64) []byte {
	b = append(b, '[')
	if ms < 0 {
		b, ms = append(b, '-'), -ms
	}
	b = digits.AppendInt(b, ms/1000)
	if part := uint(ms % 1000); part != 0 {
		b = append(b, '.', byte('0'+part/100), byte('0'+part/10%10), byte('0'+part%10))
	}
	return append(b, `,"`...)
}
