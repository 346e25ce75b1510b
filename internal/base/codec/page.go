package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/lacuna-archive/lacuna/model"
)

// PageSources is the most sources in a page.
const PageSources = 64

// ErrChecksum reports bytes that have changed since they were written.
var ErrChecksum = errors.New("a checksum fails")

// The sections of a page that come between its directory and its tiles.
const (
	sectionNumbers = iota // epochs, numbers and marks
	sectionLeast          // each cell's least integer
	sectionTop            // and its greatest
	firstTile
)

// The lists of a directory, which have a number for each source. Integers are counted from the
// source's base, and times from the beginning of the day.
const (
	dirSource = iota // less the page's first
	dirPeriod
	dirStep  // the usual time between readings
	dirPhase // of the standard cells' readings, within a step
	dirCount
	dirPlaces
	dirFactor
	dirBase // the least integer
	dirTop
	dirTotal
	dirLast
	dirLastTime
	dirLists
)

// The lists of a tile, which have a number for each source.
const (
	rowOffset = iota // of the cell, times two, plus one unless the cell is standard
	rowCount         // of the readings before the tile
	rowTotal         // of their integers
	rowPrev          // the last of them, or else the source's first
	rowSum           // of the cell's integers
	rowLast
	rowLists
)

// Storage holds pages.
type Storage interface {
	// Read returns size bytes from an offset, in buf if that has room.
	Read(buf []byte, offset, size int64) ([]byte, error)
}

// Location says where a page is, and which sources it spans.
type Location struct {
	First, Last             model.SourceID
	Offset, Size, Directory int64 // the directory is that many bytes, at the page's beginning
}

// Page reads a page: one day's facts of up to PageSources sources of one metric, cut by time into
// tiles. A source's share of a tile is a cell. Everything about a cell that a scan passes over is in
// fixed-width lists, so a bucket edge costs one tile, whatever the length of the buckets.
//
// Every section is verified each time it is read from storage. A Page reuses its memory.
type Page struct {
	Location
	storage Storage
	day     int64

	n           int
	width       int64 // of a tile
	first, last int64 // the times of the first and the last reading
	dir         [dirLists]list
	tiles       int
	tile        list   // the number of each tile that is present, from midnight
	ends        list   // of the sections
	checksums   []byte // of the sections
	floats      []byte // the sum, least, greatest and last value of each source that has no integers

	// The loaded tile.
	start int64
	rows  [rowLists]list
	cells []byte

	directory, buffer []byte
	window            []byte // sections from windowFrom to windowTo-1
	windowFrom        int
	windowTo          int
	numbers, extremes []byte
	hasNumbers        bool
	numbering         numbering
	times             []int64
}

// Open reads a page's directory. Day is the time at which its day begins.
func (p *Page) Open(storage Storage, at Location, day int64) error {
	p.Location, p.n = at, 0
	b, err := storage.Read(p.buffer, at.Offset, at.Directory)
	if err != nil {
		return err
	}
	p.buffer = b
	if size := len(b) - 4; size < 0 || Checksum(b[:size]) != binary.LittleEndian.Uint32(b[size:]) {
		return p.failure(ErrChecksum)
	}
	return p.Reopen(storage, at, day, b)
}

// CopyDirectory returns the verified bytes of the open page's directory.
func (p *Page) CopyDirectory() []byte { return slices.Clone(p.directory) }

// Reopen is Open with what CopyDirectory gave for the same page. It reads nothing.
func (p *Page) Reopen(storage Storage, at Location, day int64, directory []byte) error {
	p.Location, p.storage, p.day, p.n, p.windowTo, p.hasNumbers = at, storage, day, 0, 0, false
	p.numbering.slot, p.directory = -1, directory
	model.Prefetch(directory)
	r := Reader{B: directory[:len(directory)-4]}
	first, n := model.SourceID(r.Uvarint()), r.Int(PageSources)
	p.width, p.tiles = int64(r.Int(model.Day)), r.Int(len(r.B))
	p.first, p.last = day+r.Varint(), day+r.Varint()
	for i := range p.dir {
		p.dir[i].read(&r, n)
	}
	p.tile.read(&r, p.tiles)
	p.ends.read(&r, firstTile+p.tiles)
	p.checksums, p.floats = r.Bytes(4*(firstTile+p.tiles)), r.B
	if r.failed || first != at.First || n == 0 || p.width == 0 {
		return p.failure(ErrMalformed)
	}
	p.n = n
	return nil
}

func (p *Page) failure(err error) error { return fmt.Errorf("the page at %d: %w", p.Offset, err) }

// Len returns the number of sources.
func (p *Page) Len() int { return p.n }

// Source returns the source in a slot. They rise with the slots.
func (p *Page) Source(slot int) model.SourceID {
	return p.First + model.SourceID(p.dir[dirSource].at(uint(slot)))
}

// Seek returns the first slot whose source is at least id, or Len.
func (p *Page) Seek(id model.SourceID) int {
	if guess := id - p.First; guess < model.SourceID(p.n) && p.Source(int(guess)) == id {
		return int(guess)
	}
	return sort.Search(p.n, func(slot int) bool { return p.Source(slot) >= id })
}

func (p *Page) sectionStart(i int) int64 {
	if i == 0 {
		return 0
	}
	return p.ends.at(uint(i - 1))
}

