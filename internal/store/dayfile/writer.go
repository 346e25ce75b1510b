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
	to      io.Writer
	err     error
	written int64

	metric, listed uint32 // that which is being written, and the last in the index
	bodies         int64  // where those of the metric begin
	groups         int
	contents       []byte
	metrics        int
	index          []byte
}

var drafts = sync.Pool{New: func() any { return new(draft) }}

// NewWriter begins the part of the day that begins at some time.
func NewWriter(to io.Writer, day int64) *Writer {
	d := drafts.Get().(*draft)
	d.day, d.out, d.heads = day, append(d.out[:0], Magic...), d.heads[:0]
	return &Writer{draft: d, to: to, bodies: int64(len(Magic))}
}

// AddCohort takes any number of rising sources of one metric, which is no lower than the last. Declared is empty, or has
// an item for each. Facts yields a source's runs in time order, and its marks and ends; it may reuse their memory after
// each. A source without facts is left out.
func (w *Writer) AddCohort(ids []model.SourceID, declared []Declared, facts func(i int) iter.Seq2[model.Fact, error]) error {
	for i := 0; i < len(ids) && w.err == nil; i++ {
		if i > 0 && (ids[i] <= ids[i-1] || ids[i].Metric() != w.metric) {
			return w.fail(fmt.Errorf("source %d is out of order in its cohort", ids[i]))
		}
		w.turnTo(ids[i].Metric())
		l := w.held.add(ids[i])
		if len(declared) > 0 {
			l.declared = declared[i]
		}
		if w.fail(w.take(l, facts(i))) == nil && (i == len(ids)-1 || w.held.full()) {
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

// take gives a lane its facts. One with more readings than any beat allows becomes a group by itself, as they come.
func (w *Writer) take(l *lane, facts iter.Seq2[model.Fact, error]) error {
	var numberer codec.Numberer
	alone, free := false, w.day
	for f, err := range facts {
		if err != nil {
			return err
		}
		l.period = cmp.Or(l.period, f.Period)
		if f.Kind != model.Run {
			l.marks = append(l.marks, f)
			continue
		}
		if f.Len() == 0 || f.Period != l.period || f.Time < free || f.Last() >= w.day+model.Day {
			return fmt.Errorf("the run of source %d at %d is empty, out of order, outside the day or of another period", l.id, f.Time)
		}
		free = f.Last() + 1
		for at := 0; at < f.Len() && w.err == nil; at += mostRows {
			w.held.keep(l, &f, at, min(at+mostRows, f.Len()))
			if len(l.values) <= mostRows {
				continue
			}
			if !alone {
				l.step = codec.UsualStep(l.runs, len(l.values), l.period)
				alone, numberer, w.numbers = true, codec.NewNumberer(w.day, l.period, l.step), w.numbers[:0]
				w.begin(Loose, []*lane{l})
			}
			w.spill(l, &numberer)
		}
	}
	if alone {
		w.spill(l, &numberer)
		w.numbers = numberer.Finish(w.numbers, l.marks)
		w.sealNumbers([]int64{l.step}, []int64{0})
		w.writeLooseHead([]int64{int64(len(w.blocks))})
		w.list(w.finish())
	}
	if alone || l.period == 0 {
		w.held.drop()
	}
	return nil
}

// spill writes out the readings that a lane by itself has so far.
func (w *Writer) spill(l *lane, numberer *codec.Numberer) {
	w.writeBlocks(l)
	w.entry.Readings += int64(len(l.values))
	w.numbers = numberer.Append(w.numbers, l.runs)
	w.held.empty(l)
	w.flush(streamed)
}

// writeHeld makes groups of the lanes that are held.
func (w *Writer) writeHeld() {
	var room [3][MaxLanes]*lane
	for left := w.held.chooseBeats(room[0][:0]); len(left) > 0; {
		first, alike := left[0], room[1][:0]
		alike, left = split(alike, left, func(l *lane) bool { return l.period == first.period && l.beat == first.beat })
		if first.beat.Width == 0 {
			w.list(w.write(Loose, alike))
			continue
		}
		if len(alike) >= leastInRows && w.scaleLanes(alike) >= leastInRows {
			rows := room[2][:0]
			rows, alike = split(rows, alike, func(l *lane) bool { return l.suitsRows })
			w.list(w.write(Rows, rows))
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
	err := g.stream(func(record []byte) {
		w.out = append(w.out, record...)
		w.flush(streamed)
	})
	if w.fail(err) == nil {
		w.heads = append(w.heads, g.heads.get(g.entry.head)...)
		w.list(g.entry)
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
	bodies := w.written + int64(len(w.out)) - w.bodies
	w.out = append(w.out, w.heads...)
	begin := len(w.out)
	w.out = sealed(append(appendUvarints(w.out, w.groups), w.contents...), begin)
	w.index = appendUvarints(w.index, int(w.metric-w.listed), int(bodies), len(w.heads), len(w.out)-begin)
	w.metrics, w.listed, w.bodies = w.metrics+1, w.metric, w.written+int64(len(w.out))
	w.groups, w.contents, w.heads = 0, w.contents[:0], w.heads[:0]
}

// Close writes the rest, and returns the size of the part.
func (w *Writer) Close() (size int64, _ error) {
	if w.err != nil {
		return 0, w.err
	}
	w.endMetric()
	const series = 0
	begin := len(w.out)
	w.out = append(append(appendUvarints(binary.AppendVarint(w.out, w.day), w.metrics), w.index...), series)
	index := w.out[begin:]
	w.out = le.AppendUint32(le.AppendUint32(w.out, uint32(len(index))), codec.Checksum(index))
	w.flush(0)
	drafts.Put(w.draft)
	err := w.err
	w.draft, w.err = nil, fs.ErrClosed
	return w.written, err
}
