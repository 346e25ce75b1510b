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

// Numbering is what a page says of one source's epochs, numbers, marks and ends. It reuses its memory.
type Numbering struct {
	source   model.SourceID
	period   int64
	segments []segment
	Marks    []model.Fact
}

// AppendNumbering describes how runs are numbered. A segment is written as its difference from what
// the one before and the step would suggest, so a plain gap takes about five bytes.
func AppendNumbering(dst []byte, runs, marks []model.Fact, day, period, step int64) []byte {
	n := NewNumberer(day, period, step)
	return n.Finish(n.Append(dst, runs), marks)
}

// Numberer is AppendNumbering for runs that come a few at a time.
type Numberer struct {
	day, period, step int64
	written, open     segment
}

// NewNumberer begins the numbers of one source.
func NewNumberer(day, period, step int64) Numberer {
	return Numberer{day: day, period: period, step: step, written: segment{epoch: -1, last: day}}
}

// Append takes the next runs.
func (n *Numberer) Append(dst []byte, runs []model.Fact) []byte {
	for i := range runs {
		run, s := &runs[i], &n.open
		if s.n == 0 || run.Epoch != s.epoch || run.Seq != s.seq+s.n {
			dst = n.appendOpen(dst)
			*s = segment{epoch: run.Epoch, seq: run.Seq, first: run.Time}
		}
		s.n, s.last = s.n+int64(run.Len()), run.Last()
	}
	return dst
}

func (n *Numberer) appendOpen(dst []byte) []byte {
	s, prev := n.open, n.written
	if s.n == 0 {
		return dst
	}
	skip := s.seq - prev.seq - prev.n
	if s.epoch == prev.epoch {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(s.n<<1)), uint64(skip))
	} else {
		dst, skip = binary.AppendUvarint(dst, uint64(s.n<<1|1)), 0
		dst = binary.AppendVarint(binary.AppendVarint(dst, n.day/n.period-s.epoch/n.period), s.seq-(s.first-s.epoch)/n.period)
	}
	n.written = s
	return binary.AppendVarint(binary.AppendVarint(dst, s.first-prev.last-(skip+1)*n.step), s.last-s.first-(s.n-1)*n.step)
}

// Finish appends the rest.
func (n *Numberer) Finish(dst []byte, marks []model.Fact) []byte {
	dst = n.appendOpen(dst)
	if len(marks) == 0 {
		return append(dst, 0)
	}
	return AppendFacts(append(dst, 1), marks)
}

// Read reads what AppendNumbering wrote for a source that has so many readings in the day.
func (n *Numbering) Read(r *Reader, source model.SourceID, day, period, step, count int64) error {
	n.source, n.period, n.segments, n.Marks = source, period, n.segments[:0], n.Marks[:0]
	s, total := segment{last: day}, int64(0)
	tag := r.Uvarint()
	for ; tag > 1; tag = r.Uvarint() {
		var skip, ahead int64
		if tag&1 == 0 {
			skip = int64(r.Uvarint())
		} else {
			s.epoch, ahead = (day/period-r.Varint())*period, r.Varint()
		}
		s.seq, s.n = s.seq+s.n+skip, int64(min(tag>>1, model.Day))
		s.first = s.last + (skip+1)*step + r.Varint()
		s.last = s.first + (s.n-1)*step + r.Varint()
		if tag&1 != 0 {
			s.seq = ahead + (s.first-s.epoch)/period
		}
		s.before = total
		n.segments, total = append(n.segments, s), total+s.n
	}
	if tag == 1 {
		n.Marks = append(n.Marks, r.Facts()...)
	}
	if total != count {
		r.Fail()
	}
	return r.Err()
}

// Len returns the number of the source's readings.
func (n *Numbering) Len() int64 {
	if len(n.segments) == 0 {
		return 0
	}
	last := &n.segments[len(n.segments)-1]
	return last.before + last.n
}

// AppendKnown appends the stretches that the source's runs cover.
func (n *Numbering) AppendKnown(known []model.Known) []model.Known {
	for _, s := range n.segments {
		known = append(known, model.RunKnown(n.period, s.epoch, s.seq, s.n, s.first, s.last))
	}
	return known
}

// AppendRuns numbers consecutive readings of the day, which come after so many others, and appends the
// runs that reach into a span. They share the values, but not the times.
func (n *Numbering) AppendRuns(runs []model.Fact, before int64, times []int64, values []float64, span model.Span) []model.Fact {
	segments := n.segments
	for i := n.segmentAfter(before); i < len(segments) && len(values) > 0; i++ {
		s := &segments[i]
		size := int(min(s.before+s.n-before, int64(len(values))))
		if times[0] < span.To && times[size-1] >= span.From {
			f := model.Fact{Source: n.source, Period: n.period, Epoch: s.epoch, Seq: s.seq + before - s.before, Values: values[:size:size]}
			if f.Time, f.Step = times[0], evenStep(times[:size]); f.Step <= 0 {
				if f.Step = f.Period; size > 1 {
					f.Times = slices.Clone(times[:size])
				}
			}
			runs = append(runs, f)
		}
		before, values, times = before+int64(size), values[size:], times[size:]
	}
	return runs
}

// segmentAfter returns the segment of the reading that comes after so many others.
func (n *Numbering) segmentAfter(before int64) int {
	return sort.Search(len(n.segments), func(i int) bool { return n.segments[i].before+n.segments[i].n > before })
}

// Number returns the epoch and the number of the reading that comes after so many others, which are fewer than Len.
func (n *Numbering) Number(before int64) (epoch, seq int64) {
	s := &n.segments[n.segmentAfter(before)]
	return s.epoch, s.seq + before - s.before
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
