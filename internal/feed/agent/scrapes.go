package agent

import (
	"context"
	"slices"
	"sync"
	"time"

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

// beginScrapes scrapes the exporters side by side. Its result waits for them, and returns a scrape or nil for each target.
func (a *Agent) beginScrapes(ctx context.Context) func() []*scrape.Scrape {
	if a.down == nil {
		a.down = make([]bool, len(a.Exporters))
	}
	running, cancel := context.WithTimeout(ctx, a.pace().Std()/2)
	scrapes := make([][]*scrape.Scrape, len(a.Exporters))
	var group sync.WaitGroup
	for i, e := range a.Exporters {
		group.Go(func() {
			var err error
			scrapes[i], err = e.Scrape(running)
			switch {
			case ctx.Err() != nil:
			case err != nil && !a.down[i]:
				a.Log.Warn("an exporter fails: its scrapes will show as a gap", "exporter", e.Address, "error", err)
			case err == nil && a.down[i]:
				a.Log.Info("an exporter works again", "exporter", e.Address)
			}
			a.down[i] = err != nil
		})
	}
	return func() []*scrape.Scrape {
		group.Wait()
		cancel()
		if a.Adviser != nil {
			a.Adviser.Log(a.Log, time.Now(), a.Period.Std())
		}
		return slices.Concat(scrapes...)
	}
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
