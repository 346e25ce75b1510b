package agent

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lacuna-archive/lacuna/internal/feed/exporter"
	"github.com/lacuna-archive/lacuna/internal/feed/health"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// streams returns the collectors, and then the exporters' targets as ones that read nothing themselves.
func (a *Agent) streams() []Collector {
	all := slices.Clip(a.Collectors)
	for _, e := range a.Exporters {
		for _, target := range e.Targets {
			all = append(all, Collector{Metric: target.Name, target: target.Target, isRemote: !e.IsOn(a.Machine)})
		}
	}
	return all
}

// trouble is what the log has last said of an exporter.
type trouble struct {
	isDown, isStale bool
	failed          []string
}

// beginScrapes scrapes the exporters side by side at some time. The function that it returns waits for their results.
func (a *Agent) beginScrapes(ctx context.Context, now int64) func() []exporter.Result {
	if a.troubles == nil {
		a.troubles = make([]trouble, len(a.Exporters))
	}
	running, cancel := context.WithTimeout(ctx, a.pace().Std()/2)
	results := make([]exporter.Result, len(a.Exporters))
	var group sync.WaitGroup
	for i, e := range a.Exporters {
		group.Go(func() {
			var err error
			results[i], err = e.Scrape(running, now, int64(a.Period))
			last, isStale := &a.troubles[i], results[i].Stale != ""
			switch {
			case ctx.Err() != nil:
			case err != nil && !last.isDown:
				a.Log.Warn("an exporter fails: its scrapes will show as a gap", "exporter", e.Address, "error", err)
			case isStale && !last.isStale:
				a.Log.Warn("an exporter gives samples a time that is not the present, so their values are unknown: "+
					"if they are of the present, end its --scrape with ,ignore_stamps", "exporter", e.Address, "series", results[i].Stale)
			case err == nil && last.isDown:
				a.Log.Info("an exporter works again", "exporter", e.Address)
			}
			last.isDown, last.isStale = err != nil, isStale
		})
	}
	return func() []exporter.Result {
		group.Wait()
		cancel()
		if a.Adviser != nil {
			a.Adviser.Log(a.Log, time.Now(), a.Period.Std())
		}
		return results
	}
}

// judgeScrapes returns a scrape or nil for each target, given the exporters' results of time t.
func (a *Agent) judgeScrapes(tx *spool.Tx, results []exporter.Result, t int64) (scrapes []*scrape.Scrape) {
	for i, e := range a.Exporters {
		failed, err := e.Judge(tx, results[i], t)
		switch {
		case err != nil:
			a.Log.Warn("a scrape cannot say which collectors have failed, and will show as a gap", "exporter", e.Address, "error", err)
		case len(failed) > 0 && !slices.Equal(failed, a.troubles[i].failed):
			a.Log.Warn(health.Warning, "exporter", e.Address, "by", failed)
		}
		a.troubles[i].failed, scrapes = failed, append(scrapes, results[i].Scrapes...)
	}
	return scrapes
}

// scrapeTime returns that of a scrape which was due at time t, and began at another. Rates need the true one, but an even
// step costs less to store.
func (a *Agent) scrapeTime(t, began int64) int64 {
	period := int64(a.pace())
	if began-t <= period/100 || model.Floor(began, period) != model.Floor(t, period) {
		return t
	}
	return began
}
