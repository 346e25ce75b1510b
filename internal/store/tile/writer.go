package tile

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
)

// pageReadings is the number of readings at which a page takes no more sources. They are all in memory at once.
const pageReadings = 1 << 22

// Writer builds the pages of one day, and reuses its memory from one to the next.
type Writer struct {
	Day int64 // the time at which the day begins

	ids      []model.SourceID
	lanes    [Lanes]laneDraft
	readings int
	numbers  []byte

	blocks      int
	heads, body []byte
	rows        *rowsDraft
}

// laneDraft is a source on its way into a page.
type laneDraft struct {
	period, step, numbered int64
	beat                   codec.Beat
	runs                   []model.Fact
	next                   int                   // the first of the runs that has readings in no block yet
	all, rest              []float64             // the values of the runs, and those of them that are in no block yet
	supply                 func(n int) []float64 // in their place; see [Writer.AddOutline]
	// Its readings in the block that is being made: the pieces of its runs, and all their values.
	pieces []model.Fact
	values []float64
	times  []int64 // only where allTimes is called
}

// Len returns the number of sources in the page so far.
func (w *Writer) Len() int { return len(w.ids) }

// Add adds a source, which is later than the others and has at least one fact. Its runs are in time
// order and lie in the day. It copies their values. Add returns
// false if the source needs a new page: Finish this one first.
func (w *Writer) Add(id model.SourceID, runs, marks []model.Fact) bool {
	return w.AddOutline(id, runs, marks, nil)
}

// AddOutline is Add for runs whose values are too many to hold at once. Only their number counts: Finish calls
// supply for the next n, and uses those until its next call.
func (w *Writer) AddOutline(id model.SourceID, runs, marks []model.Fact, supply func(n int) []float64) bool {
	n := w.Len()
	if n == Lanes || n > 0 && (id.Metric() != w.ids[0].Metric() || w.readings >= pageReadings) {
		return false
	}
	l, like := &w.lanes[n], w.lanes[max(n-1, 0)].beat
	if l.runs, l.next, l.numbered = append(l.runs[:0], runs...), 0, int64(len(w.numbers)); len(runs) > 0 {
		l.period = runs[0].Period
	} else {
		l.period = marks[0].Period
	}
	l.supply = supply
	count := l.keepValues()
	if n == 0 {
		like = codec.Beat{}
	}
	l.step = codec.UsualStep(runs, count, l.period)
	l.beat = codec.ChooseBeat(runs, count, l.period, l.step, like)
	w.ids, w.readings = append(w.ids, id), w.readings+count
	w.numbers = codec.AppendNumbering(w.numbers, runs, marks, w.Day, l.period, l.step)
	return true
}

// keepValues gives the lane's runs a copy of their values, and returns how many those are.
func (l *laneDraft) keepValues() (count int) {
	for i := range l.runs {
		count += l.runs[i].Len()
	}
	if l.supply != nil {
		return count
	}
	l.all = slices.Grow(l.all[:0], count)
	for i := range l.runs {
		f := &l.runs[i]
		l.all = append(l.all, f.Values...)
		f.Values = l.all[len(l.all)-f.Len():]
	}
	l.rest = l.all
	return count
}

// Finish appends the page, and says where it is, but for its offset. The writer is then empty.
func (w *Writer) Finish(dst []byte) ([]byte, codec.Location) {
	for left := uint64(1)<<w.Len() - 1; left != 0; {
		var alike uint64
		beat := w.lanes[bits.TrailingZeros64(left)].beat
		for lane := range w.Len() {
			if w.lanes[lane].beat == beat {
				alike |= 1 << lane
			}
		}
		w.addBlocks(alike, beat)
		left &^= alike
	}
	begin := len(dst)
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(w.ids[0])), uint64(w.Len()))
	var lists [4][Lanes]int64
	for i, id := range w.ids {
		l := &w.lanes[i]
		lists[0][i], lists[1][i], lists[2][i], lists[3][i] = int64(id-w.ids[0]), l.period, l.step, l.numbered
		clear(l.runs)
		l.supply, l.values = nil, nil
		clear(l.pieces[:cap(l.pieces)])
		if cap(l.all) > pageReadings/Lanes { // or each lane in turn could come to hold a whole page
			l.all, l.rest = nil, nil
		}
	}
	for i := range lists {
		dst = codec.AppendList(dst, lists[i][:w.Len()])
	}
	dst = append(append(binary.AppendUvarint(dst, uint64(w.blocks)), w.heads...), w.numbers...)
	dst = binary.LittleEndian.AppendUint32(dst, codec.Checksum(dst[begin:]))
	directory := int64(len(dst) - begin)
	at := codec.Location{First: w.ids[0], Last: w.ids[w.Len()-1], Directory: directory, Size: directory + int64(len(w.body))}
	dst = append(dst, w.body...)
	w.ids, w.readings, w.numbers, w.blocks, w.heads, w.body = w.ids[:0], 0, w.numbers[:0], 0, w.heads[:0], w.body[:0]
	return dst, at
}

