package store

import (
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
)

// MemoBytes returns the size of the records that memos hold for the reader's pages.
func (r *Reader) MemoBytes() (bytes int) {
	pages := map[*keptDirectory]bool{}
	for _, p := range r.parts {
		for g := range p.directories {
			pages[&p.directories[g]] = true
		}
	}
	for i := range memos {
		c := &memos[i]
		c.mu.Lock()
		for _, key := range c.tracks.Keys() {
			if t, _ := c.tracks.Peek(key); pages[key.page] && t.memo != nil {
				bytes += t.memo.Size() - codec.NewMemo(key.Track).Size()
			}
		}
		c.mu.Unlock()
	}
	return bytes
}

// ShrinkCaches gives a test that is not parallel small caches, and a way to see what they hold.
func ShrinkCaches(t *testing.T, room int) (held func() (directoryBytes, memoBytes int)) {
	d, m := directories, memos
	t.Cleanup(func() { directories, memos = d, m })
	directories, memos = &directoryCache{room: room}, newMemoCaches(1, room)
	return func() (directoryBytes, memoBytes int) {
		for _, kept := range directories.kept {
			directoryBytes += len(*kept.Load())
		}
		for _, t := range memos[0].tracks.Values() {
			if t.memo != nil {
				memoBytes += t.memo.Size()
			}
		}
		return directoryBytes, memoBytes
	}
}
