package subanswer

import (
	"encoding/binary"
	"math"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Groups of the same targets have the same counts, and the same figures wherever they have no sample. So each travels as
// patches to the columns that they share. A patch has two bytes each of its cell and its rounding, and its three figures.
const patchBytes = 28

// AppendPatch appends one that gives a cell other figures.
func AppendPatch(b []byte, cell int, f model.Figures) []byte {
	le := binary.LittleEndian
	b = le.AppendUint64(le.AppendUint32(b, uint32(cell)|uint32(f.Rounding)<<16), math.Float64bits(f.Observed))
	return le.AppendUint64(le.AppendUint64(b, math.Float64bits(f.Lower)), math.Float64bits(f.Upper))
}

// Read is [ReadColumns] for a finished group of n cells.
func (g *Group) Read(s *wire.Series, n int) error {
	le := binary.LittleEndian
	err := ReadColumns(s, n, g.Data)
	for b := g.Patches; len(b) > 0 && err == nil; b = b[patchBytes:] {
		if len(b) < patchBytes || int(le.Uint16(b)) >= n {
			return codec.ErrMalformed
		}
		figure := func(at int) float64 { return math.Float64frombits(le.Uint64(b[at:])) }
		setFigures(s, int(le.Uint16(b)), model.Figures{Observed: figure(4), Lower: figure(12), Upper: figure(20), Rounding: model.Rounding(le.Uint16(b[2:]))})
	}
	return err
}
