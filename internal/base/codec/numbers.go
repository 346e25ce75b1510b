package codec

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/lacuna-archive/lacuna/model"
)

// segment is consecutively numbered readings, from time first to time last.
type segment struct {
	epoch, seq, n, first, last int64
	before                     int64 // the source's readings in the page that come before it
}

// numbering is what a page says of one source's numbers.
type numbering struct {
	slot  int // or -1
	segs  []segment
	marks []model.Fact
}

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

// number sets p.numbering to a source's. A day may have millions of segments, so the last is kept.
func (p *Page) number(slot int) (err error) {
	if p.numbering.slot == slot {
		return nil
	}
	p.numbering.slot = -1
	segs, marks := p.numbering.segs[:0], p.numbering.marks[:0]
	if !p.hasNumbers {
		if p.numbers, err = p.read(p.numbers, sectionNumbers, sectionNumbers+1); err != nil {
			return err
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
		s.before = total
		segs, total = append(segs, s), total+s.n
	}
	if tag == 1 {
		marks = append(marks, r.Facts()...)
	}
	if r.failed || total != p.dir[dirCount].at(uint(slot)) {
		return p.failure(ErrMalformed)
	}
	p.numbering = numbering{slot, segs, marks}
	return nil
}

// Anchors appends the stretches that a source's runs cover, and its marks and ends. It reads no tile.
func (p *Page) Anchors(known []model.Known, marks []model.Fact, slot int) (_ []model.Known, _ []model.Fact, err error) {
	if err := p.number(slot); err != nil {
		return nil, nil, err
	}
	period := p.Period(slot)
	for _, s := range p.numbering.segs {
		known = append(known, model.RunKnown(period, s.epoch, s.seq, s.n, s.first, s.last))
	}
	return known, append(marks, p.numbering.marks...), nil
}

// Facts appends what Runs does, and all the source's marks and ends.
func (p *Page) Facts(runs, marks []model.Fact, slot int, span model.Span) (_, _ []model.Fact, err error) {
	if runs, err = p.Runs(runs, slot, span); err != nil {
		return nil, nil, err
	}
	return runs, append(marks, p.numbering.marks...), nil
}

// Runs appends, in time order, those of a source's runs that reach into a span, cut to the tiles
// that overlap it. They share no memory with the page.
func (p *Page) Runs(runs []model.Fact, slot int, span model.Span) ([]model.Fact, error) {
	if err := p.number(slot); err != nil {
		return nil, err
	}
	at, values, err := p.readings(uint(slot), span)
	if err != nil {
		return nil, err
	}
	segs, times := p.numbering.segs, p.times
	for i := sort.Search(len(segs), func(i int) bool { return segs[i].before+segs[i].n > at }); i < len(segs) && len(values) > 0; i++ {
		s := &segs[i]
		n := int(min(s.before+s.n-at, int64(len(values))))
		if times[0] < span.To && times[n-1] >= span.From {
			f := model.Fact{Source: p.Source(slot), Period: p.Period(slot), Epoch: s.epoch, Seq: s.seq + at - s.before, Values: values[:n:n]}
			if f.Time, f.Step = times[0], evenStep(times[:n]); f.Step <= 0 {
				if f.Step = f.Period; n > 1 {
					f.Times = slices.Clone(times[:n])
				}
			}
			runs = append(runs, f)
		}
		at, values, times = at+int64(n), values[n:], times[n:]
	}
	return runs, nil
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
	first, last := p.tilesOf(span)
	s, raw := p.scale(slot)
	base, rhythm := p.dir[dirBase].at(slot), p.rhythm(slot)
	values = make([]float64, 0, max(min(p.dir[dirCount].at(slot), int64(last-first+1)*chunkLen), 0))
	p.times = p.times[:0]
	var room [chunkLen]int64
	var times clock
	var c chunk
	for t := first; t <= last; t++ {
		if err := p.load(t, last, sourceAhead); err != nil {
			return 0, nil, err
		}
		if t == first {
			before = max(p.rows[rowCount].at(slot), 0)
		}
		at := p.cell(&times, uint(p.rows[rowOffset].at(slot)), rhythm)
		if p.times = times.appendAll(p.times); times.n == 0 {
			continue
		}
		if raw {
			if values, err = p.appendFloats(values, at, times.n); err != nil {
				return 0, nil, err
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
