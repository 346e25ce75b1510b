package store

import (
	"cmp"
	"slices"
	"sort"
	"sync"
	"unsafe"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
	"github.com/lacuna-archive/lacuna/internal/store/series"
	"github.com/lacuna-archive/lacuna/model"
)

// Reader is a snapshot of some sources. Its methods take the index of a source, are quickest when
// indexes rise, and see readings only within the span that was asked for. It is for one goroutine.
type Reader struct {
	shard      *Shard
	horizon    int64
	span       model.Span
	ids        []model.SourceID
	sources    []*source
	originals  []*source // as the shard had them, once any has been replaced by a copy with more holes
	parts      []*part
	loader     loader
	cursors    cursors // for Runs
	scanned    page2
	batch      batch
	group      dayfile.Group
	opened     *dayfile.Entry // in group
	counted    counts
	narrowings []narrowing
	annexes    []*series.File
	scrapes    *series.Scrapes // once it is needed
	// unfinished counts the reads that have begun and not succeeded. They leave the reader's memory in any state.
	unfinished int
}

var readers = sync.Pool{New: func() any { return new(Reader) }}

// Read takes a snapshot of sources, which are in rising order, for a span. Close it after use.
func (s *Shard) Read(sources []model.SourceID, span model.Span) (*Reader, error) {
	r, err := s.snapshot(sources, span)
	if err != nil {
		return nil, err
	}
	if r.horizon > 0 && span.From < r.horizon {
		r.Close()
		return nil, ErrExpired
	}
	return r.withHoles()
}

// withHoles returns the reader once it has the holes of its span, or else closes it.
func (r *Reader) withHoles() (*Reader, error) {
	for i := 0; i < len(r.sources) && r.loader.shelf != nil; i++ {
		r.loader.coming = r.ids[i+1:]
		if err := r.Widen(i, r.span); err != nil {
			r.Close()
			return nil, err
		}
	}
	return r, nil
}

// Widen gives source i a new [Reader.Timeline], which is true of another span too.
func (r *Reader) Widen(i int, span model.Span) error {
	if r.sources[i].hasAround(span) {
		return nil
	}
	src := new(*r.sources[i])
	whole, err := r.loader.loadAround(src, span)
	if err != nil {
		return r.shard.note(err)
	}
	if before := src.timeline.Whole(); span != r.span {
		whole = model.Span{From: min(whole.From, before.From), To: max(whole.To, before.To)}
	}
	src.timeline.Limit(whole)
	src.endsWhole = false
	if len(r.originals) == 0 {
		r.originals = append(r.originals, r.sources...)
	}
	r.sources[i] = src
	return nil
}

func (r *Reader) original(i int) *source {
	if len(r.originals) == 0 {
		return r.sources[i]
	}
	return r.originals[i]
}

// Digest is [model.Timeline.Digest] of all the holes of source i, whatever the reader's span, and whatever is sealed.
// It reads none that lie well between the two times.
func (r *Reader) Digest(i int, from, to int64) (uint64, error) {
	sum, err := r.loader.digest(*r.sources[i], from, to)
	return sum, r.shard.note(err)
}

// Reopen takes a new snapshot of source i alone, for a span that may begin before the horizon.
func (r *Reader) Reopen(i int, span model.Span) (*Reader, error) {
	other, err := r.shard.snapshot([]model.SourceID{r.sources[i].id}, span)
	if err != nil {
		return nil, err
	}
	return other.withHoles()
}

// Horizon returns the time before which readings may have expired.
func (r *Reader) Horizon() int64 { return r.horizon }

// snapshot loads no sealed holes.
func (s *Shard) snapshot(ids []model.SourceID, span model.Span) (*Reader, error) {
	r := readers.Get().(*Reader)
	r.sources = slices.Grow(r.sources[:0], len(ids))
	if err := r.capture(s, ids, span); err != nil {
		readers.Put(r)
		return nil, err
	}
	r.span, r.ids, r.cursors = span, append(r.ids[:0], ids...), r.cursors[:0]
	r.counted.to, r.narrowings = 0, r.narrowings[:0]
	return r, nil
}

func (r *Reader) capture(s *Shard, ids []model.SourceID, span model.Span) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if err := s.refusal(); err != nil {
		return err
	}
	sources := s.sources.Cursor()
	for _, id := range ids {
		src := sources.Get(id)
		if src == nil {
			src = newSource(id)
		}
		// To take a field's address, Go would test the pointer by reading from it, and so wait for each source in turn.
		vector.Memory{}.Prefetch(unsafe.Pointer(src), int(unsafe.Offsetof(src.open)))
		r.sources = append(r.sources, src)
	}
	s.readers.Add(1)
	var from, to int
	if len(ids) > 0 || !span.Empty() { // else the reader only asks about the shard
		from, to = overlapping(s.parts, span)
	}
	r.shard, r.horizon, r.parts, r.loader = s, s.recalled(s.horizon), s.parts[from:to], s.shelf.loader()
	retain(r.parts)
	return nil
}

