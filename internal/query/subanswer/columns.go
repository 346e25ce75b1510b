package subanswer

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Finished cells travel as a byte of these flags, and then column by column as little-endian words:
// observed and stored, and unless they are exact also lower, upper, missing, in_tail and any coverage.
// A varint for the rounding of each cell may come before them all.
const (
	// formExact tells that nothing is missing, both bounds equal observed, and any coverage is 1.
	formExact = 1 << iota
	// formWide gives each count eight bytes instead of four.
	formWide
	formCoverage
	_ // set by nodes whose own sums are rounded
	formRounding
	// formLowerObserved leaves out the lower bounds, which equal observed, and formNoTails the column in_tail, which is 0.
	formLowerObserved
	formNoTails
)

// ColumnWriter turns cells into finished columns. It reuses its memory, and its zero value is ready.
type ColumnWriter struct {
	// Terse leaves out more columns that say nothing. Only a cluster with placement.DatedFeatures can read that.
	Terse  bool
	series wire.Series
}

// AppendCells appends the columns of an over question's cells, and perhaps their rounding.
func (w *ColumnWriter) AppendCells(b []byte, r model.Reduction, cells []model.Cell, rounding bool) []byte {
	if !rounding {
		return w.appendCells(b, cells, false, func(i int) model.Figures { return r.BareFigures(&cells[i]) })
	}
	return w.appendCells(b, cells, true, func(i int) model.Figures { return r.Figures(&cells[i]) })
}

func (w *ColumnWriter) appendCells(b []byte, cells []model.Cell, rounding bool, figures func(int) model.Figures) []byte {
	s := &w.series
	resizeColumns(s, len(cells), false, rounding)
	for i := range cells {
		c := &cells[i]
		setFigures(s, i, figures(i))
		s.Stored[i], s.Missing[i], s.InTail[i] = c.Stored, c.Missing, c.InTail
	}
	return appendColumns(b, s, w.Terse)
}

func setFigures(s *wire.Series, i int, f model.Figures) {
	if s.Observed[i], s.Lower[i], s.Upper[i] = f.Observed, f.Lower, f.Upper; len(s.Rounding) > 0 {
		s.Rounding[i] = f.Rounding
	}
}

// AppendLevels is AppendCells for a level question.
func (w *ColumnWriter) AppendLevels(b []byte, cells []model.LevelCell, rounding bool) []byte {
	s := &w.series
	n := len(cells)
	resizeColumns(s, n, true, rounding)
	observed, lower, upper, coverage := s.Observed[:n], s.Lower[:n], s.Upper[:n], s.Coverage[:n]
	for i := range cells {
		c := &cells[i]
		observed[i], lower[i], upper[i], coverage[i] = c.Observed, c.Lower, c.Upper, c.Coverage()
	}
	stored, missing, inTail := s.Stored[:n], s.Missing[:n], s.InTail[:n]
	for i := range cells {
		c := &cells[i]
		stored[i], missing[i], inTail[i] = c.Stored, c.Missing, c.InTail
	}
	for i := range s.Rounding {
		s.Rounding[i] = cells[i].Rounding
	}
	return appendColumns(b, s, w.Terse)
}

func resizeColumns(s *wire.Series, n int, coverage, rounding bool) {
	if s.Rounding = s.Rounding[:0]; rounding {
		s.Rounding = buffers.Sized(s.Rounding, n)
	}
	s.Observed, s.Lower, s.Upper = buffers.Sized(s.Observed, n), buffers.Sized(s.Lower, n), buffers.Sized(s.Upper, n)
	s.Stored, s.Missing, s.InTail = buffers.Sized(s.Stored, n), buffers.Sized(s.Missing, n), buffers.Sized(s.InTail, n)
	if s.Coverage = s.Coverage[:0]; coverage {
		s.Coverage = buffers.Sized(s.Coverage, n)
	}
}

