package dayfile

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
)

const (
	// mostReadings is the most in a group, unless it is one loose lane.
	mostReadings = 1 << 21
	// leastInRows is the fewest lanes for which rows are smaller, and quicker to scan, than columns.
	leastInRows = 4
)

// Writer streams a part. It holds one group's readings, and one metric's heads. After an error it writes no more.
type Writer struct {
	*draft
	to     io.Writer
	err    error
	taking taking

	metric, listed uint32 // that which is being written, and the last in the index
	bodies         int64  // where those of the metric begin
	groups         int
	contents       []byte
	metrics        int
	index          []byte
	annex          Annex
}

var drafts = sync.Pool{New: func() any { return new(draft) }}

// NewWriter begins the part of the day that begins at some time.
func NewWriter(to io.Writer, day int64) *Writer {
	d := drafts.Get().(*draft)
	d.day, d.out, d.heads, d.written, d.shared = day, append(d.out[:0], Magic...), d.heads[:0], 0, map[sharedKey]extent{}
	return &Writer{draft: d, to: to, bodies: int64(len(Magic))}
}

// AddCohort takes any number of rising sources of one metric, which is no lower than the last. Facts yields a source's runs
// in time order, and its marks and ends; it may reuse their memory after each. A source without facts is left out.
func (w *Writer) AddCohort(ids []model.SourceID, facts func(i int) iter.Seq2[model.Fact, error]) error {
	take := w.takeFact
	for i := 0; i < len(ids) && w.err == nil; i++ {
		if i > 0 && (ids[i] <= ids[i-1] || ids[i].Metric() != w.metric) {
			return w.fail(fmt.Errorf("source %d is out of order in its cohort", ids[i]))
		}
		w.turnTo(ids[i].Metric())
		w.taking = taking{lane: w.held.add(ids[i]), free: w.day}
		facts(i)(take)
		w.endLane()
		if w.err == nil && (i == len(ids)-1 || w.held.full()) {
			w.writeHeld()
		}
	}
	return w.err
}

// fail returns the writer's first error, which may be this one, or nil.
func (w *Writer) fail(err error) error {
	w.err = cmp.Or(w.err, err)
	return w.err
}

// taking is a lane that is being given its facts.
type taking struct {
	*lane
	free int64 // the end of the slot of its last reading
	// A lane with more readings than any beat allows is a group by itself, and is written as they come.
	alone    bool
	numberer codec.Numberer
}

// takeFact gives the lane its next fact, and tells whether all is well.
func (w *Writer) takeFact(f model.Fact, err error) bool {
	l := &w.taking
	l.period = cmp.Or(l.period, f.Period)
	switch {
	case w.fail(err) != nil:
	case l.period < 1 || l.period > model.MaxTime:
		w.err = fmt.Errorf("the period of source %d is out of range", l.id)
	case f.Kind != model.Run:
		l.marks = append(l.marks, f)
	case f.Len() == 0 || f.Period != l.period || f.Time < l.free || f.Last() >= w.day+model.Day:
		w.err = fmt.Errorf("the run of source %d at %d is empty, out of order, outside the day or of another period", l.id, f.Time)
	default:
		l.free = model.Floor(f.Last(), f.Period) + f.Period
		for at := 0; at < f.Len(); at += mostRows {
			w.held.keep(l.lane, &f, at, min(at+mostRows, f.Len()))
			if len(l.values) > mostRows {
				w.spill()
			}
		}
	}
	return w.err == nil
}

// spill writes out the readings that the lane has so far, in a group of its own.
func (w *Writer) spill() {
	l := &w.taking
	if !l.alone {
		l.step = codec.UsualStep(l.runs, len(l.values), l.period)
		l.alone, l.numberer, w.numbers = true, codec.NewNumberer(w.day, l.period, l.step), w.numbers[:0]
		w.begin(Loose, []*lane{l.lane})
	}
	w.writeBlocks(l.lane)
	w.entry.Readings += int64(len(l.values))
	w.numbers = l.numberer.Append(w.numbers, l.runs)
	w.held.empty(l.lane)
	w.flush(streamed)
}

// endLane follows the lane's last fact.
func (w *Writer) endLane() {
	l := &w.taking
	if l.alone {
		w.spill()
		w.numbers = l.numberer.Finish(w.numbers, l.marks)
		w.sealNumbers([]int64{l.step}, []int64{0})
		w.writeLooseHead([]int64{int64(len(w.blocks))})
		w.list(w.finish())
	}
	if l.alone || len(l.runs)+len(l.marks) == 0 {
		w.held.drop()
	} else {
		w.held.finish(l.lane)
	}
}

