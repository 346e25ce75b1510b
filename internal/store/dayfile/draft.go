package dayfile

import (
	"cmp"
	"encoding/binary"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// draft makes groups, and reuses its memory from one to the next.
type draft struct {
	day  int64
	held heldLanes
	// out has the bytes of the part that have not been passed on, and heads those of the metric's heads.
	out, heads []byte
	sealedTo   int   // in out
	written    int64 // before out
	shared     map[sharedKey]extent

	// These are of the group that is being made.
	entry    Entry
	head     Head
	lanes    []*lane
	headFrom int
	ends     []int64
	blocks   []LooseBlock
	scale    scale
	// phase and reach have a number for each lane. Those of figures lie by block, then by lane.
	phase, reach [MaxLanes]int32
	figures      [figureCount][]int32
	planes       []byte // of the lanes' jitter
	// begins has, for each lane and then for each block and the end, how many readings come before.
	begins []int32

	rows   rowsRoom
	levels levels

	// Any step may use these.
	numbers, bytes []byte
	ints           []int64
	offsets        []int32
	floats         []float64
	sums           []exact.Sum
}

// begin begins a group.
func (d *draft) begin(kind Kind, lanes []*lane) {
	d.bytes = d.bytes[:0]
	for _, l := range lanes {
		d.bytes = le.AppendUint32(d.bytes, l.id.Machine())
	}
	d.entry = Entry{Kind: kind, Period: lanes[0].period, Members: membersOf(d.bytes)}
	d.head.setLanes(len(lanes))
	d.lanes, d.blocks = append(d.lanes[:0], lanes...), d.blocks[:0]
	d.beginBody()
	for r := Record(0); r < levelRecords && kind == Loose; r++ {
		d.seal()
	}
}

func (d *draft) beginBody() {
	d.entry.body.size, d.ends, d.sealedTo, d.headFrom = 0, d.ends[:0], len(d.out), len(d.heads)
}

// position returns where in the part the next byte goes.
func (d *draft) position() int64 { return d.written + int64(len(d.out)) }

// seal ends a record of the body, which is absent if it has no bytes.
func (d *draft) seal() {
	if len(d.out) > d.sealedTo {
		d.out = sealed(d.out, d.sealedTo)
	}
	d.entry.body.size += int64(len(d.out) - d.sealedTo)
	d.ends, d.sealedTo = append(d.ends, d.entry.body.size), len(d.out)
}

// finish ends the group's head with the places of its records.
func (d *draft) finish() *Entry {
	for r := range d.entry.ends {
		d.entry.ends[r] = uint32(d.ends[r])
	}
	d.heads = sealed(codec.AppendList(d.heads, d.ends[levelRecords:]), d.headFrom)
	d.entry.head.size = int64(len(d.heads) - d.headFrom)
	return &d.entry
}

// write writes the body and the head of a group.
func (d *draft) write(kind Kind, lanes []*lane) *Entry {
	d.begin(kind, lanes)
	for _, l := range lanes {
		d.entry.Readings += int64(l.readings)
	}
	if kind == Loose {
		d.writeLoose()
		return d.finish()
	}
	span := d.placeRows()
	d.findJitter()
	d.writeLevels(span)
	if kind == Rows {
		d.writeRows()
	} else {
		d.writeColumns()
	}
	d.writeJitter()
	d.writeNumbers()
	d.writeHead()
	return d.finish()
}

// page returns the lanes of a page.
func (d *draft) page(i int) []*lane { return d.lanes[i*PageLanes:][:d.head.Pages[i].Lanes] }

// placeRows finds the group's rows and blocks, and which of them each lane fills. It returns the span of all chains.
func (d *draft) placeRows() model.Span {
	h, beat, span := &d.head, d.lanes[0].beat, d.lanes[0].span()
	for _, l := range d.lanes {
		span = model.Span{From: min(span.From, l.span().From), To: max(span.To, l.span().To)}
		d.entry.Bridge = max(d.entry.Bridge, l.bridge)
	}
	last := beat.RowOf(span.To - 1)
	first := firstRow(beat.RowOf(d.day), beat.RowOf(span.From), last, int64(blockRowsOf(beat.Width)))
	h.Width, h.Start, h.Rows = beat.Width, beat.StartOf(first), int(last-first)+1
	h.layOut(&d.entry)

	d.begins, d.figures[Absent] = d.begins[:0], buffers.Sized(d.figures[Absent], h.Blocks*h.Lanes)
	for i, l := range d.lanes {
		for _, c := range l.chains {
			l.filled = append(l.filled, Stretch{int(beat.RowOf(c.From) - first), int(beat.RowOf(c.To-1)-first) + 1})
		}
		d.begins = append(d.begins, 0)
		filled, passed := l.filled, 0
		for block := range h.Blocks {
			end := (block + 1) * h.BlockRows
			for ; len(filled) > 0 && filled[0].To <= end; filled = filled[1:] {
				passed += filled[0].To - filled[0].From
			}
			d.begins = append(d.begins, int32(passed+readingsBefore(filled, end)))
			from, to := d.inBlock(i, block)
			d.figures[Absent][block*h.Lanes+i] = int32(h.BlockRows) - (to - from)
		}
	}
	return span
}

// firstRow returns the row with which a group begins, given that of midnight and its first and last with a reading. Blocks
// are counted from midnight, so that they are true hours. But a group that needs only one block has no empty rows before it.
func firstRow(midnight, first, last, blockRows int64) int64 {
	aligned := midnight + model.Floor(first-midnight, blockRows)
	if last < max(aligned+blockRows, first+TileRows) {
		return first
	}
	return aligned
}

// inBlock returns which of a lane's readings lie in a block.
func (d *draft) inBlock(lane, block int) (from, to int32) {
	if block == WholeDay {
		return 0, int32(d.lanes[lane].readings)
	}
	begins := d.begins[lane*(d.head.Blocks+1)+block:]
	return begins[0], begins[1]
}

// writeFigure writes the records of a figure that is kept as lanes.
func (d *draft) writeFigure(f Figure) {
	h := &d.head
	for page := range h.Pages {
		for block := range h.Blocks {
			d.out = vector.AppendLanes(d.out, d.figures[f][block*h.Lanes+page*PageLanes:][:h.Pages[page].Lanes])
		}
		d.seal()
	}
}

// writeNumbers writes a record of numbers for each page.
func (d *draft) writeNumbers() {
	for page := range d.head.Pages {
		var steps, begins [PageLanes]int64
		lanes := d.page(page)
		d.numbers = d.numbers[:0]
		for i, l := range lanes {
			steps[i], begins[i] = cmp.Or(l.beat.Width, min(l.step, model.Day)), int64(len(d.numbers))
			d.numbers = codec.AppendNumbering(d.numbers, l.runs, l.marks, d.day, l.period, steps[i])
		}
		d.sealNumbers(steps[:len(lanes)], begins[:len(lanes)])
	}
}

func (d *draft) sealNumbers(steps, begins []int64) {
	d.out = append(codec.AppendList(codec.AppendList(d.out, steps), begins), d.numbers...)
	d.seal()
}

// writeHead writes the head of rows or columns, up to the places of the records.
func (d *draft) writeHead() {
	h := &d.head
	d.heads = h.append(d.heads, d.day)
	if d.entry.Kind == Rows {
		d.heads = d.scale.append(d.heads)
		for _, step := range h.Steps {
			d.heads = append(d.heads, byte(step))
		}
	}
	for page := range h.Pages {
		var readings vector.Row
		var jitters uint64
		lanes, first := d.page(page), page*PageLanes
		for i, l := range lanes {
			readings[i], jitters = int32(l.readings), jitters|uint64(min(d.reach[first+i], 1))<<i
		}
		d.heads = binary.AppendUvarint(d.heads, jitters)
		for _, numbers := range [...][]int32{readings[:], d.phase[first:], d.reach[first:]} {
			d.heads = vector.AppendLanes(d.heads, numbers[:len(lanes)])
		}
		if d.entry.Kind == Rows {
			d.writeDailyRows(page)
			continue
		}
		for _, f := range [...]Figure{Sums, Greatest, Least} {
			d.heads = d.appendColumnFigure(d.heads, f, page, WholeDay)
		}
	}
}
