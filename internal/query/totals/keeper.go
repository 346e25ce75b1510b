// Package totals keeps running totals of the levels of slices, so that a question about a sum visits none of their sources.
//
// A record (record.go) has one day of some sources of a slice, which it calls lanes: their summed level in each slot, the
// pieces of time in which any lacks a reading or a sure level, the totals of all that up to each hour, and each lane's
// counts for the day. A question needs a look at one hour for each edge of a bucket (cells.go), and gets its reports from
// the counts (reports.go). Peaks read the slots (curve.go).
//
// Records are derived mostly from the totals and chains of the day's files (derive.go). Those of finished days are stored
// (settle.go), and used where they lie in a mapped file (stored.go, shelf.go) once their proof holds (proof.go). A slice's book
// (book.go) follows the store from then on, so a write costs only a note. After its barrier, a question patches the book's
// records with what has been noted (patch.go), and drops those that a new declaration makes untrue (adopt.go). So a record
// never gives an answer that the readings would not.
//
// Package level answers for all that records do not serve, with the same bits. See journal/running-totals.md.
package totals

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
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
	// Elapsed is the time since the keeper began. A test may replace it before the first question.
	Elapsed func() time.Duration
	books   sync.Map // of *book, by bookKey

	bytes, derived, patched, loaded, parts atomic.Int64
	wishes                                 chan Wish
	// unsettled is how many shards have stored records that may be behind, or -1 before the first look.
	unsettled atomic.Int64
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
func New(cfg Config) *Keeper {
	began := time.Now()
	k := &Keeper{Config: cfg, wishes: make(chan Wish, mostWishes), Elapsed: func() time.Duration { return time.Since(began) }}
	k.unsettled.Store(-1)
	return k
}

// now returns the keeper's clock, which counts seconds.
func (k *Keeper) now() int64 { return int64(k.Elapsed() / time.Second) }

// fewestLanes is the smallest number of sources that are quicker read from totals.
const fewestLanes = 4

// Rosters returns the roster of each slice of which some sources are selected, or nil if totals do not serve them. Each step
// is taken for all slices before the next, so that the waits for memory overlap.
func (k *Keeper) Rosters(selected []catalog.Selected, declared *inventory.Snapshot) []*Roster {
	rosters := make([]*Roster, len(selected))
	for i := range selected {
		if len(selected[i].Sources) > 0 {
			rosters[i] = k.roster(&selected[i], declared, func() bool { return k.hasRoom(0) })
			vector.PrefetchAt(rosters[i])
		}
	}
	for i, r := range rosters {
		if r == nil {
			continue
		}
		vector.Prefetch(r.lives[:min(len(r.lives), 4)])
		if !selected[i].Whole {
			vector.Prefetch(r.labelling().families)
		}
	}
	return rosters
}

// RosterToStore is Rosters for a whole slice whose records are to be stored. That must not depend on the keeper's memory, so the
// roster may have a book that the keeper does not keep.
func (k *Keeper) RosterToStore(slice *catalog.Slice, metric uint32, declared *inventory.Snapshot) *Roster {
	sources := slice.Sources(metric)
	r := k.roster(&catalog.Selected{Slice: slice, Sources: sources, Whole: true}, declared, k.HasSpareRoom)
	if r == nil && (k.Audit || len(sources) >= fewestLanes) {
		r = newRoster(&book{keeper: k, latch: newLatch(), closed: true}, sources, declared.Revision, declared.HorizonOf(metric), Lanes{})
		r.book.planned.Store(r)
	}
	return r
}

