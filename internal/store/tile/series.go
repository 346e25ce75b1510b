package tile

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// Series gathers, from pages and runs in any order, the readings of some sources, each by itself. A block's
// rows are decoded once for all of them. It reuses its memory.
type Series struct {
	span   model.Span
	runs   [MaxColumns][]model.Fact
	wanted Set
	group  *groupSheet
	// The runs lie in these, or in earlier ones that were too small.
	values []float64
	times  []int64
	// Outliner, if set, takes the rows of groups in place of the runs.
	Outliner *Outliner
}

// Reset prepares for the readings of some columns in a span.
func (s *Series) Reset(span model.Span, wanted Set) {
	s.Forget()
	s.span, s.wanted, s.values, s.times = span, wanted, s.values[:0], s.times[:0]
}

// Span returns the time that is wanted.
func (s *Series) Span() model.Span { return s.span }

// Forget lets go of the store's memory.
func (s *Series) Forget() {
	for i, lanes := range s.wanted {
		for lane := range eachLane(lanes) {
			runs := &s.runs[i*Lanes+lane]
			clear(*runs)
			*runs = (*runs)[:0]
		}
	}
	s.wanted, s.Outliner = Set{}, nil
}

// Runs returns a column's readings, as runs that have only times and values and stay valid until the next
// Reset. They are in the order of their beginnings. Since they go by rows and not by numbers, one may pass
// over a hole, or over the late readings that have filled it.
func (s *Series) Runs(column int) []model.Fact {
	runs := s.runs[column]
	for i := 1; i < len(runs); i++ {
		if runs[i].Time < runs[i-1].Time {
			slices.SortFunc(runs, func(a, b model.Fact) int { return cmp.Compare(a.Time, b.Time) })
			break
		}
	}
	return runs
}

// AddRun adds a run of the source of some column. It copies what it keeps.
func (s *Series) AddRun(column int, f *model.Fact) {
	own, ok := f.Within(s.span)
	if !ok || !s.wanted.Has(column) {
		return
	}
	if own.Values = append(take(&s.values, own.Len())[:0], own.Values...); own.Times != nil {
		own.Times = append(take(&s.times, own.Len())[:0], own.Times...)
	}
	s.runs[column] = append(s.runs[column], own)
}

// keep is AddRun for a run of a wanted column whose memory stays as it is.
func (s *Series) keep(column int, f *model.Fact) {
	if runs := &s.runs[column]; f.Time >= s.span.From && f.Last() < s.span.To {
		*runs = append(*runs, *f)
	} else if within, ok := f.Within(s.span); ok {
		*runs = append(*runs, within)
	}
}

// AddPage is AddGroup for format 2.
func (s *Series) AddPage(p *Page, blocks Blocks, columns []int16) error {
	return p.eachBlock(blocks, s.wanted.among(columns), s.span, func(b *block, lanes uint64) error {
		if b.loose == nil {
			return s.addSheet(b, &b.shape, lanes, columns)
		}
		b.eachRun(lanes, columns, s.AddRun)
		return b.err
	})
}

// AddGroup adds each lane of a group to its column, unless that is -1.
func (s *Series) AddGroup(g *dayfile.Group, columns []int16) error {
	var own [dayfile.MaxLanes]int16
	n := 0
	for lane, column := range columns {
		if own[lane] = -1; column >= 0 && s.wanted.Has(int(column)) {
			own[lane], n = column, n+1
		}
	}
	columns = own[:len(columns)]
	if g.Entry().Kind != dayfile.Rows || n <= fewLanes {
		return addRuns(g, columns, s.span, s.AddRun)
	}
	if s.group == nil {
		s.group = new(groupSheet)
	}
	if err := s.group.open(g); err != nil {
		return err
	}
	lanes, rows := lanesOf(columns), s.group.rowsIn(s.span)
	if rows.from == rows.to {
		return nil
	}
	s.group.wantRows([]stretch{rows}, &lanes)
	err := s.group.fetch()
	for page := range lanes.pages() {
		add := s.addSheet
		if s.Outliner != nil {
			add = s.outline
		}
		if err == nil {
			s.group.turn(page)
			err = add(s.group, &s.group.shape, lanes[page], pageOf(columns, page))
		}
	}
	return err
}

// addSheet adds some lanes of a sheet that overlaps the span.
func (s *Series) addSheet(from sheet, h *shape, lanes uint64, columns []int16) error {
	var bases [Lanes]int64
	var phase, unused row
	from.scale(&bases, &unused)
	jittering, wanted := from.times(&phase, &unused), h.rowsIn(s.span)
	origin, _ := from.heights(wanted.from, stretch{0, wanted.to})
	size := wanted.to - origin + tileRows
	values := take(&s.values, size*bits.OnesCount64(lanes))
	valuesOf := func(lane, r int) []float64 { return values[size*bits.OnesCount64(lanes&(1<<lane-1))+r-origin:] }

	var since [Lanes]int // the row at which each lane's open run began
	var open uint64
	end := func(lane, to int) {
		n := to - since[lane]
		f := model.Fact{Time: h.timeOf(since[lane]) + int64(phase[lane]), Step: h.width, Values: valuesOf(lane, since[lane])[:n:n]}
		if jittering>>lane&1 != 0 {
			shiftTimes(&f, take(&s.times, n), from.offsets(lane)[since[lane]:])
		}
		s.keep(int(columns[lane]), &f)
	}
	for begin, n := origin, 0; begin < wanted.to; begin += n {
		_, rows := from.heights(begin, stretch{0, wanted.to})
		n = min(len(rows), wanted.to-begin)
		for lane := range eachLane(lanes) {
			scale := vector.Scale{Base: float64(bases[lane] * h.factor), Unit: float64(h.factor), Divisor: exact.Power(h.places)}
			present := vector.LaneValues((*[tileRows]float64)(valuesOf(lane, begin)), (*[tileRows]row)(rows[:tileRows]), lane, scale)
			for flips := (present ^ (present<<1 | open>>lane&1)) & (1<<n - 1); flips != 0; flips &= flips - 1 {
				at := begin + bits.TrailingZeros64(flips)
				if open ^= 1 << lane; open>>lane&1 == 0 {
					end(lane, at)
				}
				since[lane] = at
			}
		}
	}
	for lane := range eachLane(open) {
		end(lane, wanted.to)
	}
	return from.failure()
}

// shiftTimes moves each reading of an even run by an offset, and keeps their times in room.
func shiftTimes(f *model.Fact, room []int64, offsets []int32) {
	for i, offset := range offsets[:len(room)] {
		room[i] = f.Time + int64(i)*f.Step + int64(offset)
	}
	f.Time, f.Times = room[0], room
}

// take returns room for n more in a buffer. It leaves a full one to its users.
func take[T any](buffer *[]T, n int) []T {
	if cap(*buffer)-len(*buffer) < n {
		*buffer = make([]T, 0, max(n, 2*cap(*buffer)))
	}
	at := len(*buffer)
	*buffer = (*buffer)[:at+n]
	return (*buffer)[at : at+n : at+n]
}
