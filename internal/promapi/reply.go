package promapi

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"math"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/client"
)

// reply is a successful response.
type reply struct {
	// data writes itself as JSON, and stops early once the writer has failed.
	data     interface{ encode(w *bufio.Writer) }
	warnings []string
}

func (r *reply) warn(format string, args ...any) {
	r.warnings = append(r.warnings, fmt.Sprintf(format, args...))
}

// truncate cuts results to the asker's limit, if there is one, and warns as Prometheus does.
func truncate[T any](results []T, limit int, r *reply) []T {
	if limit == 0 || len(results) <= limit {
		return results
	}
	r.warn("results truncated due to limit")
	return results[:limit]
}

// write streams the reply. A write fails only when the asker has gone, so nobody is left to tell.
func (r *reply) write(w http.ResponseWriter) {
	w.Header().Set("Content-Type", "application/json")
	out := bufio.NewWriterSize(w, 32<<10)
	_, _ = out.WriteString(`{"status":"success","data":`)
	r.data.encode(out)
	if len(r.warnings) > 0 {
		_, _ = out.WriteString(`,"warnings":`)
		plain{r.warnings}.encode(out)
	}
	_ = out.WriteByte('}')
	_ = out.Flush()
}

// errorTypes names errors as Prometheus does, by status.
var errorTypes = map[int]string{
	http.StatusBadRequest:            "bad_data",
	http.StatusRequestEntityTooLarge: "bad_data",
	http.StatusNotFound:              "not_found",
	http.StatusUnprocessableEntity:   "execution",
	http.StatusTooManyRequests:       "unavailable",
	http.StatusServiceUnavailable:    "unavailable",
}

func writeError(w http.ResponseWriter, err error) {
	e, ok := errors.AsType[*client.Error](err)
	if !ok {
		e = client.Errorf(http.StatusInternalServerError, client.CodeInternal, "%v", err)
	}
	kind := cmp.Or(errorTypes[e.Status], "internal")
	if errors.Is(err, context.DeadlineExceeded) {
		kind, e = "timeout", client.Errorf(http.StatusServiceUnavailable, client.CodeUnavailable, "the query ran out of time: narrow it, or raise timeout")
	}
	if e.Temporary() {
		w.Header().Set("Retry-After", strconv.Itoa(max(1, int(e.RetryAfter/time.Second))))
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(e.Status)
	_ = json.NewEncoder(w).Encode(map[string]string{"status": "error", "errorType": kind, "error": e.Message})
}

// plain is data of modest size, which the standard library encodes.
type plain struct{ value any }

func (p plain) encode(w *bufio.Writer) { _ = json.NewEncoder(w).Encode(p.value) }

// labelSets is the data of the series endpoint.
type labelSets []labels.Labels

func (sets labelSets) encode(w *bufio.Writer) {
	encodeArray(w, slices.Values(sets), func(b []byte, set labels.Labels) []byte { return appendLabels(b, set, plainPart) })
}

func encodeArray[T any](w *bufio.Writer, items iter.Seq[T], appendItem func([]byte, T) []byte) {
	_ = w.WriteByte('[')
	var b []byte
	for item := range items {
		b = appendItem(b, item)
		if _, err := w.Write(b); err != nil {
			return
		}
		b = append(b[:0], ',')
	}
	_ = w.WriteByte(']')
}

// series is one series of a result.
type series struct {
	labels labels.Labels
	part   part
	times  []int64
	values []float64
}

func (s *series) reset(l labels.Labels, p part) { *s = series{l, p, s.times[:0], s.values[:0]} }

func (s *series) add(t int64, v float64) { s.times, s.values = append(s.times, t), append(s.values, v) }

// result is the data of a query. No series is empty, and in a scalar or a vector each has one point.
type result struct {
	kind   parser.ValueType
	series iter.Seq[*series]
}

func (r *result) encode(w *bufio.Writer) {
	_, _ = fmt.Fprintf(w, `{"resultType":"%s","result":`, r.kind)
	if r.kind == parser.ValueTypeScalar {
		for s := range r.series {
			_, _ = w.Write(appendPoint(nil, s.times[0], s.values[0]))
		}
	} else {
		encodeArray(w, r.series, r.appendSeries)
	}
	_ = w.WriteByte('}')
}

func (r *result) appendSeries(b []byte, s *series) []byte {
	b = appendLabels(append(b, `{"metric":`...), s.labels, s.part)
	if r.kind == parser.ValueTypeVector {
		return append(appendPoint(append(b, `,"value":`...), s.times[0], s.values[0]), '}')
	}
	b = append(b, `,"values":[`...)
	for i, t := range s.times {
		b = append(appendPoint(b, t, s.values[i]), ',')
	}
	return append(b[:len(b)-1], "]}"...)
}

func appendLabels(b []byte, set labels.Labels, p part) []byte {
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
	if p != plainPart {
		add(labels.Label{Name: partLabel, Value: string(p)})
	}
	set.Range(add)
	return append(b, '}')
}

// appendPoint writes [seconds,"value"] as Prometheus does.
func appendPoint(b []byte, ms int64, v float64) []byte {
	b = append(b, '[')
	if ms%1000 == 0 {
		b = strconv.AppendInt(b, ms/1000, 10)
	} else {
		b = strconv.AppendFloat(b, float64(ms)/1000, 'f', 3, 64)
	}
	format := byte('f')
	if size := math.Abs(v); size != 0 && (size < 1e-6 || size >= 1e21) {
		format = 'e'
	}
	return append(strconv.AppendFloat(append(b, `,"`...), v, format, -1, 64), `"]`...)
}
