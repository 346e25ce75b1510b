package node

import (
	"cmp"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/model"
)

const (
	// maxOutliers bounds one report. The rest follow in later ones.
	maxOutliers = 50_000
	// settleAfter is the age from which a snapshot is taken to have reached all nodes and queries.
	settleAfter = time.Minute
)

// expiryGuard keeps expired readings on disk while only they show that a limit is false.
type expiryGuard struct {
	settled atomic.Pointer[inventory.Snapshot]
	// held is set if readings were kept since the last report of outliers.
	held atomic.Bool
}

func (n *Node) mayForget(id model.SourceID, least, greatest float64) store.Forgettable {
	switch {
	case least <= greatest && !n.guard.settled.Load().Covers(id, least, greatest):
		n.guard.held.Store(true)
		return store.ForgetNothing
	case n.keeper.Current().HasExpired(id.Machine()):
		return store.ForgetSource
	}
	return store.ForgetValues
}

// settle keeps the guard's snapshot behind the current one, and lets go of those before it.
func (n *Node) settle() error {
	after := cmp.Or(n.cfg.TidyEvery, settleAfter)
	for s := n.keeper.Current(); sleep.For(n.ctx, after) == nil; s = n.keeper.Current() {
		n.guard.settled.Store(s)
		n.keeper.ForgetBefore(s.Revision)
	}
	return nil
}

// outliers is keeper.Config.Outliers.
func (n *Node) outliers(s *inventory.Snapshot, all bool) (found []catalog.Extremes) {
	r, slices := n.replica.Load(), s.Slices()
	if r == nil || len(slices) == 0 {
		return nil
	}
	all = n.guard.held.Swap(false) || all
	var ids []model.SourceID
	var streams []*catalog.Stream
	first := rand.IntN(len(slices)) // so that full reports pass no slice over for ever
	for i := 0; i < len(slices) && len(found) < maxOutliers; i++ {
		slice := slices[(first+i)%len(slices)]
		shard := r.Store(slice.Shard)
		if shard == nil {
			continue
		}
		ids, streams = ids[:0], streams[:0]
		for _, m := range slice.Machines {
			for j := range m.Streams {
				if stream := &m.Streams[j]; !math.IsInf(stream.Min, 0) || !math.IsInf(stream.Max, 0) {
					ids, streams = append(ids, model.NewSourceID(stream.Metric, m.ID)), append(streams, stream)
				}
			}
		}
		shard.Extremes(ids, func(j int, least, greatest float64) {
			if streams[j].NewlyBrokenBy(least, greatest) || all && !streams[j].Covers(least, greatest) {
				found = append(found, catalog.Extremes{Source: ids[j], Least: least, Greatest: greatest})
			}
		})
	}
	return found[:min(len(found), maxOutliers)]
}
