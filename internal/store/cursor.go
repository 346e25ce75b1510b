package store

import (
	"math"
	"sort"

	"github.com/lacuna-archive/lacuna/internal/codec"
	"github.com/lacuna-archive/lacuna/model"
)

const (
	readAhead = 48 << 10
	// noSource is past every source.
	noSource = model.SourceID(math.MaxUint64)
)

// cursor finds blocks in one part. It is quickest when sources come in rising order. It verifies
// each page and body whenever it reads one, so damage that comes after opening is caught too.
type cursor struct {
	part *part
	page *page
	// The current block: the first at or after the source sought, or noSource.
	sought, id   model.SourceID
	header       []byte
	offset, size int64
	checksum     uint32

	headers, rest []byte // the page, and what follows the current block in it
	window        []byte // bodies that were read ahead
	windowAt      int64
}

func (c *cursor) reset(p *part) {
	*c = cursor{part: p, sought: noSource, headers: c.headers, window: c.window[:0]}
}

func newCursors(parts []*part) []cursor {
	cursors := make([]cursor, len(parts))
	for i, p := range parts {
		cursors[i].reset(p)
	}
	return cursors
}

// find moves to a source's block, and tells whether there is one.
func (c *cursor) find(id model.SourceID) (bool, error) {
	err := c.seek(id, true)
	return err == nil && c.id == id, err
}

// seek moves to the first block at or after a source. With exact, it does not read a page that
// cannot hold the source. After an error, c.page is the page that failed.
func (c *cursor) seek(id model.SourceID, exact bool) error {
	if id < c.sought || c.page == nil || id > c.page.last {
		pages := c.part.pages
		i := sort.Search(len(pages), func(i int) bool { return pages[i].last >= id })
		if i == len(pages) || exact && pages[i].first > id {
			c.sought, c.id = noSource, noSource
			return nil
		}
		if err := c.load(&pages[i]); err != nil {
			return err
		}
	}
	for c.sought = id; c.id < id; {
		if err := c.step(); err != nil {
			return err
		}
	}
	return nil
}

func (c *cursor) load(g *page) (err error) {
	c.page, c.sought = g, noSource
	if c.headers, err = c.part.read(c.headers, g.offset, g.size); err != nil {
		return err
	}
	if codec.Checksum(c.headers) != g.checksum {
		return damaged(c.part.path, "the headers at %d fail their checksum", g.offset)
	}
	c.rest, c.id, c.offset, c.size = c.headers, g.first, g.bodies, 0
	return c.step()
}

func (c *cursor) step() error {
	r := codec.Reader{B: c.rest}
	c.id += model.SourceID(r.Uvarint())
	c.offset, c.size = c.offset+c.size, int64(r.Uvarint())
	size := r.Int(len(r.B))
	c.checksum = r.Uint32()
	c.header = r.Bytes(size)
	c.rest = r.B
	return c.malformed(r.Err())
}

func (c *cursor) malformed(err error) error {
	if err == codec.ErrMalformed { //nolint:errorlint // the codec returns it bare, and this is on the hot path
		c.sought = noSource
		return damaged(c.part.path, "the block of source %d is malformed", c.id)
	}
	return err
}

func (c *cursor) parse(h *codec.Header) error { return c.malformed(h.Parse(c.header, c.part.base())) }

// body returns the current block's body. Next is the next source that the caller will want.
func (c *cursor) body(next model.SourceID) (body []byte, err error) {
	if c.offset < c.windowAt || c.size < 0 || c.size > c.windowAt+int64(len(c.window))-c.offset {
		size := c.size
		if next <= c.page.last {
			size = max(size, min(readAhead, c.page.bodiesEnd-c.offset))
		}
		if c.window, err = c.part.read(c.window, c.offset, size); err != nil {
			return nil, err
		}
		c.windowAt = c.offset
	}
	body = c.window[c.offset-c.windowAt:][:c.size]
	if codec.Checksum(body) != c.checksum {
		return nil, damaged(c.part.path, "the block at %d fails its checksum", c.offset)
	}
	return body, nil
}

// decode appends the current block's runs and marks.
func (c *cursor) decode(runs, marks []model.Fact, next model.SourceID) (_, _ []model.Fact, err error) {
	var h codec.Header
	if err := c.parse(&h); err != nil {
		return nil, nil, err
	}
	body, err := c.body(next)
	if err != nil {
		return nil, nil, err
	}
	if runs, err = h.Runs(runs, body); err == nil {
		marks, err = h.Marks(marks)
	}
	return runs, marks, c.malformed(err)
}

// eachSource calls visit for every source of some parts, in order, with the cursors that are at its blocks.
func eachSource(parts []*part, visit func(id model.SourceID, at []*cursor) error) error {
	cursors := newCursors(parts)
	var at []*cursor
	for from := model.SourceID(0); ; {
		id := noSource
		for i := range cursors {
			c := &cursors[i]
			if err := c.seek(from, false); err != nil {
				return err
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
