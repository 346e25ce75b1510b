package points

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
	"github.com/lacuna-archive/lacuna/wire"
)

// Row is a series or a group of an answer. A replica's reply is a key and some data for each, in any order.
type Row struct {
	key []byte
	// parts has the data. Only tallies come in several.
	parts [][]byte
}

// appendKey appends the labels that are in a set, and those that are open.
func appendKey(b []byte, all []catalog.Label, kept, open Names) []byte {
	for _, l := range all {
		if l.Value != "" && kept.Has(l.Name) {
			b = appendLabel(b, l)
		}
	}
	return appendOpen(b, open)
}

// AppendKey appends the key of a row that has some labels, and some that are open.
func AppendKey(b []byte, set labels.Labels, open Names) []byte {
	set.Range(func(l labels.Label) { b = appendText(appendText(b, l.Name), l.Value) })
	return appendOpen(b, open)
}

// AppendRow appends a row to a reply.
func AppendRow(reply, key, data []byte) []byte {
	return codec.AppendSized(codec.AppendSized(reply, key), data)
}

// Data returns what each replica, or each of its tasks, has sent for the row.
func (r Row) Data() [][]byte { return r.parts }

func appendOpen(b []byte, open Names) []byte {
	if open.IsEmpty() {
		return b
	}
	b = append(b, 0, 0)
	if open.AllBut {
		b[len(b)-1] = 1
	}
	for _, name := range open.Listed {
		b = appendText(b, name)
	}
	return b
}

func appendText(b []byte, text string) []byte {
	return append(binary.AppendUvarint(b, uint64(len(text))), text...)
}

// Labels returns those of the row. An unseen row has some that are open, and may have any values for those.
func (r Row) Labels(b *labels.ScratchBuilder) (_ labels.Labels, open Names) {
	b.Reset()
	in := codec.Reader{B: r.key}
	for name := in.Sized(); len(name) > 0; name = in.Sized() {
		b.Add(borrowed(name), borrowed(in.Sized()))
	}
	open.AllBut = in.Byte() != 0
	for len(in.B) > 0 && in.Err() == nil {
		open.Listed = append(open.Listed, string(in.Sized()))
	}
	return b.Labels(), open
}

// borrowed returns some bytes as text, for a builder that copies it.
func borrowed(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// With returns the row with other data.
func (r Row) With(data []byte) Row { return Row{r.key, [][]byte{data}} }

// Key returns bytes that are the same for the rows with the same labels.
func (r Row) Key() []byte { return r.key }

// KeyBytes is about the size of its labels.
func (r Row) KeyBytes() int64 { return int64(len(r.key)) }

// Points reads one for each bucket. An unseen row needs most too, for the number of series that each stands for.
func (r Row) Points(points []bounds.Point, most []float64) error {
	in := codec.Reader{B: r.parts[0]}
	if most == nil {
		bounds.ReadPoints(&in, points)
		return in.Err()
	}
	for i := range points {
		points[i] = bounds.ReadPoint(&in)
		if points[i].Presence != bounds.Absent {
			most[i] = bounds.ReadFloat(&in)
		}
	}
	return in.Err()
}

// Column is Points for a column.
func (r Row) Column(into *bounds.Column, most []float64) error {
	in := codec.Reader{B: r.parts[0]}
	if most == nil {
		into.Read(&in)
		return in.Err()
	}
	into.SetAbsent()
	for i := range into.Len() {
		if len(in.B) > 0 && in.B[0] == byte(bounds.Absent) {
			in.B = in.B[1:]
			continue
		}
		into.Put(i, new(bounds.ReadPoint(&in)))
		most[i] = bounds.ReadFloat(&in)
	}
	return in.Err()
}

// AddTo adds the row's tally for each bucket to others.
func (r Row) AddTo(tallies *bounds.Tallies) (err error) {
	for _, part := range r.parts {
		in := codec.Reader{B: part}
		tallies.Receive(&in)
		err = cmp.Or(err, in.Err())
	}
	return err
}

// SampleCount returns at least the length of [Row.Samples].
func (r Row) SampleCount() int { return len(r.parts[0]) / 16 }

// Samples returns those that a question for them has found, and the most that can be missing or are unknown.
func (r Row) Samples() (samples []promql.FPoint, missing int64, _ error) {
	in := codec.Reader{B: r.parts[0]}
	missing, samples = int64(in.Uvarint()), make([]promql.FPoint, 0, r.SampleCount())
	for len(in.B) > 0 && in.Err() == nil {
		samples = append(samples, promql.FPoint{T: int64(in.Uint64()), F: bounds.ReadFloat(&in)})
	}
	return samples, missing, in.Err()
}

// RowBytes is the memory for a row beside its reply, while they are sorted.
const RowBytes = 128

// Rows returns those of some replies, in an order that does not depend on who sent which. It shares their bytes.
func (q *Question) Rows(replies [][]byte, grow func(bytes int64) error) (rows []Row, _ error) {
	const atOnce = 256
	for _, reply := range replies {
		for in := (codec.Reader{B: reply}); len(in.B) > 0; {
			rows = append(rows, Row{in.Sized(), [][]byte{in.Sized()}})
			err := in.Err()
			if err == nil && len(rows)%atOnce == 0 {
				err = grow(atOnce * RowBytes)
			}
			if err != nil {
				return nil, err
			}
		}
	}
	slices.SortFunc(rows, func(a, b Row) int {
		if order := bytes.Compare(a.key, b.key); order != 0 {
			return order
		}
		return bytes.Compare(a.parts[0], b.parts[0])
	})
	if q.Tally || q.Lists() {
		rows = joined(rows)
	}
	if q.Cuts && int64(len(rows)) > q.MaxRows {
		slices.SortFunc(rows, func(a, b Row) int { return compareKeys(a.key, b.key) })
		rows = rows[:q.MaxRows]
	}
	return rows, q.checkRows(int64(len(rows)))
}

// joined makes one of the neighbours that have the same key.
func joined(rows []Row) []Row {
	all := rows[:0]
	for _, r := range rows {
		if n := len(all) - 1; n >= 0 && bytes.Equal(all[n].key, r.key) {
			all[n].parts = append(all[n].parts, r.parts...)
		} else {
			all = append(all, r)
		}
	}
	return all
}

func (q *Question) checkRows(n int64) error {
	switch {
	case n <= q.MaxRows:
		return nil
	case q.Buckets == 1:
		return wire.TooLargef("the selector of %.200s gives over %d series: match fewer, or shorten the range", q.Metrics, q.MaxRows)
	}
	return wire.TooLargef("the selector of %.200s gives over %d series of %d steps: "+
		"aggregate, match fewer series, or lengthen the step", q.Metrics, q.MaxRows, q.Buckets)
}
