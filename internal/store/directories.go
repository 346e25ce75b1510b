package store

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
)

// directories serves every shard of the process. Its room takes 90 days of 100,000 sources.
var directories = &directoryCache{room: 256 << 20}

// directoryCache keeps the verified directories of pages that scans have opened. A question about
// whole days then reads no file, and any other only its tiles.
type directoryCache struct {
	mu   sync.Mutex
	room int
	kept []*keptDirectory
}

// keptDirectory is a page's place in the cache.
type keptDirectory = atomic.Pointer[[]byte]

// directoryOverhead is the memory that a kept directory takes besides its bytes.
const directoryOverhead = 48

// open makes page g of a part the scanned one.
func (r *Reader) open(p *part, g int) error {
	r.storage.part = p
	if directory := p.directories[g].Load(); directory != nil {
		return r.scanned.Reopen(&r.storage, p.pages[g], p.base(), *directory)
	}
	if err := r.scanned.Open(&r.storage, p.pages[g], p.base()); err != nil {
		return err
	}
	directories.keep(&p.directories[g], r.scanned.CopyDirectory())
	return nil
}

// keep makes room at random. Unlike dropping the oldest, that still helps a scan which is larger
// than the cache, and a hit needs no lock.
func (c *directoryCache) keep(place *keptDirectory, directory []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !place.CompareAndSwap(nil, &directory) {
		return
	}
	c.kept, c.room = append(c.kept, place), c.room-cap(directory)-directoryOverhead
	for c.room < 0 {
		i, last := rand.IntN(len(c.kept)), len(c.kept)-1
		c.room += cap(*c.kept[i].Swap(nil)) + directoryOverhead
		c.kept[i], c.kept[last], c.kept = c.kept[last], nil, c.kept[:last]
	}
}
