package store

import (
	"encoding/binary"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// partWriter builds a part in memory. Sources come in rising order.
type partWriter struct {
	day     int64
	content []byte
	pages   []codec.Location
	page    *tile.Writer
}

// pageWriters go round, since each holds some megabytes and most parts are far smaller.
var pageWriters = sync.Pool{New: func() any { return new(tile.Writer) }}

// newPartWriter begins a part, with room for about size bytes.
func newPartWriter(day, size int64) *partWriter {
	w := &partWriter{day: day, content: append(append(make([]byte, 0, size), partMagic...), formatVersion)}
	w.page = pageWriters.Get().(*tile.Writer)
	w.page.Day = partName{day: day}.base()
	return w
}

// add encodes a source from its runs, in time order, and its marks. It does not keep their values.
func (w *partWriter) add(id model.SourceID, runs, marks []model.Fact) {
	for len(runs)+len(marks) > 0 && !w.page.Add(id, runs, marks) {
		w.endPage()
	}
}

func (w *partWriter) endPage() {
	if w.page.Len() > 0 {
		var at codec.Location
		w.content, at = w.page.Finish(w.content)
		w.pages = append(w.pages, at)
	}
}

// copyPage copies a cursor's page, from another part of the same day, if it is sound. A page of format 1
// is decoded and written anew.
func (w *partWriter) copyPage(c *cursor) error {
	if c.part.format == 1 {
		return w.convertPage(c)
	}
	w.endPage()
	content, err := c.page.verify()
	if err == nil {
		w.content, w.pages = append(w.content, content...), append(w.pages, c.part.pages[c.open])
	}
	return c.damage(err)
}

func (w *partWriter) convertPage(c *cursor) error {
	_, err := c.page.verify()
	var runs, marks []model.Fact
	for lane := 0; lane < c.page.Len() && err == nil; lane++ {
		c.moveTo(lane)
		if runs, marks, err = c.facts(runs[:0], marks[:0], model.Always); err == nil {
			w.add(c.id, runs, marks)
		}
	}
	return c.damage(err)
}

// finish returns the file's content, or nil if it has no source. The writer cannot be used afterwards.
func (w *partWriter) finish() []byte {
	w.endPage()
	pageWriters.Put(w.page)
	if w.page = nil; len(w.pages) == 0 {
		return nil
	}
	index := binary.AppendUvarint(binary.AppendVarint(nil, w.day), uint64(len(w.pages)))
	var prev model.SourceID
	for _, g := range w.pages {
		for _, v := range [...]uint64{uint64(g.First - prev), uint64(g.Last - g.First), uint64(g.Size), uint64(g.Directory)} {
			index = binary.AppendUvarint(index, v)
		}
		prev = g.Last
	}
	file := binary.LittleEndian.AppendUint32(append(w.content, index...), uint32(len(index)))
	return binary.LittleEndian.AppendUint32(file, codec.Checksum(index))
}
