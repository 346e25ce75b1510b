package store

import (
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// page reads the pages of one format, one after another.
type page interface {
	open(p *part, index int) error
	// verify reads the whole page from its file.
	verify() error

	Len() int
	Source(lane int) model.SourceID
	Seek(id model.SourceID) int
	Period(lane int) int64
	Extremes(lane int) (least, greatest float64)
	Number(n *codec.Numbering, lane int) error
	// Readings returns at least those of a span, and how many of the page's come before them. The values
	// are in room, if that is large enough.
	Readings(lane int, span model.Span, room []float64) (before int64, times []int64, values []float64, err error)
}

// page2 is an open page of format 2.
type page2 struct {
	*tile.Page
	part     *part
	index    int
	readings tile.Readings
	buffer   []byte
}

func (g *page2) read(buffer []byte, offset, size int64) ([]byte, error) {
	return g.part.paged().Read(buffer, g.part.pages()[g.index].Offset+offset, size)
}

func (g *page2) open(p *part, index int) error {
	g.part, g.index, g.Page = p, index, new(tile.Page)
	at := p.pages()[index]
	directory, err := g.read(make([]byte, 0, at.Directory+tile.DirectoryRoom), 0, at.Directory)
	if err != nil {
		return err
	}
	return g.Open(directory, at, p.base())
}

// Block implements [tile.Blocks].
func (g *page2) Block(i int) (_ []byte, err error) {
	offset, size := g.Extent(i)
	g.buffer, err = g.read(g.buffer, offset, size)
	return g.buffer, err
}

func (g *page2) Readings(lane int, span model.Span, room []float64) (before int64, _ []int64, _ []float64, _ error) {
	g.readings.Values = room
	err := g.Page.Readings(&g.readings, g, lane, span)
	return g.readings.Before, g.readings.Times, g.readings.Values, err
}

func (g *page2) verify() (err error) {
	at := g.part.pages()[g.index]
	if g.buffer, err = g.read(g.buffer, 0, at.Size); err != nil {
		return err
	}
	err = tile.VerifyDirectory(g.buffer[:at.Directory])
	for i := 0; i < g.Blocks() && err == nil; i++ {
		offset, size := g.Extent(i)
		err = g.Verify(i, g.buffer[offset:offset+size])
	}
	return err
}
