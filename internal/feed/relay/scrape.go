package relay

import (
	"context"

	"github.com/lacuna-archive/lacuna/internal/feed/agent"
	"github.com/lacuna-archive/lacuna/internal/feed/exporter"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
)

// keepScraping has an agent scrape an exporter on its machine's behalf, until ctx ends.
func (r *Relay) keepScraping(ctx context.Context, e *exporter.Exporter) {
	a := &agent.Agent{
		Machine: e.Machine, Period: r.Interval, Exporters: []*exporter.Exporter{e}, Host: agent.Linux{}, Spool: r.Spool, Log: r.Log,
		Relayed: func(source *spool.Source) {
			if m := r.labelsOf(e.Machine); len(m.given) == 0 && len(r.PassLabels) > 0 { // any that a sender shows are a change
				r.labels.Store(e.Machine, &machineLabels{passed: m.passed, given: timeline{{}}, newest: m.newest})
			}
			r.passLabels(e.Machine, source)
		},
	}
	a.Run(ctx)
}
