package codec

import (
	"encoding/binary"
	"math"

	"github.com/lacuna-archive/lacuna/model"
)

// Encoder makes blocks, and reuses its memory from one to the next.
type Encoder struct {
	segs          []segment
	values        []float64
	times         []int64
	stats, layout []byte
}

// Block appends the header and the body of a block. The runs are in time order, do not overlap, and
// lie in the day that begins at base. Marks and ends may have any time.
func (e *Encoder) Block(header, body []byte, base, period int64, runs, marks []model.Fact) (h, b []byte) {
	e.segs, e.values, e.stats, e.layout = e.segs[:0], e.values[:0], e.stats[:0], e.layout[:0]
	for len(runs) > 0 {
		n := 1
		for n < len(runs) && runs[n].Epoch == runs[0].Epoch && runs[n].Seq == runs[n-1].Seq+int64(runs[n-1].Len()) {
			n++
		}
		body = e.addUnbroken(body, runs[:n], period)
		runs = runs[n:]
	}
	first, last := base, base
	if len(e.values) > 0 {
		first, last = e.segs[0].first, e.segs[len(e.segs)-1].last
		body = AppendValues(body, e.values)
		e.layout = appendSegments(e.layout, e.segs, period)
		for _, v := range summarize(e.values) {
			e.stats = appendFloat(e.stats, v)
		}
	}
	for _, v := range [...]int64{period, int64(len(e.values)), first - base, last - first, int64(len(e.stats)), int64(len(e.layout))} {
		header = binary.AppendUvarint(header, uint64(v))
	}
	header = append(append(header, e.stats...), e.layout...)
	if len(marks) > 0 {
		header = AppendFacts(header, marks)
	}
	return header, body
}

// summarize returns the Sum, Min, Max and Last of some values.
func summarize(values []float64) [4]float64 {
	least, top := Extremes(values, math.Inf(1), math.Inf(-1))
	return [...]float64{reduce(Sum, 0, values), least, top, values[len(values)-1]}
}

// Extremes widens least and top to cover some finite values.
func Extremes(values []float64, least, top float64) (float64, float64) {
	for _, v := range values {
		if v < least {
			least = v
		}
		if v > top {
			top = v
		}
	}
	return least, top
}

// addUnbroken takes runs whose numbers follow on. It keeps them as evenly spaced segments if that
// takes few, and otherwise as one segment whose times go in the body.
func (e *Encoder) addUnbroken(body []byte, runs []model.Fact, period int64) []byte {
	begin, count := len(e.segs), 0
	for i := range runs {
		e.values = append(e.values, runs[i].Values...)
		count += runs[i].Len()
	}
	limit := begin + 2 + count/32
	for i := 0; i < len(runs) && len(e.segs) <= limit; i++ {
		f := &runs[i]
		for j := 0; j < f.Len() && len(e.segs) <= limit; j++ {
			s := e.extend(begin, f, j, period)
			if f.Times == nil && s.step == f.Step {
				s.n, s.last = s.n+f.Len()-1-j, f.Last()
				break
			}
		}
	}
	if len(e.segs) <= limit {
		return body
	}
	e.times = e.times[:0]
	for i := range runs {
		for j := range runs[i].Len() {
			e.times = append(e.times, runs[i].At(j))
		}
	}
	e.segs = append(e.segs[:begin], segment{runs[0].Epoch, runs[0].Seq, count, e.times[0], e.times[count-1], 0})
	return AppendTimes(body, e.times)
}

// extend adds reading j of a run to the last segment from begin on, or to a new one, and returns it.
func (e *Encoder) extend(begin int, f *model.Fact, j int, period int64) *segment {
	t := f.At(j)
	if len(e.segs) > begin {
		if s := &e.segs[len(e.segs)-1]; s.n == 1 || t-s.last == s.step {
			s.n, s.step, s.last = s.n+1, t-s.last, t
			return s
		}
	}
	e.segs = append(e.segs, segment{f.Epoch, f.Seq + int64(j), 1, t, t, period})
	return &e.segs[len(e.segs)-1]
}
