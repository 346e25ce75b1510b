package node

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/internal/replica"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
)

// sealAfter is for how long holes stay in memory: 90 whole days, and what a hold reaches into them from.
const sealAfter = 92 * model.Day

func (n *Node) storeOptions() store.Options {
	mayConvert := func(bytes int64) bool { return n.room.mayConvert(n.diskUse(), bytes) }
	o := store.Options{Format: n.format, Cohorts: n.cohorts, MayConvert: mayConvert, Horizons: n.horizons, Recalled: n.recalled}
	o.HasRoom = func(bytes int64) bool { return n.diskUse().spare() >= bytes }
	o.SealBefore = func() int64 { return n.keeper.Now().UnixMilli() - sealAfter }
	if n.cfg.SealAtOnce {
		o.SealBefore, o.VolumeDays = func() int64 { return model.MaxTime }, 1
	}
	return o
}

func (n *Node) format() int {
	if n.keeper.Current().Features < placement.ToldFeatures {
		return 2
	}
	return 3
}

// recalled is [store.Options.Recalled]. Only a wrong clock can have put a horizon in the future.
func (n *Node) recalled(horizon int64) int64 {
	if own := n.keeper.Current().Horizon; 0 < own && own < horizon && horizon > n.cfg.Now().UnixMilli() {
		return own
	}
	return horizon
}

// horizons is [store.Options.Horizons]. Deleting waits until the questions that were planned before have ended.
func (n *Node) horizons() (told, due store.Horizons) {
	current, settled := n.keeper.Current(), n.guard.settled.Load()
	told, due = store.Horizons{}, store.Horizons{}
	for name, horizon := range current.Horizons() {
		if metric, declared := current.MetricID(name); declared {
			told[metric], due[metric] = horizon, max(min(horizon, settled.RetentionOf(name).Horizon), 0)
		}
	}
	return told, due
}

func (n *Node) cohorts(ids []model.SourceID, dst []uint64) {
	catalog := n.keeper.Current()
	for i, id := range ids {
		if m := catalog.MachineByID(id.Machine()); m != nil {
			dst[i] = 1 + uint64(m.Slice)
		}
	}
}

// A node leaves its shards' questions to the others for at most standAside, and fills the file cache for at most readAheadFor.
const standAside, readAheadFor = 10 * time.Second, 5 * time.Minute

// readAhead runs at a start, and has the running totals loaded. Meanwhile the node votes and saves, but is asked only what no ready replica can answer.
func (n *Node) readAhead(r *replica.Set) {
	timer := time.AfterFunc(standAside, func() { n.hasReadAhead.Store(true) })
	var left atomic.Int32
	left.Store(2) // the files and the totals
	done := func() {
		if left.Add(-1) == 0 {
			timer.Stop()
			n.hasReadAhead.Store(true)
		}
	}
	ctx, cancel := context.WithTimeout(n.ctx, readAheadFor)
	defer cancel()
	n.cfg.collectStart()
	var byOrder [placement.Replicas][]*store.Shard
	for _, shard := range n.keeper.Current().Shards {
		holders := shard.Ordered()
		s, place := r.Store(shard.ID), slices.Index(holders[:], n.cfg.Name)
		if s != nil && place >= 0 {
			byOrder[place] = append(byOrder[place], s)
		}
	}
	stores := func(shard int) view.Shard {
		s := r.Store(shard)
		if s == nil {
			return nil
		}
		return s
	}
	began := time.Now()
	bytes := store.ReadAhead{
		Homes: byOrder[0], Others: slices.Concat(byOrder[1:]...), Now: n.keeper.Now().UnixMilli(), Most: n.cfg.Memory / 8 * 7,
		Totalled: func() { n.tasks.Go(func() { n.queries.KeepTotals(n.ctx, stores, done) }) },
		Ready:    done, Asked: n.queries.IsAsked,
	}.Run(ctx)
	if bytes > 0 {
		n.log.Info("read ahead", "bytes", bytes, "took", time.Since(began).Round(time.Millisecond))
	}
}

// spare returns what conversion may take, which may be negative. It leaves twice the room at which the disk is called
// nearly full, since readings come first.
func (u diskUse) spare() int64 { return u.free - 2*leastRoom(u.stored) }

// mayConvert wants room for a new file of twice the size, beside the old ones.
func (r *room) mayConvert(u diskUse, bytes int64) bool {
	r.lacked.Store(max(2*bytes-u.spare(), 0))
	return u.spare() >= 2*bytes
}

func (r *room) conversionTrouble(u diskUse) error {
	lacked := max(store.Growth(u.unconverted)-u.spare(), r.lacked.Load())
	if u.unconverted == 0 || lacked == 0 {
		return nil
	}
	// A figure that changed with each write would be logged again each time.
	unit := math.Pow(10, math.Floor(math.Log10(max(float64(lacked), 1e6))))
	return fmt.Errorf("converting the files of an earlier version needs about %.0f MB more room on the disk; "+
		"make room, add nodes, or shorten the retention", math.Ceil(float64(lacked)/unit)*unit/1e6)
}