// overlapping returns the indexes of the parts whose days overlap a span.
func overlapping(parts []*part, span model.Span) (from, to int) {
	first, last := day(max(span.From, 0)), day(span.To-1)
	from = sort.Search(len(parts), func(i int) bool { return parts[i].day >= first })
	return from, from + sort.Search(len(parts)-from, func(i int) bool { return parts[from+i].day > last })
}

// Close ends the snapshot. Nothing that it returned by pointer may be used afterwards.
func (r *Reader) Close() {
	r.shard.readers.Add(-1)
	release(r.parts)
	r.loader.close()
	clear(r.sources)
	clear(r.originals)
	r.originals = r.originals[:0]
	r.cursors.rest()
	clear(r.cursors)
	r.batch.reset()
	r.closeScrapes()
	r.shard, r.parts, r.scanned, r.opened = nil, nil, page2{buffer: r.scanned.buffer}, nil
	if r.unfinished == 0 {
		readers.Put(r)
	}
}

// Timeline returns that of source i. It has the holes that touch the reader's span, the nearest on either side, and the
// last. It may lack any others.
func (r *Reader) Timeline(i int) *model.Timeline { return &r.sources[i].timeline }

// Extremes returns the least and the greatest stored value of source i, at any time: +Inf and -Inf if there is none.
func (r *Reader) Extremes(i int) (least, greatest float64) {
	return r.sources[i].least, r.sources[i].top
}

// Span returns the span that was asked for.
func (r *Reader) Span() model.Span { return r.span }

// Days returns, in order, the midnight of each day of the span in which the sources may have readings.
func (r *Reader) Days() (days []int64) {
	days = make([]int64, 0, len(r.parts)+1)
	add := func(d int64) {
		if len(days) == 0 || days[len(days)-1] != d*model.Day {
			days = append(days, d*model.Day)
		}
	}
	for _, p := range r.parts {
		add(p.day)
	}
	var head daySet
	for _, src := range r.sources {
		head.join(src.headDays)
	}
	for d := max(day(r.span.From), int64(head.first)); d <= min(day(r.span.To-1), int64(head.last)); d++ {
		if head.mayHave(d) {
			add(d)
		}
	}
	slices.Sort(days)
	return slices.Compact(days)
}

// BareRuns is Runs without scrapes: the readings of a target are just their digests, and cost what any others do.
func (r *Reader) BareRuns(i int, span model.Span) ([]model.Fact, error) {
	return r.runs(i, span, r.cursorOf)
}

func (r *Reader) cursorOf(j int) *cursor {
	if len(r.cursors) == 0 {
		r.cursors = slices.Grow(r.cursors, len(r.parts))[:len(r.parts)]
	}
	if r.cursors[j].part == nil {
		r.cursors[j] = newCursor(r.parts[j], false)
	}
	return &r.cursors[j]
}

// runs is BareRuns, given a cursor for each part by its index.
func (r *Reader) runs(i int, span model.Span, cursorOf func(int) *cursor) (runs []model.Fact, _ error) {
	if span = r.shown(i, span); span.Empty() {
		return nil, nil
	}
	r.unfinished++
	src := r.sources[i]
	from, to := overlapping(r.parts, span)
	for j := from; j < to; j++ {
		c := cursorOf(j)
		err := c.seek(src.id)
		if c.id == src.id {
			runs, err = c.runs(runs, span)
		}
		if err != nil {
			return nil, r.shard.note(err)
		}
	}
	r.unfinished--
	return r.withHead(runs, i, span), nil
}

// withHead adds the head's runs of source i to some of its others, cuts all to a span, and sorts them.
func (r *Reader) withHead(runs []model.Fact, i int, span model.Span) []model.Fact {
	src := r.sources[i]
	src.eachRun(span, func(f *model.Fact) {
		runs = append(runs, *f)
		runs[len(runs)-1].Values = slices.Clone(f.Values)
	})
	kept := runs[:0]
	for j := range runs {
		if f, ok := runs[j].Within(span); ok {
			f.Source = src.id
			kept = append(kept, f)
		}
	}
	sortByTime(kept)
	return kept
}

func sortByTime(facts []model.Fact) {
	slices.SortFunc(facts, func(a, b model.Fact) int { return cmp.Compare(a.Time, b.Time) })
}