// writeHeld makes groups of the lanes that are held.
func (w *Writer) writeHeld() {
	var room [3][MaxLanes]*lane
	for left := w.held.appendAll(room[0][:0]); len(left) > 0; {
		first, alike := left[0], room[1][:0]
		alike, left = split(alike, left, func(l *lane) bool { return l.period == first.period && l.beat == first.beat })
		if first.beat.Width == 0 {
			w.list(w.write(Loose, alike))
			continue
		}
		if len(alike) >= leastInRows && w.chooseScale(alike) >= leastInRows {
			rows := room[2][:0]
			rows, alike = split(rows, alike, func(l *lane) bool { return l.suitsRows })
			for _, l := range rows {
				l.rescale(w.scale)
			}
			w.list(w.write(Rows, rows))
		}
		for _, l := range alike {
			w.held.restore(l)
		}
		if len(alike) > 0 {
			w.list(w.write(Columns, alike))
		}
	}
	w.held.reset()
}

// split appends the lanes that pass a test to dst, and leaves the others in their place.
func split(dst, lanes []*lane, passes func(*lane) bool) (passed, others []*lane) {
	others = lanes[:0]
	for _, l := range lanes {
		if passes(l) {
			dst = append(dst, l)
		} else {
			others = append(others, l)
		}
	}
	return dst, others
}

// Copy adds an open group of a part of the same day as it is, once its checksums hold.
func (w *Writer) Copy(g *Group) error {
	if w.err != nil {
		return w.err
	}
	if g.Day() != w.day {
		return w.fail(errors.New("a group of another day cannot be copied"))
	}
	w.turnTo(g.entry.Metric)
	w.entry = *g.entry
	w.beginBody()
	err := g.stream(func(record []byte) {
		w.out = append(w.out, record...)
		w.seal()
		w.flush(streamed)
	}, w.sealJitter)
	if w.fail(err) == nil {
		w.heads = append(w.heads, g.head.beforeEnds...)
		w.list(w.finish())
	}
	return w.err
}

// list adds a group whose body and head have been written to the contents.
func (w *Writer) list(e *Entry) {
	w.contents, w.groups = e.append(w.contents), w.groups+1
	w.flush(streamed)
}

// flush passes on the finished records, if they have so many bytes.
func (w *Writer) flush(least int) {
	if len(w.out) < least {
		return
	}
	if w.err == nil {
		_, w.err = w.to.Write(w.out)
	}
	w.written, w.out, w.sealedTo = w.written+int64(len(w.out)), w.out[:0], 0
}

func (w *Writer) turnTo(metric uint32) {
	if metric < w.metric {
		w.err = fmt.Errorf("metric %d comes after %d", metric, w.metric)
	}
	if metric != w.metric {
		w.endMetric()
	}
	w.metric = metric
}

// endMetric writes the heads and the contents of the metric, if it has any group.
func (w *Writer) endMetric() {
	if w.groups == 0 {
		return
	}
	bodies := w.position() - w.bodies
	w.out = append(w.out, w.heads...)
	begin := len(w.out)
	w.out = sealed(append(appendUvarints(w.out, w.groups), w.contents...), begin)
	w.index = appendUvarints(w.index, int(w.metric-w.listed), int(bodies), len(w.heads), len(w.out)-begin)
	w.metrics, w.listed, w.bodies = w.metrics+1, w.metric, w.position()
	w.groups, w.contents, w.heads = 0, w.contents[:0], w.heads[:0]
}

// Close writes the rest, and returns the size of the part.
func (w *Writer) Close() (size int64, _ error) {
	if w.err != nil {
		return 0, w.err
	}
	w.endMetric()
	begin := len(w.out)
	w.out = append(appendUvarints(binary.AppendVarint(w.out, w.day), w.metrics), w.index...)
	w.out = append(appendUvarints(w.out, w.annex.Size), w.annex.Contents...)
	index := w.out[begin:]
	w.out = le.AppendUint32(le.AppendUint32(w.out, uint32(len(index))), codec.Checksum(index))
	w.flush(0)
	size, err := w.written, w.err
	w.shared = nil
	drafts.Put(w.draft)
	*w = Writer{err: fs.ErrClosed}
	return size, err
}