// eachLane yields the lanes of a mask.
func eachLane(lanes uint64) func(yield func(int) bool) {
	return func(yield func(int) bool) {
		for ; lanes != 0 && yield(bits.TrailingZeros64(lanes)); lanes &= lanes - 1 {
		}
	}
}

// addBlocks puts all the readings of some lanes, which have one beat, in blocks.
func (w *Writer) addBlocks(lanes uint64, b codec.Beat) {
	for {
		first, end := int64(model.Forever), int64(model.Forever)
		for lane := range eachLane(lanes) {
			first, end = min(first, w.lanes[lane].timeAfter(0)), min(end, w.lanes[lane].timeAfter(looseReadings))
		}
		if first == model.Forever {
			return
		}
		if b.Width > 0 {
			end = b.StartOf(model.Floor(b.RowOf(first), blockRows) + blockRows)
		}
		var taken uint64
		for lane := range eachLane(lanes) {
			if w.lanes[lane].take(end) {
				taken |= 1 << lane
			}
		}
		if b.Width > 0 {
			taken &^= w.addRows(taken, b)
		}
		if taken != 0 {
			w.addLoose(taken)
		}
	}
}

// timeAfter returns the time of the reading that follows the next n, or Forever.
func (l *laneDraft) timeAfter(n int) int64 {
	for i := l.next; i < len(l.runs); i++ {
		if n < l.runs[i].Len() {
			return l.runs[i].At(n)
		}
		n -= l.runs[i].Len()
	}
	return model.Forever
}

// take makes the readings before a time those of the block, and tells whether there are any.
func (l *laneDraft) take(end int64) bool {
	count := 0
	l.pieces = l.pieces[:0]
	for ; l.next < len(l.runs) && l.runs[l.next].Time < end; l.next++ {
		f := &l.runs[l.next]
		n := f.Before(end)
		l.pieces, count = append(l.pieces, f.Slice(0, n)), count+n
		if n < f.Len() {
			*f = f.Slice(n, f.Len())
			break
		}
	}
	if l.supply != nil {
		l.values = l.supply(count)
	} else {
		l.values, l.rest = l.rest[:count], l.rest[count:]
	}
	return len(l.pieces) > 0
}

// allTimes returns the times of the lane's readings in the block.
func (l *laneDraft) allTimes() []int64 {
	l.times = buffers.Sized(l.times, len(l.values))
	rest := l.times
	for i := range l.pieces {
		f := &l.pieces[i]
		for j := copy(rest, f.Times); j < f.Len(); j++ {
			rest[j] = f.Time + int64(j)*f.Step
		}
		rest = rest[f.Len():]
	}
	return l.times
}

// phase returns where in its row each of the lane's readings in the block lies, if that is plainly the same for all.
func (l *laneDraft) phase(start, width int64) (phase int64, same bool) {
	phase = (l.pieces[0].Time - start) % width
	for i := range l.pieces {
		if f := &l.pieces[i]; f.Len() > 1 && (f.Times != nil || f.Step != width) || (f.Time-start)%width != phase {
			return 0, false
		}
	}
	return phase, true
}

// spanOf returns the times of the first and the last reading that some lanes have in the block.
func (w *Writer) spanOf(lanes uint64) (first, last int64) {
	first = model.Forever
	for lane := range eachLane(lanes) {
		pieces := w.lanes[lane].pieces
		first, last = min(first, pieces[0].Time), max(last, pieces[len(pieces)-1].Last())
	}
	return first, last
}

// addHead begins the directory's entry for the block that the body has from some offset on.
func (w *Writer) addHead(kind byte, lanes uint64, begin int) {
	first, last := w.spanOf(lanes)
	w.blocks, w.heads = w.blocks+1, binary.LittleEndian.AppendUint64(append(w.heads, kind), lanes)
	for _, v := range [...]int64{first - w.Day, last - first, int64(len(w.body) - begin)} {
		w.heads = binary.AppendUvarint(w.heads, uint64(v))
	}
	w.heads = binary.LittleEndian.AppendUint32(w.heads, codec.Checksum(w.body[begin:]))
}

func (w *Writer) addLoose(lanes uint64) {
	begin := len(w.body)
	for lane := range eachLane(lanes) {
		w.body = codec.AppendValues(codec.AppendTimes(w.body, w.lanes[lane].allTimes()), w.lanes[lane].values)
	}
	w.addHead(kindLoose, lanes, begin)
	for lane := range eachLane(lanes) {
		values := w.lanes[lane].values
		least, greatest := vector.Extremes(values)
		w.heads = codec.AppendValues(binary.AppendUvarint(w.heads, uint64(len(values))), []float64{roundedSum(values), least, greatest})
	}
}

// roundedSum returns the sum that a directory has for a loose lane. No scan uses it, but earlier programs do.
func roundedSum(values []float64) (sum float64) {
	for ; len(values) >= 8; values = values[4:] {
		sum += (values[0] + values[1]) + (values[2] + values[3])
	}
	for _, v := range values {
		sum += v
	}
	return sum
}
