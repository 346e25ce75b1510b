package codec

import (
	"encoding/binary"

	"github.com/lacuna-archive/lacuna/model"
)

// Header describes a block: some facts of one source that lie within one day. It holds the block's
// summary and all its anchors. The body holds the values, and any times that are uneven.
type Header struct {
	Period      int64
	Count       int   // readings
	First, Last int64 // their times, if there are any
	stats       []byte
	layout      []byte
	marks       []byte
}

// segment is consecutively numbered readings. Step is 0 if their times are uneven.
type segment struct {
	epoch, seq        int64
	n                 int
	first, last, step int64
}

// A segment begins with its length times 8, plus these flags.
const (
	segEpoch  = 1 << iota // a new epoch follows
	segStep               // a new step follows
	segUneven             // the times are in the body
)

// Parse reads the header of a block whose day begins at base. It keeps b.
func (h *Header) Parse(b []byte, base int64) error {
	period, at := uvarint(b, 0)
	count, at := uvarint(b, at)
	first, at := uvarint(b, at)
	span, at := uvarint(b, at)
	stats, at := uvarint(b, at)
	layout, at := uvarint(b, at)
	if at > len(b) || period-1 >= model.MaxTime || count > model.Day || first >= model.Day || span >= model.Day ||
		stats > uint64(len(b)-at) || layout > uint64(len(b)-at)-stats {
		return ErrMalformed
	}
	h.Period, h.Count, h.First, h.Last = int64(period), int(count), base+int64(first), base+int64(first+span)
	b = b[at:]
	h.stats, h.layout, h.marks = b[:stats], b[stats:stats+layout], b[stats+layout:]
	return nil
}

// Stat returns the Sum, Min, Max or Last of the block's readings.
func (h *Header) Stat(stat Stat) (v float64) {
	r := Reader{B: h.stats}
	for range stat {
		v = r.float()
	}
	return v
}

// segments appends the block's segments, and counts the uneven ones.
func (h *Header) segments(dst []segment) (segs []segment, uneven int, err error) {
	b, at, total := h.layout, 0, 0
	s := segment{last: h.First - h.Period, seq: 1}
	step := h.Period
	for at < len(b) {
		var tag, skip, shift, v uint64
		tag, at = uvarint(b, at)
		next := s.seq + int64(s.n)
		if tag&segEpoch != 0 {
			v, at = uvarint(b, at)
			s.epoch = int64(v) * h.Period
			v, at = uvarint(b, at)
			next = int64(v)
		}
		if tag&segStep != 0 {
			v, at = uvarint(b, at)
			step = int64(v)
		}
		skip, at = uvarint(b, at)
		shift, at = uvarint(b, at)
		floor := s.last
		s.seq, s.n = next+int64(skip), int(tag>>3)
		s.first = s.last + (int64(skip)+1)*step + unzigzag(shift)
		s.last, s.step = s.first+int64(s.n-1)*step, step
		if tag&segUneven != 0 {
			v, at = uvarint(b, at)
			s.last, s.step = s.first+int64(v), 0
			uneven++
		}
		if total += s.n; at > len(b) || s.n < 1 || s.n > h.Count || step < 1 || step > model.MaxTime ||
			s.first <= floor || s.last < s.first || s.last > h.Last {
			return nil, 0, ErrMalformed
		}
		dst = append(dst, s)
	}
	if total != h.Count {
		return nil, 0, ErrMalformed
	}
	return dst, uneven, nil
}

func appendSegments(dst []byte, segs []segment, period int64) []byte {
	prev := segment{last: segs[0].first - period, seq: 1, epoch: -1}
	step := period
	for _, s := range segs {
		tag, skip := uint64(s.n)<<3, s.seq-prev.seq-int64(prev.n)
		if s.epoch != prev.epoch {
			tag, skip = tag|segEpoch, 0
		}
		if s.step == 0 {
			tag |= segUneven
		} else if s.step != step && s.n > 1 {
			tag, step = tag|segStep, s.step
		}
		dst = binary.AppendUvarint(dst, tag)
		if tag&segEpoch != 0 {
			dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(s.epoch/period)), uint64(s.seq))
		}
		if tag&segStep != 0 {
			dst = binary.AppendUvarint(dst, uint64(step))
		}
		dst = binary.AppendVarint(binary.AppendUvarint(dst, uint64(skip)), s.first-prev.last-(skip+1)*step)
		if tag&segUneven != 0 {
			dst = binary.AppendUvarint(dst, uint64(s.last-s.first))
		}
		prev = s
	}
	return dst
}

// readUneven appends the times of the uneven segments, which begin a body.
func readUneven(dst []int64, r *Reader, segs []segment) []int64 {
	for i := range segs {
		if segs[i].step == 0 {
			dst = r.Times(dst, segs[i].n)
		}
	}
	return dst
}

// Marks appends the block's marks and ends, without their source.
func (h *Header) Marks(dst []model.Fact) ([]model.Fact, error) {
	if len(h.marks) == 0 {
		return dst, nil
	}
	marks, err := DecodeFacts(h.marks)
	return append(dst, marks...), err
}

// Known appends the stretches that the block's runs cover.
func (h *Header) Known(dst []model.Known) ([]model.Known, error) {
	var room [16]segment
	segs, _, err := h.segments(room[:0])
	for _, s := range segs {
		dst = append(dst, model.RunKnown(h.Period, s.epoch, s.seq, int64(s.n), s.first, s.last))
	}
	return dst, err
}

// Runs appends the block's runs, in time order and without their source. They do not share the body.
func (h *Header) Runs(dst []model.Fact, body []byte) ([]model.Fact, error) {
	var room [16]segment
	segs, _, err := h.segments(room[:0])
	if err != nil {
		return dst, err
	}
	r := Reader{B: body}
	times := readUneven(nil, &r, segs)
	values := r.Values(nil, h.Count)
	if r.failed {
		return dst, ErrMalformed
	}
	for _, s := range segs {
		f := model.Fact{Period: h.Period, Epoch: s.epoch, Seq: s.seq, Time: s.first, Step: s.step, Values: values[:s.n:s.n]}
		if s.step == 0 {
			f.Times, f.Step, times = times[:s.n:s.n], h.Period, times[s.n:]
		}
		dst, values = append(dst, f), values[s.n:]
	}
	return dst, nil
}
