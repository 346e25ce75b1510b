package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// pageWriter streams a part of format 2.
type pageWriter struct {
	to     io.Writer
	page   *tile.Writer
	buffer []byte
	pages  []codec.Location
	err    error
}

// tileWriters go round, since each holds some megabytes and most parts are far smaller.
var tileWriters = sync.Pool{New: func() any { return new(tile.Writer) }}

func (c *content) writePages(to io.Writer) error {
	w := pageWriter{to: to, page: tileWriters.Get().(*tile.Writer)}
	defer tileWriters.Put(w.page)
	w.page.Day = partName{day: c.day}.base()
	w.write(append([]byte(partMagic), 2))
	for i := 0; i < len(c.ids) && w.err == nil; i++ {
		switch d, err := c.facts(i); {
		case err != nil:
			w.err = err
		case d.dense != nil:
			w.addDense(c.ids[i], &d)
		default:
			for len(d.runs)+len(d.marks) > 0 && !w.page.Add(c.ids[i], d.runs, d.marks) {
				w.endPage()
			}
		}
	}
	w.endPage()
	w.writeIndex(c.day)
	return w.err
}

func (w *pageWriter) write(b []byte) {
	if w.err == nil {
		_, w.err = w.to.Write(b)
	}
}

func (w *pageWriter) endPage() {
	if w.page.Len() > 0 {
		var at codec.Location
		w.buffer, at = w.page.Finish(w.buffer[:0])
		w.pages = append(w.pages, at)
		w.write(w.buffer)
	}
}

var errShortDay = errors.New("a day has fewer readings than when it was first read")

// addDense encodes a source in a page of its own. It reads the runs for their numbers and times, and again for their values.
func (w *pageWriter) addDense(id model.SourceID, d *sourceDay) {
	var outline []model.Fact
	blank := make([]float64, denseWindow)
	w.err = d.eachFact(day(w.page.Day), func(f *model.Fact) bool {
		if f.Kind == model.Run {
			outline = append(outline, *f)
			outline[len(outline)-1].Values = blank[:f.Len()]
		}
		return true
	})
	if w.endPage(); w.err != nil {
		return
	}
	var values []float64
	given, from := 0, w.page.Day
	w.page.AddOutline(id, outline, d.marks, func(n int) []float64 {
		if len(values)-given < n {
			values, given = values[:copy(values, values[given:])], 0
		}
		for ; len(values) < n && w.err == nil && from < w.page.Day+model.Day; from += denseWindow {
			runs, err := d.dense(model.Span{From: from, To: from + denseWindow})
			for i := range runs {
				values = append(values, runs[i].Values...)
			}
			w.err = err
		}
		if len(values) < n {
			values, w.err = make([]float64, n), cmp.Or(w.err, errShortDay)
		}
		given += n
		return values[given-n : given]
	})
	w.endPage()
}

func (w *pageWriter) writeIndex(day int64) {
	index := binary.AppendUvarint(binary.AppendVarint(nil, day), uint64(len(w.pages)))
	var prev model.SourceID
	for _, g := range w.pages {
		for _, v := range [...]uint64{uint64(g.First - prev), uint64(g.Last - g.First), uint64(g.Size), uint64(g.Directory)} {
			index = binary.AppendUvarint(index, v)
		}
		prev = g.Last
	}
	w.write(index)
	w.write(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, uint32(len(index))), codec.Checksum(index)))
}
