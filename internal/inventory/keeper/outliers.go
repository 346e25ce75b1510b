package keeper

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/catalog"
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

func (k *Keeper) tellOutliers(_ context.Context, all bool) ([]catalog.Extremes, error) {
	if k.cfg.Outliers == nil {
		return nil, nil
	}
	return k.cfg.Outliers(k.Current(), all), nil
}

// watchLimitsAndHorizon calls rememberAndExpire now and then, and when the supervisor says so.
func (l *leader) watchLimitsAndHorizon() {
	for rest := outliersLeastRest; ; {
		var clocks []int64
		select {
		case <-l.lasting.Done():
			return
		case clocks = <-l.expiries:
		case <-time.After(rest):
		}
		took, err := l.rememberAndExpire(clocks)
		rest = min(outliersLeastRest+outliersRestFactor*took, outliersMostRest)
		l.warnOfDelay(err)
	}
}

// rememberAndExpire has the inventory remember broken limits, and advances the horizon as far as the
// members' times allow. Values that only go further past a limit are collected just before that. It
// returns how long the nodes took to report.
func (l *leader) rememberAndExpire(clocks []int64) (took time.Duration, err error) {
	before, began := l.Current(), time.Now()
	expiring := before.ExpireAt(clocks) != nil
	seen := l.gatherOutliers(expiring)
	took = time.Since(began)
	if len(seen) > 0 {
		_, err = l.edit(func(s *inventory.Snapshot) (*inventory.Change, error) { return s.With(s.Remember(seen)), nil })
	}
	if err != nil || !expiring {
		return took, err
	}
	// The retention may have been lengthened meanwhile, so the horizon is worked out again.
	s, err := l.edit(func(s *inventory.Snapshot) (*inventory.Change, error) {
		return s.With(s.ExpireAt(clocks)), nil
	})
	if err == nil && s.Horizon > before.Horizon {
		l.log.Info("advanced the retention horizon", "oldest_day", time.UnixMilli(s.Horizon).UTC().Format(time.DateOnly))
	}
	return took, err
}

// gatherOutliers may miss some. A replica keeps those, expired or not, until a later round has them.
func (l *leader) gatherOutliers(all bool) []catalog.Extremes {
	ctx, cancel := context.WithTimeout(l.lasting, outliersTimeout)
	defer cancel()
	replies := callAll[[]catalog.Extremes](ctx, l.Keeper, l.healthy(l.Current().Cluster), peer.Query, methodOutliers, all)
	return slices.Concat(slices.Collect(maps.Values(replies))...)
}
