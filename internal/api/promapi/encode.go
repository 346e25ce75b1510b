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
	points  []promql.FPoint
}

func (s *series) reset(l labels.Labels, v expr.Variant) { *s = series{l, v, s.points[:0]} }

func (s *series) add(t int64, v float64) { s.points = append(s.points, promql.FPoint{T: t, F: v}) }

// result is the data of a query. No series is empty, and in a scalar or a vector each has one point.
type result struct {
	kind   parser.ValueType
	pieces []iter.Seq[*series]
}

func (r *result) encode(w *bufio.Writer) {
	_, _ = fmt.Fprintf(w, `{"resultType":"%s","result":`, r.kind)
	if r.kind == parser.ValueTypeScalar {
		for s := range r.pieces[0] {
			_, _ = w.Write(appendPoint(nil, s.points[0].T, s.points[0].F))
		}
	} else {
		encodeArray(w, r.pieces, r.appendSeries)
	}
	_ = w.WriteByte('}')
}

func (r *result) appendSeries(b []byte, s *series) []byte {
	b = appendLabels(append(b, `{"metric":`...), s.labels, s.variant)
	if r.kind == parser.ValueTypeVector {
		return append(appendPoint(append(b, `,"value":`...), s.points[0].T, s.points[0].F), '}')
	}
	b = append(b, `,"values":[`...)
	for _, p := range s.points {
		b = append(appendPoint(b, p.T, p.F), ',')
	}
	return append(b[:len(b)-1], "]}"...)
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

// appendPoint writes [seconds,"value"] as Prometheus does.
func appendPoint(b []byte, ms int64, v float64) []byte {
	b = append(b, '[')
	if ms < 0 {
		b, ms = append(b, '-'), -ms
	}
	at := len(b)
	b = digits.Reserve(b, 2*digits.Room)
	b = b[:digits.PutInt(b, at, ms/1000)]
	if part := uint(ms % 1000); part != 0 {
		b = append(b, '.', byte('0'+part/100), byte('0'+part/10%10), byte('0'+part%10))
	}
	b = append(b, `,"`...)
	if math.IsInf(v, 0) || math.IsNaN(v) {
		b = strconv.AppendFloat(b, v, 'f', -1, 64)
	} else {
		b = b[:digits.PutFloat(b[:cap(b)], len(b), v)]
	}
	return append(b, `"]`...)
}
