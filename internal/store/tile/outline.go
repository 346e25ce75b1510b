package tile

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// Outline stands for some consecutive readings that a source has in one group. Late readings may lie between them.
type Outline struct {
	Count, Falls, Rises          int64
	FirstAt, LastAt              int64
	First, Last, Least, Greatest float64
	// Fallen adds up the values that a lower one follows. Rounded tells that it may have lost digits.
	Fallen  float64
	Rounded bool
}

// Outliner has a [Series] reduce rows where they lie, 64 lanes at once.
type Outliner struct {
	// Edges rise. No outline has readings on both sides of one.
	Edges []int64
	// Take is given each outline, and the number of edges up to it.
	Take func(column, edges int, o *Outline)

	trend   vector.Trend
	masked  [1]row
	outline Outline
}

// outlining is a walk through one sheet.
type outlining struct {
	*Outliner
	*shape
	sheet            sheet
	lanes, jittering uint64
	columns          []int16
	bases            [Lanes]int64
	phase, reach     row
	// The walk has passed the rows before one, and some lanes of that. The trend has so many rows.
	row, followed int
	passed        uint64
}

func (s *Series) outline(from sheet, h *shape, lanes uint64, columns []int16) error {
	o := outlining{Outliner: s.Outliner, shape: h, sheet: from, lanes: lanes, columns: columns}
	from.scale(&o.bases, &o.reach)
	o.jittering = from.times(&o.phase, &o.reach) & lanes
	begin, end := max(s.span.From, h.start), min(s.span.To, h.timeOf(h.rows))
	edges, _ := slices.BinarySearch(o.Edges, begin+1)
	o.trend.Reset()
	for o.row, o.passed = o.place(begin); edges < len(o.Edges) && o.Edges[edges] < end; edges++ {
		o.advance(o.Edges[edges], edges)
	}
	o.advance(end, edges)
	return from.failure()
}

// place returns the row of a time, and the lanes whose readings there are earlier.
func (o *outlining) place(time int64) (row int, early uint64) {
	row, offset := int((time-o.start)/o.width), int32((time-o.start)%o.width)
	if offset == 0 {
		return row, 0
	}
	early = o.lanes &^ vector.Above(&o.phase, offset-1)
	for lane := range eachLane(o.jittering & early) {
		if o.phase[lane]+o.sheet.offsets(lane)[row] >= offset {
			early &^= 1 << lane
		}
	}
	return row, early
}

// advance gives out all that is left before a time.
func (o *outlining) advance(time int64, edges int) {
	for row, early := o.place(time); o.row < row || o.passed != early; {
		first, rows := o.sheet.heights(o.row, stretch{0, o.rows})
		rows = rows[o.row-first:]
		n := min(len(rows), row-o.row, o.blockRows-o.followed) // since only a block's heights fit a sum
		switch {
		case o.row == row:
			o.followSome(&rows[0], early&^o.passed)
			o.passed = early
		case o.passed != 0:
			o.followSome(&rows[0], o.lanes&^o.passed)
			o.row, o.passed = o.row+1, 0
		case n > 0:
			o.trend.Follow(rows[:n], o.row)
			o.row, o.followed = o.row+n, o.followed+n
		default:
			o.give(edges)
		}
	}
	o.give(edges)
}

func (o *outlining) followSome(heights *row, lanes uint64) {
	for lane, height := range heights {
		o.masked[0][lane] = height & -int32(lanes>>lane&1)
	}
	o.trend.Follow(o.masked[:], o.row)
	o.followed++
}

func (o *outlining) give(edges int) {
	t, out := &o.trend, &o.outline
	for lane := range eachLane(o.lanes & vector.Above(&t.Count, 0)) {
		base, first, last := o.bases[lane], int(t.FirstRow[lane]), int(t.LastRow[lane])
		out.Count, out.Falls, out.Rises = int64(t.Count[lane]), int64(t.Falls[lane]), int64(t.Rises[lane])
		out.FirstAt, out.LastAt = o.timeOf(first)+int64(o.phase[lane]), o.timeOf(last)+int64(o.phase[lane])
		if o.jittering>>lane&1 != 0 {
			offsets := o.sheet.offsets(lane)
			out.FirstAt, out.LastAt = out.FirstAt+int64(offsets[first]), out.LastAt+int64(offsets[last])
		}
		out.First, out.Last = o.value(base, t.First[lane]), o.value(base, t.Last[lane])
		out.Least, out.Greatest = o.value(base, t.Least[lane]), o.value(base, t.Greatest[lane])
		out.Fallen = float64(base*out.Falls+int64(t.Fallen[lane])) * float64(o.factor) / exact.Power(o.places)
		out.Rounded = out.Falls > 0 && (o.places > 0 || max(-out.Least, out.Greatest)*float64(out.Falls) >= 1<<50)
		o.Take(int(o.columns[lane]), edges, out)
	}
	t.Reset()
	o.followed = 0
}
