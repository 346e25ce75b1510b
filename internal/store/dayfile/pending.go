package dayfile

import (
	"errors"
	"io"
	"iter"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// This file has the signatures of what is not built yet.

var errPending = errors.ErrUnsupported

// Writer streams a part. Its day, like that of Open, is the time of its midnight.
type Writer struct{}

func NewWriter(to io.Writer, day int64) *Writer { return nil }

// AddCohort takes any number of rising sources of one metric. Metrics must not fall. Facts yields a source's runs in time
// order, and its marks and ends; their memory may be reused after each yield. A source without facts is left out.
func (w *Writer) AddCohort(ids []model.SourceID, declared []Declared, facts func(i int) iter.Seq2[model.Fact, error]) error {
	return errPending
}
func (w *Writer) Copy(g *Group) error          { return errPending }
func (w *Writer) Close() (size int64, _ error) { return 0, errPending }

// File is safe for many goroutines. It keeps each metric's contents once they have been read.
type File struct{}

func Open(from io.ReaderAt, size, day int64) (*File, error) { return nil, errPending }
func (f *File) Metrics() []uint32                           { return nil }
func (f *File) Contents(metric uint32) ([]Entry, error)     { return nil, errPending }

// Digest returns a lane's term of Entry.Digest, which is the wrapping sum of those of all lanes.
func Digest(id model.SourceID, hold int64, limits model.Limits) uint64 { return 0 }

// Area is the day's, if the group has totals. Day gives the day's settled figures, if it is settled.
func (e *Entry) Area() exact.Sum  { return exact.Sum{} }
func (e *Entry) Day(dst *Settled) {}

// Record numbers the records of a body, in the order of the file.
type Record int32

// These, and the methods that read them, need no head (but for the totals of columns).
const (
	HoursRecord Record = iota
	SettledRecord
	EdgesRecord
	ChainsRecord
	TotalsRecord
	levelRecords
)

// Group reads one. Its zero value is ready. All bytes that it returns last until the next Open.
type Group struct{}

func (g *Group) Open(f *File, e *Entry)         {}
func (g *Group) Entry() *Entry                  { return nil }
func (g *Group) Day() int64                     { return 0 }
func (g *Group) Head() (*Head, error)           { return nil, errPending }
func (g *Group) Fetch(wanted []Record) error    { return errPending } // rising; only saves reads
func (g *Group) Bytes(r Record) ([]byte, error) { return nil, errPending }

func (g *Group) Hours(dst *[24]Hour) error                               { return errPending }
func (g *Group) Settled(dst *[24]Settled) error                          { return errPending }
func (g *Group) Edges(dst []model.Chain) ([]model.Chain, error)          { return nil, errPending } // appends
func (g *Group) Chains(visit func(lane int, chains []model.Chain)) error { return errPending }

// AreasBefore sets dst[i] to the area from midnight to the start of slots[i], which rise, from 0 to the day's number.
func (g *Group) AreasBefore(dst []exact.Sum, slots []int) error { return errPending }

// AddLevels adds the level of the day's slot firstSlot+i to sum i, for every such slot that the day has.
func (g *Group) AddLevels(to *vector.Sums, firstSlot int) error { return errPending }

// Facts appends a lane's readings in a span, and all its marks and ends. The values last until the next call, or for good after Disown.
func (g *Group) Facts(runs, marks []model.Fact, lane int, span model.Span) (_, _ []model.Fact, _ error) {
	return nil, nil, errPending
}
func (g *Group) Disown()                                   {}
func (g *Group) Number(n *codec.Numbering, lane int) error { return errPending }

// Extremes returns a lane's least and greatest value in the day, or +Inf and -Inf, in a group of any kind.
func (g *Group) Extremes(lane int) (least, greatest float64, _ error) { return 0, 0, errPending }
func (g *Group) Verify() error                                        { return errPending }
func (g *Group) Audit(declared []Declared) error                      { return errPending }

// Head describes a group. A loose one has only Lanes and its pages' Lanes.
type Head struct {
	Lanes int
	Pages []Page
	// Row r begins at Start + r × Width. Start is that of the first block with a reading, and Rows ends with the last reading.
	Start, Width    int64
	Rows, BlockRows int
	// Tiles begin afresh in each block, which has BlockTiles of them, but for the last.
	Blocks, Tiles, BlockTiles int
	// In rows, a value is (base + height) × Factor / 10^Places. Steps is what each nibble stands for.
	Places int
	Factor int64
	Steps  [16]int8
}

// Page is what a head has for up to 64 lanes.
type Page struct {
	Lanes int
	// A reading lies Phase + offset after the start of its row. An offset is from 0 to Reach.
	Readings, Phase, Reach Lanes
	// The rest is for rows. The sum of a lane's heights is SumLow + SumHigh × 2²⁴.
	Bases                            codec.List
	SumLow, SumHigh, Greatest, Least Lanes
}

// Lanes is one or more lists in a row, whose sizes have been checked. Each is a byte of width (0 to 25, or 32), and a number of
// so many bits for each of a page's n lanes, padded with zeros to a multiple of 8.
type Lanes []byte

func (l Lanes) Unpack(dst *[PageLanes]int32, n int) (rest Lanes) { return nil }
func (l Lanes) Skip(n int) (rest Lanes)                          { return nil }
func (l Lanes) At(lane int) int32                                { return 0 }

// Figure is what is kept for each lane and block.
type Figure int

const (
	Sums   Figure = iota
	Absent        // BlockRows less the readings, also in a last block that is shorter
	Greatest
	Least // in rows, both extremes are 0 without a reading
)

// RowsOf returns a tile's first row, and their number.
func (h *Head) RowsOf(tile int) (first, rows int) { return 0, 0 }
func (h *Head) TileOf(row int) int                { return 0 }

// HasCheckpoint holds for tiles 0, 2, 4 and so on of each block, and for Tiles, which stands for the end.
func (h *Head) HasCheckpoint(tile int) bool { return false }

// Records lie in this order: figures by figure and page; each page's checkpoints and tiles, or values by 8 lanes and block.
func (h *Head) FigureRecord(f Figure, page int) Record { return 0 }
func (h *Head) CheckpointRecord(page, tile int) Record { return 0 }
func (h *Head) TileRecord(page, tile int) Record       { return 0 }
func (h *Head) ValuesRecord(lane, block int) Record    { return 0 }

// Figures returns a list for each block: of heights in rows, and only of Absent in columns.
func (g *Group) Figures(f Figure, page int) (Lanes, error) { return nil, errPending }

// Checkpoint returns the heights of the row before a tile. For tile 0 they are those of row 0, whose changes are 0.
func (g *Group) Checkpoint(page, tile int) (Lanes, error) { return nil, errPending }

// Tile is a page's changes in some rows. Only its sizes are checked: places must be taken modulo 4096, and the masks may
// have more bits set than there are nibbles.
type Tile struct {
	Rows int
	// If Dense, Changes has Stride signed bytes for each row, one for each lane. Otherwise Masks has Stride bytes for each
	// row, and Changes at most 1,920 bytes of nibbles, the low one first; or both are empty. Each tile chooses for itself.
	Dense          bool
	Stride         int
	Masks, Changes []byte
	// Small has three bytes of change × 2¹² + row × 64 + lane for each patch. Large has two of that place, and an int32.
	// Both are in the order of their places, where the changes above are 0.
	Small, Large []byte
}

func (g *Group) Tile(t *Tile, page, tile int) error { return errPending }

// Offsets returns the offset in each row, for a lane with a reach. They last until the next call.
func (g *Group) Offsets(lane int) ([]int32, error) { return nil, errPending }

// WholeDay stands for all blocks.
const WholeDay = -1

// For columns. Extremes, for Greatest or Least, mean nothing for a lane without readings in the block.
func (g *Group) ColumnSums(dst *[PageLanes]exact.Sum, page, block int) error { return errPending }
func (g *Group) ColumnExtremes(dst *[PageLanes]float64, f Figure, page, block int) error {
	return errPending
}

// Column is a lane's readings in a block of columns. It reuses its memory.
type Column struct {
	Values []float64
	Filled []Stretch // the rows that have them, counted from the group's row 0
}

// Stretch is the rows from one to before another.
type Stretch struct{ From, To int }

func (g *Group) Column(c *Column, lane, block int) error { return errPending }

// LooseBlock describes up to 4,096 readings of a loose lane. Facts reads only the blocks that its span touches.
type LooseBlock struct {
	First, Last, Readings int64
	Sum                   exact.Sum
	Least, Greatest       float64
}

func (g *Group) LooseBlocks(lane int) ([]LooseBlock, error) { return nil, errPending }
