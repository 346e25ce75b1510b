package keeper

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/peer"
)

// The leader asks for outliers after a rest in proportion to the time that the nodes took.
const (
	outliersRestFactor = 200
	outliersLeastRest  = 2 * time.Second
	outliersMostRest   = time.Minute
	outliersTimeout    = 3 * time.Second
)

func (k *Keeper) tellOutliers(_ context.Context, all bool) ([]inventory.Extremes, error) {
	if k.cfg.Outliers == nil {
		return nil, nil
	}
	return k.cfg.Outliers(k.Current(), all), nil
}

// rememberAndExpire has the inventory remember broken limits, and advances the horizon when the
// supervisor says so. Values that only go further past a limit are collected just before that.
func (l *leader) rememberAndExpire() {
	for rest := outliersLeastRest; ; {
		horizon := int64(inventory.NoHorizon)
		select {
		case <-l.lasting.Done():
			return
		case horizon = <-l.horizons:
		case <-time.After(rest):
		}
		expiring, began := horizon > l.Current().Horizon, time.Now()
		seen := l.gatherOutliers(expiring)
		rest = min(outliersLeastRest+outliersRestFactor*time.Since(began), outliersMostRest)
		var err error
		if len(seen) > 0 {
			_, err = l.edit(func(s *inventory.Snapshot) (*inventory.Change, error) { return s.Remember(seen), nil })
		}
		if err == nil && expiring {
			l.log.Info("advancing the retention horizon", "oldest_day", time.UnixMilli(horizon).UTC().Format(time.DateOnly))
			_, err = l.edit(func(s *inventory.Snapshot) (*inventory.Change, error) { return s.Expire(horizon), nil })
		}
		l.warnOfDelay(err)
	}
}

// gatherOutliers may miss some. A replica keeps those, expired or not, until a later round has them.
func (l *leader) gatherOutliers(all bool) []inventory.Extremes {
	ctx, cancel := context.WithTimeout(l.lasting, outliersTimeout)
	defer cancel()
	replies := callAll[[]inventory.Extremes](ctx, l.Keeper, l.healthy(l.Current().Cluster), peer.Query, methodOutliers, all)
	return slices.Concat(slices.Collect(maps.Values(replies))...)
}
