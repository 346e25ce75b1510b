package dayfile

import (
	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
)

// chainLists is the record of chains, as far as it has been decoded.
type chainLists struct {
	read   bool
	begins [MaxLanes + 1]int64 // how many chains the lanes before have
	spans  []int64             // each chain's first slot in the day, and then each one's slots
	lasts  []byte
	// filled has the rows of each chain of the lanes that are marked.
	filled []Stretch
	marked [MaxLanes]bool
}

// firstSlot returns the beginning of the slot in which a day begins. Slots of the day are counted from it.
func firstSlot(day, period int64) int64 { return model.Floor(day, period) }

func (d *draft) writeChains() {
	var counts [MaxLanes]int64
	n, period := 0, d.entry.Period
	for i, l := range d.lanes {
		n, counts[i] = n+len(l.chains), int64(len(l.chains))
	}
	d.ints, d.floats = buffers.Sized(d.ints, 2*n), d.floats[:0]
	firsts, slots, origin := d.ints[:0], d.ints[n:n], firstSlot(d.day, period)
	for _, l := range d.lanes {
		for _, c := range l.chains {
			firsts, slots, d.floats = append(firsts, (c.From-origin)/period), append(slots, c.Length()/period), append(d.floats, c.Last)
		}
	}
	for _, list := range [...][]int64{counts[:len(d.lanes)], firsts, slots} {
		d.out = codec.AppendList(d.out, list)
	}
	d.out = codec.AppendValues(d.out, d.floats)
	d.seal()
}

// readSpans reads the first slots of n chains and then their slots, into room. All lie in the day.
func (g *Group) readSpans(r *codec.Reader, room []int64, n int) []int64 {
	room = buffers.Sized(room, 2*n)
	firsts, lengths := r.List(n), r.List(n)
	firsts.Unpack(room[:n], 0)
	lengths.Unpack(room[n:], 0)
	slots := (g.file.day+model.Day-1)/g.entry.Period - g.file.day/g.entry.Period + 1
	var negative int64
	for i, length := range room[n:] {
		negative |= room[i] | length | (length - 1) | (slots - room[i]) | (slots - room[i] - length)
	}
	if negative < 0 {
		r.Fail()
	}
	return room
}

// readCounts reads a list of counts, and sets each of begins to the sum of those before. That is at most some limit.
func readCounts(r *codec.Reader, begins []int64, least, limit int64) (total int) {
	counts := r.List(len(begins) - 1)
	counts.Unpack(begins[1:], 0)
	for i, n := range begins[1:] {
		if n < least || n > limit-begins[i] {
			r.Fail()
			return 0
		}
		begins[i+1] += begins[i]
	}
	return int(begins[len(begins)-1])
}

func (g *Group) readChains() error {
	c := &g.chains
	if c.read {
		return nil
	}
	b, err := g.Bytes(ChainsRecord)
	if err != nil {
		return err
	}
	r, lanes := codec.Reader{B: b}, g.entry.Lanes()
	n := readCounts(&r, c.begins[:lanes+1], 1, int64(lanes+8*len(b)))
	c.spans = g.readSpans(&r, c.spans, n)
	if r.Err() == nil && !inOrder(c.spans[:n], c.spans[n:], c.begins[1:lanes]) {
		r.Fail()
	}
	c.read, c.lasts, c.filled, c.marked = r.Err() == nil, r.B, buffers.Sized(c.filled, n), [MaxLanes]bool{}
	return g.failure(r.Err())
}

// inOrder tells whether a chain begins before the end of the last only where a lane begins.
func inOrder(firsts, slots, begins []int64) bool {
	var falls, end int64
	for i, first := range firsts {
		falls, end = falls-(first-end)>>63, first+slots[i]
	}
	for _, i := range begins {
		falls += (firsts[i] - firsts[i-1] - slots[i-1]) >> 63
	}
	return falls == 0
}

// Chains gives the chains of each lane of rows or columns, in time order. They last until the next call.
func (g *Group) Chains(visit func(lane int, chains []model.Chain)) error {
	begins, firsts, slots, err := g.ChainSlots()
	if err != nil {
		return err
	}
	r, room, period := codec.Reader{B: g.chains.lasts}, &g.room, g.entry.Period
	room.lasts, room.chains = r.Values(room.lasts[:0], len(firsts)), buffers.Sized(room.chains, len(firsts))
	if r.Err() != nil {
		return g.malformed()
	}
	origin := firstSlot(g.file.day, period)
	for i, last := range room.lasts {
		c := &room.chains[i]
		c.From = origin + firsts[i]*period
		c.To, c.Last = c.From+slots[i]*period, last
	}
	for lane, end := range begins[1:] {
		visit(lane, room.chains[begins[lane]:end:end])
	}
	return nil
}

// ChainSlots is Chains without the values. Those of a lane are from begins[lane] to before begins[lane+1]. Each has a
// first slot, counted from the day's, and so many slots.
func (g *Group) ChainSlots() (begins, firsts, slots []int64, _ error) {
	if err := g.readChains(); err != nil {
		return nil, nil, nil, err
	}
	c := &g.chains
	return c.begins[:g.entry.Lanes()+1], c.spans[:len(c.filled)], c.spans[len(c.filled):], nil
}

// filled returns the rows of each of a lane's chains, which have a reading each. The head has been read.
func (g *Group) filled(lane int) ([]Stretch, error) {
	if err := g.readChains(); err != nil {
		return nil, err
	}
	c, h, period := &g.chains, &g.head, g.entry.Period
	filled := c.filled[c.begins[lane]:c.begins[lane+1]]
	if c.marked[lane] {
		return filled, nil
	}
	firsts, lengths := c.spans[c.begins[lane]:], c.spans[len(c.filled):][c.begins[lane]:]
	origin, free := firstSlot(g.file.day, period)-h.Start, 0
	for i := range filled {
		from := origin + firsts[i]*period
		s := Stretch{int(from / h.Width), int((from+lengths[i]*period-1)/h.Width) + 1}
		if from < 0 || s.From < free || s.To > h.Rows {
			return nil, g.malformed()
		}
		filled[i], free = s, s.To
	}
	c.marked[lane] = true
	return filled, nil
}
