package view

import (
	"context"
	"math"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/store/series"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// A scrape may say that it is not whole for some metrics. A question about one of those takes its slot for retracted.

// mostFailedSpans is how many spans a target's failures are told apart as. Beyond that the nearest are joined.
const mostFailedSpans = 4096

// Failures is the time in which one target of a reader has had each failure.
type Failures struct {
	spans map[scrape.Failure][]model.Span
	// retracted is the target's time that is retracted for all metrics.
	retracted []model.Span
}

// Failures returns the failures of target i in the reader's span. It returns nil if the target has had none there.
func (r *Reader) Failures(ctx context.Context, i int, s *catalog.Source, memory series.Memory) (*Failures, error) {
	if s.Target == nil || s.Target.Breach(scrape.FailedMetric) == 0 {
		return nil, nil
	}
	var samples Samples
	samples.Memory = memory
	defer samples.Reset("")
	found := map[scrape.Failure][]model.Span{}
	for _, day := range r.Days() {
		samples.Reset(scrape.FailedMetric)
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		if err := r.Samples(&samples, i, r.Span().Intersect(model.Span{From: day, To: day + model.Day}), nil); err != nil {
			return nil, err
		}
		for _, lane := range samples.Lanes {
			failure := scrape.FailureOf(scrape.Series(strings.Clone(string(samples.Series(lane.Name)))))
			found[failure] = model.Union(appendFailed(found[failure], samples.Times, lane.Present, s.Stream), mostFailedSpans)
		}
	}
	if len(found) == 0 {
		return nil, nil
	}
	return &Failures{found, r.Sources[i].amendments.Retracted}, nil
}

// appendFailed appends the slots of some stretches of scrapes, with the time between those that follow each other within a hold.
func appendFailed(spans []model.Span, times []int64, failed []series.Stretch, s *catalog.Stream) []model.Span {
	for _, stretch := range failed {
		for k := stretch.From; k < stretch.To; k++ {
			slot := model.Span{From: times[k], To: times[k] + 1}.Whole(s.Period)
			if k > stretch.From && times[k]-times[k-1] <= s.Hold {
				spans[len(spans)-1].To = slot.To
			} else {
				spans = append(spans, slot)
			}
		}
	}
	return spans
}

// Retract makes target i unknown in the time of those of its failures that bear on a question, and of no others.
func (r *Reader) Retract(i int, f *Failures, bears func(scrape.Failure) bool) {
	if f == nil {
		return
	}
	r.Sources[i].amendments.Retracted = model.Union(slices.Concat(f.Spans(bears), f.retracted), math.MaxInt)
}

// Spans returns the time of the failures that bear on a question. f may be nil.
func (f *Failures) Spans(bears func(scrape.Failure) bool) (failed []model.Span) {
	if f == nil {
		return nil
	}
	for failure, spans := range f.spans {
		if bears(failure) {
			failed = append(failed, spans...)
		}
	}
	return model.Union(failed, mostFailedSpans)
}

// RetractFailed is [Reader.Failures] and [Reader.Retract] for a question about one metric.
func (r *Reader) RetractFailed(ctx context.Context, i int, s *catalog.Source, metric string, memory series.Memory) error {
	failures, err := r.Failures(ctx, i, s, memory)
	r.Retract(i, failures, func(f scrape.Failure) bool { return f.Covers(metric) })
	return err
}

// ListFailed adds to the holes that a replica lists of outlined target i a tail for the time in which it has failed for a metric.
func (r *Reader) ListFailed(ctx context.Context, listed []model.Hole, i int, s *catalog.Source, metric string, memory series.Memory) ([]model.Hole, error) {
	err := r.RetractFailed(ctx, i, s, metric, memory)
	f := &r.Sources[i]
	return f.amendments.Retract(listed, s.Period, r.Span().Intersect(f.life)), err
}
