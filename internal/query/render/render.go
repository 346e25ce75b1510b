// Package render writes answers, in JSON or in the binary encoding. Each series and each report is a
// self-contained piece, so replicas can write them and the node that was asked has only to put them
// in order. Reports always travel in the binary encoding, which is up to ten times shorter.
package render

import (
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Format is an encoding of answers.
type Format uint8

// The formats.
const (
	JSON Format = iota
	Binary
)

// Shape is what the series of an answer have in common.
type Shape struct {
	Format  Format
	By      []string
	Across  model.Across
	Buckets int
	// Coverage tells that they have that column, as those of a level question do.
	Coverage bool
}

// Columns returns how many times a series goes through its buckets.
func (s *Shape) Columns() int {
	switch {
	case s.Format != JSON:
		return 1
	case s.Coverage:
		return len(jsonColumns)
	}
	return len(jsonColumns) - 1
}

// SeriesWriter turns rows of cells into series. It reuses its memory, and its zero value is ready.
type SeriesWriter struct {
	series wire.Series
	ends   []int // of the observed figures
	// Ends has the end of each column in what was appended last.
	Ends [len(jsonColumns)]int
}

// AppendCells appends the series of the group to which a machine belongs, or its cells from some bucket
// on. Such stretches make a series when they are put together column by column.
func (w *SeriesWriter) AppendCells(b []byte, shape *Shape, member *inventory.Machine, first int, cells []model.Cell) []byte {
	s := w.resize(shape, len(cells))
	for i := range cells {
		c := &cells[i]
		s.Observed[i], s.Lower[i], s.Upper[i] = shape.Across.Figures(c)
		s.Stored[i], s.Missing[i], s.InTail[i] = c.Stored, c.Missing, c.InTail
	}
	return w.appendSeries(b, shape, member, first)
}

// AppendLevels is AppendCells for the finished cells of a level question.
func (w *SeriesWriter) AppendLevels(b []byte, shape *Shape, member *inventory.Machine, first int, cells []model.LevelCell) []byte {
	s := w.resize(shape, len(cells))
	for i := range cells {
		c := &cells[i]
		s.Observed[i], s.Lower[i], s.Upper[i] = c.Observed, c.Lower, c.Upper
		if s.Stored[i], s.Missing[i], s.InTail[i] = c.Stored, c.Missing, c.InTail; shape.Coverage {
			s.Coverage[i] = c.Coverage()
		}
	}
	return w.appendSeries(b, shape, member, first)
}

func (w *SeriesWriter) resize(shape *Shape, n int) *wire.Series {
	s := &w.series
	s.Observed, s.Lower, s.Upper = resize(s.Observed, n), resize(s.Lower, n), resize(s.Upper, n)
	s.Stored, s.Missing, s.InTail = resize(s.Stored, n), resize(s.Missing, n), resize(s.InTail, n)
	if s.Coverage = s.Coverage[:0]; shape.Coverage {
		s.Coverage = resize(s.Coverage, n)
	}
	return s
}

func (w *SeriesWriter) appendSeries(b []byte, shape *Shape, member *inventory.Machine, first int) []byte {
	if shape.Format == JSON {
		return w.appendJSON(b, shape, member, first)
	}
	if first == 0 {
		b = wire.AppendSeriesHead(b, shape.By, member.Label, shape.Buckets)
	}
	b = wire.AppendCells(b, &w.series)
	w.Ends[0] = len(b)
	return b
}

// Labels returns the labels of the group to which a machine belongs.
func Labels(by []string, member *inventory.Machine) map[string]string {
	labels := make(map[string]string, len(by))
	for _, name := range by {
		labels[name] = member.Label(name)
	}
	return labels
}

func resize[S ~[]T, T any](s S, n int) S {
	if cap(s) < n {
		return make(S, n)
	}
	return s[:n]
}

// Counts joins the number of stored readings with what holes may hide.
func Counts(stored int64, c model.Counts) wire.Counts {
	return wire.Counts{Stored: stored, Missing: c.Missing(), AtLeast: c.AtLeast, InGaps: c.InGaps, InTail: c.InTail}
}

// ListHoles replaces the gaps and tails of a report.
func ListHoles(r *wire.Report, holes []model.Hole) {
	r.Gaps, r.Tails = r.Gaps[:0], r.Tails[:0]
	for _, h := range holes {
		switch {
		case !h.IsTail():
			r.Gaps = append(r.Gaps, wire.Gap{Epoch: h.Epoch, First: h.Before + 1, Last: h.Before + h.Count, From: h.From, To: h.To})
		case h.To == model.Forever:
			r.Tails = append(r.Tails, wire.Tail{Epoch: h.Epoch, Seq: h.Before, From: h.From})
		default:
			r.Tails = append(r.Tails, wire.Tail{Epoch: h.Epoch, Seq: h.Before, From: h.From, To: h.To})
		}
	}
}
