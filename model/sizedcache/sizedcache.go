// Package sizedcache keeps the values that were last used, up to some bytes.
package sizedcache

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// Cache is safe for concurrent use.
type Cache[K comparable, V any] struct {
	mu     sync.Mutex
	free   int64
	values *simplelru.LRU[K, sized[V]]
}

type sized[V any] struct {
	value V
	bytes int64
}

// New returns one of so many bytes. It keeps the latest value even if that is larger.
func New[K comparable, V any](bytes int64) *Cache[K, V] {
	values, _ := simplelru.NewLRU[K, sized[V]](math.MaxInt, nil) // it fails only for a size below one
	return &Cache[K, V]{free: bytes, values: values}
}

// Get returns the value of a key, if it is kept.
func (c *Cache[K, V]) Get(key K) (V, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	kept, found := c.values.Get(key)
	return kept.value, found
}

// Add keeps a value unless the key has one already, and returns the one that it has.
func (c *Cache[K, V]) Add(key K, value V, bytes int64) V {
	c.mu.Lock()
	defer c.mu.Unlock()
	if kept, found := c.values.Get(key); found {
		return kept.value
	}
	c.add(key, value, bytes)
	return value
}

// Replace keeps a value in place of any that the key has.
func (c *Cache[K, V]) Replace(key K, value V, bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	old, _ := c.values.Peek(key)
	c.values.Remove(key)
	c.free += old.bytes
	c.add(key, value, bytes)
}

func (c *Cache[K, V]) add(key K, value V, bytes int64) {
	for c.free -= bytes; c.free < 0 && c.values.Len() > 0; {
		_, oldest, _ := c.values.RemoveOldest()
		c.free += oldest.bytes
	}
	c.values.Add(key, sized[V]{value, bytes})
}
