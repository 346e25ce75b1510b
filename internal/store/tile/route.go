package tile

import "slices"

// route says how to get each bucket's figures from sheets of one shape, with as few rows as may be.
type route struct {
	// cuts has the edges that lie inside the rows, from some edge on.
	cuts []cut
	edge int
	legs []leg
	// decoded has the rows of the legs. Searched is room for withRowsBeforeCuts.
	decoded, searched []stretch
	// longest is the most rows that a bucket has any part of.
	longest int
	// whole tells that all rows lie in one bucket, splits that some cut lies inside a row, and figured that some leg
	// uses the figures of blocks.
	whole, splits, figured bool
	ground                 ground
}

// ground is what a route rests on, beside its cuts.
type ground struct {
	width           int64
	rows, blockRows int
	// opens tells that the first bucket begins inside the rows, and closes that the last ends there.
	opens, closes, subtracts bool
}

// cut is an edge: a row, and an offset in it.
type cut struct {
	row    int
	offset int32
	early  uint64 // the lanes of the sheet in hand whose readings in the row would lie before it
}

// leg is some whole blocks, or one block with cuts inside it.
type leg struct {
	blocks, cuts, rows stretch
	// rest is the bucket, if any, that gets the block's figures less those of the rows.
	rest side
	// alone is how many legs in a row, from this one on, are each one whole block and the last of their bucket.
	alone int
}

type side uint8

const (
	neither side = iota
	firstBucket
	lastBucket
)

// plan finds the route, and tells whether any row lies in a bucket.
func (r *route) plan(s *shape, edges []int64, subtracts bool) bool {
	r.edge, _ = slices.BinarySearch(edges, s.start+1)
	n, _ := slices.BinarySearch(edges[r.edge:], s.timeOf(s.rows))
	inside, g := edges[r.edge:][:n], ground{s.width, s.rows, s.blockRows, r.edge == 0, r.edge+n == len(edges), subtracts}
	isAt := func(c cut, edge int64) bool { return s.timeOf(c.row)+int64(c.offset) == edge }
	if g != r.ground || !slices.EqualFunc(r.cuts, inside, isAt) { // with a round step, one day is like the next
		r.ground = g
		r.findCuts(s, inside)
		r.findLegs(s)
	}
	return !r.whole || !g.opens && !g.closes
}

func (r *route) findCuts(s *shape, edges []int64) {
	r.cuts, r.whole, r.splits, r.longest = r.cuts[:0], len(edges) == 0, false, 1
	var last int
	for i, edge := range edges {
		since := edge - s.start
		c := cut{row: int(since / s.width), offset: int32(since % s.width)}
		r.cuts, r.splits = append(r.cuts, c), r.splits || c.offset != 0
		if i > 0 || !r.ground.opens {
			r.longest = max(r.longest, c.row+1-last)
		}
		last = c.row
	}
	if !r.ground.closes {
		r.longest = max(r.longest, s.rows-last)
	}
}

func (r *route) findLegs(s *shape) {
	r.legs, r.decoded, r.figured = r.legs[:0], r.decoded[:0], false
	if r.whole {
		return
	}
	opens, closes, subtracts := r.ground.opens, r.ground.closes, r.ground.subtracts
	next := 0 // block
	if opens {
		next = r.cuts[0].row / s.blockRows
	}
	for c := 0; c < len(r.cuts); {
		block := r.cuts[c].row / s.blockRows
		r.passBlocks(stretch{next, block}, c)
		l := leg{blocks: stretch{block, block + 1}, cuts: stretch{c, c}, rows: stretch{block * s.blockRows, min((block+1)*s.blockRows, s.rows)}}
		if r.cuts[c] == (cut{row: l.rows.from}) {
			next, c = block, c+1
			continue
		}
		for c < len(r.cuts) && r.cuts[c].row < l.rows.to {
			c++
		}
		next, l.cuts.to = block+1, c
		r.shorten(&l, opens && l.cuts.from == 0, closes && c == len(r.cuts), subtracts)
		r.legs, r.decoded, r.figured = append(r.legs, l), append(r.decoded, l.rows), r.figured || l.rest != neither
	}
	if !closes {
		r.passBlocks(stretch{next, (s.rows-1)/s.blockRows + 1}, len(r.cuts))
	}
	after := leg{cuts: stretch{from: len(r.cuts) + 1}}
	for i := len(r.legs) - 1; i >= 0; i-- {
		l := &r.legs[i]
		if l.cuts.from == l.cuts.to && l.blocks.to == l.blocks.from+1 && after.cuts.from > l.cuts.to {
			l.alone = after.alone + 1
		}
		after = *l
	}
}

// withRowsBeforeCuts returns the rows of the legs, and each row before a cut, by their beginnings.
func (r *route) withRowsBeforeCuts() []stretch {
	r.searched = append(r.searched[:0], r.decoded...)
	decoded := r.decoded
	for i, c := range r.cuts {
		for len(decoded) > 0 && decoded[0].to < c.row {
			decoded = decoded[1:]
		}
		if r.edge+i > 0 && c.row > 0 && (len(decoded) == 0 || decoded[0].from >= c.row) {
			r.searched = append(r.searched, stretch{c.row - 1, c.row})
		}
	}
	slices.SortFunc(r.searched, func(a, b stretch) int { return a.from - b.from })
	return r.searched
}

// passBlocks adds a leg for some whole blocks before a cut, if there are any.
func (r *route) passBlocks(blocks stretch, c int) {
	if blocks.from < blocks.to {
		r.legs, r.figured = append(r.legs, leg{blocks: blocks, cuts: stretch{c, c}}), true
	}
}

// shorten takes from a leg the rows before the first bucket and after the last. Otherwise, if figures can be subtracted,
// it takes the rows of its first or last bucket, if that spares a tile.
func (r *route) shorten(l *leg, opens, closes, subtracts bool) {
	last := r.cuts[l.cuts.to-1]
	inner := stretch{r.cuts[l.cuts.from].row, last.row + int(min(last.offset, 1))}
	switch before, after := inner.from-l.rows.from, l.rows.to-inner.to; {
	case opens || closes || !subtracts || max(before, after) < tileRows:
	case before > after:
		l.rest = firstBucket
	default:
		l.rest = lastBucket
	}
	if opens || l.rest == firstBucket {
		l.rows.from = inner.from
	}
	if closes || l.rest == lastBucket {
		l.rows.to = inner.to
	}
}
