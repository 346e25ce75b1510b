package codec

import "math"

// Buckets of fewer readings than this, on average, are quicker to take from expanded chunks.
const fineBucket = 12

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
	if b.clocks = b.clocks[:0]; uneven > 0 {
		if b.readClocks(&r, uneven); r.failed {
			return ErrMalformed
		}
	}
	if b.cut(b.segs); b.Stat == Count {
		return nil
	}
	values := r
	s, raw := readScale(&r)
	if raw {
		if b.values = values.Values(b.values[:0], h.Count); values.failed {
			return ErrMalformed
		}
		b.addValues(b.segs, b.values)
		return nil
	}
	if b.column.read(&r, h.Count); r.failed {
		return ErrMalformed
	}
	b.addColumn(&b.column, s)
	return nil
}

// readClocks reads the times of the uneven segments. It decodes them all only where that is quicker.
func (b *Buckets) readClocks(r *Reader, uneven int) {
	b.clocks, b.times = sized(b.clocks, uneven), b.times[:0]
	clocks := b.clocks
	for i := range b.segs {
		if s := &b.segs[i]; s.step == 0 && !r.failed {
			c := &clocks[0]
			c.read(r, s.n)
			if !r.failed && c.times == nil && (!c.offsets.chunked || b.Edges[b.first+1]-b.Edges[b.first] < 8*c.step) {
				b.times = c.decode(b.times)
				c.times = b.times[len(b.times)-s.n:]
			}
			clocks = clocks[1:]
		}
	}
}

func (b *Buckets) addColumn(c *column, s scale) {
	cuts := b.cuts
	fine := cuts[len(cuts)-1]-cuts[0] < fineBucket*(len(cuts)-1)
	switch {
	case b.Stat == Last && c.chunked && !fine:
		b.later(b.segs, func(bucket, index int) { b.Value[bucket] = s.apply(float64(c.at(index))) })
	case b.Stat == Last:
		values, from := b.expandCut(c)
		b.later(b.segs, func(bucket, index int) { b.Value[bucket] = s.apply(float64(values[index-from])) })
	case b.Stat == Sum:
		b.addSums(c, s)
	default:
		b.addExtremes(c, s, fine)
	}
}

// expandCut returns the integers from index from on, which cover every cut.
func (b *Buckets) expandCut(c *column) (values []int64, from int) {
	if !c.chunked {
		b.ints = decode(b.ints[:0], c)
		return b.ints, 0
	}
	first, end := b.cuts[0]/chunkLen, (b.cuts[len(b.cuts)-1]+chunkLen-1)/chunkLen
	b.ints = sized(b.ints, (end-first)*chunkLen)
	for k := first; k < end; k++ {
		c.expand(k, (*[chunkLen]int64)(b.ints[(k-first)*chunkLen:]))
	}
	return b.ints, first * chunkLen
}

// addSums takes each bucket's sum as the difference of two exact running totals.
func (b *Buckets) addSums(c *column, s scale) {
	cuts := b.cuts
	b.totals = sized(b.totals, len(cuts))
	totals := b.totals
	if c.chunked {
		c.prefixes(cuts, totals, &b.room)
	} else {
		step, before := c.steps(), int64(0)
		for i, cut := range cuts {
			for step.to < cut {
				before += step.value * int64(step.to-step.from)
				step.next()
			}
			totals[i] = before + step.value*int64(cut-step.from)
		}
	}
	prev, totals := totals[0], totals[1:]
	out := b.Value[b.first:][:len(totals)]
	for i, total := range totals {
		out[i] += s.apply(float64(total - prev))
		prev = total
	}
}

// addExtremes finds the least as the greatest of the negated integers.
func (b *Buckets) addExtremes(c *column, s scale, fine bool) {
	sign := int64(1)
	if b.Stat == Min {
		sign = -1
	}
	var values []int64
	var from int
	var step stepper
	if fine {
		values, from = b.expandCut(c)
	} else if !c.chunked {
		step = c.steps()
	}
	out := b.Value[b.first:][:len(b.cuts)-1]
	for i := range out {
		at, end, acc := b.cuts[i], b.cuts[i+1], int64(math.MinInt64)
		switch {
		case at == end:
			continue
		case fine:
			for _, v := range values[at-from : end-from] {
				acc = max(acc, sign*v)
			}
		case c.chunked:
			acc = c.greatest(acc, sign, at, end)
		default:
			for step.to <= at {
				step.next()
			}
			for acc = sign * step.value; step.to < end; acc = max(acc, sign*step.value) {
				step.next()
			}
		}
		if v := s.apply(float64(sign * acc)); (v > out[i]) == (sign > 0) {
			out[i] = v
		}
	}
}
