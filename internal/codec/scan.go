package codec

import "math"

// AddBlock adds a block's readings. It calls body only if the header cannot tell.
func (b *Buckets) AddBlock(h *Header, body func() ([]byte, error)) error {
	if h.Count == 0 || !b.seek(h.First, h.Last) {
		return nil
	}
	if i := b.first; b.Edges[i] <= h.First && h.Last < b.Edges[i+1] {
		b.Count[i] += int64(h.Count)
		if b.Stat == Last && h.Last >= b.Time[i] {
			b.Value[i], b.Time[i] = h.Stat(Last), h.Last
		} else if b.Stat != Last && b.Stat != Count {
			b.merge(i, h.Stat(b.Stat))
		}
		return nil
	}
	var uneven int
	var err error
	if b.segs, uneven, err = h.segments(b.segs[:0]); err != nil {
		return err
	}
	var r Reader
	if uneven > 0 || b.Stat != Count {
		if r.B, err = body(); err != nil {
			return err
		}
	}
	if b.times = readUneven(b.times[:0], &r, b.segs); r.failed {
		return ErrMalformed
	}
	b.cut(b.segs, b.times)
	if b.Stat == Count {
		return nil
	}
	column := r
	s, raw := readScale(&column)
	if raw || h.Count == 1 {
		if b.values = r.Values(b.values[:0], h.Count); r.failed {
			return ErrMalformed
		}
		b.addValues(b.segs, b.times, b.values)
		return nil
	}
	c := cursor{count: h.Count}
	c.last = column.Varint()
	c.b = column.B
	switch b.Stat {
	case Sum:
		b.addSums(&c, s)
	case Last:
		b.later(b.segs, b.times, func(bucket, index int) { b.Value[bucket] = s.apply(float64(c.value(index))) })
	default:
		b.addExtremes(&c, s)
	}
	if c.at > len(c.b) {
		return ErrMalformed
	}
	return nil
}

// cursor walks forward over the chunks of a column of integers.
type cursor struct {
	chunk
	b        []byte
	at       int   // where the next chunk begins
	count    int   // integers in the column
	from, to int   // the indexes of the current chunk
	before   int64 // the sum of all earlier chunks
	touched  bool  // value has unpacked part of the current chunk
	expanded bool
	values   [chunkLen]int64
}

// seek moves to the chunk that holds index i.
func (c *cursor) seek(i int) {
	for c.to <= i {
		c.before += c.sum
		c.from, c.to = c.to, min(c.to+chunkLen, c.count)
		c.at = c.next(c.b, c.at, c.to-c.from)
		c.touched, c.expanded = false, false
	}
}

func (c *cursor) all() *[chunkLen]int64 {
	if !c.expanded {
		c.expand(c.b, &c.values)
		c.expanded = true
	}
	return &c.values
}

func (c *cursor) value(i int) int64 {
	c.seek(i)
	if c.touched {
		return c.all()[i-c.from]
	}
	c.touched = true
	_, v := c.prefix(c.b, i-c.from+1)
	return v
}

// addSums takes each bucket's sum as the difference of two exact running totals.
func (b *Buckets) addSums(c *cursor, s scale) {
	cuts, out := b.cuts, b.Value[b.first:]
	var prev int64
	put := func(i int, total int64) {
		if i > 0 {
			out[i-1] += s.apply(float64(total - prev))
		}
		prev = total
	}
	i := 0
	for i < len(cuts) && cuts[i] == 0 {
		i++
	}
	for i < len(cuts) {
		c.seek(cuts[i] - 1)
		switch {
		case cuts[i] == c.to:
			put(i, c.before+c.sum)
			i++
		case i+2 >= len(cuts) || cuts[i+2] >= c.to:
			sum, _ := c.prefix(c.b, cuts[i]-c.from)
			put(i, c.before+sum)
			i++
		default:
			totals, total := c.all(), c.before
			for j, v := range totals {
				total += v
				totals[j] = total
			}
			for ; i < len(cuts) && cuts[i] <= c.to; i++ {
				put(i, totals[uint(cuts[i]-c.from-1)%chunkLen])
			}
		}
	}
}

// addExtremes unpacks a chunk only where an edge cuts it and its summary could change the result.
func (b *Buckets) addExtremes(c *cursor, s scale) {
	for i, end := range b.cuts[1:] {
		at := b.cuts[i]
		if at == end {
			continue
		}
		acc := int64(math.MaxInt64)
		if b.Stat == Max {
			acc = math.MinInt64
		}
		for ; at < end; at = c.to {
			c.seek(at)
			best := min(acc, c.least)
			if b.Stat == Max {
				best = max(acc, c.top)
			}
			if best == acc || c.least == c.top || at == c.from && end >= c.to {
				acc = best
			} else {
				acc = reduce(b.Stat, acc, c.all()[at-c.from:min(end, c.to)-c.from])
			}
		}
		b.merge(b.first+i, s.apply(float64(acc)))
	}
}
