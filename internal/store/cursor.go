package store

import (
	"math"
	"sort"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// noSource is past every source.
const noSource = model.SourceID(math.MaxUint64)

// cursor finds sources in one part. It keeps one page open, so it is quickest when they rise.
type cursor struct {
	part *part
	// cached tells that pages and blocks may come from the node's cache, and go there.
	cached bool
	page   page
	open   int // the index of that page, or -1
	lane   int
	id     model.SourceID // in that lane, or noSource

	old page1
	new page2
	// numbering is that of a lane, or of none with -1. A day may have millions of segments, so it is kept.
	numbering codec.Numbering
	numbered  int
	// walking tells that the values of runs are needed only until the next source is read, and so share some memory.
	walking bool
	values  []float64
}

func (c *cursor) reset(p *part, cached bool) {
	c.part, c.cached, c.open, c.id = p, cached, -1, noSource
}

// pageFor returns the index of the first page that ends at or after a source.
func (p *part) pageFor(id model.SourceID) int {
	return sort.Search(len(p.pages), func(i int) bool { return p.pages[i].Last >= id })
}

func (c *cursor) openPage(i int) error {
	if c.open == i {
		return nil
	}
	c.open, c.numbered, c.page = -1, -1, &c.new
	if c.part.format == 1 {
		c.page = &c.old
	}
	if err := c.page.open(c.part, i, c.cached); err != nil {
		return c.damage(err)
	}
	c.open = i
	return nil
}

// seek moves to the first source at or after id.
func (c *cursor) seek(id model.SourceID) error {
	c.id = noSource
	i := c.open
	if i < 0 || id < c.part.pages[i].First || id > c.part.pages[i].Last {
		if i = c.part.pageFor(id); i == len(c.part.pages) {
			return nil
		}
	}
	if err := c.openPage(i); err != nil {
		return err
	}
	lane := c.page.Seek(id)
	if lane == c.page.Len() {
		return c.damage(codec.ErrMalformed)
	}
	c.moveTo(lane)
	return nil
}

func (c *cursor) moveTo(lane int) { c.lane, c.id = lane, c.page.Source(lane) }

func (c *cursor) damage(err error) error { return c.part.damage(err) }

// number makes the numbering that of the current source.
func (c *cursor) number() error {
	if c.numbered == c.lane {
		return nil
	}
	c.numbered = -1
	if err := c.page.Number(&c.numbering, c.lane); err != nil {
		return c.damage(err)
	}
	c.numbered = c.lane
	return nil
}

// runs appends, in time order, those of the current source's runs that reach into a span, and may be
// longer. They share no memory with the page.
func (c *cursor) runs(runs []model.Fact, span model.Span) ([]model.Fact, error) {
	if err := c.number(); err != nil {
		return nil, err
	}
	before, times, values, err := c.page.Readings(c.lane, span, c.values)
	if err != nil {
		return nil, c.damage(err)
	}
	if c.walking {
		c.values = values
	}
	return c.numbering.AppendRuns(runs, before, times, values, span), nil
}

// facts appends the current source's runs around a span, and its marks and ends.
func (c *cursor) facts(runs, marks []model.Fact, span model.Span) (_, _ []model.Fact, err error) {
	runs, err = c.runs(runs, span)
	return runs, append(marks, c.numbering.Marks...), err
}

var unfoldeds = sync.Pool{New: func() any { return new(tile.Unfolded) }}

// eachSource calls visit for every source of some parts, in order, with the cursors that are at it. The values
// that a cursor gives last until it is read again.
func eachSource(parts []*part, visit func(id model.SourceID, at []*cursor) error) error {
	cursors := make([]cursor, len(parts))
	for i, p := range parts {
		cursors[i].reset(p, false)
		unfolded := unfoldeds.Get().(*tile.Unfolded)
		defer unfoldeds.Put(unfolded)
		cursors[i].new.readings.Unfolded, cursors[i].walking = unfolded, true
	}
	var at []*cursor
	for from := model.SourceID(0); ; {
		id := noSource
		for i := range cursors {
			c := &cursors[i]
			if c.id < from || from == 0 {
				if err := c.seek(from); err != nil {
					return err
				}
			}
			if c.id < id {
				id, at = c.id, at[:0]
			}
			if c.id == id {
				at = append(at, c)
			}
		}
		if id == noSource {
			return nil
		}
		if err := visit(id, at); err != nil {
			return err
		}
		from = id + 1
	}
}
