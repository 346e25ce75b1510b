// Package cache is a node's one cache. It holds what can be made again from the stores, and keeps
// what is used most often, so that one long scan does not push out what small questions need.
package cache

import (
	"math"
	"sync/atomic"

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

// Watcher is an entry that is also held elsewhere for as long as the cache has it.
type Watcher interface {
	// Evicted tells that the cache has let it go. It must not use the cache.
	Evicted()
}

func noteDeletion(e otter.DeletionEvent[Key, Entry]) {
	if w, watches := e.Value.(Watcher); watches && e.Cause != otter.CauseReplacement {
		w.Evicted()
	}
}

// entryBytes is what the cache itself holds for each entry.
const entryBytes = 160

// Cache is safe for concurrent use.
//
// Totals may take up to half of it, and pages have the rest. If they competed as equals, a scan of many pages
// would evict totals, and deriving those again reads several times their size in pages.
type Cache struct {
	entries      [kinds]*otter.Cache[Key, Entry]
	size         atomic.Int64
	hits, misses [kinds]prometheus.Counter
}

// New returns a cache of so many bytes. The registerer may be nil.
func New(bytes int64, r prometheus.Registerer) *Cache {
	c := new(Cache)
	for kind := range c.entries {
		c.entries[kind] = otter.Must(&otter.Options[Key, Entry]{
			MaximumWeight:    1,
			OnAtomicDeletion: noteDeletion,
			Weigher: func(_ Key, e Entry) uint32 {
				return uint32(min(entryBytes+int64(e.Bytes()), math.MaxUint32))
			},
		})
	}
	c.Resize(bytes)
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
	e, found := c.entries[key.Kind].GetIfPresent(key)
	if found {
		c.hits[key.Kind].Inc()
	} else {
		c.misses[key.Kind].Inc()
	}
	return e
}

// CountHits counts uses of entries that were not looked up.
func (c *Cache) CountHits(kind Kind, n int) { c.hits[kind].Add(float64(n)) }

// Peek is Get for background work: it does not count as a use.
func (c *Cache) Peek(key Key) Entry {
	e, _ := c.entries[key.Kind].GetEntryQuietly(key)
	return e.Value
}

// Put adds or replaces an entry.
func (c *Cache) Put(key Key, e Entry) {
	if c.entries[key.Kind].Set(key, e); key.Kind == Totals {
		c.fitPages()
	}
}

// Drop removes an entry that nobody will ask for again.
func (c *Cache) Drop(key Key) { c.entries[key.Kind].Invalidate(key) }

// DropIf is Drop for all the entries of a kind whose keys pass a test.
func (c *Cache) DropIf(kind Kind, unwanted func(Key) bool) {
	for key := range c.entries[kind].Keys() {
		if unwanted(key) {
			c.Drop(key)
		}
	}
}

// Size returns the bytes that the cache may hold.
func (c *Cache) Size() int64 { return c.size.Load() }

// Resize sets the bytes that the cache may hold, and evicts what is beyond them.
func (c *Cache) Resize(bytes int64) {
	c.size.Store(bytes)
	c.entries[Totals].SetMaximum(uint64(max(bytes/2, 1)))
	c.fitPages()
}

// fitPages gives the pages what the totals leave.
func (c *Cache) fitPages() {
	c.entries[Page].SetMaximum(uint64(max(c.Size()-c.used(Totals), c.Size()/2, 1)))
}

// Used returns the bytes that it holds.
func (c *Cache) Used() int64 { return c.used(Totals) + c.used(Page) }

func (c *Cache) used(kind Kind) int64 { return int64(c.entries[kind].WeightedSize()) }
