package points

import (
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// findFailures finds the scrapes of a chain that are not whole for some metrics.
func (w *Worker) findFailures(chain []int) error {
	clear(w.targets.failures)
	if w.Observed && !w.ReportsHoles {
		return nil
	}
	for _, i := range chain {
		found, err := w.Reader.Failures(w.ctx, i, &w.Sources[i], w.memory)
		if err != nil {
			return err
		}
		if found == nil {
			continue
		}
		if w.targets.failures == nil {
			w.targets.failures = map[int]*view.Failures{}
		}
		w.targets.failures[i] = found
	}
	return nil
}

// retractFailed makes a source unknown where it has failed for a metric, or for any that the question may mean. The stored
// samples alone know of no hole, so there that time is only reported.
func (w *Worker) retractFailed(source int, metric string) {
	bears := func(f scrape.Failure) bool {
		if metric == catalog.AnyMetric {
			return f.MayCover(w.Metrics.Prefix())
		}
		return f.Covers(metric)
	}
	if !w.Observed {
		w.Reader.Retract(source, w.targets.failures[source], bears)
		return
	}
	for _, span := range w.targets.failures[source].Spans(bears) {
		w.noteSamples(source, span)
	}
}
