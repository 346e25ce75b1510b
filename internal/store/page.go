package store

import (
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/store/cache"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// page reads the pages of one format, one after another.
type page interface {
	open(p *part, index int, cached bool) error
	// verify reads the whole page from its file. In format 2 it returns the bytes, which are valid until its next use.
	verify() ([]byte, error)

	Len() int
	Source(lane int) model.SourceID
	Seek(id model.SourceID) int
	Period(lane int) int64
	Extremes(lane int) (least, greatest float64)
	Number(n *codec.Numbering, lane int) error
	// Readings returns at least those of a span, and how many of the page's come before them.
	Readings(lane int, span model.Span) (before int64, times []int64, values []float64, err error)
}

// page2 is an open page of format 2.
type page2 struct {
	*tile.Page
	part  *part
	index int
	cache *cache.Cache // nil if every read goes to the file
	// blocks has those that Readings has used. The next lane will need the same.
	blocks   []*tile.Block
	readings tile.Readings
	buffer   []byte
	// waited tells that a read probably went to the disk. It decides only what is read ahead.
	waited bool
}

func (p *part) key(kind cache.Kind, page, block int) cache.Key {
	return cache.Key{Kind: kind, A: p.id, B: uint64(page), C: uint64(block)}
}

// uncache drops the entries of a part that is gone. A block whose directory has left the cache leaves in its own time.
func (p *part) uncache() {
	for g := 0; p.cache != nil && g < len(p.pages); g++ {
		if directory, ok := p.cache.Peek(p.key(cache.Page, g, 0)).(*tile.Page); ok {
			for i := range directory.Blocks() {
				p.cache.Drop(p.key(cache.Block, g, i))
			}
			p.cache.Drop(p.key(cache.Page, g, 0))
		}
	}
}

// A read that takes longer than this, and than copying its bytes does, probably went to the disk.
const diskWait = 40 * time.Microsecond

func (g *page2) read(buffer []byte, offset, size int64) ([]byte, error) {
	began := time.Now()
	b, err := g.part.Read(buffer, g.part.pages[g.index].Offset+offset, size)
	g.waited = g.waited || time.Since(began) > diskWait+time.Duration(size/2)
	return b, err
}

func (g *page2) open(p *part, index int, cached bool) error {
	clear(g.blocks)
	g.part, g.index, g.cache, g.Page, g.blocks = p, index, nil, nil, g.blocks[:0]
	key, at := p.key(cache.Page, index, 0), p.pages[index]
	if cached && p.cache != nil {
		g.cache = p.cache
		if g.Page, _ = g.cache.Get(key).(*tile.Page); g.Page != nil {
			return nil
		}
	}
	directory, err := g.read(make([]byte, 0, at.Directory+tile.DirectoryRoom), 0, at.Directory)
	if err != nil {
		return err
	}
	if g.Page, err = tile.Open(directory, at, p.base()); err == nil && g.cache != nil {
		g.cache.Put(key, g.Page)
	}
	return err
}

// Block implements [tile.Blocks].
func (g *page2) Block(i int) (b *tile.Block, err error) {
	if i < len(g.blocks) && g.blocks[i] != nil {
		return g.blocks[i], nil
	}
	key := g.part.key(cache.Block, g.index, i)
	if g.cache != nil {
		b, _ = g.cache.Get(key).(*tile.Block)
	}
	if b == nil {
		offset, size := g.Extent(i)
		if g.buffer, err = g.read(g.buffer, offset, size); err != nil {
			return nil, err
		}
		if b, err = g.Load(i, g.buffer); err != nil {
			return nil, err
		}
		if g.cache != nil {
			g.cache.Put(key, b)
		}
	}
	if i < len(g.blocks) {
		g.blocks[i] = b
	}
	return b, nil
}

// keptBlocks is the most blocks that an open page holds on to: a day of 64 sources at a period of a second.
const keptBlocks = 128

func (g *page2) Readings(lane int, span model.Span) (before int64, _ []int64, _ []float64, _ error) {
	if len(g.blocks) == 0 {
		g.blocks = append(g.blocks, make([]*tile.Block, min(g.Blocks(), keptBlocks))...)
	}
	err := g.Page.Readings(&g.readings, g, lane, span)
	return g.readings.Before, g.readings.Times, g.readings.Values, err
}

func (g *page2) verify() (content []byte, err error) {
	at := g.part.pages[g.index]
	if g.buffer, err = g.read(g.buffer, 0, at.Size); err != nil {
		return nil, err
	}
	err = tile.VerifyDirectory(g.buffer[:at.Directory])
	for i := 0; i < g.Blocks() && err == nil; i++ {
		offset, size := g.Extent(i)
		err = g.Verify(i, g.buffer[offset:offset+size])
	}
	return g.buffer, err
}
