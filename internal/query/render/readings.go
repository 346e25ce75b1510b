package render

import (
	"io"
	"strconv"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/digits"
	"github.com/lacuna-archive/lacuna/wire"
)

// flushAt is how many bytes a ReadingsWriter gathers before it writes.
const flushAt = 128 << 10

// ReadingsWriter streams the reply to a request for readings. The totals come last, so a stream
// that breaks off is never a valid document.
type ReadingsWriter struct {
	W      io.Writer
	Format Format

	buf     []byte
	machine string // of the source whose list of runs is open
	term    int
}

// Source writes a source, or more runs of the source that was written last.
func (w *ReadingsWriter) Source(s *wire.SourceReadings) error {
	if w.buf == nil {
		w.buf = buffers.Get(2 * flushAt)
	}
	if w.Format == Binary {
		w.buf = wire.AppendSourceReadings(w.buf, s)
	} else {
		w.appendJSON(s)
	}
	if len(w.buf) < flushAt {
		return nil
	}
	// The last byte stays, since it may be a comma that must yet become a bracket.
	last := len(w.buf) - 1
	_, err := w.W.Write(w.buf[:last])
	w.buf = append(w.buf[:0], w.buf[last])
	return err
}

func (w *ReadingsWriter) appendJSON(s *wire.SourceReadings) {
	b := w.buf
	if s.Machine != w.machine || s.Term != w.term {
		if w.machine == "" {
			b = append(b, `{"sources":[`...)
		} else {
			b = append(closeList(b), "},"...)
		}
		b = append(appendHoles(appendReport(b, &s.Report), &s.Report), `,"runs":[`...)
		w.machine, w.term = s.Machine, s.Term
	}
	for i := range s.Runs {
		run := &s.Runs[i]
		b = appendInt(b, `{"epoch":`, run.Epoch)
		b = appendInt(b, `,"seq":`, run.Seq)
		b = closeList(digits.AppendInts(append(b, `,"times":[`...), run.Times))
		b = closeList(digits.AppendFigures(append(b, `,"values":[`...), run.Values))
		b = append(b, "},"...)
	}
	w.buf = b
}

// End writes the totals, after at least one source.
func (w *ReadingsWriter) End(r *wire.Readings) error {
	b := w.buf
	if w.Format == Binary {
		b = wire.AppendReadingsEnd(b, r)
	} else {
		b = appendString(append(closeList(b), `}],"metric":`...), r.Metric)
		b = appendInt(b, `,"from":`, r.From)
		b = appendInt(b, `,"to":`, r.To)
		b = appendInt(b, `,"inventory":`, int64(r.Inventory))
		b = strconv.AppendBool(append(b, `,"complete":`...), r.Complete)
		if r.Sites != nil {
			b = appendMarshaled(append(b, `,"sites":`...), r.Sites)
		}
		b = append(appendCounts(b, &r.Counts), "}\n"...)
	}
	_, err := w.W.Write(b)
	buffers.Put(b)
	w.buf = nil
	return err
}
