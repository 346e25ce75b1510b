package points

import (
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/query/gist"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// streamWork is a worker's memory for streams.
type streamWork struct {
	maker  gist.Maker
	values []float64
	// batch has the readings of the sources from first to end-1.
	batch      tile.Series
	first, end int
}

// batchReadings is the most that are decoded together.
const batchReadings = 1 << 21

func (w *Worker) addStreams() error {
	defer w.streams.batch.Forget()
	w.streams.first, w.streams.end = 0, 0
	all := chains(w.Sources, w.MetricName)
	if w.takesGists(all) {
		return w.addGists(all)
	}
	for _, chain := range all {
		if err := w.addStream(chain); err != nil {
			return err
		}
	}
	return nil
}

// runsOf returns the readings of a source. Those that follow it are decoded with it, unless they may have too many.
func (w *Worker) runsOf(source int) ([]model.Fact, error) {
	s := &w.streams
	if source >= s.end && len(w.chain) == 1 && w.Function != Level {
		if err := w.readBatch(source); err != nil {
			return nil, err
		}
	}
	if s.first <= source && source < s.end {
		if runs := s.batch.Runs(source - s.first); !gist.Interleaved(runs) {
			return runs, nil
		}
	}
	return w.Reader.BareRuns(source, w.spanOf(source))
}

func (w *Worker) readBatch(first int) error {
	s, n, slots := &w.streams, 0, int64(0)
	for _, source := range w.Sources[first:min(first+streamsTogether, len(w.Sources))] {
		own := w.Reads.Length()/source.Period + 1
		if slots+own > batchReadings {
			break
		}
		n, slots = n+1, slots+own
	}
	if n < 2 {
		return nil
	}
	if err := w.pay(&w.paidLanes, slots*16); err != nil {
		return err
	}
	s.first, s.end = first, w.Reader.Batch(first, len(w.Sources), n)
	var wanted tile.Set
	for i := range s.end - first {
		wanted.Flip(i)
	}
	s.batch.Reset(w.Reads, wanted)
	return w.Reader.AddSeries(&s.batch, first, s.end)
}

func (w *Worker) addStream(chain []int) error {
	if err := w.turnTo(chain); err != nil {
		return err
	}
	w.streams.values = w.streams.values[:0]
	for _, i := range chain {
		runs, err := w.runsOf(i)
		if err != nil {
			return err
		}
		w.addRuns(w.Reader.Sources[i].Standing(runs))
	}
	w.describeStream()
	w.prepare()
	return w.addSeries(w.times, w.streams.values)
}

// describeStream sets the worker's limits and key to those of its chain.
func (w *Worker) describeStream() {
	w.limits = w.limits[:0]
	for _, i := range w.chain {
		limits, _ := w.Sources[i].Limits(w.Reader.Extremes(i))
		w.limits = append(w.limits, scrape.Limits{Min: limits.Min, Max: limits.Max, TotalMax: math.Inf(1), MaxSeries: 1})
	}
	s := w.Sources[w.chain[0]]
	w.labels = withLabel(fixedLabels(w.labels, s), NameLabel, w.MetricName(s.Metric))
	w.key = appendKey(w.key[:0], w.labels, w.By, Names{})
}

func (w *Worker) addRuns(runs []model.Fact) {
	for i := range runs {
		run := &runs[i]
		had := len(w.times)
		w.times = slices.Grow(w.times, run.Len())[:had+run.Len()]
		if times := w.times[had:]; copy(times, run.Times) == 0 {
			for j, t, step := 0, run.Time, run.Step; j < len(times); j, t = j+1, t+step {
				times[j] = t
			}
		}
		w.streams.values = append(w.streams.values, run.Values...)
	}
}
