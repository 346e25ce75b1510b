// Package dayfile writes and reads parts of format 3, which docs/format-3.md describes. It knows bytes alone.
// Its errors wrap [codec.ErrChecksum], [codec.ErrMalformed], or that of the reader or writer.
package dayfile

import (
	"encoding/binary"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// Magic is how a part of this format begins.
const Magic = "LCNPART\x03"

const (
	// MaxLanes is the most sources in a group.
	MaxLanes = 256
	// PageLanes is the lanes in each page of a group but the last.
	PageLanes = 64
	// TileRows is the most rows in a tile.
	TileRows = 60
	// Overread is the capacity that all bytes from a [Group] have past their end.
	Overread = 128
)

var le = binary.LittleEndian

// Declared is what the catalog says of a source.
type Declared struct {
	Cohort uint64
	Hold   int64
	Limits model.Limits
	Known  bool // if not, the group is not settled
}

// Hour is what a group's chains have in an hour. An area is value × slots.
type Hour struct {
	Readings int64
	Area     exact.Sum
}

// Settled is what rests on declarations in an hour or a day. The arrays are for observed, lower and upper.
type Settled struct {
	// Added is the areas between chains, without infinite limits. Least and Greatest are of the whole level.
	Added, Least, Greatest [3]exact.Sum
	// These count slots of single lanes.
	NoLower, NoUpper, InHoles, InFullGaps int64
}
