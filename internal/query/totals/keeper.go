// Package totals keeps running totals of the levels of slices, so that a question about a sum visits none of their sources.
//
// A record (record.go) has one day of some sources of a slice, which it calls lanes: their summed level in each slot, the
// pieces of time in which any lacks a reading or a sure level, the totals of all that up to each hour, and each lane's
// counts for the day. A question needs a look at one hour for each edge of a bucket (cells.go), and gets its reports from
// the counts (reports.go). Peaks read the slots (curve.go).
//
// Records are only in memory. One is derived when a question first needs it, mostly from the totals and chains of the
// day's files (derive.go). A slice's book (book.go) follows the store, so a write costs only a note. After its barrier, a
// question patches the book's records with what has been noted (patch.go), and drops those that a new declaration makes
// untrue (adopt.go). So a record never gives an answer that the readings would not.
//
// Package level answers for all that records do not serve, with the same bits. See journal/running-totals.md.
package totals

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/model"
)

// Config says how a node keeps running totals.
type Config struct {
	// Memory is about the most that they may take. With 0 there are none.
	Memory int64
	// Audit has totals serve wherever they can, however little that gains, and has each use compared with the readings. It makes
	// questions slower than they are without totals, so it is only for tests. See journal/running-totals.md.
	Audit bool
}

// Keeper has the running totals of a node. It is safe for concurrent use.
type Keeper struct {
	Config
	began time.Time
	books sync.Map // of *book, by bookKey

	bytes, derived, patched atomic.Int64
	// swept is when idle records were last looked for.
	swept atomic.Int64
}

// bookKey names a slice and metric. The slices that voids make have no lasting ids, so they go by their first source.
type bookKey struct {
	slice, metric uint32
	first         model.SourceID
	start         int64
}

// New returns a keeper that has no totals yet.
func New(cfg Config) *Keeper { return &Keeper{Config: cfg, began: time.Now()} }

// now returns the keeper's clock, which counts seconds.
func (k *Keeper) now() int64 { return int64(time.Since(k.began) / time.Second) }

// fewestLanes is the smallest number of sources that are quicker read from totals.
const fewestLanes = 4

// Roster returns that of the slice of which some sources are selected, or nil if totals do not serve them.
func (k *Keeper) Roster(selected *catalog.Selected, declared *inventory.Snapshot) *Roster {
	if k.Memory == 0 || len(selected.Sources) < fewestLanes && !k.Audit {
		return nil
	}
	metric := selected.Sources[0].ID.Metric()
	sources, key := selected.Slice.Sources(metric), bookKey{slice: selected.Slice.ID, metric: metric}
	if declared.IsCounted() && sources[0].StoredAs() != sources[0].ID {
		key = bookKey{metric: metric, first: sources[0].StoredAs(), start: sources[0].Start}
	}
	found, ok := k.books.Load(key)
	if !ok {
		if !k.hasRoom(0) {
			return nil
		}
		found, _ = k.books.LoadOrStore(key, &book{keeper: k})
	}
	b, horizon := found.(*book), declared.HorizonOf(metric)
	for {
		planned := b.planned.Load()
		var unfit Lanes
		if planned != nil && planned.describes(sources, horizon) {
			return planned
		} else if planned != nil && planned.revision > declared.Revision {
			return nil
		} else if planned != nil {
			unfit = planned.unfit
		}
		next := newRoster(b, sources, declared.Revision, horizon, unfit)
		if b.planned.CompareAndSwap(planned, next) {
			k.bytes.Add(next.bytes() - planned.bytes())
			return next
		}
	}
}

// bytes returns about the memory that a book needs for a roster, which may be nil, and to follow its sources.
func (r *Roster) bytes() int64 {
	const bookBytes, laneBytes = 4096, 160
	if r == nil {
		return 0
	}
	return bookBytes + laneBytes*int64(len(r.sources))
}

// Sheaf is some lanes of a roster that a question adds up.
type Sheaf struct {
	Roster *Roster
	Lanes  Lanes
}

// Size returns the number of lanes.
func (s *Sheaf) Size() int { return count(s.Lanes) }

// A record of a part of a slice must be derived from its readings, so it is made only once it has been asked for so often.
// Longer ranges would take much memory, and are seldom asked again.
const askedForParts, longestForParts = 3, 2 * model.Day

