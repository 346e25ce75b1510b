package store

import (
	"sync/atomic"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/store/cache"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// page reads the pages of one format, one after another.
type page interface {
	open(p *part, index int, cached bool) error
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

// heldPage is a page's directory, and those of its blocks that have been read. They are one entry of the
// cache, since looking each block up would take a scan as long as an edge does.
type heldPage struct {
	blocks    []atomic.Pointer[tile.Block]
	blockRoom [4]atomic.Pointer[tile.Block]
	tile.Page
	bytes atomic.Int64
	place *atomic.Pointer[heldPage] // in its part
}

// prefetch takes a nil page too, or the check for one would itself wait for memory.
func (h *heldPage) prefetch(cut bool) {
	if h == nil {
		return
	}
	if cut {
		vector.PrefetchAt(&h.blocks)
	}
	h.Prefetch(cut)
}

// Evicted implements [cache.Watcher].
func (h *heldPage) Evicted() { h.place.Store(nil) }

// Bytes implements [cache.Entry].
func (h *heldPage) Bytes() int { return int(h.bytes.Load()) }

// maxHeldBytes is the most that a page holds. A reader of a larger one, which has a very fine period, goes on
// with an empty copy of its own.
const maxHeldBytes = 32 << 20

// maxSpared is the most pages that a reader keeps for itself: a few days of a slice.
const maxSpared = 16

// page2 is an open page of format 2.
type page2 struct {
	*heldPage
	part     *part
	index    int
	cache    *cache.Cache // nil if the page is this reader's alone
	readings tile.Readings
	buffer   []byte
	// waited tells that a read probably went to the disk. It decides only what is read ahead.
	waited bool
	// spared, unless it is nil, takes the pages that are not in the cache, as this reader's alone.
	spared map[cache.Key]*heldPage
}

func (p *part) key(page int) cache.Key { return cache.Key{Kind: cache.Page, A: p.id, B: uint64(page)} }

// uncache drops the pages of a part that is gone.
func (p *part) uncache() {
	for g := 0; p.cache != nil && g < len(p.pages); g++ {
		p.cache.Drop(p.key(g))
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
	g.part, g.index, g.cache, g.heldPage = p, index, nil, nil
	if cached && p.cache != nil {
		g.cache = p.cache
		g.heldPage, _ = g.cache.Get(p.key(index)).(*heldPage)
		if p.held[index].Load() != g.heldPage {
			p.held[index].Store(g.heldPage)
		}
		if g.heldPage != nil {
			return nil
		}
		if g.spared != nil {
			if g.cache, g.heldPage = nil, g.spared[p.key(index)]; g.heldPage != nil {
				return nil
			}
		}
	}
	at := p.pages[index]
	directory, err := g.read(make([]byte, 0, at.Directory+tile.DirectoryRoom), 0, at.Directory)
	if err != nil {
		return err
	}
	h := &heldPage{place: &p.held[index]}
	if err := h.Open(directory, at, p.base()); err != nil {
		return err
	}
	g.heldPage, h.blocks = h, buffers.Sized(h.blockRoom[:0], h.Blocks())
	if g.spared != nil {
		if len(g.spared) == maxSpared {
			clear(g.spared)
		}
		g.spared[p.key(index)] = h
	}
	g.grow(h.Page.Bytes() + 8*h.Blocks())
	return nil
}

// take opens a page that is in the cache, without a look there.
func (g *page2) take(p *part, index int, h *heldPage) {
	g.part, g.index, g.cache, g.heldPage = p, index, p.cache, h
}

// grow tells the cache that the page holds more.
func (g *page2) grow(bytes int) {
	if g.bytes.Add(int64(bytes)); g.cache != nil {
		g.place.Store(g.heldPage)
		g.cache.Put(g.part.key(g.index), g.heldPage)
	}
}

// Block implements [tile.Blocks].
func (g *page2) Block(i int) (b *tile.Block, err error) {
	if b = g.blocks[i].Load(); b != nil {
		return b, nil
	}
	offset, size := g.Extent(i)
	if g.buffer, err = g.read(g.buffer, offset, size); err != nil {
		return nil, err
	}
	if b, err = g.Load(i, g.buffer); err != nil {
		return nil, err
	}
	if g.Bytes() >= maxHeldBytes {
		g.heldPage, g.cache = &heldPage{Page: g.Page, blocks: make([]atomic.Pointer[tile.Block], len(g.blocks))}, nil
	}
	if g.blocks[i].CompareAndSwap(nil, b) {
		g.grow(b.Bytes())
	}
	return b, nil
}

func (g *page2) Readings(lane int, span model.Span, room []float64) (before int64, _ []int64, _ []float64, _ error) {
	g.readings.Values = room
	err := g.Page.Readings(&g.readings, g, lane, span)
	return g.readings.Before, g.readings.Times, g.readings.Values, err
}

func (g *page2) verify() (err error) {
	at := g.part.pages[g.index]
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
