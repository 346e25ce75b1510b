// Package dayfile writes and reads parts of format 3, which docs/internals/format-3.md describes. It knows bytes alone.
// Its errors wrap [codec.ErrChecksum], [codec.ErrMalformed], or that of the reader or writer.
package dayfile

import (
	"encoding/binary"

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

// Hour is what a group's chains have in an hour. An area is value × slots.
type Hour struct {
	Readings int64
	Area     exact.Sum
}
