package scan

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
)

// source is one source in a snapshot.
type source struct {
	catalog.Source
	*view.Facts
	limits model.Limits // those that still hold
	broken bool
	stored int64 // in the buckets folded so far
	// counts is what its holes may hide in the snapshot's whole span, once counted is set.
	counts  model.Counts
	counted bool
	// recounted tells that the counts follow the source's amendments.
	recounted bool
}

func (s *source) life() model.Span { return model.Span{From: s.Start, To: s.End} }

// snapshot is one state of some sources of a shard. It reuses its memory.
type snapshot struct {
	reader  view.Reader
	span    model.Span
	sources []source
	fetcher model.Prefetcher[vector.Memory]
	parts   tile.Table // of a bucket that is partly retracted
}

func byID(a, b catalog.Source) int { return cmp.Compare(a.ID, b.ID) }

// inStoreOrder returns sources in the order of their IDs, in which the store files them.
func inStoreOrder(sources []catalog.Source) []catalog.Source {
	if slices.IsSortedFunc(sources, byID) {
		return sources
	}
	sources = slices.Clone(sources)
	slices.SortFunc(sources, byID)
	return sources
}

// open takes a snapshot of some sources of one shard, in store order. The caller must call close.
func (f *snapshot) open(shard view.Shard, sources []catalog.Source, span model.Span) error {
	if err := f.reader.Open(shard, sources, span); err != nil {
		return err
	}
	f.span, f.sources = span, buffers.Sized(f.sources, len(sources))
	for i := range sources {
		s := &f.sources[i]
		*s = source{Source: sources[i], Facts: &f.reader.Sources[i]}
		s.limits, s.broken = s.Limits(f.reader.Extremes(i))
	}
	return nil
}

func (f *snapshot) close() {
	f.reader.Close()
	clear(f.sources)
}

// prefetch prepares for a look at the holes of some sources, at the ends of a window or also between them.
func (f *snapshot) prefetch(sources []source, window model.Span, between bool) {
	for i := range sources {
		f.fetcher.Add(sources[i].Timeline)
	}
	f.fetcher.Fetch(window, between)
}

// count returns what a source's holes may hide in the snapshot's span.
func (f *snapshot) count(s *source) *model.Counts {
	if !s.counted {
		s.counts, s.counted = model.Counts{}, true
		s.Timeline.AddCounts(&s.counts, s.Period, s.life(), f.span)
	}
	return &s.counts
}
