package store

import (
	"hash/maphash"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/lacuna-archive/lacuna/internal/codec"
	"github.com/lacuna-archive/lacuna/model"
)

const (
	// Filling a memo costs about two scans, so a track gets one only when it is asked for this often
	// within one slot, or was in the slot before.
	worthMemo = 4
	memoRoom  = 256 << 20
	// trackOverhead is the memory for counting the uses of a track.
	trackOverhead = 256
)

// memos serve every shard of the process. Pages are dealt out among them, so that scans seldom wait for a lock.
var memos = newMemoCaches(64, memoRoom)

// memoCache keeps memos for dashboards that end now, and so slide through the same pages again and
// again. Parts never change, so a memo is never out of date.
type memoCache struct {
	mu     sync.Mutex
	room   int
	tracks *simplelru.LRU[trackKey, *track]
}

type trackKey struct {
	page *keptDirectory // names a page without holding on to its part
	codec.Track
}

type track struct {
	uses int
	memo *codec.Memo
	size int
}

func newMemoCaches(n, room int) []memoCache {
	caches := make([]memoCache, n)
	for i := range caches {
		c := &caches[i]
		c.room = room / n
		var err error
		if c.tracks, err = simplelru.NewLRU(c.room/trackOverhead, func(_ trackKey, t *track) { c.room += t.size }); err != nil {
			panic(err) // the size is positive
		}
	}
	return caches
}

var pageSeed = maphash.MakeSeed()

// addPage is t.AddPage for page g of a part, which is open, with its memo if it has earned one.
func addPage(t *codec.Table, page *codec.Page, p *part, g int, ids []model.SourceID, first int) error {
	on, ok := t.Track(page)
	if !ok {
		return t.AddPage(page, ids, first, nil)
	}
	key := trackKey{&p.directories[g], on}
	c := &memos[maphash.Comparable(pageSeed, key.page)%uint64(len(memos))]
	memo := c.use(key)
	defer c.account(key)
	return t.AddPage(page, ids, first, memo)
}

// use counts a use of a track, and returns its memo or nil.
func (c *memoCache) use(key trackKey) *codec.Memo {
	c.mu.Lock()
	defer c.mu.Unlock()
	t, ok := c.tracks.Get(key)
	if !ok {
		t = new(track)
		earlier := trackKey{key.page, key.Previous()}
		if before, ok := c.tracks.Peek(earlier); ok {
			if c.tracks.Remove(earlier); before.uses >= worthMemo {
				t.memo = codec.NewMemo(key.Track)
			}
		}
		c.tracks.Add(key, t)
	}
	if t.uses++; t.uses == worthMemo && t.memo == nil {
		t.memo = codec.NewMemo(key.Track)
	}
	return t.memo
}

// account takes note of a track's size, and makes room for it.
func (c *memoCache) account(key trackKey) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if t, ok := c.tracks.Peek(key); ok {
		size := trackOverhead
		if t.memo != nil {
			size += t.memo.Size()
		}
		c.room, t.size = c.room-(size-t.size), size
	}
	for c.room < 0 {
		c.tracks.RemoveOldest()
	}
}
