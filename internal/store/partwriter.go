package store

import (
	"encoding/binary"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// partWriter builds a part in memory. Sources come in rising order.
type partWriter struct {
	day     int64
	content []byte
	pages   []codec.Location
	*pageRoom
}

// pageRoom is the memory in which pages are made. It is over a megabyte, and most parts are far smaller.
type pageRoom struct {
	page tile.Writer
	// values has room for those of each source in the page, and of one that does not fit in it. They take turns.
	values [tile.Lanes + 1][]float64
	turn   int
}

var pageRooms = sync.Pool{New: func() any { return new(pageRoom) }}

// newPartWriter begins a part, with room for about size bytes.
func newPartWriter(day, size int64) *partWriter {
	w := &partWriter{day: day, content: append(append(make([]byte, 0, size), partMagic...), formatVersion)}
	w.pageRoom = pageRooms.Get().(*pageRoom)
	w.page.Day = partName{day: day}.base()
	return w
}

// room returns memory for n values of the source that is added next.
func (w *partWriter) room(n int) []float64 {
	const mostKept = 1 << 14
	if n == 0 || n > mostKept {
		return make([]float64, n)
	}
	w.turn = (w.turn + 1) % len(w.values)
	w.values[w.turn] = buffers.Sized(w.values[w.turn], n)
	return w.values[w.turn]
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
	pageRooms.Put(w.pageRoom)
	if w.pageRoom = nil; len(w.pages) == 0 {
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
