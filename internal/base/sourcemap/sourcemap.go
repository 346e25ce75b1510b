// Package sourcemap is a map by source that is quick for neighbours.
//
// A site's machines have consecutive ids, and writes and questions go through a site at a time. So
// neighbours share a page, and one look-up in a hash table, with its cache misses, serves them all.
package sourcemap

import (
	"iter"

	"github.com/lacuna-archive/lacuna/model"
)

const (
	pageSize = 32
	// lanes is how many metrics a cursor follows side by side.
	lanes = 8
	// maxSpare is how many emptied pages a map keeps for later.
	maxSpare = 32
)

type page[T any] struct {
	key   model.SourceID
	used  uint32 // a bit for each item
	items [pageSize]T
}

// Map holds items by source, and gives the zero T for any other source. The zero Map is empty.
type Map[T any] struct {
	pages  map[model.SourceID]*page[T]
	recent [lanes]*page[T]
	spare  []*page[T]
}

func (m *Map[T]) page(recent *[lanes]*page[T], id model.SourceID) *page[T] {
	last := &recent[id.Metric()%lanes]
	if *last == nil || (*last).key != id/pageSize {
		*last = m.pages[id/pageSize]
	}
	return *last
}

// Cursor reads a map that does not change meanwhile. Several may do so at once.
type Cursor[T any] struct {
	m      *Map[T]
	recent [lanes]*page[T]
}

// Cursor returns a new cursor.
func (m *Map[T]) Cursor() Cursor[T] { return Cursor[T]{m: m} }

// Get returns a source's item.
func (c *Cursor[T]) Get(id model.SourceID) (item T) {
	if p := c.m.page(&c.recent, id); p != nil {
		return p.items[id%pageSize]
	}
	return item
}

// Find returns a source's item. It moves the map's own cursor, so it counts as a change.
func (m *Map[T]) Find(id model.SourceID) (item T) {
	if p := m.page(&m.recent, id); p != nil {
		return p.items[id%pageSize]
	}
	return item
}

// Set replaces a source's item.
func (m *Map[T]) Set(id model.SourceID, item T) {
	p := m.page(&m.recent, id)
	if p == nil {
		p = m.addPage(id / pageSize)
	}
	p.items[id%pageSize] = item
	p.used |= 1 << (id % pageSize)
}

// Delete removes a source's item, if it has one.
func (m *Map[T]) Delete(id model.SourceID) {
	p := m.page(&m.recent, id)
	if p == nil {
		return
	}
	p.items[id%pageSize] = *new(T)
	if p.used &^= 1 << (id % pageSize); p.used == 0 {
		delete(m.pages, p.key)
		if m.recent[id.Metric()%lanes] = nil; len(m.spare) < maxSpare {
			m.spare = append(m.spare, p)
		}
	}
}

func (m *Map[T]) addPage(key model.SourceID) (p *page[T]) {
	if last := len(m.spare) - 1; last >= 0 {
		p, m.spare = m.spare[last], m.spare[:last]
	} else {
		p = new(page[T])
	}
	if m.pages == nil {
		m.pages = map[model.SourceID]*page[T]{}
	}
	p.key, m.pages[key] = key, p
	return p
}

// IDs yields the sources that have an item, in no order.
func (m *Map[T]) IDs() iter.Seq[model.SourceID] {
	return func(yield func(model.SourceID) bool) {
		for key, p := range m.pages {
			for i := range model.SourceID(pageSize) {
				if p.used>>i&1 != 0 && !yield(key*pageSize+i) {
					return
				}
			}
		}
	}
}
