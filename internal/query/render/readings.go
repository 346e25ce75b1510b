package render

import (
	"bytes"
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
	// Warnings are written only in JSON.
	Warnings []string

	buf  []byte
	open wire.Report // names the source whose list of runs is open
}

// Source writes a source, or more runs of the source that was written last.
func (w *ReadingsWriter) Source(s *wire.SourceReadings) error {
	if w.buf == nil {
		w.buf = buffers.Get(2 * flushAt)
	}
	if w.Format == Binary {
		w.buf = wire.AppendSourceReadings(w.buf, s)
	} else if err := w.appendJSON(s); err != nil {
		return err
	}
	return w.flush()
}

func (w *ReadingsWriter) flush() error {
	if len(w.buf) < flushAt {
		return nil
	}
	// The last byte stays, since it may be a comma that must yet become a bracket.
	last := len(w.buf) - 1
	_, err := w.W.Write(w.buf[:last])
	w.buf = append(w.buf[:0], w.buf[last])
	return err
}

func (w *ReadingsWriter) appendJSON(s *wire.SourceReadings) error {
	b := w.buf
	if !s.SameSource(&w.open) {
		if w.open.Machine == "" {
			b = append(b, `{"sources":[`...)
		} else {
			b = append(closeList(b), "},"...)
		}
		b = append(new(gapSpeller).appendHoles(appendReport(b, &s.Report), &s.Report), `,"runs":[`...)
		w.open = s.Report
	}
	for i := range s.Runs {
		run := &s.Runs[i]
		b = appendInt(b, `{"epoch":`, run.Epoch)
		b = appendInt(b, `,"seq":`, run.Seq)
		b = closeList(digits.AppendInts(append(b, `,"times":[`...), run.Times))
		if run.Scrapes == nil {
			b = digits.AppendFigures(append(b, `,"values":[`...), run.Values)
		} else {
			w.buf = append(b, `,"scrapes":[`...)
			if err := w.writeScrapes(run.Scrapes); err != nil {
				return err
			}
			b = w.buf
		}
		b = append(closeList(b), "},"...)
	}
	w.buf = b
	return nil
}

// writeScrapes spells a list's labels once, however many scrapes have it.
func (w *ReadingsWriter) writeScrapes(scrapes wire.Scrapes) error {
	var openings [][]byte
	for i, s := range scrapes {
		if i == 0 || s.List.Hash() != scrapes[i-1].List.Hash() {
			series, err := s.List.Series()
			if err != nil {
				return err
			}
			openings = openings[:0]
			for _, one := range series {
				b := append(appendString([]byte(`{"metric":`), one.Metric()), `,"labels":{`...)
				for name, value := range one.Labels() {
					b = append(appendString(append(appendString(b, name), ':'), value), ',')
				}
				openings = append(openings, append(bytes.TrimSuffix(b, []byte(",")), `},"value":`...))
			}
		}
		b := append(w.buf, '[')
		for j, v := range s.Values {
			b = append(wire.AppendFloat(append(b, openings[j]...), v), "},"...)
		}
		w.buf = append(closeList(b), ',')
		if err := w.flush(); err != nil {
			return err
		}
	}
	return nil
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
		if r.Corrections != nil {
			b = appendMarshaled(append(b, `,"corrections":`...), r.Corrections)
		}
		if w.Warnings != nil {
			b = appendMarshaled(append(b, `,"warnings":`...), w.Warnings)
		}
		b = append(appendCounts(b, &r.Counts), "}\n"...)
	}
	_, err := w.W.Write(b)
	buffers.Put(b)
	w.buf = nil
	return err
}
