package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/model"
)

// pageSources is the most sources in a page.
const pageSources = 64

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

// Page1 decodes a page of storage format 1: one day's facts of up to 64 sources of one metric, cut by
// time into tiles. A source's share of a tile is a cell. Package store converts such pages to format 2.
//
// Every section is verified each time it is read from storage. A Page1 reuses its memory.
type Page1 struct {
	Location
	storage Storage
	day     int64

	n         int
	width     int64 // of a tile
	dir       [dirLists]List
	tiles     int
	tile      List   // the number of each tile that is present, from midnight
	ends      List   // of the sections
	checksums []byte // of the sections
	floats    []byte // the sum, least, greatest and last value of each source that has no integers

	*tile1         // the one that is loaded
	parsed []tile1 // those of the window

	buffer     []byte
	window     []byte // sections from windowFrom to windowTo-1
	windowFrom int
	windowTo   int
	numbers    []byte
	hasNumbers bool
	times      []int64
	extremes   []byte
	room       chunkRoom
}

// tile1 is a parsed tile, or with no cells one that is not parsed yet.
type tile1 struct {
	start int64
	rows  [rowLists]List
	cells []byte
}

// Open reads a page's directory. Day is the time at which its day begins.
func (p *Page1) Open(storage Storage, at Location, day int64) error {
	p.Location, p.n = at, 0
	b, err := storage.Read(p.buffer, at.Offset, at.Directory)
	if err != nil {
		return err
	}
	p.buffer = b
	if size := len(b) - 4; size < 0 || Checksum(b[:size]) != binary.LittleEndian.Uint32(b[size:]) {
		return p.failure(ErrChecksum)
	}
	p.storage, p.day, p.windowTo, p.hasNumbers, p.extremes = storage, day, 0, false, p.extremes[:0]
	r := Reader{B: b[:len(b)-4]}
	first, n := model.SourceID(r.Uvarint()), r.Int(pageSources)
	p.width, p.tiles = int64(r.Int(model.Day)), r.Int(len(r.B))
	r.Varint() // the times of its first and last reading
	r.Varint()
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

func (p *Page1) failure(err error) error { return fmt.Errorf("the page at %d: %w", p.Offset, err) }

// Len returns the number of sources.
func (p *Page1) Len() int { return p.n }

// Source returns the source in a slot. They rise with the slots.
func (p *Page1) Source(slot int) model.SourceID {
	return p.First + model.SourceID(p.dir[dirSource].at(uint(slot)))
}

// Seek returns the first slot whose source is at least id, or Len.
func (p *Page1) Seek(id model.SourceID) int {
	if guess := id - p.First; guess < model.SourceID(p.n) && p.Source(int(guess)) == id {
		return int(guess)
	}
	return sort.Search(p.n, func(slot int) bool { return p.Source(slot) >= id })
}

func (p *Page1) sectionStart(i int) int64 {
	if i == 0 {
		return 0
	}
	return p.ends.at(uint(i - 1))
}

// read returns the sections from i to j-1, verified.
func (p *Page1) read(buf []byte, i, j int) ([]byte, error) {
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

// Verify reads the whole page.
func (p *Page1) Verify() error {
	p.windowTo = 0
	b, err := p.read(p.window, 0, firstTile+p.tiles)
	if err == nil {
		p.window = b
	}
	return err
}

// readAhead is the most bytes of tiles in one read. Decoding one source after another comes back to
// every tile, and wants them all.
const readAhead = 2 << 20

// load makes tile t the loaded one. If it has to read, it reads on towards tile upTo.
func (p *Page1) load(t, upTo int) error {
	i := firstTile + t
	if i < p.windowFrom || i >= p.windowTo {
		j := i + 1
		for limit := p.sectionStart(i) + readAhead; j <= firstTile+upTo && p.ends.at(uint(j)) <= limit; {
			j++
		}
		p.windowTo = 0
		b, err := p.read(p.window, i, j)
		if err != nil {
			return err
		}
		p.window, p.windowFrom, p.windowTo, p.parsed = b, i, j, buffers.Sized(p.parsed, j-i)
		for k := range p.parsed {
			p.parsed[k].cells = nil
		}
	}
	if p.tile1 = &p.parsed[i-p.windowFrom]; p.cells != nil {
		return nil
	}
	r := Reader{B: p.window[p.sectionStart(i)-p.sectionStart(p.windowFrom):]}
	for k := range p.rows {
		p.rows[k].read(&r, p.n)
	}
	if r.failed {
		return p.failure(ErrMalformed)
	}
	p.start, p.cells = p.tileStart(t), r.B
	return nil
}

func (p *Page1) tileStart(t int) int64 { return p.day + p.tile.at(uint(t))*p.width }

// tileAfter returns the first tile that ends after a time, or the number of tiles.
func (p *Page1) tileAfter(time int64) int {
	number := (min(max(time, p.day), p.day+model.Day) - p.day) / p.width
	if number < int64(p.tiles) && p.tile.at(uint(number)) == number {
		return int(number)
	}
	return sort.Search(p.tiles, func(t int) bool { return p.tile.at(uint(t)) >= number })
}

// tilesOf returns the first and the last tile that may overlap a span.
func (p *Page1) tilesOf(span model.Span) (first, last int) {
	return p.tileAfter(span.From), min(p.tileAfter(span.To-1), p.tiles-1)
}

// rhythm is when a source's readings lie in a standard cell: full, even, and following on from the cell before.
type rhythm struct {
	step, phase int64
	full        int
}

func (p *Page1) rhythm(slot uint) rhythm {
	step := max(p.dir[dirStep].at(slot), 1)
	return rhythm{step, p.dir[dirPhase].at(slot), min(int(uint32(p.width)/uint32(min(step, 1<<31))), chunkLen)}
}

// cell sets c to the times of the cell at an offset of the loaded tile, and returns where its values are.
func (p *Page1) cell(c *clock, offset uint, r rhythm) uint {
	if c.step = r.step; offset&1 != 0 {
		return c.parse(p.cells, offset>>1, p.start)
	}
	c.n, c.kind, c.first, c.late = r.full, timesEven, p.start+r.phase, 0
	return offset >> 1
}

func (p *Page1) scale(slot uint) (s scale, raw bool) {
	places := p.dir[dirPlaces].at(slot)
	return scale{float64(p.dir[dirFactor].at(slot)), powers[places&15]}, places == rawPlaces
}

// dayStat returns the sum, least, greatest or last value, by its place among those, of a source that has no
// integers. Its base says where they are.
func (p *Page1) dayStat(slot uint, place uint) float64 {
	return math.Float64frombits(word(p.floats, uint(p.dir[dirBase].at(slot))+8*place))
}

// Extremes returns the least and the greatest value of a source: +Inf and -Inf if it has none.
func (p *Page1) Extremes(slot int) (least, top float64) {
	i := uint(slot)
	s, raw := p.scale(i)
	switch base := p.dir[dirBase].at(i); {
	case p.dir[dirCount].at(i) == 0:
		return math.Inf(1), math.Inf(-1)
	case raw:
		return p.dayStat(i, 1), p.dayStat(i, 2)
	default:
		return s.apply(float64(base)), s.apply(float64(base + p.dir[dirTop].at(i)))
	}
}

// Period returns the period of a source.
func (p *Page1) Period(slot int) int64 { return max(p.dir[dirPeriod].at(uint(slot)), 1) }

// Number sets a numbering to that of a source. It reads no tile.
func (p *Page1) Number(n *Numbering, slot int) (err error) {
	if !p.hasNumbers {
		if p.numbers, err = p.read(p.numbers, sectionNumbers, sectionNumbers+1); err != nil {
			return err
		}
		p.hasNumbers = true
	}
	r := Reader{B: p.numbers}
	offsets := r.List(p.n)
	r.Bytes(int(offsets.At(slot)))
	return n.Read(&r, p.Source(slot), p.day, p.Period(slot), p.rhythm(uint(slot)).step, p.dir[dirCount].At(slot))
}

// Readings decodes a source's cells that overlap a span, and returns how many readings come before them.
// The times are valid until the next call.
func (p *Page1) Readings(
	lane int, span model.Span, room []float64,
) (before int64, _ []int64, values []float64, err error) {
	slot := uint(lane)
	first, last := p.tilesOf(span)
	values = slices.Grow(room[:0], int(max(min(p.dir[dirCount].at(slot), int64(last-first+1)*chunkLen), 0)))
	p.times = p.times[:0]
	source := p.source(slot)
	var times clock
	for t := first; t <= last; t++ {
		if err := p.load(t, last); err != nil {
			return 0, nil, nil, err
		}
		if t == first {
			before = max(p.rows[rowCount].at(slot), 0)
		}
		if values, err = p.appendCell(values, &times, &source); err != nil {
			return 0, nil, nil, err
		}
		p.times = times.appendAll(p.times)
	}
	return before, p.times, values, nil
}

// source1 is what the directory says of a source that all its cells need.
type source1 struct {
	slot   uint
	base   int64
	rhythm rhythm
	scale  scale
	raw    bool
}

func (p *Page1) source(slot uint) source1 {
	s := source1{slot: slot, base: p.dir[dirBase].at(slot), rhythm: p.rhythm(slot)}
	s.scale, s.raw = p.scale(slot)
	return s
}

// appendCell appends the values of a source's cell in the loaded tile, and sets its times.
func (p *Page1) appendCell(values []float64, times *clock, s *source1) ([]float64, error) {
	at := p.cell(times, uint(p.rows[rowOffset].at(s.slot)), s.rhythm)
	switch c := &p.room.chunk; {
	case s.raw:
		r := Reader{B: p.cells[min(at, uint(len(p.cells))):]}
		if values = r.Values(values, times.n); r.failed {
			return nil, p.failure(ErrMalformed)
		}
	case times.n > 0:
		c.parse(p.cells, at, times.n, s.base+p.rows[rowPrev].at(s.slot))
		values = slices.Grow(values, c.n)[:len(values)+c.n]
		c.values(values[len(values)-c.n:], &p.room, s.scale)
	}
	return values, nil
}