// Admit notes that a question wants a sheaf in a span, and tells whether totals should serve it. It returns how many
// records must be derived first.
func (k *Keeper) Admit(s Sheaf, span model.Span) (lacking int, ok bool) {
	b, now := s.Roster.book, k.now()
	if b.used.Load() != now {
		b.used.Store(now)
	}
	whole := k.Audit || isEmpty(without(both(s.Roster.fit, s.Roster.aliveIn(span)), s.Lanes))
	if count(s.Lanes) < fewestLanes && !k.Audit || isEmpty(s.Lanes) || !whole && span.Length() > longestForParts {
		return 0, false
	}
	k.sweepAfter(sweepEvery, 0)
	span, filled := s.Roster.reached(span), b.filled.Load()
	if s.Lanes == s.Roster.fit && filled != nil && filled.Intersect(span) == span {
		return 0, true
	}
	if !b.mu.TryLock() { // another question is deriving or patching
		return 0, whole
	}
	ok, room := !b.closed, k.bytes.Load() < k.Memory
	for midnight := model.Floor(span.From, model.Day); midnight < span.To && !b.closed; midnight += model.Day {
		alive := both(s.Lanes, s.Roster.aliveIn(model.Span{From: midnight, To: midnight + model.Day}))
		if isEmpty(alive) {
			continue
		}
		e := b.lookUp(midnight, alive, now)
		if e == nil && !whole && room {
			e = b.find(midnight, alive, now)
		}
		if e == nil || e.record == nil {
			lacking++
			ok = (whole || e != nil && e.ask() >= askedForParts) && ok
		}
	}
	b.mu.Unlock()
	return lacking, ok && (lacking == 0 || k.hasRoom(int64(lacking)*s.Roster.recordBytes()))
}

func (e *entry) ask() int {
	e.asked++
	return e.asked
}

// recordBytes guesses the memory of a record.
func (r *Roster) recordBytes() int64 { return 4096 + 2*model.Day/r.period }

// All in seconds. A record that has not been used for idleAfter goes. While memory is short, so do those that have not been
// used for displacedAfter. Younger ones stay, so that questions which need more than fits do not displace each other's.
const sweepEvery, idleAfter, displacedAfter = 60, 6 * 3600, 120

// hasRoom tells whether so many more bytes fit, if need be after the records that were used longest ago have gone.
func (k *Keeper) hasRoom(bytes int64) bool {
	if k.bytes.Load()+bytes > k.Memory {
		k.sweepAfter(2, bytes+k.Memory/16)
	}
	return k.bytes.Load()+bytes <= k.Memory
}

// sweepAfter sweeps, unless the last sweep was less than some seconds ago.
func (k *Keeper) sweepAfter(pause, room int64) {
	now, last := k.now(), k.swept.Load()
	if now-last < pause || !k.swept.CompareAndSwap(last, now) {
		return
	}
	k.sweep(now - idleAfter)
	if k.bytes.Load()+room <= k.Memory || room == 0 {
		return
	}
	// The bytes by the second of their last use.
	used := map[int64]int64{}
	k.eachBook(func(_ any, b *book) {
		for e := range b.each(model.Always) {
			used[e.used] += e.bytes()
		}
	})
	before, excess := int64(-1), k.bytes.Load()+room-k.Memory
	for _, second := range slices.Sorted(maps.Keys(used)) {
		if excess > 0 && second < now-displacedAfter {
			before, excess = second+1, excess-used[second]
		}
	}
	k.sweep(before)
}

// sweep drops the records that were last used before some time, and the books that have lost track or are idle.
func (k *Keeper) sweep(before int64) {
	k.eachBook(func(key any, b *book) {
		if b.follower != nil && b.follower.Lost() {
			b.reset()
		}
		b.remove(func(e *entry) bool { return e.used < before })
		if b.entries == 0 && b.used.Load() < before {
			b.reset()
			b.closed = true
			k.bytes.Add(-b.planned.Load().bytes())
			k.books.Delete(key)
		}
	})
}

// eachBook visits, with their locks, the books that are not in use.
func (k *Keeper) eachBook(visit func(key any, b *book)) {
	k.books.Range(func(key, found any) bool {
		b := found.(*book)
		if b.mu.TryLock() {
			visit(key, b)
			b.mu.Unlock()
		}
		return true
	})
}

var (
	bytesDesc   = prometheus.NewDesc("lacuna_totals_bytes", "Memory of the running totals that level questions have had derived.", nil, nil)
	derivedDesc = prometheus.NewDesc("lacuna_totals_derived_total", "Days of running totals that were derived from stored facts.", nil, nil)
	patchedDesc = prometheus.NewDesc("lacuna_totals_patched_total", "Days of running totals that were patched after writes.", nil, nil)
)

// Collect reports the keeper's metrics.
func (k *Keeper) Collect(out chan<- prometheus.Metric) {
	out <- prometheus.MustNewConstMetric(bytesDesc, prometheus.GaugeValue, float64(k.bytes.Load()))
	out <- prometheus.MustNewConstMetric(derivedDesc, prometheus.CounterValue, float64(k.derived.Load()))
	out <- prometheus.MustNewConstMetric(patchedDesc, prometheus.CounterValue, float64(k.patched.Load()))
}

// Stats returns the memory of the totals, and how many records have been derived and patched.
func (k *Keeper) Stats() (bytes, derived, patched int64) {
	return k.bytes.Load(), k.derived.Load(), k.patched.Load()
}
