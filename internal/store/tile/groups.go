package tile

import (
	"math/bits"
	"slices"
	"unsafe"
)

// grouper sorts the lanes of pages into the groups of their columns.
type grouper struct {
	groups []int // of each column, or -1
	wanted Set
	// known has the groupings for columns that have not changed since, and next the one most likely asked for.
	known []*grouping
	next  int
}

// grouping is the wanted lanes of a page.
type grouping struct {
	*Columns
	wanted  uint64
	members []member
	// memberOf has each lane's index in the members, or their number if it is not wanted.
	memberOf [Lanes]uint8
}

// member is those lanes of a page that belong to one group.
type member struct {
	keep  row // -1 in those lanes
	lanes uint64
	group int
}

func (g *grouper) setGroups(groups []int) {
	g.groups, g.wanted = groups, Set{}
	for column, group := range groups {
		if group >= 0 {
			g.wanted.Flip(column)
		}
	}
	g.forgetGroupings()
}

// forgetGroupings prepares for columns to change.
func (g *grouper) forgetGroupings() { g.known, g.next = g.known[:0], 0 }

// groupingOf returns that of some columns. Day after day, a scan asks for the same ones in turn.
func (g *grouper) groupingOf(c *Columns) *grouping {
	if g.next >= len(g.known) || g.known[g.next].Columns != c {
		g.next = slices.IndexFunc(g.known, func(known *grouping) bool { return known.Columns == c })
	}
	if g.next < 0 {
		g.next, g.known = len(g.known), slices.Grow(g.known, 1)[:len(g.known)+1]
		if g.known[g.next] == nil {
			g.known[g.next] = new(grouping)
		}
		g.known[g.next].sort(c, g)
	}
	g.next++
	return g.known[g.next-1]
}

func (g *grouping) sort(c *Columns, by *grouper) {
	g.Columns, g.wanted, g.members = c, c.among(&by.wanted), g.members[:0]
	for lane := range eachLane(g.wanted) {
		group, i := by.groups[c.of[lane]], len(g.members)-1
		for i >= 0 && g.members[i].group != group {
			i--
		}
		if i < 0 {
			i, g.members = len(g.members), append(g.members, member{group: group})
		}
		m := &g.members[i]
		m.keep[lane], m.lanes, g.memberOf[lane] = -1, m.lanes|1<<lane, uint8(i)
	}
	for lane := range eachLane(^g.wanted) {
		g.memberOf[lane] = uint8(len(g.members))
	}
}

// among returns the lanes whose columns are in a set.
func (c *Columns) among(set *Set) (lanes uint64) {
	for rest := c.lanes; rest != 0; rest &= rest - 1 {
		lane := bits.TrailingZeros64(rest) % Lanes
		lanes |= set[c.of[lane]/Lanes] >> (c.of[lane] % Lanes) & 1 << lane
	}
	return lanes
}

// sum adds up the member's lanes of a row, within 32 bits.
func (m *member) sum(r *row) int64 {
	var sum [1]int32
	var present [1]uint64
	sumRows(sum[:], present[:], unsafe.Slice(r, 1), &m.keep)
	return int64(sum[0])
}

// sumList sets each member's sum of a list. Room is memory to work in.
func (g *grouping) sumList(sums []int64, l *list, data []byte, room *row) {
	// Without its bias, a narrow list's sum fits the 32 bits of a vector's lane.
	widen(room[:], data[l.at:], l.width, 0)
	for i := range g.members {
		m := &g.members[i]
		sums[i] = int64(l.bias) * int64(bits.OnesCount64(m.lanes))
		if l.width < 32 {
			sums[i] += m.sum(room)
			continue
		}
		for lane := range eachLane(m.lanes) {
			sums[i] += int64(room[lane])
		}
	}
}
