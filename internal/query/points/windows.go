package points

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// windowWork is a worker's memory for the functions of a window.
type windowWork struct {
	function bounds.WindowFunction
	caller   *bounds.Caller
	holes    [][]model.Hole // of each source of the chain
	history  History
	window   bounds.Window
	ofGist   bounds.Window
	most     []float64
	sweep    bounds.Sweep
	// allHoles has the holes of the whole chain.
	allHoles []model.Hole
}

func (f *windowWork) begin(function string) {
	f.function, _ = bounds.WindowFunctionNamed(function)
	if f.caller == nil {
		f.caller = bounds.NewCaller()
	}
}

func (w *Worker) findHoles() {
	f := &w.windows
	f.holes = buffers.Sized(f.holes, len(w.chain))
	f.allHoles = f.allHoles[:0]
	for k, source := range w.chain {
		f.holes[k] = f.holes[k][:0]
		if !w.Observed {
			f.holes[k] = w.Reader.Sources[source].Holes(f.holes[k], w.Range())
			f.allHoles = append(f.allHoles, f.holes[k]...)
		}
	}
}

// setHistory sets that of a series of the chain.
func (w *Worker) setHistory(times []int64, values []float64) {
	h := &w.windows.history
	h.Reset()
	for k, source := range w.chain {
		h.AddHoles(w.windows.holes[k], w.Reader.Sources[source].Rules, model.SampleLimits(w.limits[k]), w.To)
	}
	absent := len(h.holes)
	for i, t := range times {
		if scrape.IsKnown(values[i]) {
			h.Samples, h.values = append(h.Samples, promql.FPoint{T: t, F: values[i]}), append(h.values, values[i])
		} else if !w.Observed {
			h.holes = append(h.holes, hole{bounds.Doubt{Point: unknown(w.limits[w.termAt(t)], bounds.Certain, 1), First: t, Last: t, Count: 1}, 1})
		}
	}
	if len(h.holes) > absent {
		slices.SortFunc(h.holes, func(a, b hole) int { return cmp.Compare(a.First, b.First) })
	}
}

// stepsOf returns those whose windows may give a series a point. Many series of targets last only a while.
func (w *Worker) stepsOf(times []int64) (first, end int) {
	if !w.isTarget() || len(times) == 0 || w.Step == 0 {
		return 0, w.Buckets
	}
	return w.Overlapping(model.Span{From: times[0], To: times[len(times)-1] + 1})
}

// addWindows adds the function of each window of a series. The sweep takes nearly all, and the caller the rest one by one.
func (w *Worker) addWindows(times []int64, values []float64) (err error) {
	f, points, tallies := &w.windows, &w.column, (*bounds.Tallies)(nil)
	if w.Tally && f.function.AddsUp() && len(times) >= 2 {
		points = nil
		tallies, err = w.tallies()
	}
	if !w.hasTimes {
		first, end := w.stepsOf(times)
		f.sweep.SetTimes(f.function, &w.Grid, first, end, times, f.allHoles)
	}
	f.sweep.Parameter = w.Parameter
	if err == nil && f.sweep.Visits() > 0 {
		err = w.spend(time.Duration(f.sweep.Visits()) * sampleCost)
	}
	if err != nil {
		return err
	}
	if points != nil {
		points.Reset(w.Buckets)
	}
	left := f.sweep.Apply(values, points, tallies)
	for known := 0; len(left) > 0 && err == nil; left = left[1:] {
		step := int(left[0])
		if known == 0 {
			known = w.setHistoryOf(left, times, values)
		}
		known--
		switch p := w.pointAt(step); {
		case points != nil:
			points.Put(step, &p)
		case p.Presence != bounds.Absent:
			tallies.At(step).Add(p)
		}
		err = w.spendOn(&f.window)
	}
	if points == nil || err != nil {
		return err
	}
	return w.addColumn()
}

// setHistoryOf sets the history for the first of some steps and those that follow it closely, and returns how many those are.
func (w *Worker) setHistoryOf(steps []int32, times []int64, values []float64) (n int) {
	span := w.Bucket(int(steps[0]))
	far := w.Step * int64(len(w.windows.allHoles)) // each history takes all holes in
	for ; n < len(steps) && w.Bucket(int(steps[n])).From <= span.To+far; n++ {
		span.To = w.Bucket(int(steps[n])).To
	}
	from, _ := slices.BinarySearch(times, span.From)
	to, _ := slices.BinarySearch(times, span.To)
	w.setHistory(times[from:to], values[from:to])
	return n
}

