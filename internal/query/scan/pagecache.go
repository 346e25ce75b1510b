package scan

import (
	"math"
	"sync"
	"unsafe"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/lacuna-archive/lacuna/model"
)

// entryBytes is the memory of a page apart from its tallies, with its place in the cache.
const entryBytes = int64(unsafe.Sizeof(page{})) + 200

// pageCache keeps the most recently used pages, up to so many bytes. It is safe for concurrent use.
type pageCache struct {
	room int64

	mu    sync.Mutex
	pages *simplelru.LRU[pageKey, *page]
	bytes int64
}

func (p *page) bytes() int64 { return entryBytes + int64(p.cells.Size()) }

func newPageCache(room int64) *pageCache {
	pages, err := simplelru.NewLRU[pageKey, *page](math.MaxInt, nil)
	if err != nil {
		panic(err) // the size is positive
	}
	return &pageCache{room: room, pages: pages}
}

func (c *pageCache) get(key pageKey) *page {
	c.mu.Lock()
	defer c.mu.Unlock()
	p, _ := c.pages.Get(key)
	return p
}

func (c *pageCache) put(key pageKey, p *page) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if old, ok := c.pages.Peek(key); ok {
		c.bytes -= old.bytes()
	}
	c.pages.Add(key, p)
	for c.bytes += p.bytes(); c.bytes > c.room; {
		_, oldest, _ := c.pages.RemoveOldest()
		c.bytes -= oldest.bytes()
	}
}

// dropBefore removes the pages whose last cell begins before a time.
func (c *pageCache) dropBefore(t int64) {
	c.mu.Lock()
	keys := c.pages.Keys()
	c.mu.Unlock()
	for _, key := range keys {
		if key.from+(pageSize-1)*model.Hour >= t {
			continue
		}
		c.mu.Lock()
		if p, ok := c.pages.Peek(key); ok {
			c.bytes -= p.bytes()
			c.pages.Remove(key)
		}
		c.mu.Unlock()
	}
}

// capacity estimates how many pages fit, by those that are there. Without many, it expects large ones.
func (c *pageCache) capacity() int {
	const few, large = 256, 4 << 10
	c.mu.Lock()
	defer c.mu.Unlock()
	return int(c.room / ((c.bytes + few*large) / int64(c.pages.Len()+few)))
}