// read returns the sections from i to j-1, verified.
func (p *Page) read(buf []byte, i, j int) ([]byte, error) {
	from, to := p.sectionStart(i), p.sectionStart(j)
	if from < 0 || to < from || to > p.Size-p.Directory {
		return nil, p.failure(ErrMalformed)
	}
	b, err := p.storage.Read(buf, p.Offset+p.Directory+from, to-from)
	for at := from; err == nil && i < j; i++ {
		end := p.ends.at(uint(i))
		if end < at || end > to || Checksum(b[at-from:end-from]) != binary.LittleEndian.Uint32(p.checksums[4*i:]) {
			return nil, p.failure(ErrChecksum)
		}
		at = end
	}
	return b, err
}

// Verify reads the whole page, and returns its bytes in dst.
func (p *Page) Verify(dst []byte) ([]byte, error) {
	p.windowTo = 0
	b, err := p.read(p.window, 0, firstTile+p.tiles)
	if err != nil {
		return dst, err
	}
	p.window = b
	return append(append(dst, p.directory...), b...), nil
}

// The most bytes of tiles in one read. A scan visits each tile once, and wants it in a core's cache.
// Decoding one source after another comes back to every tile, and wants them all.
const (
	scanAhead   = 96 << 10
	sourceAhead = 2 << 20
)

// load makes tile t the loaded one. If it has to read, it reads on towards tile upTo.
func (p *Page) load(t, upTo int, ahead int64) error {
	i := firstTile + t
	if i < p.windowFrom || i >= p.windowTo {
		j := i + 1
		for limit := p.sectionStart(i) + ahead; j <= firstTile+upTo && p.ends.at(uint(j)) <= limit; {
			j++
		}
		p.windowTo = 0
		b, err := p.read(p.window, i, j)
		if err != nil {
			return err
		}
		p.window, p.windowFrom, p.windowTo = b, i, j
	}
	r := Reader{B: p.window[p.sectionStart(i)-p.sectionStart(p.windowFrom):]}
	for k := range p.rows {
		p.rows[k].read(&r, p.n)
	}
	if p.start, p.cells = p.tileStart(t), r.B; r.failed {
		return p.failure(ErrMalformed)
	}
	return nil
}

func (p *Page) tileStart(t int) int64 { return p.day + p.tile.at(uint(t))*p.width }

// tileAfter returns the first tile that ends after a time, or the number of tiles.
func (p *Page) tileAfter(time int64) int {
	number := (min(max(time, p.day), p.day+model.Day) - p.day) / p.width
	if number < int64(p.tiles) && p.tile.at(uint(number)) == number {
		return int(number)
	}
	return sort.Search(p.tiles, func(t int) bool { return p.tile.at(uint(t)) >= number })
}

// tilesOf returns the first and the last tile that may overlap a span.
func (p *Page) tilesOf(span model.Span) (first, last int) {
	return p.tileAfter(span.From), min(p.tileAfter(span.To-1), p.tiles-1)
}

// rhythm is when a source's readings lie in a standard cell: full, even, and following on from the cell before.
type rhythm struct {
	step, phase int64
	full        int
}

func (p *Page) rhythm(slot uint) rhythm {
	step := max(p.dir[dirStep].at(slot), 1)
	return rhythm{step, p.dir[dirPhase].at(slot), min(int(uint32(p.width)/uint32(min(step, 1<<31))), chunkLen)}
}

// cell sets c to the times of the cell at an offset of the loaded tile, and returns where its values are.
func (p *Page) cell(c *clock, offset uint, r rhythm) uint {
	if c.step = r.step; offset&1 != 0 {
		return c.parse(p.cells, offset>>1, p.start)
	}
	c.n, c.kind, c.first = r.full, timesEven, p.start+r.phase
	c.previous = c.first - c.step
	return offset >> 1
}

func (p *Page) scale(slot uint) (s scale, raw bool) {
	places := p.dir[dirPlaces].at(slot)
	return scale{float64(p.dir[dirFactor].at(slot)), powers[places&15]}, places == rawPlaces
}

// hasFloats tells whether any source has no integers.
func (p *Page) hasFloats() bool {
	places := &p.dir[dirPlaces]
	if places.least+int64(places.mask) < rawPlaces {
		return false
	}
	for slot := range uint(p.n) {
		if places.at(slot) == rawPlaces {
			return true
		}
	}
	return false
}

// dayStat returns the Sum, Min, Max or Last of a source that has no integers. Its base says where they are.
func (p *Page) dayStat(slot uint, stat Stat) float64 {
	return math.Float64frombits(word(p.floats, uint(p.dir[dirBase].at(slot))+8*uint(stat-Sum)))
}

// Extremes returns the least and the greatest value of a source: +Inf and -Inf if it has none.
func (p *Page) Extremes(slot int) (least, top float64) {
	i := uint(slot)
	s, raw := p.scale(i)
	switch base := p.dir[dirBase].at(i); {
	case p.dir[dirCount].at(i) == 0:
		return math.Inf(1), math.Inf(-1)
	case raw:
		return p.dayStat(i, Min), p.dayStat(i, Max)
	default:
		return s.apply(float64(base)), s.apply(float64(base + p.dir[dirTop].at(i)))
	}
}

// Period returns the period of a source.
func (p *Page) Period(slot int) int64 { return max(p.dir[dirPeriod].at(uint(slot)), 1) }
