package store

import (
	"encoding/binary"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
)

// partWriter builds a part in memory. Sources come in rising order.
type partWriter struct {
	day     int64
	content []byte
	pages   []codec.Location
	page    codec.PageWriter
}

// newPartWriter begins a part, with room for about size bytes.
func newPartWriter(day, size int64) *partWriter {
	w := &partWriter{day: day, content: append(make([]byte, 0, size), partMagic...)}
	w.page.Day = partName{day: day}.base()
	return w
}

// add encodes a source from its runs, in time order, and its marks.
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

// copyPage copies a cursor's page, from another part of the same day, if it is sound.
func (w *partWriter) copyPage(c *cursor) (err error) {
	w.endPage()
	if w.content, err = c.page.Verify(w.content); err == nil {
		w.pages = append(w.pages, c.page.Location)
	}
	return c.damage(err)
}

// finish returns the file's content, or nil if it has no source.
func (w *partWriter) finish() []byte {
	if w.endPage(); len(w.pages) == 0 {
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
