package totals

import (
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
)

// All in seconds. A record that has not been used for idleAfter goes. While memory is short, so do those that have not been
// used for displacedAfter. Younger ones stay, so that questions which need more than fits do not displace each other's.
const sweepEvery, sweepWhileFull, idleAfter, displacedAfter = 60, 2, 6 * 3600, 120

// fits tells whether there is memory for so many more bytes.
func (k *Keeper) fits(bytes int64) bool { return k.bytes.Load()+bytes <= k.Memory }

// hasRoom is fits, and otherwise has room made for the next question.
func (k *Keeper) hasRoom(bytes int64) bool {
	fits := k.fits(bytes)
	if !fits {
		k.sweepAfter(sweepWhileFull, bytes+k.Memory/32)
	}
	return fits
}

// Tidy drops idle records now and then, and those of deleted files, whose room the disk gets back only then.
func (k *Keeper) Tidy() { k.sweepAfter(sweepEvery, 0) }

// sweepAfter begins to make some room, unless the last sweep was less than some seconds ago.
func (k *Keeper) sweepAfter(pause, room int64) {
	now, last := k.now(), k.swept.Load()
	if now-last >= pause && k.swept.CompareAndSwap(last, now) {
		go k.makeRoom(now, room)
	}
}

// makeRoom drops the idle records. If it must, it then drops the records that were used longest ago.
func (k *Keeper) makeRoom(now, room int64) {
	k.sweep(now - idleAfter)
	excess := k.bytes.Load() + room - k.Memory
	if excess <= 0 || room == 0 {
		return
	}
	bytes := map[int64]int64{} // by the second of their last use
	k.eachBook(func(_ any, b *book) {
		for e := range b.each(model.Always) {
			bytes[e.used] += e.bytes()
		}
	})
	before := now - idleAfter
	for _, second := range slices.Sorted(maps.Keys(bytes)) {
		if excess > 0 && second < now-displacedAfter {
			before, excess = second+1, excess-bytes[second]
		}
	}
	k.sweep(before)
}

// sweep drops the records whose last use was before some time, and those of the books that have lost track. It closes idle books.
func (k *Keeper) sweep(before int64) {
	tick := ticks.Add(1)
	k.eachBook(func(key any, b *book) {
		if b.follower != nil && b.follower.Lost() {
			b.reset()
		}
		b.remove(func(e *entry) bool { return e.used < before || e.place != nil && !e.place.shelf.unchangedSince(tick) })
		if b.recorded.Empty() && b.used.Load() < k.now()-displacedAfter && !b.closed {
			k.close(key, b)
		}
	})
}

// eachBook visits, with their latches, the books that are not in use.
func (k *Keeper) eachBook(visit func(key any, b *book)) {
	k.books.Range(func(key, found any) bool {
		b := found.(*book)
		if b.latch.try() {
			visit(key, b)
			b.latch.release()
		}
		return true
	})
}

// Forget drops all that the keeper knows, as a restart would. It is for tests.
func (k *Keeper) Forget() {
	for key, found := range k.books.Range {
		b := found.(*book)
		b.latch <- struct{}{}
		k.close(key, b)
		b.latch.release()
	}
}

// close takes a book away. The caller has its latch.
func (k *Keeper) close(key any, b *book) {
	b.reset()
	b.closed = true
	k.bytes.Add(-b.planned.Load().bytes())
	k.books.Delete(key)
}
