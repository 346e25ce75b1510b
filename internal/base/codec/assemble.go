package codec

import (
	"encoding/binary"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
)

// assembly is the memory in which Finish turns cells by source into tiles.
type assembly struct {
	tiles, ends         []int64
	rows                [rowLists][PageSources]int64
	extremes            [2][]byte
	tileData, tileCells []byte
	checksums           []byte
}

// progress is how far a source's cells have been put into tiles.
type progress struct {
	next                         int
	count, total, prev, lastTime int64
}

// Finish appends the page, which must have a source, and empties the writer. The location's offset is within dst.
func (w *PageWriter) Finish(dst []byte) ([]byte, Location) {
	n := w.Len()
	w.tiles = w.tiles[:0]
	for i := range w.cells {
		if at, found := slices.BinarySearch(w.tiles, w.cells[i].tile); !found {
			w.tiles = slices.Insert(w.tiles, at, w.cells[i].tile)
		}
	}
	var sources [PageSources]progress
	for i := range n {
		if sources[i].prev, sources[i].lastTime = w.firsts[i], w.Day; i > 0 {
			sources[i].next = w.cellsEnd[i-1]
		}
	}
	w.extremes[0], w.extremes[1], w.tileData, w.ends = w.extremes[0][:0], w.extremes[1][:0], w.tileData[:0], sized(w.ends, firstTile)
	for _, tile := range w.tiles {
		w.addTile(tile, sources[:n])
		w.ends = append(w.ends, int64(len(w.tileData)))
	}
	sections := [...][]byte{append(appendList(nil, w.numbersAt), w.numbers...), w.extremes[0], w.extremes[1]}
	w.checksums = w.checksums[:0]
	var end, from int64
	for i := range w.ends {
		var section []byte
		if i < firstTile {
			section = sections[i]
		} else {
			section, from = w.tileData[from:w.ends[i]], w.ends[i]
		}
		end += int64(len(section))
		w.ends[i], w.checksums = end, binary.LittleEndian.AppendUint32(w.checksums, Checksum(section))
	}
	at := Location{First: w.firstID, Last: w.firstID + model.SourceID(w.dir[dirSource][n-1]), Offset: int64(len(dst))}
	dst = w.appendDirectory(dst)
	at.Directory = int64(len(dst)) - at.Offset
	at.Size = at.Directory + end
	for _, section := range sections {
		dst = append(dst, section...)
	}
	for i := range w.dir {
		w.dir[i] = w.dir[i][:0]
	}
	w.cells, w.cellsEnd, w.firsts, w.data = w.cells[:0], w.cellsEnd[:0], w.firsts[:0], w.data[:0]
	w.numbers, w.numbersAt, w.floats = w.numbers[:0], w.numbersAt[:0], w.floats[:0]
	return append(dst, w.tileData...), at
}

// addTile appends one tile, and its lists of extremes. Those are ranks in which more is better and
// 0 means no reading, so that one scan serves the least and the greatest.
func (w *PageWriter) addTile(tile int64, sources []progress) {
	var least, top [PageSources]int64
	cells, rows := w.tileCells[:0], &w.rows
	for i := range sources {
		s := &sources[i]
		rows[rowOffset][i], rows[rowCount][i], rows[rowTotal][i], rows[rowPrev][i] = int64(2*len(cells)+1), s.count, s.total, s.prev
		rows[rowSum][i] = 0
		if s.next == w.cellsEnd[i] || w.cells[s.next].tile != tile {
			start := w.Day + tile*w.width
			cells = appendClock(cells, start, s.lastTime, start, w.dir[dirStep][i], 0, nil)
		} else {
			c := &w.cells[s.next]
			if cells = append(cells, w.data[c.from:c.to]...); !c.odd {
				rows[rowOffset][i]--
			}
			if base := w.dir[dirBase][i]; w.dir[dirPlaces][i] != rawPlaces {
				rows[rowSum][i], s.prev = c.sum-base*int64(c.n), c.last-base
				least[i], top[i] = w.dir[dirTop][i]-(c.least-base)+1, c.top-base+1
			}
			s.next, s.count, s.total, s.lastTime = s.next+1, s.count+int64(c.n), s.total+rows[rowSum][i], c.lastTime
		}
		rows[rowLast][i] = s.prev
	}
	for k := range rows {
		w.tileData = appendList(w.tileData, rows[k][:len(sources)])
	}
	w.tileData, w.tileCells = append(w.tileData, cells...), cells
	w.extremes[0], w.extremes[1] = appendList(w.extremes[0], least[:len(sources)]), appendList(w.extremes[1], top[:len(sources)])
}

func (w *PageWriter) appendDirectory(dst []byte) []byte {
	begin := len(dst)
	for _, v := range [...]uint64{uint64(w.firstID), uint64(w.Len()), uint64(w.width), uint64(len(w.tiles))} {
		dst = binary.AppendUvarint(dst, v)
	}
	dst = binary.AppendVarint(binary.AppendVarint(dst, min(w.first-w.Day, model.Day)), max(w.last-w.Day, -1))
	for _, numbers := range w.dir {
		dst = appendList(dst, numbers)
	}
	dst = append(append(appendList(appendList(dst, w.tiles), w.ends), w.checksums...), w.floats...)
	return binary.LittleEndian.AppendUint32(dst, Checksum(dst[begin:]))
}
