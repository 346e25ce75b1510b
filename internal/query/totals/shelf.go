package totals

import (
	"iter"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
)

// A checksum at each use would cost a wide question as much as its sums. So a block that has passed its check is trusted for a
// few seconds, in which the system's cache keeps it, and for as long as nobody writes to its file. Each question asks the system that.

// trustedFor is that time, in seconds.
const trustedFor = 20

// shelf is an open file of records.
type shelf struct {
	*vfs.Exposed
	files    *view.Derived
	headings map[uint64]heading
	// unchangedAt is a tick by which the file was as it had been opened.
	unchangedAt atomic.Uint64
	distrusted  atomic.Bool
	// allCached tells whether the cache had the whole file at some time, by the keeper's clock, until which that is not asked again.
	allCached   atomic.Bool
	cachedUntil atomic.Int64
}

// ticks puts questions and looks at files in order.
var ticks atomic.Uint64

// place is where a stored record lies.
type place struct {
	shelf  *shelf
	blocks [blockKinds]block
}

type block struct {
	section
	// trustedUntil is by the keeper's clock.
	trustedUntil atomic.Int64
}

// openShelf returns the file that has a day, or nil.
func openShelf(files *view.Derived, midnight int64) *shelf {
	f, _ := files.Open(midnight, func(file *vfs.Exposed) (any, error) {
		headings, err := readDirectory(file)
		return &shelf{Exposed: file, files: files, headings: headings}, err
	}).(*shelf)
	return f
}

// distrust has the file count as absent, and so be written again.
func (f *shelf) distrust() {
	f.distrusted.Store(true)
	f.files.Distrust(f.Exposed)
}

// headingOf returns the zero heading unless the file, which may be nil, has a roster's book.
func (f *shelf) headingOf(r *Roster) heading {
	if f == nil {
		return heading{}
	}
	return f.headings[r.name()]
}

// catalogueOf likewise returns an empty catalogue.
func (f *shelf) catalogueOf(r *Roster) catalogue {
	x := f.headingOf(r).section
	if x.size == 0 {
		return catalogue{}
	}
	c, err := readCatalogue(f.Exposed, x)
	if err != nil {
		f.distrust()
	}
	return c
}

// unchangedSince tells whether the file was as it had been opened at some moment after a tick. One that has been replaced is not.
func (f *shelf) unchangedSince(tick uint64) bool {
	if f.unchangedAt.Load() < tick {
		now := ticks.Load()
		if !f.Unchanged() {
			f.distrust()
		}
		f.unchangedAt.Store(now)
	}
	return !f.distrusted.Load()
}

// isCached tells whether some of the file's bytes can be read without the disk. Mostly all can, which saves asking for each.
func (f *shelf) isCached(at, size, now int64) bool {
	if f.cachedUntil.Load() <= now {
		f.allCached.Store(f.Cached(0, int64(len(f.Bytes))))
		f.cachedUntil.Store(now + trustedFor/2)
	}
	return f.allCached.Load() || f.Cached(at, size)
}

// checker makes the blocks of stored records fit to be read. It reuses its memory.
type checker struct {
	due []dueBlock
}

type dueBlock struct {
	*block
	shelf *shelf
	// awaited tells that the disk has been asked for it, and for the rest of its run.
	awaited bool
}

// want notes that a block of a record, which may be nil, will be read. It tells whether its file can still be used.
func (c *checker) want(r *record, kind int, tick uint64, now int64) bool {
	if r == nil || r.place == nil {
		return true
	}
	b := &r.place.blocks[kind]
	if b.trustedUntil.Load() <= now && b.size > 0 {
		c.due = append(c.due, dueBlock{block: b, shelf: r.place.shelf})
	}
	return r.place.shelf.unchangedSince(tick)
}

// eachRun visits the blocks that are due, as runs of neighbours.
func (c *checker) eachRun(visit func(f *shelf, run []dueBlock, at, size int64)) {
	for rest := c.due; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].shelf == rest[0].shelf && rest[n].at == rest[n-1].end() {
			n++
		}
		visit(rest[0].shelf, rest[:n], rest[0].at, rest[n-1].end()-rest[0].at)
		rest = rest[n:]
	}
}

