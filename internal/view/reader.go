package view

import (
	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// Reader is one state of some sources of a shard, in a span. Its methods take the index of a source, and are quickest
// when indexes rise. It is for one goroutine, and may be opened again after Close.
//
// Its readings are all that the sources have in their lives. They include retracted ones, since those count as stored.
// [Rules.Standing] and [Reader.FoldStanding] leave them out.
type Reader struct {
	Sources []Facts

	shard     Shard
	store     *store.Reader
	ids       []model.SourceID
	borrowers []borrower
}

// Facts is one source of a [Reader].
type Facts struct {
	Rules
	// Timeline has the source's holes in the reader's span, and the last. Unless the source is [Rules.Plain], [Facts.Holes] has more.
	Timeline *model.Timeline
	hidden   model.Span // covers the facts that it has outside its life
	borrows  bool       // the facts of another id
}

// Holes appends the holes that count in a window.
func (f *Facts) Holes(dst []model.Hole, window model.Span) []model.Hole {
	return f.amendments.Holes(dst, f.Timeline, f.period, f.life, window)
}

// Open takes a snapshot of sources, which are in the order of their ids. Close it after use, unless this fails.
func (r *Reader) Open(shard Shard, sources []catalog.Source, span model.Span) error {
	r.size(len(sources))
	life := func(i int) model.Span { return model.Span{From: sources[i].Start, To: sources[i].End} }
	for i := range sources {
		r.ids[i] = sources[i].ID
		if s := &sources[i]; s.IsPart() {
			r.borrow(i, s.StoredAs(), life(i), span)
		}
	}
	if err := r.read(shard, span); err != nil {
		return err
	}
	r.confineBorrowers(life)
	for i := range sources {
		s, f := &sources[i], &r.Sources[i]
		f.set(s.Stream)
		if err := r.confine(i, s.Vouched); err != nil {
			r.Close()
			return err
		}
		if s.Waits() {
			f.doubtWaiting(s.Admitted())
		}
	}
	return nil
}

func (r *Reader) size(sources int) {
	r.Sources, r.ids, r.borrowers = buffers.Sized(r.Sources, sources), buffers.Sized(r.ids, sources), r.borrowers[:0]
}

func (r *Reader) read(shard Shard, span model.Span) (err error) {
	r.shard = shard
	r.store, err = shard.Read(r.ids, span)
	return err
}

// Close ends the snapshot. No timeline may be used afterwards.
func (r *Reader) Close() {
	r.store.Close()
	r.shard, r.store = nil, nil
	clear(r.Sources)
}

// Span returns the span that was asked for.
func (r *Reader) Span() model.Span { return r.store.Span() }

// Days returns, in order, the midnight of each day of the span in which the sources may have readings.
func (r *Reader) Days() []int64 { return r.store.Days() }

// Timeline returns [Facts.Timeline] of source i.
func (r *Reader) Timeline(i int) *model.Timeline { return r.Sources[i].Timeline }

// Batch returns the end of the sources, at most so many, that are best read together with source i, of those before upTo.
func (r *Reader) Batch(i, upTo, most int) int { return r.store.Batch(i, upTo, most) }

// Count returns the number of readings of source i in a span.
func (r *Reader) Count(i int, span model.Span) (int64, error) { return r.store.Count(i, span) }

// Runs returns the readings of source i in a span, in time order. They stay valid after Close, and must not be changed.
// Those of a target have their whole scrapes, which is dear: see [Reader.BareRuns] and [Reader.FirstRuns].
func (r *Reader) Runs(i int, span model.Span) ([]model.Fact, error) { return r.store.Runs(i, span) }

// Fold sets a table to the readings of a batch, the sources from i to j-1, in the buckets between edges.
func (r *Reader) Fold(t *tile.Table, i, j int, edges []int64, stat tile.Stat) error {
	return r.store.Fold(t, i, j, edges, stat)
}

// AddSlots adds the readings of a batch to slots that were reset for it.
func (r *Reader) AddSlots(slots *tile.Slots, i, j int) error { return r.store.AddSlots(slots, i, j) }

// InPages tells whether any of the files has a format before the third.
func (r *Reader) InPages() bool { return r.store.InPages() }

// AddSeries adds the readings of a batch to series that were reset for it. That is far quicker than Runs for each.
func (r *Reader) AddSeries(series *tile.Series, i, j int) error {
	return r.store.AddSeries(series, i, j)
}

// FoldStanding folds the readings of source i in a window that are not retracted. It returns, in order, the table's
// buckets that have them.
func (r *Reader) FoldStanding(t *tile.Table, i int, window model.Span, stat tile.Stat) (buckets []int, _ error) {
	edges := []int64{window.From}
	for part, retracted := range r.Sources[i].amendments.Cut(window) {
		if !retracted {
			buckets = append(buckets, len(edges)-1)
		}
		edges = append(edges, part.To)
	}
	if len(buckets) == 0 {
		return nil, nil
	}
	return buckets, r.Fold(t, i, i+1, edges, stat)
}

// CountRetracted returns the number of readings of source i in a span that are retracted.
func (r *Reader) CountRetracted(i int, span model.Span) (total int64, _ error) {
	for _, retracted := range r.Sources[i].amendments.RetractedIn(span) {
		n, err := r.Count(i, retracted.Intersect(span))
		if err != nil {
			return 0, err
		}
		total += n
	}
	return total, nil
}

// RecentRuns is [Reader.BareRuns] for whole slots whose readings have mostly just come. It reads no file if the head has
// them all. It may use the memory of an earlier result.
func (r *Reader) RecentRuns(room []model.Fact, i int, slots model.Span) ([]model.Fact, error) {
	runs, all := r.store.UnfiledRuns(room, i, slots)
	if all {
		return runs, nil
	}
	f := &r.Sources[i]
	unknown := slots.Length()
	for k := range runs {
		unknown -= int64(runs[k].Len()) * f.period
	}
	var few [8]model.Hole
	for _, h := range f.Timeline.Holes(few[:0], f.life, slots) {
		unknown -= h.Span().Intersect(slots).Length()
	}
	if unknown == 0 { // each slot has a reading in the head, or lies in a hole
		return runs, nil
	}
	return r.BareRuns(i, slots)
}