func (k *Keeper) roster(selected *catalog.Selected, declared *inventory.Snapshot, mayAddBook func() bool) *Roster {
	if k.Memory == 0 || !k.Audit && len(selected.Slice.Machines) < fewestLanes {
		return nil
	}
	metric := selected.Sources[0].ID.Metric()
	sources, key := selected.Sources, bookKey{slice: selected.Slice.ID, metric: metric}
	if !selected.Whole {
		sources = selected.Slice.Sources(metric)
	}
	if declared.IsCounted() && sources[0].StoredAs() != sources[0].ID {
		key = bookKey{metric: metric, first: sources[0].StoredAs(), start: sources[0].Start}
	}
	found, ok := k.books.Load(key)
	if !ok {
		if !mayAddBook() {
			return nil
		}
		b := &book{keeper: k, latch: newLatch()}
		b.used.Store(k.now())
		found, _ = k.books.LoadOrStore(key, b)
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
	const laneBytes = 160
	if r == nil {
		return 0
	}
	return int64(sizeOf[book]()) + laneBytes*int64(len(r.sources))
}

// Sheaf is some lanes of a roster that a question adds up.
type Sheaf struct {
	Roster *Roster
	Lanes  Lanes
	// prepared tells that [Sheaf.Prepare] has taken its last step.
	prepared bool
}

// Size returns the number of lanes.
func (s *Sheaf) Size() int { return count(s.Lanes) }

// Admit notes that a question wants a sheaf in a span, and tells whether totals should serve it. It returns how many
// records must be derived first.
func (k *Keeper) Admit(s Sheaf, span model.Span) (lacking int, ok bool) {
	b, now := s.Roster.book, k.now()
	if b.used.Load() != now {
		b.used.Store(now)
	}
	if count(s.Roster.fit) < fewestLanes && !k.Audit || isEmpty(s.Lanes) || !s.takesFamilies(span) {
		return 0, false
	}
	s.Lanes = s.Roster.fit
	k.Tidy()
	days, filled := s.Roster.reached(span), b.filled.Load()
	switch {
	case filled != nil && filled.Intersect(days) == days:
		return 0, true
	case !b.latch.try(): // another question is deriving or patching
		return 0, true
	}
	lacking, ok = b.lacking(s.Roster, days), !b.closed
	b.latch.release()
	if !b.missed.Load() { // most are likely to be stored
		lacking = min(lacking, mostInQuestion)
	}
	ok = ok && (lacking == 0 || k.hasRoom(int64(lacking)*s.Roster.recordBytes()))
	if ok && lacking > mostInQuestion && !k.Audit {
		k.wish(s, span)
		return lacking, false
	}
	return lacking, ok
}

// lacking returns how many records of a roster the book lacks in some days.
func (b *book) lacking(r *Roster, days model.Span) (n int) {
	for midnight := days.From; midnight < days.To; midnight += model.Day {
		alive, _ := r.aliveOn(midnight)
		alive = both(r.fit, alive)
		if !isEmpty(alive) && b.lookUp(midnight, alive) == nil {
			n++
		}
	}
	return n
}

// recordBytes guesses the memory of a record.
func (r *Roster) recordBytes() int64 { return 4096 + 2*model.Day/r.period }

var (
	bytesDesc   = prometheus.NewDesc("lacuna_totals_bytes", "Memory of the running totals of levels.", nil, nil)
	derivedDesc = prometheus.NewDesc("lacuna_totals_derived_total", "Days of running totals that were derived from stored facts.", nil, nil)
	loadedDesc  = prometheus.NewDesc("lacuna_totals_loaded_total", "Days of running totals that were found in files, and proved to hold.", nil, nil)
	settledDesc = prometheus.NewDesc("lacuna_totals_unsettled_shards", "Shards whose files of running totals may be behind, or -1 until all have been looked at.", nil, nil)
	patchedDesc = prometheus.NewDesc("lacuna_totals_patched_total", "Days of running totals that were patched after writes.", nil, nil)
)

// Collect reports the keeper's metrics.
func (k *Keeper) Collect(out chan<- prometheus.Metric) {
	out <- prometheus.MustNewConstMetric(bytesDesc, prometheus.GaugeValue, float64(k.bytes.Load()))
	out <- prometheus.MustNewConstMetric(derivedDesc, prometheus.CounterValue, float64(k.derived.Load()))
	out <- prometheus.MustNewConstMetric(loadedDesc, prometheus.CounterValue, float64(k.loaded.Load()))
	out <- prometheus.MustNewConstMetric(settledDesc, prometheus.GaugeValue, float64(k.unsettled.Load()))
	out <- prometheus.MustNewConstMetric(patchedDesc, prometheus.CounterValue, float64(k.patched.Load()))
}

// Stats returns the memory of the totals, and how many records have been derived and patched.
func (k *Keeper) Stats() (bytes, derived, patched int64) {
	return k.bytes.Load(), k.derived.Load(), k.patched.Load()
}

// Parts returns how often a part of a slice has been read from its families.
func (k *Keeper) Parts() int64 { return k.parts.Load() }

// Loaded returns how many stored records have been proved to hold.
func (k *Keeper) Loaded() int64 { return k.loaded.Load() }

// NoteUnsettled sets the number of shards whose stored records may be behind.
func (k *Keeper) NoteUnsettled(shards int) { k.unsettled.Store(int64(shards)) }
