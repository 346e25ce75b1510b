package points

import (
	"cmp"
	"context"
	"encoding/binary"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
	"github.com/lacuna-archive/lacuna/internal/query/level"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// Worker runs tasks. It reuses its memory.
type Worker struct {
	turn
	targets targetWork
	streams streamWork
	levels  levelWork
	windows windowWork

	// chain has the sources in hand, and limits those of each for the metric in hand.
	chain  []int
	limits []scrape.Limits
	// times are those of the chain's readings that stand.
	times []int64
	// hasTimes tells that the series in hand has the times of the one before, for which the levels or the sweep are prepared.
	hasTimes bool

	labels []catalog.Label
	// column has the points of the series in hand, and unseen those of what holes may hide.
	column    bounds.Column
	unseen    []bounds.Point
	key, data []byte
}

// turn is what a worker has in hand for one task.
type turn struct {
	*Job
	Input
	ctx   context.Context
	sheet *sheet
	out   []byte
	// paid is the memory that is on the account for out, and paidSamples that for the longest series.
	paid, paidSamples int64
	paidLanes         int64 // for a batch of streams
	unspent           time.Duration
	// hasOpened tells that the task has used a term.
	hasOpened bool
	// added counts the series of the task.
	added int
}

// Input is the sources of a task, open for reading.
type Input struct {
	Sources []catalog.Source
	Reader  *view.Reader
	// Levels has the same sources, in a question for their [Level].
	Levels     []level.Source
	MetricName func(uint32) string
	HorizonOf  func(metric uint32) int64
}

// Run appends the rows that a task completes.
func (w *Worker) Run(ctx context.Context, out []byte, j *Job, in Input) ([]byte, error) {
	w.turn = turn{Job: j, Input: in, ctx: ctx, sheet: j.takeSheet(), out: out}
	defer func() {
		j.memory.Shrink(w.paid + w.paidSamples + w.paidLanes)
		w.turn = turn{}
	}()
	w.windows.begin(j.Function)
	add := w.addStreams
	if in.Sources[0].Target != nil {
		add = w.addTargets
	}
	err := cmp.Or(add(), w.spendAll())
	w.windows.sweep.Flush()
	if err != nil {
		return nil, err
	}
	if w.isTarget() && !w.Lists() {
		j.origin.SeriesEach.learn(w.added, len(in.Sources))
	}
	err = w.writeSheets(j.finish(w.sheet))
	return w.out, err
}

// IsSmall tells whether the worker's memory is worth keeping for later questions.
func (w *Worker) IsSmall() bool {
	return cap(w.times)+cap(w.unseen) <= 1<<17 && len(w.targets.terms) <= 16
}

func (w *Worker) write(key, data []byte) error {
	w.out = AppendRow(w.out, key, data)
	return w.pay(&w.paid, int64(len(w.out)))
}

// pay has at least so many bytes on the account for something, until the task ends.
func (w *Worker) pay(paid *int64, bytes int64) error {
	if bytes <= *paid {
		return nil
	}
	more := max(bytes-*paid, *paid/2)
	err := w.memory.TryGrow(more)
	if err == nil {
		*paid += more
	}
	return err
}

// spend notes work that is about to be done. The team hears of it a millisecond at a time, since all cores share its count.
func (w *Worker) spend(work time.Duration) error {
	w.unspent += work
	if w.unspent < time.Millisecond {
		return nil
	}
	return w.spendAll()
}

func (w *Worker) spendAll() error {
	work := w.unspent
	w.unspent = 0
	return cmp.Or(w.ctx.Err(), w.team.Spend(work))
}

// sampleBytes is for a sample in all the forms that a worker has of it.
const sampleBytes = 80

// turnTo takes a chain in hand, if there is memory for its readings.
func (w *Worker) turnTo(chain []int) error {
	w.chain, w.times, w.limits = chain, w.times[:0], buffers.Sized(w.limits, len(chain))
	const few = 1 << 16 // which are not worth counting
	var all int64
	for _, i := range chain {
		n, err := w.spanOf(i).Length()/w.Sources[i].Period+1, w.ctx.Err()
		if n > few && err == nil {
			n, err = w.Reader.Count(i, w.spanOf(i))
		}
		if err != nil {
			return err
		}
		all += n
	}
	return w.pay(&w.paidSamples, (all+int64(w.Buckets))*sampleBytes)
}

// spanOf returns the time whose facts count for a source.
func (w *Worker) spanOf(source int) model.Span {
	if w.Function == Level {
		return w.Levels[source].Around(w.Reads).Intersect(w.Reader.Span())
	}
	if w.Lists() {
		return w.Range().Intersect(model.Span{From: w.HorizonOf(w.Sources[source].Metric), To: model.Forever})
	}
	return w.Range()
}

// prepare finds what all series of the chain have in common, once its times are set.
func (w *Worker) prepare() {
	w.unseen, w.hasTimes = buffers.Sized(w.unseen, w.Buckets), false
	switch w.Function {
	case Level:
		w.findStands()
	case LastScrape:
		w.findLastScrapes()
	default:
		w.findHoles()
	}
	if w.Observed {
		w.passOverHoles()
	}
}

// termAt returns the index in the chain of the source that has a reading at some time.
func (w *Worker) termAt(time int64) (k int) {
	for k+1 < len(w.chain) && min(w.Sources[w.chain[k]].End, w.takenOver(k)) <= time {
		k++
	}
	return k
}

// takenOver returns when the source after that with index k in the chain begins. An addition has its empty last scrape only then.
func (w *Worker) takenOver(k int) int64 {
	if k+1 == len(w.chain) || !w.isTarget() || w.Sources[w.chain[k+1]].End < w.Sources[w.chain[k]].End {
		return model.Forever
	}
	return w.Sources[w.chain[k+1]].Start
}

func (w *Worker) isTarget() bool { return w.Sources[0].Target != nil }

// unknown returns the point of a sample that is not finite, or that may be absent.
func unknown(l scrape.Limits, presence bounds.Presence, missing int64) bounds.Point {
	each := model.SampleLimits(l)
	return bounds.Point{Lower: each.Min, Upper: each.Max, Missing: missing, Flags: bounds.Flags{Presence: presence}}
}

// addSeries adds the series with the worker's key, given its samples that stand.
func (w *Worker) addSeries(times []int64, values []float64) error {
	if err := cmp.Or(w.ctx.Err(), w.spend(time.Duration(len(times))*sampleCost+time.Duration(w.Buckets)*pointCost)); err != nil {
		return err
	}
	w.added++
	if w.ReportsHoles && vector.FirstUnusual(values) < len(values) {
		w.noteUnknown(times, values)
	}
	switch w.Function {
	case Samples:
		return w.writeSamples(times, values)
	case Level, LastScrape:
		w.setLevels(times, values)
		return w.addColumn()
	}
	return w.addWindows(times, values)
}

// hidden says how many series an unseen point stands for, and the most that they add up to.
type hidden func(step int) (most, total float64)

// addColumn adds the worker's column to the row of its key.
func (w *Worker) addColumn() error {
	switch {
	case !w.column.HasPoint():
		return nil
	case w.Tally:
		row, err := w.tallies()
		if err == nil {
			row.Add(&w.column, w.OnlyCounts)
		}
		return err
	case w.Taker != nil:
		return w.Taker.TakeListed(Row{key: w.key}, &w.column)
	}
	w.data = w.column.Append(w.data[:0])
	return w.writeRow()
}

// addCrowds adds the worker's unseen points to the row of its key.
func (w *Worker) addCrowds(crowd hidden) error {
	most := func(step int) float64 {
		most, _ := crowd(step)
		return most
	}
	switch {
	case !bounds.HasPoint(w.unseen):
		return nil
	case w.Tally:
		return w.tallyCrowds(crowd)
	case w.Taker != nil:
		return w.Taker.TakeUnseen(Row{key: w.key}, w.unseen, most)
	}
	w.data = w.data[:0]
	for i := range w.unseen {
		if w.unseen[i].Presence == bounds.Absent {
			w.data = append(w.data, byte(bounds.Absent))
		} else {
			w.data = bounds.AppendFloat(w.unseen[i].Append(w.data), most(i))
		}
	}
	return w.writeRow()
}

func (w *Worker) tallyCrowds(crowd hidden) error {
	row, err := w.tallies()
	for i := 0; i < len(w.unseen) && err == nil; i++ {
		if w.unseen[i].Presence != bounds.Absent {
			most, total := crowd(i)
			row.At(i).AddCrowd(bounds.Crowd{Point: w.unseen[i], Most: most}, total)
		}
	}
	return err
}

func (w *Worker) writeRow() error { return cmp.Or(w.checkRows(w.rows.Add(1)), w.write(w.key, w.data)) }

func (w *Worker) writeSamples(times []int64, values []float64) error {
	w.setHistory(times, values)
	window := &w.windows.window
	w.windows.history.CutHoles(window, w.From-1, w.To-1)
	if len(times) == 0 && window.Missing == 0 {
		return nil
	}
	w.data = binary.AppendUvarint(w.data[:0], uint64(window.Missing))
	for i, t := range times {
		w.data = bounds.AppendFloat(binary.LittleEndian.AppendUint64(w.data, uint64(t)), values[i])
	}
	if w.listed.Add(int64(len(times))) > MaxSamples {
		return ErrManySamples
	}
	return w.writeRow()
}

// MaxSamples is the most that a question for [Samples] may give.
const MaxSamples = 2_000_000

// ErrManySamples refuses more.
var ErrManySamples = wire.TooLargef("the range selector covers over %d samples: narrow it, or stream them from /v1/readings", MaxSamples)
