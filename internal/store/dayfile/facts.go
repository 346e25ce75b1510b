package dayfile

import (
	"iter"
	"slices"
	"sort"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// readingRoom is the memory in which a group is decoded.
type readingRoom struct {
	// Runs hands these out.
	values []float64
	times  []int64

	extremes, lasts []float64
	ints            []int64
	codes           []byte
	chains          []model.Chain
	sums            []exact.Sum
	column          Column
	presence        Presence
	tile            *vector.Tile
	heightRoom
}

func (r *readingRoom) someTile() *vector.Tile {
	if r.tile == nil {
		r.tile = new(vector.Tile)
	}
	return r.tile
}

// Disown leaves the values and times that Runs has returned to the caller.
func (g *Group) Disown() { g.room.values, g.room.times = nil, nil }

// Numbering returns how a lane's readings are numbered, and its marks and ends. It lasts until another lane's is needed.
func (g *Group) Numbering(lane int) (*codec.Numbering, error) {
	if g.numbered != lane { // a day may have millions of segments
		g.numbered, g.before = -1, g.before[:0]
		if err := g.readNumbers(lane); err != nil {
			return nil, err
		}
		g.numbered = lane
	}
	return &g.numbers, nil
}

func (g *Group) readNumbers(lane int) error {
	b, err := g.record(func(h *Head) Record { return h.numbers + Record(lane/PageLanes) })
	if err != nil {
		return err
	}
	var count int64
	page := &g.head.Pages[lane/PageLanes]
	if g.entry.Kind == Loose {
		for _, block := range g.loose.of(lane) {
			count += block.Readings
		}
	} else {
		count = int64(laneOf(page.Readings, lane))
	}
	r := codec.Reader{B: b}
	steps, begins := r.List(page.Lanes), r.List(page.Lanes)
	r.Bytes(int(begins.At(lane % PageLanes)))
	return g.failure(g.numbers.Read(&r, g.entry.Source(lane), g.file.day, g.entry.Period, steps.At(lane%PageLanes), count))
}

// Runs appends a lane's readings in a span, in time order. The values and times last until the next call, or for good
// after Disown.
func (g *Group) Runs(runs []model.Fact, lane int, span model.Span) ([]model.Fact, error) {
	_, err := g.Numbering(lane)
	span = span.Intersect(model.Span{From: g.file.day, To: g.file.day + model.Day})
	switch {
	case err != nil || span.Empty():
		return runs, err
	case g.entry.Kind == Loose:
		return g.appendLoose(runs, lane, span)
	}
	return g.appendBeaten(runs, lane, span)
}

// Facts is Runs, and also appends all the lane's marks and ends.
func (g *Group) Facts(runs, marks []model.Fact, lane int, span model.Span) (_, _ []model.Fact, _ error) {
	runs, err := g.Runs(runs, lane, span)
	if err != nil {
		return nil, nil, err
	}
	return runs, append(marks, g.numbers.Marks...), nil
}

// passOver leaves out the stretches of the numbered lane that end by some row. It returns the readings before that row.
func (g *Group) passOver(filled []Stretch, row int) (rest []Stretch, before int) {
	if len(g.before) == 0 {
		g.before = append(g.before, 0)
		for i, s := range filled {
			g.before = append(g.before, g.before[i]+s.To-s.From)
		}
	}
	i := sort.Search(len(filled), func(i int) bool { return filled[i].To > row })
	return filled[i:], g.before[i] + readingsBefore(filled[i:], row)
}

// appendBeaten appends a run for each of a lane's chains in a span.
func (g *Group) appendBeaten(runs []model.Fact, lane int, span model.Span) ([]model.Fact, error) {
	h, room := &g.head, &g.room
	filled, err := g.filled(lane)
	if err != nil {
		return nil, err
	}
	from := max(int((span.From-h.Start)/h.Width), filled[0].From)
	to := min(int((span.To-1-h.Start)/h.Width)+1, filled[len(filled)-1].To)
	filled, before := g.passOver(filled, from)
	count := readingsBefore(filled, to) - readingsBefore(filled, from)
	page := &h.Pages[lane/PageLanes]
	phase, reach := int64(uint32(laneOf(page.Phase, lane))), int64(uint32(laneOf(page.Reach, lane)))
	switch {
	case int64(g.before[len(g.before)-1]) != g.numbers.Len() || phase+reach >= h.Width:
		return nil, g.malformed()
	case count <= 0:
		return runs, nil
	case g.entry.Kind == Rows:
		err = g.decodeRows(lane, filled, Stretch{from, to}, count)
	default:
		err = g.decodeColumns(lane, Stretch{from, to}, count)
	}
	var offsets []int32
	if err == nil && reach != 0 {
		offsets, err = g.Offsets(lane)
		room.times = buffers.Sized(room.times, count)
	}
	if err != nil {
		return nil, err
	}
	start, done := h.Start+phase, 0
	for s := range within(filled, Stretch{from, to}) {
		end := done + s.To - s.From
		run := model.Fact{Source: g.entry.Source(lane), Period: g.entry.Period, Step: h.Width, Time: start + int64(s.From)*h.Width, Values: room.values[done:end]}
		run.Epoch, run.Seq = g.numbers.Number(int64(before + done))
		if offsets != nil {
			shift(&run, room.times[done:end], offsets[s.From:s.To])
		}
		if inside, ok := run.Within(span); ok {
			runs = append(runs, inside)
		}
		done = end
	}
	return runs, nil
}

// shift moves each reading of an even run by an offset. Unless those are all the same, it keeps their times in room.
func shift(run *model.Fact, room []int64, offsets []int32) {
	time, step, differ := run.Time, run.Step, int32(0)
	for i, offset := range offsets[:len(room)] {
		room[i], time, differ = time+int64(offset), time+step, differ|(offset^offsets[0])
	}
	run.Time = room[0]
	if differ != 0 {
		run.Times, run.Step = room, run.Period
	}
}

// within yields the parts of some stretches that lie in another.
func within(filled []Stretch, rows Stretch) iter.Seq[Stretch] {
	return func(yield func(Stretch) bool) {
		for _, s := range filled {
			part := Stretch{max(s.From, rows.From), min(s.To, rows.To)}
			if s.From >= rows.To || part.From < part.To && !yield(part) {
				return
			}
		}
	}
}

func readingsBefore(filled []Stretch, row int) (n int) {
	for s := range within(filled, Stretch{0, row}) {
		n += s.To - s.From
	}
	return n
}

// decodeRows sets the room's values to the so many that a lane has in some rows.
func (g *Group) decodeRows(lane int, filled []Stretch, rows Stretch, count int) error {
	h, room, page := &g.head, &g.room, lane/PageLanes
	// They stay, since the other lanes of the page often follow.
	if err := g.fetchAll(h.CheckpointRecord(page, h.checkpointBefore(rows.From)), h.TileRecord(page, h.TileOf(rows.To-1))); err != nil {
		return err
	}
	heights, err := g.Heights(page, 1<<(lane%PageLanes), rows)
	if err != nil {
		return err
	}
	room.values, room.codes = buffers.Sized(room.values, count), buffers.Sized(room.codes, 4*count+vector.Overrun)[:0]
	for s := range within(filled, rows) {
		at := len(room.codes)
		room.codes = room.codes[:at+4*(s.To-s.From)]
		vector.Pack(room.codes[at:], heights[0][s.From:s.To], 0, 32)
	}
	base := h.Pages[page].Bases.At(lane % PageLanes)
	clear(room.values)
	vector.AddCodes(room.values, room.codes, 4, vector.Scale{Base: float64(base * h.Factor), Unit: float64(h.Factor), Divisor: exact.Power(h.Places)})
	return nil
}

// decodeColumns is decodeRows for columns.
func (g *Group) decodeColumns(lane int, rows Stretch, count int) error {
	h, room := &g.head, &g.room
	first, last := rows.From/h.BlockRows, (rows.To-1)/h.BlockRows
	if err := g.fetchAll(h.ValuesRecord(lane, first), h.ValuesRecord(lane, last)); err != nil {
		return err
	}
	room.values = slices.Grow(room.values[:0], count)
	for block, c := first, &room.column; block <= last; block++ {
		if err := g.Column(c, lane, block); err != nil {
			return err
		}
		room.values = append(room.values, c.Values[readingsBefore(c.Filled, rows.From):readingsBefore(c.Filled, rows.To)]...)
	}
	return nil
}
