package query

import (
	"bufio"
	"io"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/query/part"
	"github.com/lacuna-archive/lacuna/internal/query/render"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
)

// Result is an encoded answer, still in the pieces that the replicas wrote.
type Result struct {
	layout  render.Layout
	head    []byte
	series  [][]byte
	reports []*part.Report
	holes   bool
	claim   *sched.Claim
}

// sink takes the pieces of a result. It keeps its first error to itself.
type sink interface {
	io.Writer
	io.StringWriter
}

func (r *Result) pour(w sink) {
	_, _ = w.Write(r.head)
	for i, s := range r.series {
		if i > 0 {
			_, _ = w.WriteString(r.layout.Between)
		}
		_, _ = w.Write(s)
	}
	_, _ = w.WriteString(r.layout.BeforeReports)
	for i, report := range r.reports {
		if i > 0 {
			_, _ = w.WriteString(r.layout.Between)
		}
		_, _ = w.Write(report.Counts)
		if r.holes {
			_, _ = w.Write(report.Holes)
		}
		_, _ = w.WriteString(r.layout.EndReport)
	}
	_, _ = w.WriteString(r.layout.End)
}

// counter is a sink that only counts.
type counter int64

func (c *counter) Write(b []byte) (int, error)       { *c += counter(len(b)); return len(b), nil }
func (c *counter) WriteString(s string) (int, error) { *c += counter(len(s)); return len(s), nil }

// Len returns the number of bytes that WriteTo writes.
func (r *Result) Len() int64 {
	var n counter
	r.pour(&n)
	return int64(n)
}

var writers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 256<<10) }}

// WriteTo writes the answer.
func (r *Result) WriteTo(w io.Writer) (int64, error) {
	counted := &countingWriter{w: w}
	buffered := writers.Get().(*bufio.Writer)
	buffered.Reset(counted)
	r.pour(buffered)
	err := buffered.Flush()
	buffered.Reset(nil)
	writers.Put(buffered)
	return counted.n, err
}

type countingWriter struct {
	w io.Writer
	n int64
}

func (c *countingWriter) Write(b []byte) (int, error) {
	n, err := c.w.Write(b)
	c.n += int64(n)
	return n, err
}

// Close gives the answer's memory back to other queries.
func (r *Result) Close() { r.claim.Release() }
