package replica

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
)

func (set *Set) metrics() []prometheus.Collector {
	counter := func(name, help string, value *atomic.Int64) prometheus.Collector {
		return prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "lacuna_replica_" + name, Help: help},
			func() float64 { return float64(value.Load()) })
	}
	gauge := func(name, help string, value func() float64) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "lacuna_replica_" + name, Help: help}, value)
	}
	sum := func(of func(ShardStatus) int64) func() float64 {
		return func() (total float64) {
			for _, s := range set.Status() {
				total += float64(of(s))
			}
			return total
		}
	}
	count := func(is func(ShardStatus) bool) func() float64 {
		return sum(func(s ShardStatus) int64 {
			if is(s) {
				return 1
			}
			return 0
		})
	}
	c := &set.engine.Counters
	return []prometheus.Collector{
		counter(
			"dropped_facts_total",
			"Unconfirmed facts that this node withdrew or discarded; any that was saved is on its peers. Each is logged.",
			&c.Dropped,
		),
		counter("salvages_total", "Times that a shard's damaged files were set aside.", &c.Salvages),
		counter("log_syncs_total", "Groups of records made durable.", &c.Syncs),
		counter("log_sync_failures_total", "Failed attempts to write or sync the log.", &c.SyncFailures),
		counter("checkpoints_total", "Times that the stores were flushed and the log trimmed.", &c.Checkpoints),
		counter("pulled_bytes_total", "Bytes fetched from peers' stores, for repairs and moves.", &c.PulledBytes),
		gauge("shards", "Shards in which this node has a seat.", count(func(s ShardStatus) bool { return s.Seated })),
		gauge(
			"shards_waiting",
			"Seats that are not serving.",
			count(func(s ShardStatus) bool { return s.Seated && !s.Serving }),
		),
		gauge(
			"shards_short",
			"Seats whose shard has a replica that is absent or behind.",
			count(func(s ShardStatus) bool { return len(s.Short) > 0 }),
		),
		gauge(
			"open_facts",
			"Facts that are not yet confirmed or refused.",
			sum(func(s ShardStatus) int64 { return int64(s.Open) }),
		),
		gauge("stored_bytes", "Size of the shards' files.", sum(func(s ShardStatus) int64 { return s.Bytes })),
		gauge(
			"unconverted_bytes",
			"Size of the files that are yet to be converted to the present format.",
			sum(func(s ShardStatus) int64 { return s.OldBytes }),
		),
		gauge(
			"lag_seconds",
			"Age of the oldest batch that a present peer lacks.",
			func() float64 { _, slower := set.Lags(); return slower.Seconds() },
		),
	}
}
