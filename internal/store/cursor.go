package store

import (
	"math"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
)

// noSource is past every source.
const noSource = model.SourceID(math.MaxUint64)

// laneReader reads a part's sources in one format. Its other methods are about the source that seek returned last.
type laneReader interface {
	// seek returns the first source at or after id, or noSource.
	seek(id model.SourceID) (model.SourceID, error)
	period() int64
	extremes() (least, greatest float64, _ error)
	number() (*codec.Numbering, error)
	// runs appends, in time order, the runs that reach into a span, and may be longer.
	runs(runs []model.Fact, span model.Span) ([]model.Fact, error)
	// rest gives its memory back. It must seek before it is used again.
	rest()
}

// cursor finds sources in one part. It keeps what it has read of their neighbours, so it is quickest when they rise.
type cursor struct {
	part  *part
	id    model.SourceID // the one that it is at, or noSource
	lanes laneReader
}

// newCursor returns a cursor. If it is walking, the values of its runs last only until it is read again.
func newCursor(p *part, walking bool) cursor {
	if p.format == NewestFormat {
		return cursor{p, noSource, &groupReader{part: p, walking: walking}}
	}
	return cursor{p, noSource, &pageReader{part: p, walking: walking, open: -1}}
}

// seek moves to the first source at or after id.
func (c *cursor) seek(id model.SourceID) (err error) {
	c.id, err = c.lanes.seek(id)
	return c.part.damage(err)
}

func (c *cursor) number() (*codec.Numbering, error) {
	n, err := c.lanes.number()
	return n, c.part.damage(err)
}

func (c *cursor) runs(runs []model.Fact, span model.Span) ([]model.Fact, error) {
	runs, err := c.lanes.runs(runs, span)
	return runs, c.part.damage(err)
}

// cursors has one for each of some parts.
type cursors []cursor

func walk(parts []*part) cursors {
	all := make(cursors, len(parts))
	for i, p := range parts {
		all[i] = newCursor(p, true)
	}
	return all
}

func (all cursors) rest() {
	for i := range all {
		if all[i].lanes != nil {
			all[i].lanes.rest()
		}
	}
}

// find appends the cursors that have a source.
func (all cursors) find(at []*cursor, id model.SourceID) ([]*cursor, error) {
	for i := range all {
		if err := all[i].seek(id); err != nil {
			return nil, err
		}
		if all[i].id == id {
			at = append(at, &all[i])
		}
	}
	return at, nil
}

// eachSource calls visit for every source of some parts, in order, with the walking cursors that are at it.
func eachSource(parts []*part, visit func(id model.SourceID, at []*cursor) error) error {
	all := walk(parts)
	defer all.rest()
	var at []*cursor
	for from := model.SourceID(0); ; {
		id := noSource
		for i := range all {
			c := &all[i]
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

// sourcesIn returns, in order, the sources of some parts.
func sourcesIn(parts []*part) (ids []model.SourceID, err error) {
	err = eachSource(parts, func(id model.SourceID, _ []*cursor) error {
		ids = append(ids, id)
		return nil
	})
	return ids, err
}
