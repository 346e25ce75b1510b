// Package dayfile writes and reads parts of format 3, which docs/format-3.md describes. It knows bytes alone.
// Its errors wrap [codec.ErrChecksum], [codec.ErrMalformed], or that of the reader or writer.
package dayfile

import (
	"encoding/binary"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// Magic is how a part of this format begins.
const Magic = "LCNPART\x03"

const (
	// MaxLanes is the most sources in a group.
	MaxLanes = 256
	// PageLanes is the lanes in each page of a group but the last.
	PageLanes = vector.Lanes
	// TileRows is the most rows in a tile.
	TileRows = vector.TileRows

	dayHours = 24
	// leastWidth is that of the narrowest rows, so a lane with a beat has at most mostRows readings.
	leastWidth = 1000
	mostRows   = model.Day/leastWidth + 1
	// leastTotalled is the shortest period with totals.
	leastTotalled = 5000
	// mostDigits is more than the digits of a short decimal; see package exact.
	mostDigits = 1 << 51
)

var le = binary.LittleEndian

// Declared is what the catalog says of a source.
type Declared struct {
	Cohort uint64
	Hold   int64
	Limits model.Limits
	Known  bool // if not, the group is not settled
}

// Digest returns a lane's term of [Entry.Digest], which is the wrapping sum of those of all lanes.
func Digest(id model.SourceID, hold int64, limits model.Limits) uint64 {
	var b [32]byte
	for i, word := range [...]uint64{uint64(id), uint64(hold), math.Float64bits(limits.Min), math.Float64bits(limits.Max)} {
		le.PutUint64(b[8*i:], word)
	}
	return xxh3.Hash(b[:])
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
