package dayfile

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

const (
	// looseReadings is the most in a loose block.
	looseReadings = 4096
	// looseKept is about the most bytes of a loose body that stay in memory.
	looseKept = 4 << 20
)

// LooseBlock describes up to 4,096 readings of a loose lane. Runs reads only the blocks that its span touches.
type LooseBlock struct {
	First, Last, Readings int64
	Sum                   exact.Sum
	Least, Greatest       float64
}

// looseLanes is the blocks of a loose group.
type looseLanes struct {
	begins [MaxLanes + 1]int64 // how many blocks the lanes before have
	blocks []LooseBlock
	sums   []exact.Sum
}

func (l *looseLanes) of(lane int) []LooseBlock { return l.blocks[l.begins[lane]:l.begins[lane+1]] }

// LooseBlocks returns the blocks of a loose lane, in time order.
func (g *Group) LooseBlocks(lane int) ([]LooseBlock, error) {
	if _, err := g.Head(); err != nil {
		return nil, err
	}
	return g.loose.of(lane), nil
}

// writeLoose writes the body and the head of a loose group.
func (d *draft) writeLoose() {
	var counts [MaxLanes]int64
	for i, l := range d.lanes {
		counts[i] = d.writeBlocks(l)
	}
	d.writeNumbers()
	d.writeLooseHead(counts[:len(d.lanes)])
}

// writeBlocks writes the readings that a lane holds, and returns the number of their blocks.
func (d *draft) writeBlocks(l *lane) (blocks int64) {
	d.ints = l.appendTimes(d.ints[:0])
	for at := 0; at < len(l.values); at, blocks = at+looseReadings, blocks+1 {
		end := min(at+looseReadings, len(l.values))
		times, values := d.ints[at:end], l.values[at:end]
		d.out = codec.AppendValues(codec.AppendTimes(d.out, times), values)
		d.seal()
		b := LooseBlock{First: times[0], Last: times[len(times)-1], Readings: int64(len(values)), Sum: exact.Total(values)}
		b.Least, b.Greatest = vector.Extremes(values)
		d.blocks = append(d.blocks, b)
	}
	return blocks
}

// writeLooseHead takes the number of each lane's blocks.
func (d *draft) writeLooseHead(counts []int64) {
	n := len(d.blocks)
	d.ints, d.floats, d.sums = buffers.Sized(d.ints, 3*n), buffers.Sized(d.floats, 2*n), buffers.Sized(d.sums, n)
	for i, b := range d.blocks {
		d.ints[i], d.ints[n+i], d.ints[2*n+i] = b.Readings, b.First-d.day, b.Last-d.day
		d.sums[i], d.floats[i], d.floats[n+i] = b.Sum, b.Least, b.Greatest
	}
	d.heads = codec.AppendList(codec.AppendList(codec.AppendList(d.heads, counts), d.ints[:n]), d.ints[n:])
	d.heads = codec.AppendValues(appendSums(d.heads, d.sums), d.floats)
}

func (g *Group) parseLoose(b []byte) error {
	h, l, r := &g.head, &g.loose, codec.Reader{B: b}
	*h = Head{}
	h.setLanes(g.entry.Lanes())
	n := readCounts(&r, l.begins[:h.Lanes+1], 0, int64(8*len(b)))
	readings, times := r.List(n), r.List(2*n)
	l.blocks, l.sums = buffers.Sized(l.blocks, n), buffers.Sized(l.sums, n)
	readSums(&r, l.sums)
	g.room.extremes = r.Values(g.room.extremes[:0], 2*n)
	h.readings, h.jitter, h.numbers = levelRecords, levelRecords+Record(n), levelRecords+Record(n)
	h.records = h.numbers + Record(len(h.Pages))
	h.readEnds(&r, b)
	for i, day := 0, g.file.day; i < n && r.Err() == nil; i++ {
		first, last, count := times.At(i), times.At(n+i), readings.At(i)
		if first < 0 || first > last || last >= model.Day || count < 1 || count > looseReadings {
			r.Fail()
		}
		l.blocks[i] = LooseBlock{day + first, day + last, count, l.sums[i], g.room.extremes[i], g.room.extremes[n+i]}
	}
	return r.Err()
}

// appendLoose appends the runs of a loose lane in a span.
func (g *Group) appendLoose(runs []model.Fact, lane int, span model.Span) ([]model.Fact, error) {
	blocks, record, room := g.loose.of(lane), g.head.readings+Record(g.loose.begins[lane]), &g.room
	var before, count int64
	for ; len(blocks) > 0 && blocks[0].Last < span.From; blocks, record = blocks[1:], record+1 {
		before += blocks[0].Readings
	}
	n := 0
	for ; n < len(blocks) && blocks[n].First < span.To; n++ {
		count += blocks[n].Readings
	}
	room.values = slices.Grow(room.values[:0], int(count))
	for i, block := range blocks[:n] {
		b, err := g.looseBytes(record+Record(i), record+Record(n-1))
		if err != nil {
			return nil, err
		}
		r, at := codec.Reader{B: b}, len(room.values)
		room.ints = r.Times(room.ints[:0], int(block.Readings))
		room.values = r.Values(room.values, int(block.Readings))
		if r.Err() != nil || room.ints[0] != block.First || room.ints[block.Readings-1] != block.Last || !slices.IsSorted(room.ints) {
			return nil, g.malformed()
		}
		from, _ := slices.BinarySearch(room.ints, span.From)
		inside, _ := slices.BinarySearch(room.ints[from:], span.To)
		runs = g.numbers.AppendRuns(runs, before+int64(from), room.ints[from:][:inside], room.values[at+from:][:inside], span)
		before += block.Readings
	}
	return runs, nil
}

// looseBytes returns a block, and reads some of those up to a last one with it.
func (g *Group) looseBytes(r, last Record) ([]byte, error) {
	const together = 16
	x, err := g.place(r)
	if err == nil && g.find(x) == nil {
		if len(g.arena) > looseKept || len(g.pieces) > MaxLanes {
			g.forget()
		}
		err = g.fetchAll(r, min(r+together, last))
	}
	if err != nil {
		return nil, err
	}
	return g.Bytes(r)
}