// check reads the blocks that are wanted, and tells whether all are sound. The file of one that is not is distrusted.
func (c *checker) check(now int64) (sound bool) {
	defer c.forget()
	sound = true
	c.eachRun(func(f *shelf, run []dueBlock, at, size int64) {
		if !f.isCached(at, size, now) { // the disk works on all at once
			run[0].awaited = true
			f.Expect(at, size)
		}
	})
	c.eachRun(func(f *shelf, run []dueBlock, at, size int64) {
		var err error
		if run[0].awaited {
			err = f.Bring(at, size)
		}
		for _, b := range run {
			if err != nil || codec.Checksum(f.Bytes[b.at:b.end()]) != b.sum {
				f.distrust()
				sound = false
				return
			}
			b.trustedUntil.Store(now + trustedFor)
		}
	})
	return sound
}

func (c *checker) forget() {
	clear(c.due)
	c.due = c.due[:0]
}

// checkAll checks some kinds of block of some records.
func (c *checker) checkAll(records []*record, kinds blockSet, tick uint64, now int64) (sound bool) {
	sound = true
	for kind := range blockKinds {
		for i := 0; i < len(records) && kinds>>kind&1 != 0; i++ {
			sound = c.want(records[i], kind, tick, now) && sound
		}
	}
	return c.finish(sound, now)
}

// finish checks the blocks that are wanted, unless it is known that their files are not sound.
func (c *checker) finish(sound bool, now int64) bool {
	if !sound {
		c.forget()
	}
	return sound && (len(c.due) == 0 || c.check(now))
}

// checkState checks the blocks that a question will read of a state.
func (c *checker) checkState(st *state, q *Question, p pace, now int64) bool {
	if q.tick.Load() == 0 {
		q.tick.Store(ticks.Add(1))
	}
	tick, sound, first := q.tick.Load(), true, len(st.reached)-len(st.records)
	var edges *plan // unless the slots of every day are read
	if st.whole && q.additive() && len(st.records) > 2 {
		edges = q.planFor(p)
	}
	for _, kind := range [...]int{figuresBlock, slotsBlock} {
		for day := 0; day < len(st.reached); day++ {
			u := st.bundles[day]
			switch {
			case u != nil && (kind == slotsBlock && edges != nil && !edges.hasInner && day > first || u.isTrusted(kind, now)):
				sound = (u.shelf == nil || u.shelf.unchangedSince(tick)) && sound
				day += bundleDays - 1
			case kind == figuresBlock || edges == nil || day == first || day == len(st.reached)-1 || day > first && edges.hasInnerIn(day-first):
				sound = c.want(st.reached[day], kind, tick, now) && sound
			}
		}
	}
	return c.finish(sound, now)
}

// usable tells whether a record, which may be nil, is not known to be in a file that has been replaced or damaged.
func (r *record) usable() bool {
	return r != nil && (r.place == nil || !r.place.shelf.distrusted.Load())
}

// load gives the book the stored records that a state lacks, and that hold in the maker's snapshot.
func (b *book) load(st *state, m *maker, lanes Lanes, days model.Span, q *Question) error {
	for from := days.From; from < days.To; from = model.Floor(from, fileDays) + fileDays {
		own := model.Span{From: from, To: min(model.Floor(from, fileDays)+fileDays, days.To)}
		records := st.reached[(from-days.From)/model.Day:][:own.Length()/model.Day]
		for len(records) > 0 && records[0] != nil {
			records, own.From = records[1:], own.From+model.Day
		}
		for len(records) > 0 && records[len(records)-1] != nil {
			records, own.To = records[:len(records)-1], own.To-model.Day
		}
		if len(records) == 0 {
			continue
		}
		f := openShelf(m.Derived(), from)
		if b.roster.heed(f, m.SealedTo()) {
			return errUnserved
		}
		c := f.catalogueOf(b.roster)
		if len(c.slips) == 0 {
			continue
		}
		proofs, err := m.prove(lanes, own, b.limits, q.Inventory)
		if err != nil {
			return err
		}
		for i, r := range f.recordsOf(&c, proofs, b.limits) {
			if records[i] == nil {
				b.set(r)
				b.keeper.loaded.Add(1)
			}
		}
	}
	return nil
}

// recordsOf yields the records of a catalogue that have any of some proofs, each with the index of that.
func (f *shelf) recordsOf(c *catalogue, proofs []proved, limits []model.Limits) iter.Seq2[int, *record] {
	return func(yield func(int, *record) bool) {
		var last *slip
		var shared *cast
		for i, p := range proofs {
			s := c.find(p)
			if s == nil {
				continue
			}
			if last == nil || last.cast != s.cast {
				last, shared = s, c.castOf(s, limits)
			}
			if !yield(i, f.recordOf(s, shared)) {
				return
			}
		}
	}
}