func formOf(s *wire.Series, terse bool) (form byte) {
	var stored, absent, tails int64
	missing, inTail := s.Missing[:len(s.Stored)], s.InTail[:len(s.Stored)]
	for i, n := range s.Stored {
		stored, absent, tails = stored|n, absent|missing[i], tails|inTail[i]
	}
	isObserved := func(bounds []float64) bool {
		return bytes.Equal(codec.FloatBytes(bounds), codec.FloatBytes(s.Observed))
	}
	lowerObserved := isObserved(s.Lower)
	if absent|tails == 0 && lowerObserved && isObserved(s.Upper) && !slices.ContainsFunc(s.Coverage, func(share float64) bool { return share != 1 }) {
		form |= formExact
	}
	if terse && lowerObserved {
		form |= formLowerObserved
	}
	if terse && tails == 0 {
		form |= formNoTails
	}
	if uint64(stored|absent|tails) > math.MaxUint32 {
		form |= formWide
	}
	if len(s.Coverage) > 0 {
		form |= formCoverage
	}
	if len(s.Rounding) > 0 {
		form |= formRounding
	}
	return form
}

// AppendColumns appends the columns of a series.
func AppendColumns(b []byte, s *wire.Series) []byte { return appendColumns(b, s, false) }

func appendColumns(b []byte, s *wire.Series, terse bool) []byte {
	form := formOf(s, terse)
	b = append(b, form)
	for _, rounding := range s.Rounding {
		b = binary.AppendUvarint(b, uint64(rounding))
	}
	b = appendCounts(codec.AppendFloats(b, s.Observed), form, s.Stored)
	if form&formExact != 0 {
		return b
	}
	if form&formLowerObserved == 0 {
		b = codec.AppendFloats(b, s.Lower)
	}
	b = appendCounts(codec.AppendFloats(b, s.Upper), form, s.Missing)
	if form&formNoTails == 0 {
		b = appendCounts(b, form, s.InTail)
	}
	return codec.AppendFloats(b, s.Coverage)
}

func appendCounts(b []byte, form byte, column []int64) []byte {
	le := binary.LittleEndian
	if form&formWide != 0 {
		for _, n := range column {
			b = le.AppendUint64(b, uint64(n))
		}
		return b
	}
	b = slices.Grow(b, 4*len(column))
	for ; len(column) >= 4; column = column[4:] {
		four := (*[16]byte)(b[len(b) : len(b)+16])
		le.PutUint64(four[:], uint64(column[0]|column[1]<<32))
		le.PutUint64(four[8:], uint64(column[2]|column[3]<<32))
		b = b[:len(b)+16]
	}
	for _, n := range column {
		b = le.AppendUint32(b, uint32(n))
	}
	return b
}

// ReadColumns sets the columns of s to n finished cells. It fills the memory that they have, if that is enough.
func ReadColumns(s *wire.Series, n int, data []byte) error {
	r := codec.Reader{B: data}
	form := r.Byte()
	resizeColumns(s, n, form&formCoverage != 0, form&formRounding != 0)
	for i := range s.Rounding {
		s.Rounding[i] = model.Rounding(r.Uvarint())
	}
	r.Floats(s.Observed)
	readCounts(&r, form, s.Stored)
	if form&formExact != 0 {
		copy(s.Lower, s.Observed)
		copy(s.Upper, s.Observed)
		clear(s.Missing)
		clear(s.InTail)
		for i := range s.Coverage {
			s.Coverage[i] = 1
		}
	} else {
		if form&formLowerObserved == 0 {
			r.Floats(s.Lower)
		} else {
			copy(s.Lower, s.Observed)
		}
		r.Floats(s.Upper)
		readCounts(&r, form, s.Missing)
		if form&formNoTails == 0 {
			readCounts(&r, form, s.InTail)
		} else {
			clear(s.InTail)
		}
		r.Floats(s.Coverage)
	}
	if len(r.B) > 0 {
		r.Fail()
	}
	return r.Err()
}

func readCounts(r *codec.Reader, form byte, column []int64) {
	if form&formWide != 0 {
		for i := range column {
			column[i] = int64(r.Uint64())
		}
		return
	}
	b, le := r.Bytes(4*len(column)), binary.LittleEndian
	for ; len(b) >= 16 && len(column) >= 4; b, column = b[16:], column[4:] {
		column[0], column[1], column[2], column[3] = int64(le.Uint32(b)), int64(le.Uint32(b[4:])), int64(le.Uint32(b[8:])), int64(le.Uint32(b[12:]))
	}
	for i := range len(b) / 4 {
		column[i] = int64(le.Uint32(b[4*i:]))
	}
}

// Read is [ReadColumns] for a finished group of n cells.
func (g *Group) Read(s *wire.Series, n int) error {
	return cmp.Or(ReadColumns(s, n, g.Data), wire.ApplyPatches(s, g.Patches))
}
