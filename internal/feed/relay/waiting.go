package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/model"
)

// Samples wait on disk, in pages. A page is read only when something has come that bears on its time, so a source
// that has been unknown for a month costs no more than one that waits for a second.

// entry is a sample that waits. For a target it is the [verdict] of its count.
type entry struct {
	series, time int64
	// arrived is by the relay's clock.
	arrived int64
	value   float64
}

// page stands for the entries from first to last. No scrape lies in two.
type page struct {
	first, last int64
	// bytes is its size, and samples how many it has that the selector wants.
	bytes, samples int64
	// wake is when it is to be judged again, by the relay's clock, or zero.
	wake int64
	// arrived is when its last entry came. mend is the flag that would have some stored, of which the latest has the time mendAt.
	arrived, mendAt int64
	mend            string
	// onlyVerdicts says that it has no sample.
	onlyVerdicts bool
}

const (
	// A page ends after pageEntries, and at a silence of pageSilence.
	pageEntries = 256
	pageSilence = time.Hour
	// pagesAtOnce is how many a source judges again in one transaction.
	pagesAtOnce = 64
)

// reopen has the samples judged again that wait in some time.
func (f *feed) reopen(from, to int64) {
	pages := f.book.pages
	i, _ := slices.BinarySearchFunc(pages, from, func(p page, t int64) int { return cmp.Compare(p.last, t) })
	for ; i < len(pages) && pages[i].first <= to; i++ {
		pages[i].wake = 1
	}
}

// waiting is an entry that still waits, when time alone may change that, or zero, and the flag that would, if there is one.
type waiting struct {
	entry
	wake int64
	mend string
}

// review has some fresh entries judged, with those that are due. What judge returns goes on waiting.
func (f *feed) review(fresh []entry, judge func([]entry) []waiting) {
	byTime := func(a, b entry) int { return cmp.Compare(a.time, b.time) }
	slices.SortStableFunc(fresh, byTime)
	var entries []entry
	taken := 0
	f.book.pages = slices.DeleteFunc(f.book.pages, func(p page) bool {
		i, _ := slices.BinarySearchFunc(fresh, entry{time: p.first - f.together()}, byTime)
		touched := i < len(fresh) && fresh[i].time <= p.last+f.together()
		// No wake is that far ahead, unless the clock has been put back since.
		due := p.wake != 0 && (p.wake <= f.now || p.wake > f.now+f.longestWait()) || p.onlyVerdicts && f.hasHadItsTime(p.arrived)
		if !touched && (!due || taken >= pagesAtOnce) {
			return false
		}
		entries, taken = append(entries, f.takePage(p)...), taken+1
		return true
	})
	entries = append(entries, fresh...)
	if len(entries) > 0 {
		f.writePages(judge(entries))
	}
}

// takePage removes a page from the spool, and returns its entries.
func (f *feed) takePage(p page) []entry {
	id := noteID(pageNote, f.name(), p.first)
	stored := f.tx.Note(id)
	f.tx.SetNote(id, nil)
	var n note
	if !n.decode(stored) {
		f.refuse("samples that waited for %s of %s are damaged, and stay a hole", f.rule.Name, f.machine)
	}
	return n.entries
}

func (f *feed) writePages(all []waiting) {
	b := f.book
	slices.SortStableFunc(all, func(a, b waiting) int { return cmp.Compare(a.time, b.time) })
	for len(all) > 0 {
		at, _ := slices.BinarySearchFunc(b.pages, all[0].time, func(p page, t int64) int { return cmp.Compare(p.first, t) })
		next := int64(model.Forever)
		if at < len(b.pages) {
			next = b.pages[at].first
		}
		p, n := page{first: all[0].time, last: all[0].time, onlyVerdicts: true}, note{kind: pageNote, name: f.name()}
		for ; len(all) > 0 && all[0].time < next; all = all[1:] {
			step := all[0].time - p.last
			if step > f.patience(pageSilence) || len(n.entries) >= pageEntries && step > f.together() {
				break
			}
			p.last, p.wake, n.entries = all[0].time, earlier(p.wake, all[0].wake), append(n.entries, all[0].entry)
			if p.arrived = max(p.arrived, all[0].arrived); all[0].mend != "" {
				p.mend, p.mendAt = all[0].mend, all[0].time
			}
			if s := b.numbered(all[0].series); !s.isTarget && !s.excluded {
				p.samples++
			}
			p.onlyVerdicts = p.onlyVerdicts && b.isVerdict(all[0].entry)
		}
		stored := n.encode()
		f.tx.SetNote(noteID(pageNote, n.name, p.first), stored)
		p.bytes = int64(len(stored))
		b.pages = slices.Insert(b.pages, at, p)
	}
}

// numbered returns the series of an entry, or nil if damage has taken it.
func (b *book) numbered(number int64) *series {
	i, found := slices.BinarySearchFunc(b.series, number, func(s series, n int64) int { return cmp.Compare(s.number, n) })
	if !found {
		return nil
	}
	return &b.series[i]
}

// isVerdict tells whether an entry is that of a target which the selector lets through.
func (b *book) isVerdict(e entry) bool {
	s := b.numbered(e.series)
	return s.isTarget && !s.excluded
}

// waits tells whether any sample waits in a book, which may be nil.
func (b *book) waits() bool { return b != nil && len(b.pages) > 0 }

// wakeAt returns when a page is next due, or zero.
func (b *book) wakeAt() (wake int64) {
	for _, p := range b.pages {
		wake = earlier(wake, p.wake)
	}
	return wake
}
