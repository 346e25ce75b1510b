package keeper

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

func (k *Keeper) registerMetrics() {
	gauge := func(name, help string, value func() int64) {
		promauto.With(k.cfg.Registerer).NewGaugeFunc(
			prometheus.GaugeOpts{Namespace: "lacuna", Subsystem: "inventory", Name: name, Help: help},
			func() float64 { return float64(value()) })
	}
	gauge("version", "The inventory version that this node holds.", func() int64 { return int64(k.Current().Version) })
	gauge("machines", "Declared machines, retired ones included.", func() int64 { return int64(k.Current().MachineCount()) })
	gauge("bytes", "Estimated size of the machines, which quotas limit.", func() int64 { return k.Current().Size() })
	gauge("unsaved_revisions", "Changes that this node has been unable to write to its disk.", func() int64 {
		return max(0, int64(k.Current().Revision-k.Durable()))
	})
	gauge("voters", "Members of the Raft group.", func() int64 { return int64(len(k.Current().Voters)) })
	gauge("leader", "1 on the node that leads the Raft group.", func() int64 {
		if k.leader.Load() == nil {
			return 0
		}
		return 1
	})
	gauge("clock_trouble", "1 while most clocks have jumped, or the horizon lies in the future.", func() int64 {
		if k.ClockTrouble() == nil {
			return 0
		}
		return 1
	})
	gauge("moves", "Shards whose replicas are moving.", func() int64 { return int64(k.Current().Moves()) })
}
