// Package sourcemap is a map by source that is quick for neighbours.
//
// A site's machines have consecutive ids, and writes and questions go through a site at a time. So
// neighbours share a block, and one look-up in a hash table, with its cache misses, serves them all.
package sourcemap

import (
	"iter"

	"github.com/lacuna-archive/lacuna/model"
)

const (
	blockSize = 32
	// lanes is how many metrics a cursor follows side by side.
	lanes = 8
	// maxSpare is how many emptied blocks a map keeps for later.
	maxSpare = 32
)

type block[T any] struct {
	key   model.SourceID
	used  uint32 // a bit for each item
	items [blockSize]T
}

// Map holds items by source, and gives the zero T for any other source. The zero Map is empty.
type Map[T any] struct {
	blocks map[model.SourceID]*block[T]
	recent [lanes]*block[T]
	spare  []*block[T]
}

func (m *Map[T]) block(recent *[lanes]*block[T], id model.SourceID) *block[T] {
	last := &recent[id.Metric()%lanes]
	if *last == nil || (*last).key != id/blockSize {
		*last = m.blocks[id/blockSize]
	}
	return *last
}

// Cursor reads a map that does not change meanwhile. Several may do so at once.
type Cursor[T any] struct {
	m      *Map[T]
	recent [lanes]*block[T]
}

// Cursor returns a new cursor.
func (m *Map[T]) Cursor() Cursor[T] { return Cursor[T]{m: m} }

// Get returns a source's item.
func (c *Cursor[T]) Get(id model.SourceID) (item T) {
	if p := c.m.block(&c.recent, id); p != nil {
		return p.items[id%blockSize]
	}
	return item
}

// Find returns a source's item. It moves the map's own cursor, so it counts as a change.
func (m *Map[T]) Find(id model.SourceID) (item T) {
	if p := m.block(&m.recent, id); p != nil {
		return p.items[id%blockSize]
	}
	return item
}

// Set replaces a source's item.
func (m *Map[T]) Set(id model.SourceID, item T) {
	p := m.block(&m.recent, id)
	if p == nil {
		p = m.addBlock(id / blockSize)
	}
	p.items[id%blockSize] = item
	p.used |= 1 << (id % blockSize)
}

// Delete removes a source's item, if it has one.
func (m *Map[T]) Delete(id model.SourceID) {
	p := m.block(&m.recent, id)
	if p == nil {
		return
	}
	p.items[id%blockSize] = *new(T)
	if p.used &^= 1 << (id % blockSize); p.used == 0 {
		delete(m.blocks, p.key)
		if m.recent[id.Metric()%lanes] = nil; len(m.spare) < maxSpare {
			m.spare = append(m.spare, p)
		}
	}
}

func (m *Map[T]) addBlock(key model.SourceID) (p *block[T]) {
	if last := len(m.spare) - 1; last >= 0 {
		p, m.spare = m.spare[last], m.spare[:last]
	} else {
		p = new(block[T])
	}
	if m.blocks == nil {
		m.blocks = map[model.SourceID]*block[T]{}
	}
	p.key, m.blocks[key] = key, p
	return p
}

// IDs yields the sources that have an item, in no order.
func (m *Map[T]) IDs() iter.Seq[model.SourceID] {
	return func(yield func(model.SourceID) bool) {
		for key, p := range m.blocks {
			for i := range model.SourceID(blockSize) {
				if p.used>>i&1 != 0 && !yield(key*blockSize+i) {
					return
				}
			}
		}
	}
}
