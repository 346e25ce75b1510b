package store

import (
	"sort"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// pageReader is the laneReader of formats 1 and 2. It keeps one page open.
type pageReader struct {
	part    *part
	walking bool
	page    page
	open    int // the index of that page, or -1
	lane    int

	// numbering is that of a lane, or of none with -1. A day may have millions of segments, so it is kept.
	numbering codec.Numbering
	numbered  int
	values    []float64
	unfolded  *tile.Unfolded
}

// page1 is an open page of format 1.
type page1 struct{ codec.Page1 }

func (g *page1) open(p *part, index int) error { return g.Open(p.paged(), p.pages()[index], p.base()) }
func (g *page1) verify() error                 { return g.Verify() }

var unfoldeds = sync.Pool{New: func() any { return new(tile.Unfolded) }}

// pages returns none for format 3.
func (p *part) pages() []codec.Location {
	if p.format == NewestFormat {
		return nil
	}
	return p.paged().pages
}

// pageFor returns the index of the first page that ends at or after a source.
func (p *part) pageFor(id model.SourceID) int {
	return sort.Search(len(p.pages()), func(i int) bool { return p.pages()[i].Last >= id })
}

func (r *pageReader) openPage(i int) error {
	switch {
	case r.open == i:
		return nil
	case r.page != nil:
	case r.part.format == 1:
		r.page = new(page1)
	case r.walking:
		r.unfolded = unfoldeds.Get().(*tile.Unfolded)
		r.page = &page2{readings: tile.Readings{Unfolded: r.unfolded}}
	default:
		r.page = new(page2)
	}
	r.open, r.numbered = -1, -1
	if err := r.page.open(r.part, i); err != nil {
		return err
	}
	r.open = i
	return nil
}

func (r *pageReader) seek(id model.SourceID) (model.SourceID, error) {
	i := r.open
	if i < 0 || id < r.part.pages()[i].First || id > r.part.pages()[i].Last {
		i = r.part.pageFor(id)
	}
	if i == len(r.part.pages()) {
		return noSource, nil
	}
	if err := r.openPage(i); err != nil {
		return noSource, err
	}
	r.lane = r.page.Seek(id)
	if r.lane == r.page.Len() {
		return noSource, codec.ErrMalformed
	}
	return r.page.Source(r.lane), nil
}

func (r *pageReader) rest() {
	if r.unfolded != nil {
		unfoldeds.Put(r.unfolded)
	}
	r.page, r.open, r.unfolded = nil, -1, nil
}

func (r *pageReader) period() int64 { return r.page.Period(r.lane) }

func (r *pageReader) extremes() (least, greatest float64, _ error) {
	least, greatest = r.page.Extremes(r.lane)
	return least, greatest, nil
}

func (r *pageReader) number() (*codec.Numbering, error) {
	if r.numbered != r.lane {
		r.numbered = -1
		if err := r.page.Number(&r.numbering, r.lane); err != nil {
			return nil, err
		}
		r.numbered = r.lane
	}
	return &r.numbering, nil
}

func (r *pageReader) runs(runs []model.Fact, span model.Span) ([]model.Fact, error) {
	numbering, err := r.number()
	if err != nil {
		return nil, err
	}
	before, times, values, err := r.page.Readings(r.lane, span, r.values)
	if err != nil {
		return nil, err
	}
	if r.walking {
		r.values = values
	}
	return numbering.AppendRuns(runs, before, times, values, span), nil
}
