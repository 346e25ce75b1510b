package dayfile

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// lane is a source on its way into a group.
type lane struct {
	id           model.SourceID
	period, step int64
	runs, marks  []model.Fact
	readings     int
	// values has those of all its runs. While the lane has heights in their place, only the number of a run's values counts.
	values []float64

	beat   codec.Beat // the zero beat if it is loose
	chains []model.Chain
	bridge int64
	filled []Stretch // the rows of its chains, in its group
	jitter jitterRecord

	// Each height plus the base is an integer from least to greatest, in the lane's own scale, and later in its group's.
	heights []int32
	scale
	least, greatest int64
	suitsRows       bool
}

// heldLanes is the lanes that are in no group yet, with the memory of their readings.
type heldLanes struct {
	lanes       [MaxLanes]lane
	n, readings int
	like        codec.Beat // the last that a lane has taken
	heights     []int32
	ints        []int64 // of the last lane
	values      []float64
	times       []int64
	// timesBefore is how many of the times are not the last lane's.
	timesBefore int
}

func (h *heldLanes) add(id model.SourceID) *lane {
	l := &h.lanes[h.n]
	*l = lane{id: id, runs: l.runs[:0], marks: l.marks[:0], chains: l.chains[:0], filled: l.filled[:0]}
	h.n, h.timesBefore = h.n+1, len(h.times)
	return l
}

// drop takes back the last lane, which has no readings.
func (h *heldLanes) drop() { h.n-- }

// full tells whether one more lane might not fit a group.
func (h *heldLanes) full() bool { return h.n == MaxLanes || h.readings+mostRows > mostReadings }

// keep gives the last lane a copy of readings i to j-1 of a run.
func (h *heldLanes) keep(l *lane, f *model.Fact, i, j int) {
	run := f.Slice(i, j)
	h.values = append(h.values, run.Values...)
	l.values, run.Values = h.values[len(h.values)-len(l.values)-(j-i):], h.values[len(h.values)-(j-i):]
	if run.Times != nil {
		h.times = append(h.times, run.Times...)
		run.Times = h.times[len(h.times)-(j-i):]
	}
	l.runs, l.readings = append(l.runs, run), len(l.values)
}

// empty takes away the readings of the last lane.
func (h *heldLanes) empty(l *lane) {
	h.values, h.times = h.values[:len(h.values)-len(l.values)], h.times[:h.timesBefore]
	clear(l.runs)
	l.values, l.runs, l.readings = nil, l.runs[:0], 0
}

func (h *heldLanes) reset() {
	const fewRuns = 256 // beyond which each lane in turn could come to keep a group's memory
	for i := range h.lanes[:h.n] {
		l := &h.lanes[i]
		clear(l.runs)
		l.values, l.heights, l.jitter.planes = nil, nil, nil
		if max(cap(l.runs), cap(l.marks), cap(l.chains)) > fewRuns {
			*l = lane{}
		}
	}
	h.n, h.readings, h.like = 0, 0, codec.Beat{}
	h.values, h.times, h.heights = h.values[:0], h.times[:0], h.heights[:0]
}

// finish follows the last fact of the last lane. If that may suit rows, it trades its values for heights while they are
// in the processor's cache. Those are half the size, and each later step passes over them.
func (h *heldLanes) finish(l *lane) {
	l.chooseBeat(h.like)
	h.like, h.readings = cmp.Or(l.beat, h.like), h.readings+l.readings
	if l.beat.Width == 0 {
		return
	}
	h.ints = buffers.Sized(h.ints, l.readings)
	l.places, l.factor = codec.ToInts(h.ints, l.values)
	if l.places > exact.MaxPlaces {
		return
	}
	l.least, l.greatest = vector.Bounds(h.ints)
	h.heights = slices.Grow(h.heights, l.readings)
	l.heights = h.heights[len(h.heights):][:l.readings]
	vector.Narrow(l.heights, h.ints, 1, l.base())
	if !l.suits(l.scale) {
		l.heights = nil
		return
	}
	h.heights, h.values, l.values = h.heights[:len(h.heights)+l.readings], h.values[:len(h.values)-l.readings], nil
}

// restore gives a lane its values back, if it has heights of its own scale in their place.
func (h *heldLanes) restore(l *lane) {
	if l.heights == nil {
		return
	}
	for _, height := range l.heights {
		h.values = append(h.values, float64((l.base()+int64(height))*l.factor)/exact.Power(l.places))
	}
	l.values, l.heights = h.values[len(h.values)-l.readings:], nil
}

func (h *heldLanes) appendAll(dst []*lane) []*lane {
	for i := range h.n {
		dst = append(dst, &h.lanes[i])
	}
	return dst
}

// chooseBeat sets the lane's step and, if some rows suit it, its beat and chains.
func (l *lane) chooseBeat(like codec.Beat) {
	n := l.readings
	l.step = codec.UsualStep(l.runs, n, l.period)
	for _, b := range codec.Beats(l.period, l.step, like) {
		b = codec.Beat{Width: model.Floor(b.Width+l.period/2, l.period), Lead: model.Floor(b.Lead, l.period)}
		if n == 0 || b.Width < leastWidth || b.Width > model.Day || !b.Fits(l.runs, n) {
			continue
		}
		l.chains, l.bridge = model.AppendChains(l.chains[:0], l.runs, b.Width, b.Lead)
		if len(l.chains) <= fewAmong(n) {
			l.beat = b
			return
		}
	}
}

// fewAmong returns how many costly exceptions some readings may have.
func fewAmong(readings int) int { return 2 + readings/4 }

// span returns the slots from the first reading of a lane with a beat to its last.
func (l *lane) span() model.Span {
	return model.Span{From: l.chains[0].From, To: l.chains[len(l.chains)-1].To}
}

func (l *lane) appendTimes(dst []int64) []int64 {
	at := len(dst)
	dst = slices.Grow(dst, l.readings)[:at+l.readings]
	for i := range l.runs {
		f := &l.runs[i]
		times := dst[at:][:f.Len()]
		for j, time := copy(times, f.Times), f.Time; j < len(times); j, time = j+1, time+f.Step {
			times[j] = time
		}
		at += len(times)
	}
	return dst
}

// evenPhase returns where in its row each reading of a lane with a beat lies, if that is plainly the same for all.
func (l *lane) evenPhase() (phase int64, even bool) {
	phase = (l.runs[0].Time + l.beat.Lead) % l.beat.Width
	for i := range l.runs {
		if f := &l.runs[i]; f.Len() > 1 && (f.Times != nil || f.Step != l.beat.Width) || (f.Time+l.beat.Lead)%l.beat.Width != phase {
			return 0, false
		}
	}
	return phase, true
}
