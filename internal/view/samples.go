package view

import (
	"github.com/lacuna-archive/lacuna/internal/store/series"
	"github.com/lacuna-archive/lacuna/model"
)

// Samples is what one target after another has of a metric.
type Samples = series.Samples

// Samples opens s, which has been reset for a metric, for target i in a span: all its scrapes, and those of its series
// that want accepts, or all if that is nil. It reads no values. They may be read from s until the reader is closed.
func (r *Reader) Samples(s *Samples, i int, span model.Span, want func(name int32) bool) error {
	return r.store.Samples(s, i, span, want)
}

// List visits the series that Samples would open: see [series.Samples.List].
func (r *Reader) List(s *Samples, i int, span model.Span, visit func(name int32) error) error {
	return r.store.List(s, i, span, visit)
}

// Has tells whether List would visit any series.
func (r *Reader) Has(s *Samples, i int, span model.Span) (bool, error) {
	return r.store.Has(s, i, span)
}

// Sift visits the metrics in which target i may have a series of interest in a span: see [series.Sieve].
func (r *Reader) Sift(s *series.Sieve, i int, span model.Span, visit func(metric string) error) error {
	return r.store.Sift(s, i, span, visit)
}

// FoldSamples reduces the series that Samples would open, in each bucket: see [series.Samples.Fold].
func (r *Reader) FoldSamples(s *Samples, i int, g *model.Grid, stat series.Stats, want func(name int32) bool) (*series.Folded, error) {
	if !r.Sources[i].AllStandIn(g.Span) { // the store knows of no retraction
		return nil, nil
	}
	return r.store.FoldSamples(s, i, g, stat, want)
}

// FoldLevels is FoldSamples for the levels that the scrapes in a span give: see [series.Samples.FoldLevels].
func (r *Reader) FoldLevels(s *Samples, i int, span model.Span, g *model.Grid, how *series.Standing, want func(name int32) bool) (*series.Folded, error) {
	if !r.Sources[i].AllStandIn(span) {
		return nil, nil
	}
	return r.store.FoldLevels(s, i, span, g, how, want)
}

// Levels adds up, slot by slot, the samples of s's metric that the targets from i on have in a span: see
// [series.Samples.AddLevels] and [series.Batch]. That is far quicker than Samples for each, if the targets of a slice
// have one class. It also gives up if one of them has scrapes outside its life in that day.
func (r *Reader) Levels(s *Samples, i int, classes []int32, span model.Span, period, hold int64, to series.Destination) (ok bool, _ error) {
	return r.store.Levels(s, i, classes, span, period, hold, to)
}

// AddMetrics adds to a set the wanted metrics of which target i has a sample in a span. It reads no values, and passes over the
// metrics that the set has.
func (r *Reader) AddMetrics(metrics map[string]bool, wants func(metric string) bool, i int, span model.Span, memory series.Memory) error {
	return r.store.AddMetrics(metrics, wants, i, span, memory)
}

// BareRuns is Runs without scrapes: the readings of a target are just their digests, and cost what any others do.
func (r *Reader) BareRuns(i int, span model.Span) ([]model.Fact, error) {
	return r.store.BareRuns(i, span)
}

// FirstRuns is Runs for as much of a span as is not too dear: see [store.Reader.FirstRuns].
func (r *Reader) FirstRuns(i int, span model.Span, burden int, memory series.Memory) (_ []model.Fact, until int64, _ error) {
	return r.store.FirstRuns(i, span, burden, memory)
}