// pointAt returns the function of one window of the history. A target's series that has no sample there is among the unseen.
func (w *Worker) pointAt(step int) bounds.Point {
	window := w.cut(step)
	isStored := func(d bounds.Doubt) bool { return d.Presence == bounds.Certain }
	if len(window.Samples) == 0 && w.isTarget() && !slices.ContainsFunc(window.Doubts, isStored) {
		return bounds.Point{}
	}
	if len(window.Doubts) > 0 && !w.isTarget() && slices.Contains(scanned, w.Function) {
		w.windows.history.countSure(window)
	}
	return w.call(step)
}

// scanned are the functions that a native question answers for streams, until a target allows their metric. That counts the
// readings which a gap certainly has, and its answers must not widen.
var scanned = []string{"avg_over_time", "sum_over_time", "count_over_time", "min_over_time", "max_over_time", "last_over_time"}

// setUnseenWindows sets the worker's unseen points to those of series that have samples only in a target's holes.
func (w *Worker) setUnseenWindows() (hidden, error) {
	f := &w.windows
	w.setHistory(nil, nil)
	f.most = buffers.Sized(f.most, w.Buckets)
	clear(f.most)
	clear(w.unseen)
	var before shape
	for i, holes := 0, f.history.holes; i < w.Buckets; i++ {
		bucket := w.Bucket(i)
		for len(holes) > 0 && holes[0].Last < bucket.From {
			holes = holes[1:]
		}
		if len(holes) == 0 || holes[0].First >= bucket.To {
			continue
		}
		for _, d := range w.cut(i).Doubts {
			each := 0.0 // an uncounted tail may lie beside a term
			for k := w.termAt(d.First); k < len(w.chain) && (each == 0 || w.Sources[w.chain[k]].Start <= d.Last); k++ {
				each = max(each, w.limits[k].MaxSeries)
			}
			f.most[i] += float64(d.Count) * each
		}
		if f.most[i] == 0 {
			continue
		}
		own := w.shapeOf(&f.window, i)
		if own == before && own.Count > 0 && w.unseen[i-1].Presence != bounds.Absent { // as all through a long hole
			w.unseen[i] = w.unseen[i-1]
			continue
		}
		before, w.unseen[i] = own, w.call(i)
		if err := w.spendOn(&f.window); err != nil {
			return nil, err
		}
	}
	return func(step int) (most, total float64) { return f.most[step], math.Inf(1) }, nil
}

// shape is all that a function depends on in a window that has one doubt and no sample.
type shape struct {
	bounds.Doubt
	missing   int64
	parameter bounds.Point
}

// shapeOf returns the shape of a window without samples, or none if it has several doubts or its times matter.
func (w *Worker) shapeOf(window *bounds.Window, step int) shape {
	if len(window.Doubts) != 1 || w.Function == bounds.LastTime {
		return shape{}
	}
	s := shape{Doubt: window.Doubts[0], missing: window.Missing, parameter: parameterAt(w.Parameter, step)}
	s.First, s.Last = 0, 0
	return s
}

// parameterAt returns the parameter of a step. Without any, that is 0.
func parameterAt(parameter []bounds.Point, step int) bounds.Point {
	if len(parameter) == 0 {
		return bounds.Exactly(0)
	}
	return parameter[step]
}

func (w *Worker) cut(step int) *bounds.Window {
	bucket := w.Bucket(step)
	w.windows.history.Cut(&w.windows.window, bucket.From-1, bucket.To-1)
	return &w.windows.window
}

// call returns the function of the window that was last cut.
func (w *Worker) call(step int) bounds.Point {
	return w.windows.caller.Call(w.windows.function, &w.windows.window, parameterAt(w.Parameter, step))
}

// windowCost is the rough processor time for a function of a window, beside that for its samples.
const windowCost = 100 * time.Nanosecond

// spendOn notes the work on a window.
func (w *Worker) spendOn(window *bounds.Window) error {
	return w.spend(windowCost + time.Duration(len(window.Samples)+8*len(window.Doubts))*sampleCost)
}
