package points

import (
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// findFailures finds the scrapes of a chain that are not whole for some metrics. The stored readings alone know of no hole.
func (w *Worker) findFailures(chain []int) error {
	clear(w.targets.failures)
	if w.Observed || w.Lists() {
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

// retractFailed makes a source unknown where it has failed for a metric, or for any that the question may mean.
func (w *Worker) retractFailed(source int, metric string) {
	w.Reader.Retract(source, w.targets.failures[source], func(f scrape.Failure) bool {
		if metric == catalog.AnyMetric {
			return f.MayCover(w.Metrics.Prefix())
		}
		return f.Covers(metric)
	})
}
