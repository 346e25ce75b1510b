// Package cache is a node's one cache. It holds what can be made again from the stores, and keeps
// what is used most often, so that one long scan does not push out what small questions need.
package cache

import (
	"math"

	"github.com/maypok86/otter/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Kind tells the users of the cache apart.
type Kind uint8

// The kinds of entry.
const (
	// Totals is a day of a slice's level totals.
	Totals Kind = iota
	// Page is a page of a file, as far as it has been read.
	Page
	kinds
)

var kindNames = [kinds]string{"totals", "page"}

// Key names an entry. Each kind gives the numbers its own meaning.
type Key struct {
	Kind    Kind
	A, B, C uint64
}

// Entry is something cached. It is shared, and is put in again whenever it grows.
type Entry interface {
	// Bytes returns the memory that it holds.
	Bytes() int
}

// entryBytes is what the cache itself holds for each entry.
const entryBytes = 160

// Cache is safe for concurrent use.
type Cache struct {
	entries      *otter.Cache[Key, Entry]
	hits, misses [kinds]prometheus.Counter
}

// New returns a cache of so many bytes. The registerer may be nil.
func New(bytes int64, r prometheus.Registerer) *Cache {
	c := &Cache{entries: otter.Must(&otter.Options[Key, Entry]{
		MaximumWeight: uint64(max(bytes, 1)),
		Weigher:       func(_ Key, e Entry) uint32 { return uint32(min(entryBytes+int64(e.Bytes()), math.MaxUint32)) },
	})}
	metrics := promauto.With(r)
	lookups := metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "lacuna_cache_lookups_total", Help: "Look-ups in the node's cache, by the kind of entry and whether it was there.",
	}, []string{"kind", "result"})
	for kind, name := range kindNames {
		c.hits[kind], c.misses[kind] = lookups.WithLabelValues(name, "hit"), lookups.WithLabelValues(name, "miss")
	}
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "lacuna_cache_bytes", Help: "Memory that the node's cache holds."},
		func() float64 { return float64(c.Used()) })
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "lacuna_cache_limit_bytes", Help: "Memory that the node's cache may hold."},
		func() float64 { return float64(c.Size()) })
	return c
}

// Get returns an entry, or nil.
func (c *Cache) Get(key Key) Entry {
	e, found := c.entries.GetIfPresent(key)
	if found {
		c.hits[key.Kind].Inc()
	} else {
		c.misses[key.Kind].Inc()
	}
	return e
}

// Peek is Get for background work: it does not count as a use.
func (c *Cache) Peek(key Key) Entry {
	e, _ := c.entries.GetEntryQuietly(key)
	return e.Value
}

// Put adds or replaces an entry.
func (c *Cache) Put(key Key, e Entry) { c.entries.Set(key, e) }

// Drop removes an entry that nobody will ask for again.
func (c *Cache) Drop(key Key) { c.entries.Invalidate(key) }

// Size returns the bytes that the cache may hold.
func (c *Cache) Size() int64 { return int64(c.entries.GetMaximum()) }

// Resize sets the bytes that the cache may hold, and evicts what is beyond them.
func (c *Cache) Resize(bytes int64) { c.entries.SetMaximum(uint64(max(bytes, 1))) }

// Used returns the bytes that it holds.
func (c *Cache) Used() int64 { return int64(c.entries.WeightedSize()) }
