package query

import (
	"context"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/wire"
)

// groupingBy tells the plans of a context which labels their question groups by.
func groupingBy(ctx context.Context, labels []string) context.Context {
	return withOptions(ctx, func(o *options) { o.grouping = labels })
}

// checkSummed refuses a question that selects or groups by a label which a sum among its sources has lost.
func (e *Service) checkSummed(ctx context.Context, asker string, s wire.Selection, matchers catalog.Matchers, snapshot *inventory.Snapshot) error {
	by := optionsOf(ctx).grouping
	if optionsOf(ctx).perMachine {
		by = nil
	}
	narrow := func(m catalog.Matchers) (catalog.Matchers, error) { return e.Narrow(ctx, asker, snapshot, m, nil) }
	if optionsOf(ctx).tolerance == listDoubt {
		return nil
	}
	for _, metric := range metricsOf(ctx, s, snapshot) {
		if err := snapshot.CheckSummed(metric, matchers, catalog.Use{Labels: by, From: s.From}, narrow); err != nil {
			return err
		}
	}
	return nil
}
