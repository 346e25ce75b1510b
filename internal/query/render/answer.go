package render

import (
	"bufio"
	"bytes"
	"io"
	"sync"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/internal/query/subanswer"
	"github.com/lacuna-archive/lacuna/wire"
)

// The reports of an answer are written in pieces of about so many bytes. In JSON a report is up to
// jsonGrowth times as long as in the binary encoding.
const (
	pieceBytes = 256 << 10
	jsonGrowth = 10
)

// Answer is an answer, still in the pieces that the replicas wrote.
type Answer struct {
	format  Format
	head    []byte
	series  [][]byte
	reports []*subanswer.Report
	holes   bool
	// Piece i has the reports from cuts[i] to cuts[i+1]-1.
	cuts []int
	// text is what follows the series in JSON, if that is short enough to make beforehand.
	text            []byte
	length, largest int64
	damage          atomic.Pointer[error]
}

// NewAnswer puts together a head, so many series as a [SeriesWriter] wrote them, and binary
// reports, all in order.
func NewAnswer(f Format, head *wire.Answer, count int, series [][]byte, reports []*subanswer.Report) *Answer {
	a := &Answer{format: f, series: series, reports: reports, holes: head.HolesListed, cuts: []int{0}}
	growth := 1
	if f == Binary {
		a.head = wire.AppendAnswerHead(nil, head, count, len(reports))
	} else {
		a.head, growth = appendHead(nil, head), jsonGrowth
		if count > 0 {
			series[0] = bytes.TrimPrefix(series[0], []byte{','})
		}
	}
	size := 0
	for i, r := range reports {
		if size += len(r.Bytes(a.holes)) * growth; size >= pieceBytes || i == len(reports)-1 {
			a.cuts, a.length, a.largest, size = append(a.cuts, i+1), a.length+int64(size), max(a.largest, int64(size)), 0
		}
	}
	if f == JSON {
		if len(a.cuts) > 2 {
			a.length = -1
			return a
		}
		if len(reports) > 0 {
			a.text, a.cuts = a.appendPiece(make([]byte, 0, a.length/2), 0), a.cuts[:1]
		}
		a.length = int64(len(beforeReports) + len(a.text) + len(afterReports))
	}
	a.length += int64(len(a.head))
	for _, s := range series {
		a.length += int64(len(s))
	}
	return a
}

const beforeReports, afterReports = `],"sources":[`, "]}\n"

// Len returns the number of bytes that WriteTo writes, or -1 if only writing them can tell.
func (a *Answer) Len() int64 { return a.length }

// Memory estimates what WriteTo holds, beyond the pieces that the replicas wrote.
func (a *Answer) Memory() int64 { return a.largest * int64(min(len(a.cuts)-1, PiecesAhead)) }

func (a *Answer) appendPiece(b []byte, piece int) []byte {
	reports := a.reports[a.cuts[piece]:a.cuts[piece+1]]
	if a.format == Binary {
		for _, r := range reports {
			b = append(b, r.Bytes(a.holes)...)
		}
		return b
	}
	var d wire.ReportDecoder
	for i, r := range reports {
		if i > 0 || piece > 0 {
			b = append(b, ',')
		}
		report, err := d.Decode(r.Bytes(a.holes))
		if err != nil {
			a.damage.Store(new(err))
			break
		}
		if b = appendReport(b, report); a.holes {
			b = appendHoles(b, report)
		}
		b = append(b, '}')
	}
	return b
}

var writers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, pieceBytes/2) }}

// WriteTo writes the answer. After an error, what it has written is no valid document.
func (a *Answer) WriteTo(to io.Writer) (int64, error) {
	counted, w := &countingWriter{w: to}, writers.Get().(*bufio.Writer)
	w.Reset(counted)
	defer writers.Put(w)
	defer w.Reset(nil)
	// The writer keeps its first error until it is flushed.
	_, _ = w.Write(a.head)
	for _, s := range a.series {
		_, _ = w.Write(s)
	}
	if a.format == JSON {
		_, _ = w.WriteString(beforeReports)
		_, _ = w.Write(a.text)
	}
	for piece := range InOrder(len(a.cuts)-1, a.appendPiece) {
		if _, err := w.Write(piece); err != nil {
			return counted.n, err
		}
	}
	if damage := a.damage.Load(); damage != nil {
		return counted.n, *damage
	}
	if a.format == JSON {
		_, _ = w.WriteString(afterReports)
	}
	err := w.Flush()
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
