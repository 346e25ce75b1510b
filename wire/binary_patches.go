package wire

import (
	"encoding/binary"
	"math"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
)

// Groups of the same targets have the same counts, and the same figures wherever they have no sample. So each travels as
// patches to the cells that they share. A patch has two bytes of its cell and these flags, and then its observed figure.
const (
	patchRounding = 1 << 14 // which follows in two bytes, and only between nodes
	patchBounds   = 1 << 15 // which follow. Otherwise they equal the figure
)

// AppendPatch appends one that gives one of up to 2¹⁴ cells other figures.
func AppendPatch(b []byte, cell int, f model.Figures) []byte {
	le, head := binary.LittleEndian, len(b)+1
	observed, lower, upper := math.Float64bits(f.Observed), math.Float64bits(f.Lower), math.Float64bits(f.Upper)
	b = le.AppendUint64(le.AppendUint16(b, uint16(cell)), observed)
	if f.Rounding != 0 {
		b[head] |= patchRounding >> 8
		b = le.AppendUint16(b, uint16(f.Rounding))
	}
	if lower != observed || upper != observed {
		b[head] |= patchBounds >> 8
		b = le.AppendUint64(le.AppendUint64(b, lower), upper)
	}
	return b
}

// ApplyPatches changes the columns of a series.
func ApplyPatches(s *Series, patches []byte) error {
	r := codec.Reader{B: patches}
	for len(r.B) > 0 && r.Err() == nil {
		head, observed := int(r.Byte())|int(r.Byte())<<8, math.Float64frombits(r.Uint64())
		i, lower, upper, rounding := head%patchRounding, observed, observed, model.Rounding(0)
		if head&patchRounding != 0 {
			rounding = model.Rounding(r.Byte()) | model.Rounding(r.Byte())<<8
		}
		if head&patchBounds != 0 {
			lower, upper = math.Float64frombits(r.Uint64()), math.Float64frombits(r.Uint64())
		}
		if i >= len(s.Observed) {
			return codec.ErrMalformed
		}
		s.Observed[i], s.Lower[i], s.Upper[i] = observed, lower, upper
		if len(s.Rounding) > 0 {
			s.Rounding[i] = rounding
		}
	}
	return r.Err()
}

// mostShared is more cells than any answer has. It keeps a damaged one from filling the memory.
const mostShared = 1 << 25

// allSeries reads them, given [AnswerNotes.Bases].
func (d *recordDecoder) allSeries(series []Series, bases []int, coverage bool) {
	patches, shared := make([][]byte, len(bases)), 0
	for i := range series {
		s := &series[i]
		switch {
		case i >= len(bases) || bases[i] == i:
			d.series(s, coverage)
		case bases[i] > i || shared > mostShared:
			d.Fail()
		default:
			base := &series[bases[i]]
			s.Labels, shared = d.labels(), shared+len(base.Stored)
			d.columns(s, len(base.Stored), coverage)
			s.copyColumns(base)
		}
		if i < len(bases) {
			patches[i] = d.Sized()
		}
	}
	for i, own := range patches {
		if i >= len(series) || ApplyPatches(&series[i], own) != nil {
			d.Fail()
		}
	}
}

func (s *Series) copyColumns(from *Series) {
	copy(s.Observed, from.Observed)
	copy(s.Lower, from.Lower)
	copy(s.Upper, from.Upper)
	copy(s.Stored, from.Stored)
	copy(s.Missing, from.Missing)
	copy(s.InTail, from.InTail)
	copy(s.Coverage, from.Coverage)
}
