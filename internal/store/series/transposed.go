package series

import (
	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// transposed turns one metric of a head's rows into columns, one for each series.
type transposed struct {
	blocks   []block
	cells    []cell
	columns  []column
	columnOf []int32   // for each name: one more than its column, while they are gathered
	values   []float64 // column by column, once they are needed
	filled   bool
}

// block is consecutive rows with one list.
type block struct {
	rows  Stretch
	cells []cell
}

// cell is a series of a block.
type cell struct {
	place  int32 // in the list
	column int32
}

type column struct {
	name    int32
	wanted  bool
	present []Stretch
	samples int
	begin   int // in values
}

// gatherHead adds the strands of the piece that is in the head, and tells whether they are in the order of series.
// It stops if the meter refuses.
func (s *Samples) gatherHead(i int, want func(name int32) bool) (sorted bool) {
	t, rows := &s.head, s.target.rows
	t.blocks, t.cells, t.columns, t.filled = t.blocks[:0], t.cells[:0], t.columns[:0], false
	for from, to := 0, 0; from < len(rows); from = to {
		for to < len(rows) && rows[to].layout == rows[from].layout {
			to++
		}
		t.addBlock(Stretch{from, to}, rows[from].layout, &s.names)
		if s.count(t.bytes()) != nil {
			break
		}
	}
	samples := 0
	for k := range t.columns {
		c := &t.columns[k]
		t.columnOf[c.name], c.wanted = 0, s.refusal == nil && (want == nil || want(c.name))
		if c.wanted && s.addStrand(c.name, &strand{piece: int32(i), present: c.present, values: extent{at: int64(k)}}) == nil {
			samples += c.samples
		}
	}
	return s.count(t.bytes()+8*samples) == nil && len(t.columns) == len(t.blocks[0].cells)
}

func (t *transposed) bytes() int {
	const cellBytes, columnBytes = 24, 96 // a cell may begin a stretch
	return cellBytes*len(t.cells) + columnBytes*len(t.columns)
}

func (t *transposed) addBlock(rows Stretch, l *layout, numbering *numbering) {
	var before []cell
	if n := len(t.blocks); n > 0 {
		before = t.blocks[n-1].cells
	}
	seriesOf := func(c cell) scrape.Series { return numbering.series[t.columns[c.column].name] }
	first, names := len(t.cells), l.names()
	for place, end := l.family(numbering.prefix); place < end; place++ {
		// A list that changes keeps most of its series, so those need no look-up.
		series := names[l.ids[place]]
		for len(before) > 0 && seriesOf(before[0]) != series && seriesOf(before[0]) < series {
			before = before[1:]
		}
		var k int32
		if len(before) > 0 && seriesOf(before[0]) == series {
			k, before = before[0].column, before[1:]
		} else {
			k = t.column(numbering.of(series))
		}
		c := &t.columns[k]
		c.present, c.samples = extend(c.present, 0, rows), c.samples+rows.Len()
		t.cells = append(t.cells, cell{int32(place), k})
	}
	t.blocks = append(t.blocks, block{rows, t.cells[first:]})
}

// column returns that of a name, which may be new.
func (t *transposed) column(name int32) int32 {
	t.columnOf = cover(t.columnOf, name)
	if t.columnOf[name] == 0 {
		c := grow(&t.columns)
		*c = column{name: name, present: c.present[:0]}
		t.columnOf[name] = int32(len(t.columns))
	}
	return t.columnOf[name] - 1
}

// samples returns all the values of a wanted column.
func (t *transposed) samples(k int, rows []*row) []float64 {
	if !t.filled {
		t.fill(rows)
	}
	c := &t.columns[k]
	return t.values[c.begin:][:c.samples]
}

func (t *transposed) fill(rows []*row) {
	total := 0
	for k := range t.columns {
		if c := &t.columns[k]; c.wanted {
			c.begin, total, c.samples = total, total+c.samples, 0
		}
	}
	t.values, t.filled = buffers.Sized(t.values, total), true
	for _, b := range t.blocks {
		some := rows[b.rows.From:b.rows.To]
		for _, cell := range b.cells {
			c := &t.columns[cell.column]
			if !c.wanted {
				continue
			}
			out := t.values[c.begin+c.samples:][:len(some)]
			for i, r := range some {
				out[i] = r.value(int(cell.place))
			}
			c.samples += len(some)
		}
	}
}
