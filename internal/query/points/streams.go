package points

import (
	"math"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// streamWork is a worker's memory for streams.
type streamWork struct{ values []float64 }

func (w *Worker) addStreams() error {
	for _, chain := range chains(w.Sources) {
		if err := w.addStream(chain); err != nil {
			return err
		}
	}
	return nil
}

func (w *Worker) addStream(chain []int) error {
	if err := w.turnTo(chain); err != nil {
		return err
	}
	w.streams.values = w.streams.values[:0]
	for k, i := range chain {
		runs, err := w.Reader.BareRuns(i, w.spanOf(i))
		if err != nil {
			return err
		}
		w.addRuns(w.Reader.Sources[i].Standing(runs))
		limits, _ := w.Sources[i].Limits(w.Reader.Extremes(i))
		w.limits[k] = scrape.Limits{Min: limits.Min, Max: limits.Max, TotalMax: math.Inf(1), MaxSeries: 1}
	}
	w.prepare()
	s := w.Sources[chain[0]]
	w.labels = withLabel(fixedLabels(w.labels, s), NameLabel, w.MetricName(s.Metric))
	w.key = appendKey(w.key[:0], w.labels, w.By, Names{})
	return w.addSeries(w.times, w.streams.values)
}

func (w *Worker) addRuns(runs []model.Fact) {
	for i := range runs {
		run := &runs[i]
		for j := range run.Values {
			w.times = append(w.times, run.At(j))
		}
		w.streams.values = append(w.streams.values, run.Values...)
	}
}
