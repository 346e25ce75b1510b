package store

import (
	"hash/maphash"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
)

const (
	// Filling a memo costs about two scans, so a track gets one only once it has been asked for this
	// often. The number differs by page, which spreads the work over several questions.
	fewestUses, mostUses = 4, 10

	memoRoom = 256 << 20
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
	uses     int
	prepared bool // the next track has been
	memo     *codec.Memo
	size     int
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
	hash := maphash.Comparable(pageSeed, key.page)
	c := &memos[hash%uint64(len(memos))]
	memo, next := c.use(key, float64(hash>>32)/(1<<32), t.Progress(on))
	err := t.AddPage(page, ids, first, memo)
	if c.account(key); next != nil && err == nil {
		err = t.Prepare(page, memo, next)
		c.account(key.moved(1))
	}
	return err
}

func (k trackKey) moved(slots int64) trackKey { return trackKey{k.page, k.Moved(slots)} }

// use counts a use of a track, and returns its memo or nil. Every grid that ends now enters its next
// slots at the same moment, so the pages take turns, from 0 to 1, to prepare for them. The user
// whose progress has reached a page's turn is given the next memo to fill.
func (c *memoCache) use(key trackKey, turn, progress float64) (memo, next *codec.Memo) {
	c.mu.Lock()
	defer c.mu.Unlock()
	t, enough := c.track(key), fewestUses+int(turn*(mostUses-fewestUses+1))
	if t.uses++; t.uses == 1 && t.memo == nil {
		if before, ok := c.tracks.Peek(key.moved(-1)); ok && before.uses >= enough {
			t.remember(key.Track)
		}
	}
	if t.uses < enough {
		return t.memo, nil
	}
	if t.uses == enough {
		c.tracks.Remove(key.moved(-1))
	}
	if !t.prepared && progress >= turn {
		t.prepared, next = true, c.track(key.moved(1)).remember(key.Moved(1))
	}
	return t.remember(key.Track), next
}

func (c *memoCache) track(key trackKey) *track {
	t, ok := c.tracks.Get(key)
	if !ok {
		t = new(track)
		c.tracks.Add(key, t)
	}
	return t
}

func (t *track) remember(on codec.Track) *codec.Memo {
	if t.memo == nil {
		t.memo = codec.NewMemo(on)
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
