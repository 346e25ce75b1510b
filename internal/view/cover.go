package view

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// Cover says where the levels of a batch come from, one day at a time. Every reading is in exactly one place: in the
// chains of a group, among the runs, or in a column that is walked. It reuses its memory.
type Cover struct {
	// Groups have readings that all count, in chains that their sources' holds bridge.
	Groups []*Group
	// Walked has the columns that nothing stored may stand for. Their readings must come from [Reader.Runs] or its like.
	Walked tile.Set
	// InPages tells that the day has files of an older format. Every column is then walked.
	InPages bool

	reader    *Reader
	first     int
	shares    []int16
	wanted    tile.Set
	corrected []int // the columns that have retracted time or hidden facts
	shortest  int64 // of the holds
	inHead    tile.Set
	loose     []*Group
	room      []Group
}

// Group is some lanes of a file.
type Group struct {
	// Columns and Shares have those of each lane. A lane whose share is -1 does not count.
	Columns, Shares []int16
	Members         []Member
	// Whole tells that all its lanes count, in one share. If it has totals, they then serve.
	Whole, Totalled bool

	piece store.Piece
	// The shares leave out some columns. Most days have the same lanes, and leave out none.
	without tile.Set
}

// Member is the lanes that a group has of one share.
type Member = tile.Member

// Begin turns to the batch from source first on. Shares has each column's group in the answer, or -1 to leave it out.
func (c *Cover) Begin(r *Reader, first int, shares []int16) {
	c.End()
	r.store.PrefetchContents(first)
	c.reader, c.first, c.shares, c.wanted, c.corrected, c.shortest = r, first, shares, tile.Set{}, c.corrected[:0], model.Forever
	for column, share := range shares {
		if share < 0 {
			continue
		}
		f := &r.Sources[first+column]
		c.wanted.Flip(column)
		c.shortest = min(c.shortest, f.stands)
		if !f.AllStand() || !f.hidden.Empty() {
			c.corrected = append(c.corrected, column)
		}
	}
}

// End lets go of the reader and its files.
func (c *Cover) End() {
	for i := range c.room {
		c.room[i] = Group{Shares: c.room[i].Shares, Members: c.room[i].Members}
	}
	c.reader, c.room = nil, c.room[:0]
}

// Turn turns to a day.
func (c *Cover) Turn(midnight int64) error {
	pieces, inHead, inOld, err := c.reader.store.Pieces(c.first, c.first+len(c.shares), midnight)
	c.Groups, c.loose, c.inHead, c.InPages = c.Groups[:0], c.loose[:0], tile.Set{}, inOld != tile.Set{}
	if err != nil || c.InPages {
		c.Walked = c.wanted
		return err
	}
	c.findWalked(pieces, model.Span{From: midnight, To: midnight + model.Day})
	for i := range inHead {
		c.inHead[i] = inHead[i] & c.wanted[i] &^ c.Walked[i]
	}
	if more := len(pieces) - len(c.room); more > 0 {
		c.room = slices.Grow(c.room, more)[:len(pieces)]
	}
	for i := range pieces {
		g := &c.room[i]
		c.share(g, &pieces[i])
		switch entry := g.piece.Entry; {
		case len(g.Members) == 0 || entry.Readings == 0:
		case entry.Kind == dayfile.Loose:
			c.loose = append(c.loose, g)
		default:
			c.Groups = append(c.Groups, g)
		}
	}
	return nil
}

func (c *Cover) findWalked(pieces []store.Piece, day model.Span) {
	c.Walked = tile.Set{}
	for _, column := range c.corrected {
		if f := &c.reader.Sources[c.first+column]; !f.AllStandIn(day) || !f.hidden.Intersect(day).Empty() {
			c.Walked.Flip(column)
		}
	}
	for i := range pieces {
		p := &pieces[i]
		bridge := p.Entry.Bridge * p.Entry.Period
		for k := 0; k < len(p.Columns) && bridge > c.shortest; k++ {
			column := int(p.Columns[k])
			if c.counts(column) && c.reader.Sources[c.first+column].stands < bridge {
				c.Walked.Flip(column)
			}
		}
	}
}

// counts tells whether a column, which may be -1, is wanted and not walked.
func (c *Cover) counts(column int) bool {
	return column >= 0 && c.shares[column] >= 0 && !c.Walked.Has(column)
}

// share makes g a piece, with the share of each lane.
func (c *Cover) share(g *Group, p *store.Piece) {
	if was := g.piece.Entry; was == nil || was.Members != p.Entry.Members || was.Metric != p.Entry.Metric || g.without != c.Walked {
		g.Shares, g.Members, g.without = buffers.Sized(g.Shares, len(p.Columns)), g.Members[:0], c.Walked
		for lane, column := range p.Columns {
			g.Shares[lane] = -1
			if c.counts(int(column)) {
				g.add(lane, c.shares[column])
			}
		}
		g.Whole = len(g.Members) == 1 && !slices.Contains(g.Shares, -1)
	}
	g.piece, g.Columns, g.Totalled = *p, p.Columns, g.Whole && p.Entry.HasTotals
}

func (g *Group) add(lane int, share int16) {
	k := len(g.Members) - 1
	for k >= 0 && g.Members[k].Share != share {
		k--
	}
	if k < 0 {
		k, g.Members = len(g.Members), append(g.Members, Member{Share: share})
	}
	g.Shares[lane] = share
	g.Members[k].Lanes.Flip(lane)
}

// Use opens a group for read, which must not use the reader.
func (c *Cover) Use(g *Group, read func(*dayfile.Group) error) error {
	return c.reader.store.Use(&g.piece, read)
}

// EachRun visits, in no order, the day's runs that reach into a span: those of the head and of loose groups. All their
// readings count. They last only until visit returns.
func (c *Cover) EachRun(span model.Span, visit func(column int, run *model.Fact)) error {
	c.reader.store.EachHeadRun(c.first, &c.inHead, span, visit)
	for _, g := range c.loose {
		if err := c.Use(g, func(file *dayfile.Group) error { return g.eachRun(file, span, visit) }); err != nil {
			return err
		}
	}
	return nil
}

func (g *Group) eachRun(file *dayfile.Group, span model.Span, visit func(column int, run *model.Fact)) (err error) {
	var runs, marks []model.Fact
	for lane, share := range g.Shares {
		if share < 0 {
			continue
		}
		if runs, marks, err = file.Facts(runs[:0], marks[:0], lane, span); err != nil {
			return err
		}
		for i := range runs {
			visit(int(g.Columns[lane]), &runs[i])
		}
	}
	return nil
}
