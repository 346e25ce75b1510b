package query

import (
	"context"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// A reading may take as long as its source's interval to arrive, but within these limits. Prometheus's
// remote write holds samples back for 5 s, and a relay waits for those that come out of order.
const leastDelivery, MostDelivery = int64(5 * wire.Second), int64(30 * wire.Second)

// Due returns the time before which all of a source's readings should have arrived by now. That depends on
// its declaration alone, so a dead machine does not hold the present back.
func Due(source *catalog.Source, now int64) int64 {
	return model.Floor(now-Lag(source), source.Period) + source.Period
}

// Lag returns the longest that an instant of a source takes to lie before [Due].
func Lag(source *catalog.Source) int64 {
	return source.Period + source.Reach() + min(max(source.Period, source.Hold, leastDelivery), MostDelivery)
}

// Settled returns the time before which all readings of some metrics and machines should have arrived by now.
func (e *Service) Settled(ctx context.Context, asker string, names, matchers catalog.Matchers, now int64) (int64, error) {
	snapshot := e.Inventory.Current().Counted()
	if err := awaitSlotToPlan(ctx, snapshot, matchers, 1); err != nil {
		return 0, err
	}
	narrowed, err := e.Narrow(ctx, asker, snapshot, matchers, nil)
	if err != nil {
		return 0, err
	}
	selection, err := e.Targets(ctx, asker, snapshot, names, matchers)
	for _, metric := range snapshot.StreamMetrics(names) {
		selection = append(selection, snapshot.Select(metric, narrowed)...)
	}
	settled := now
	for _, selected := range selection {
		for i := range selected.Sources {
			source := &selected.Sources[i]
			if due := max(Due(source, now), source.Start); due < source.End {
				settled = min(settled, due)
			}
		}
	}
	return settled, err
}
