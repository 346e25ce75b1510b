package level

import (
	"math/bits"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// counter counts the readings of a group between any times, and reads none of them. Chains tell which rows have one, and
// a lane's phase where in the row it lies. Only a time within a lane's jitter needs more. It reuses its memory.
type counter struct {
	file *dayfile.Group
	head *dayfile.Head // once it is needed
	// Row r begins at start + r × width. If every slot of a chain has a reading, the day's slots stand in for the rows.
	start, width, rows int64
	// The chains of a lane are from begins[lane] to before begins[lane+1]. Each has a first row, and so many rows.
	begins, firsts, lengths []int64
	// A lane's readings lie so far into their rows.
	earliest, latest [dayfile.MaxLanes]int32

	room    []int64
	stops   []int64 // the row of each time
	finder  finder
	members []member
	// By each stop, the lanes that have come or gone since the stop before. For each member, the rows of those that
	// have gone less the rows of those that have come.
	flips  []tile.Set
	passed []int64
	doubts []doubt
}

// member is the lanes that a group has of one share.
type member struct {
	lanes  tile.Set
	share  int16
	before int64 // its readings, by the last time
}

// doubt is a reading that may lie on either side of a time.
type doubt struct{ lane, time int }

func (c *counter) open(file *dayfile.Group) (err error) {
	period := file.Entry().Period
	c.file, c.head, c.start, c.width, c.rows = file, nil, file.Day(), period, model.Day/period
	c.begins, c.firsts, c.lengths, err = file.ChainSlots()
	if err != nil || file.Entry().Bridge <= 1 {
		return err
	}
	if err := c.readHead(); err != nil {
		return err
	}
	c.width = c.head.Width
	c.start -= ((c.start-c.head.Start)%c.width + c.width) % c.width
	c.rows = model.Day/c.width + 2
	n, lead := len(c.firsts), file.Day()-c.start
	c.room = buffers.Sized(c.room, 2*n)
	for i, slot := range c.firsts {
		first := (lead + slot*period) / c.width
		c.room[i], c.room[n+i] = first, (lead+(slot+c.lengths[i]-1)*period)/c.width+1-first
	}
	c.firsts, c.lengths = c.room[:n], c.room[n:]
	return nil
}

func (c *counter) readHead() (err error) {
	if c.head != nil {
		return nil
	}
	if c.head, err = c.file.Head(); err != nil {
		return err
	}
	for i := range c.head.Pages {
		page := &c.head.Pages[i]
		vector.ReadLanes(c.earliest[i*dayfile.PageLanes:], page.Phase, page.Lanes)
		vector.ReadLanes(c.latest[i*dayfile.PageLanes:], page.Reach, page.Lanes)
	}
	for lane, phase := range c.earliest[:c.head.Lanes] {
		c.latest[lane] += phase
	}
	return nil
}

// offsetOf returns how far into the group's own row a time lies, which is in a chain.
func (c *counter) offsetOf(t int64) int32 { return int32((t - c.head.Start) % c.head.Width) }

// isEarly tells whether the reading that a lane has in the row of a time lies before that time.
func (c *counter) isEarly(lane int, t int64) (bool, error) {
	if err := c.readHead(); err != nil {
		return false, err
	}
	offset := c.offsetOf(t)
	if offset <= c.earliest[lane] || offset > c.latest[lane] {
		return offset > c.latest[lane], nil
	}
	jitter, err := c.file.Offsets(lane)
	row := (t - c.head.Start) / c.head.Width
	return err == nil && uint64(row) < uint64(len(jitter)) && c.earliest[lane]+jitter[row] < offset, err
}

// within returns the number of a lane's readings in a span of the day.
func (c *counter) within(lane int, span model.Span) (int64, error) {
	from, err := c.before(lane, span.From)
	if err != nil {
		return 0, err
	}
	to, err := c.before(lane, span.To)
	return to - from, err
}

func (c *counter) before(lane int, t int64) (n int64, _ error) {
	row := (t - c.start) / c.width
	for i := c.begins[lane]; i < c.begins[lane+1] && c.firsts[i] <= row; i++ {
		n += min(row-c.firsts[i], c.lengths[i])
		if row-c.firsts[i] < c.lengths[i] && t > c.start+row*c.width {
			early, err := c.isEarly(lane, t)
			return n + int64(index(early)), err
		}
	}
	return n, nil
}

// addTo adds each lane's readings to those of its share. The times are those of the panes from some index on that lie inside
// the day.
func (c *counter) addTo(sums []paneSums, shares []int16, first int, times []int64) error {
	c.stops = buffers.Sized(c.stops, len(times)+1)
	for i, t := range times {
		c.stops[i] = int64(uint32(t-c.start) / uint32(c.width))
	}
	c.stops[len(times)] = c.rows
	c.passChains(shares)
	var present, surely, maybe tile.Set
	var compared int32 // the offset that surely and maybe are for
	c.doubts = c.doubts[:0]
	for i, row := range c.stops {
		flips := &c.flips[i]
		present = tile.Set{present[0] ^ flips[0], present[1] ^ flips[1], present[2] ^ flips[2], present[3] ^ flips[3]}
		inside := i < len(times) && times[i] > c.start+row*c.width && present[0]|present[1]|present[2]|present[3] != 0
		if inside {
			if err := c.readHead(); err != nil {
				return err
			}
			if offset := c.offsetOf(times[i]); offset != compared {
				vector.Below(surely[:], c.latest[:len(shares)], offset)
				vector.Below(maybe[:], c.earliest[:len(shares)], offset)
				compared = offset
			}
			for k := range present {
				for lanes := present[k] & maybe[k] &^ surely[k]; lanes != 0; lanes &= lanes - 1 {
					c.doubts = append(c.doubts, doubt{k*tile.Lanes + bits.TrailingZeros64(lanes), i})
				}
			}
		}
		for k := range c.members {
			m, passed := &c.members[k], c.passed[k*len(c.stops):]
			if i > 0 {
				passed[i] += passed[i-1]
			}
			before := passed[i] + row*countCommon(&present, &m.lanes, &m.lanes)
			if inside {
				before += countCommon(&present, &m.lanes, &surely)
			}
			sums[m.share].stored[first+i] += before - m.before
			m.before = before
		}
	}
	return c.settle(sums, shares, first, times)
}

// passChains sets the members, and what changes from each stop to the next.
func (c *counter) passChains(shares []int16) {
	c.finder.reset(c.stops, -1, c.rows)
	c.flips, c.members, c.passed = zeroed(c.flips, len(c.stops)), c.members[:0], c.passed[:0]
	f, flips, k := c.finder, c.flips, -1
	for lane, share := range shares {
		if share < 0 {
			continue
		}
		if k < 0 || c.members[k].share != share {
			k = c.memberOf(share)
		}
		word, bit, passed := uint8(lane)/tile.Lanes, uint64(1)<<(uint(lane)%tile.Lanes), c.passed[k*len(flips):][:len(flips)]
		c.members[k].lanes[word] |= bit
		lengths := c.lengths[c.begins[lane]:c.begins[lane+1]]
		for i, from := range c.firsts[c.begins[lane]:][:len(lengths)] {
			to := from + lengths[i]
			comes, goes := f.after(from-1), f.after(to-1)
			flips[comes][word] ^= bit
			flips[goes][word] ^= bit
			passed[comes] -= from
			passed[goes] += to
		}
	}
}

func (c *counter) memberOf(share int16) int {
	for k := range c.members {
		if c.members[k].share == share {
			return k
		}
	}
	c.members, c.passed = append(c.members, member{share: share}), append(c.passed, make([]int64, len(c.stops))...)
	return len(c.members) - 1
}

// settle moves the readings in doubt that lie before their times. It decodes each lane's jitter once.
func (c *counter) settle(sums []paneSums, shares []int16, first int, times []int64) error {
	slices.SortFunc(c.doubts, func(a, b doubt) int { return a.lane - b.lane })
	for _, d := range c.doubts {
		if shares[d.lane] < 0 {
			continue
		}
		early, err := c.isEarly(d.lane, times[d.time])
		if err != nil {
			return err
		} else if early {
			stored := sums[shares[d.lane]].stored[first+d.time:]
			stored[0], stored[1] = stored[0]+1, stored[1]-1
		}
	}
	return nil
}

// countCommon returns how many lanes are in all of three sets.
func countCommon(a, b, c *tile.Set) int64 {
	return int64(bits.OnesCount64(a[0]&b[0]&c[0]) + bits.OnesCount64(a[1]&b[1]&c[1]) +
		bits.OnesCount64(a[2]&b[2]&c[2]) + bits.OnesCount64(a[3]&b[3]&c[3]))
}
