package store

import (
	"math"
	"sort"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
)

// noSource is past every source.
const noSource = model.SourceID(math.MaxUint64)

// cursor finds sources in one part. It keeps one page open, so it is quickest when they rise.
type cursor struct {
	part *part
	page codec.Page
	open int // the index of that page, or -1
	slot int
	id   model.SourceID // in that slot, or noSource
}

func (c *cursor) reset(p *part) { c.part, c.open, c.id = p, -1, noSource }

// pageFor returns the index of the first page that ends at or after a source.
func (p *part) pageFor(id model.SourceID) int {
	return sort.Search(len(p.pages), func(i int) bool { return p.pages[i].Last >= id })
}

func (c *cursor) openPage(i int) error {
	if c.open == i {
		return nil
	}
	c.open = -1
	if err := c.page.Open(c.part, c.part.pages[i], c.part.base()); err != nil {
		return c.damage(err)
	}
	c.open = i
	return nil
}

// seek moves to the first source at or after id.
func (c *cursor) seek(id model.SourceID) error {
	c.id = noSource
	i := c.open
	if i < 0 || id < c.page.First || id > c.page.Last {
		if i = c.part.pageFor(id); i == len(c.part.pages) {
			return nil
		}
	}
	if err := c.openPage(i); err != nil {
		return err
	}
	if c.slot = c.page.Seek(id); c.slot == c.page.Len() {
		return c.damage(codec.ErrMalformed)
	}
	c.id = c.page.Source(c.slot)
	return nil
}

func (c *cursor) damage(err error) error { return c.part.damage(err) }

// facts appends the current source's runs around a span, and its marks.
func (c *cursor) facts(runs, marks []model.Fact, span model.Span) (_, _ []model.Fact, err error) {
	runs, marks, err = c.page.Facts(runs, marks, c.slot, span)
	return runs, marks, c.damage(err)
}

// eachSource calls visit for every source of some parts, in order, with the cursors that are at it.
func eachSource(parts []*part, visit func(id model.SourceID, at []*cursor) error) error {
	cursors := make([]cursor, len(parts))
	for i, p := range parts {
		cursors[i].reset(p)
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
