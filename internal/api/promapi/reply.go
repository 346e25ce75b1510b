package promapi

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/lacuna-archive/lacuna/internal/query/expr"
	"github.com/lacuna-archive/lacuna/wire"
)

// What a reply holds until it is sent: for a series with its labels, and for the text
// that is being written.
const (
	seriesBytes = 256
	textBytes   = 32 << 10
)

// reply is a successful response.
type reply struct {
	// data writes itself as JSON, and stops early once the writer has failed.
	data interface{ encode(w *bufio.Writer) }
	expr.Notes
}

// truncate cuts results to the asker's limit, if there is one, and warns as Prometheus does.
func truncate[T any](results []T, limit int, r *reply) []T {
	if limit == 0 || len(results) <= limit {
		return results
	}
	r.Warn("results truncated due to limit")
	return results[:limit]
}

// write streams the reply. A write fails only when the asker has gone, so nobody is left to tell.
func (r *reply) write(w http.ResponseWriter) {
	w.Header().Set("Content-Type", "application/json")
	body := &watchedBody{to: w}
	out := textWriters.Get().(*bufio.Writer)
	out.Reset(body)
	_, _ = out.WriteString(`{"status":"success","data":`)
	r.data.encode(out)
	if len(r.Warnings) > 0 {
		_, _ = out.WriteString(`,"warnings":`)
		plain{r.Warnings}.encode(out)
	}
	if len(r.Infos) > 0 {
		_, _ = out.WriteString(`,"infos":`)
		plain{r.Infos}.encode(out)
	}
	_ = out.WriteByte('}')
	if !body.isBegun { // a reply in chunks takes a further write for its end
		w.Header().Set("Content-Length", strconv.Itoa(out.Buffered()))
	}
	_ = out.Flush()
	out.Reset(nil)
	textWriters.Put(out)
}

var textWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, textBytes) }}

// watchedBody tells whether a reply has begun to leave.
type watchedBody struct {
	to      io.Writer
	isBegun bool
}

func (b *watchedBody) Write(text []byte) (int, error) {
	b.isBegun = true
	return b.to.Write(text)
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

// ErrorBody returns the JSON document that Prometheus's clients expect for an error. One for which
// Prometheus has no type, such as a refused token, goes by its own code.
func ErrorBody(e *wire.Error) map[string]string {
	return map[string]string{"status": "error", "errorType": cmp.Or(errorTypes[e.Status], e.Code), "error": e.Message}
}

func writeError(w http.ResponseWriter, err error) {
	e, ok := errors.AsType[*wire.Error](err)
	if !ok {
		e = wire.Errorf(http.StatusInternalServerError, wire.CodeInternal, "%v", err)
	}
	body := ErrorBody(e)
	if errors.Is(err, context.DeadlineExceeded) {
		e = wire.Unavailablef("the query ran out of time: narrow it, or raise timeout")
		body["errorType"], body["error"] = "timeout", e.Message
	}
	if e.Temporary() {
		w.Header().Set("Retry-After", strconv.Itoa(max(1, int(e.RetryAfter/time.Second))))
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(e.Status)
	_ = json.NewEncoder(w).Encode(body)
}

// plain is data of modest size, which the standard library encodes.
type plain struct{ value any }

func (p plain) encode(w *bufio.Writer) { _ = json.NewEncoder(w).Encode(p.value) }
