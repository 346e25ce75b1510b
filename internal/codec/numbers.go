package codec

import (
	"encoding/binary"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
)

// segment is consecutively numbered readings, from time first to time last.
type segment struct{ epoch, seq, n, first, last int64 }

// appendNumbers describes how runs are numbered. A segment is written as its difference from what
// the one before and the step would suggest, so a plain gap takes about five bytes.
func appendNumbers(dst []byte, runs, marks []model.Fact, day, period, step int64) []byte {
	prev := segment{epoch: -1, last: day}
	for len(runs) > 0 {
		s := segment{epoch: runs[0].Epoch, seq: runs[0].Seq, first: runs[0].Time}
		for ; len(runs) > 0 && runs[0].Epoch == s.epoch && runs[0].Seq == s.seq+s.n; runs = runs[1:] {
			s.n, s.last = s.n+int64(runs[0].Len()), runs[0].Last()
		}
		skip := s.seq - prev.seq - prev.n
		if s.epoch == prev.epoch {
			dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(s.n<<1)), uint64(skip))
		} else {
			dst, skip = binary.AppendUvarint(dst, uint64(s.n<<1|1)), 0
			dst = binary.AppendVarint(binary.AppendVarint(dst, day/period-s.epoch/period), s.seq-(s.first-s.epoch)/period)
		}
		dst = binary.AppendVarint(binary.AppendVarint(dst, s.first-prev.last-(skip+1)*step), s.last-s.first-(s.n-1)*step)
		prev = s
	}
	if len(marks) == 0 {
		return append(dst, 0)
	}
	return AppendFacts(append(dst, 1), marks)
}

// segments appends a source's segments, and its marks and ends.
func (p *Page) segments(segs []segment, marks []model.Fact, slot int) (_ []segment, _ []model.Fact, err error) {
	if !p.hasNumbers {
		if p.numbers, err = p.read(p.numbers, sectionNumbers, sectionNumbers+1); err != nil {
			return nil, nil, err
		}
		p.hasNumbers = true
	}
	r := Reader{B: p.numbers}
	var offsets list
	offsets.read(&r, p.n)
	r.Bytes(int(offsets.at(uint(slot))))
	period, step := p.Period(slot), p.rhythm(uint(slot)).step
	s, total := segment{last: p.day}, int64(0)
	tag := r.Uvarint()
	for ; tag > 1; tag = r.Uvarint() {
		var skip, ahead int64
		if tag&1 == 0 {
			skip = int64(r.Uvarint())
		} else {
			s.epoch, ahead = (p.day/period-r.Varint())*period, r.Varint()
		}
		s.seq, s.n = s.seq+s.n+skip, int64(min(tag>>1, model.Day))
		s.first = s.last + (skip+1)*step + r.Varint()
		s.last = s.first + (s.n-1)*step + r.Varint()
		if tag&1 != 0 {
			s.seq = ahead + (s.first-s.epoch)/period
		}
		segs, total = append(segs, s), total+s.n
	}
	if tag == 1 {
		marks = append(marks, r.Facts()...)
	}
	if r.failed || total != p.dir[dirCount].at(uint(slot)) {
		return nil, nil, p.failure(ErrMalformed)
	}
	return segs, marks, nil
}

// Anchors appends the stretches that a source's runs cover, and its marks and ends. It reads no tile.
func (p *Page) Anchors(known []model.Known, marks []model.Fact, slot int) (_ []model.Known, _ []model.Fact, err error) {
	var room [16]segment
	segs, marks, err := p.segments(room[:0], marks, slot)
	period := p.Period(slot)
	for _, s := range segs {
		known = append(known, model.RunKnown(period, s.epoch, s.seq, s.n, s.first, s.last))
	}
	return known, marks, err
}

// Facts appends, in time order, a source's runs in the tiles that overlap a span, and all its
// marks and ends. They share no memory with the page.
func (p *Page) Facts(runs, marks []model.Fact, slot int, span model.Span) (_, _ []model.Fact, err error) {
	var room [16]segment
	segs, marks, err := p.segments(room[:0], marks, slot)
	if err != nil {
		return nil, nil, err
	}
	skip, values, err := p.readings(uint(slot), span)
	if err != nil {
		return nil, nil, err
	}
	times := p.times
	for _, s := range segs {
		n := int(min(s.n-skip, int64(len(values))))
		if n > 0 {
			f := model.Fact{Source: p.Source(slot), Period: p.Period(slot), Epoch: s.epoch, Seq: s.seq + skip, Values: values[:n:n]}
			if f.Time, f.Step = times[0], evenStep(times[:n]); f.Step <= 0 {
				if f.Step = f.Period; n > 1 {
					f.Times = slices.Clone(times[:n])
				}
			}
			runs, values, times = append(runs, f), values[n:], times[n:]
		}
		skip = max(skip-s.n, 0)
	}
	return runs, marks, nil
}

// evenStep returns the distance between times, or 0 if it varies or there is only one.
func evenStep(times []int64) int64 {
	if len(times) < 2 {
		return 0
	}
	step := times[1] - times[0]
	for i, t := range times[1:] {
		if t-times[i] != step {
			return 0
		}
	}
	return step
}

// readings decodes a source's cells that overlap a span, and leaves their times in p.times.
// It also returns how many readings come before them.
func (p *Page) readings(slot uint, span model.Span) (before int64, values []float64, err error) {
	first, last := p.tileAfter(span.From), min(p.tileAfter(span.To-1), p.tiles-1)
	s, raw := p.scale(slot)
	base, rhythm := p.dir[dirBase].at(slot), p.rhythm(slot)
	values = make([]float64, 0, max(min(p.dir[dirCount].at(slot), int64(last-first+1)*chunkLen), 0))
	p.times = p.times[:0]
	var room [chunkLen]int64
	var times clock
	var c chunk
	for t := first; t <= last; t++ {
		if err := p.load(t, last); err != nil {
			return 0, nil, err
		}
		if t == first {
			before = max(p.rows[rowCount].at(slot), 0)
		}
		at := p.cell(&times, slot, &rhythm)
		if p.times = times.appendAll(p.times); times.n == 0 {
			continue
		}
		if raw {
			r := Reader{B: p.cells[min(at, uint(len(p.cells))):]}
			if values = r.Values(values, times.n); r.failed {
				return 0, nil, p.failure(ErrMalformed)
			}
			continue
		}
		c.parse(p.cells, at, times.n, base+p.rows[rowPrev].at(slot))
		values = slices.Grow(values, c.n)[:len(values)+c.n]
		out := values[len(values)-c.n:]
		for i, v := range c.expand(&room) {
			out[i] = s.apply(float64(v))
		}
	}
	return before, values, nil
}
