package dayfile

import (
	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// writeColumns writes the figures and the values.
func (d *draft) writeColumns() {
	h := &d.head
	d.sums = buffers.Sized(d.sums, h.Lanes) // each lane's so far, which the head will take
	clear(d.sums)
	for f := range figureCount {
		if f == Absent {
			d.writeFigure(f)
			continue
		}
		for page := range h.Pages {
			for block := range h.Blocks {
				d.out = d.appendColumnFigure(d.out, f, page, block)
			}
			d.seal()
		}
	}
	for first := 0; first < h.Lanes; first += columnsTogether {
		for block := range h.Blocks {
			end := len(d.out)
			for lane := first; lane < min(first+columnsTogether, h.Lanes); lane++ {
				from, to := d.inBlock(lane, block)
				d.bytes = codec.AppendValues(d.bytes[:0], d.lanes[lane].values[from:to])
				d.out = codec.AppendSized(d.out, d.bytes)
				if from < to {
					end = len(d.out)
				}
			}
			d.out = d.out[:end] // the last lanes need no size if they have no values
			d.seal()
		}
	}
}

// appendColumnFigure appends one figure of each lane of a page in a block, with the size of them all.
func (d *draft) appendColumnFigure(dst []byte, f Figure, page, block int) []byte {
	var sums [PageLanes]exact.Sum
	d.floats = buffers.Sized(d.floats, PageLanes)
	extremes := d.floats
	extremes[0] = 0
	lanes, first := d.page(page), page*PageLanes
	for i, l := range lanes {
		switch from, to := d.inBlock(first+i, block); {
		case from == to:
			extremes[i] = extremes[max(i-1, 0)] // a repeat takes least room
		case f == Least:
			extremes[i], _ = vector.Extremes(l.values[from:to])
		case f == Greatest:
			_, extremes[i] = vector.Extremes(l.values[from:to])
		case block == WholeDay:
			sums[i] = d.sums[first+i]
		default:
			sums[i] = exact.Total(l.values[from:to])
			d.sums[first+i] = d.sums[first+i].Add(sums[i])
		}
	}
	if f == Sums {
		d.bytes = appendSums(d.bytes[:0], sums[:len(lanes)])
	} else {
		d.bytes = codec.AppendValues(d.bytes[:0], extremes[:len(lanes)])
	}
	return codec.AppendSized(dst, d.bytes)
}
