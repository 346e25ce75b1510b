package inventory

import (
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

type storedStream struct {
	Metric                   uint32
	Carried, Ended, Told     bool
	HoldCut                  bool // unused
	Period, Hold, FormerHold int64
	Unaware                  *storedSpans
	Start, FirstEpoch        int64
	Waiting, End             int64
	Min, Max                 float64
	Outliers                 *storedOutliers
	Age, Resumes, Stranded   int64
	Interval                 int64
	Retraction               *storedRetraction
	GivenUp                  int64
	Losses                   *storedSpans
	Vouched                  int64
	StartSaid, EndSaid       uint32
	Summed                   string
	Target                   *storedTarget
	Resumed                  int64
}

type storedTarget struct {
	Labels  []storedLabel
	Profile string
	Aside   bool
	Quota   int
	LeftOut []string
	Broken  []storedBreach
}

type storedBreach struct {
	Metric string
	Limits scrape.Breach
}

func storeTarget(t catalog.Target) storedTarget {
	return storedTarget{
		Labels:  each(t.Labels, func(l catalog.Label) storedLabel { return storedLabel(l) }),
		Profile: string(t.Profile), Aside: t.Aside, Quota: t.Quota, LeftOut: t.LeftOut,
		Broken: each(t.Broken, func(b catalog.Breach) storedBreach { return storedBreach(b) }),
	}
}

func (t storedTarget) load() catalog.Target {
	return catalog.Target{
		Labels:  each(t.Labels, func(l storedLabel) catalog.Label { return catalog.Label(l) }),
		Profile: catalog.Profile(t.Profile).Shared(), Aside: t.Aside, Quota: t.Quota, LeftOut: t.LeftOut,
		Broken: each(t.Broken, func(b storedBreach) catalog.Breach { return catalog.Breach(b) }),
	}
}

type storedSpans struct{ Spans []storedSpan }

type storedRetraction struct {
	Spans   []storedSpan
	Dropped storedSpan
}

type storedOutliers struct{ Lowest, Highest float64 }

func storeStream(s catalog.Stream) storedStream {
	out := storedStream{
		Metric: s.Metric, Carried: s.Carried, Ended: s.Ended, Told: s.Told,
		Period: s.Period, Hold: s.Hold, FormerHold: s.FormerHold, Interval: s.Interval,
		Start: s.Start, FirstEpoch: s.FirstEpoch, End: s.End, Age: s.Age, Resumes: s.Resumes, Resumed: s.Resumed,
		Waiting: s.Waiting, Stranded: s.Stranded, GivenUp: s.GivenUp, Vouched: s.Vouched, Min: s.Min, Max: s.Max,
		StartSaid: s.StartSaid, EndSaid: s.EndSaid,
		Summed:   string(s.Summed),
		Target:   optional(s.Target, storeTarget),
		Outliers: optional(s.Outliers, func(o catalog.Outliers) storedOutliers { return storedOutliers(o) }),
	}
	if c := s.Corrected; c != nil {
		out.Unaware, out.Losses = storeSpans(c.Doubted), storeSpans(c.GivenUp)
		if len(c.Retracted) > 0 {
			out.Retraction = &storedRetraction{Spans: each(c.Retracted, storeSpan)}
			for _, only := range c.Unfounded {
				out.Retraction.Dropped = storeSpan(only)
			}
		}
	}
	return out
}

func storeSpans(spans []model.Span) *storedSpans {
	if len(spans) == 0 {
		return nil
	}
	return &storedSpans{each(spans, storeSpan)}
}

func (s *storedSpans) load() []model.Span {
	if s == nil {
		return nil
	}
	return each(s.Spans, storedSpan.load)
}

func (s storedStream) load() catalog.Stream {
	return catalog.Stream{
		Metric: s.Metric, Carried: s.Carried, Ended: s.Ended, Told: s.Told,
		Period: s.Period, Hold: s.Hold, FormerHold: s.FormerHold, Interval: s.Interval,
		Start: s.Start, FirstEpoch: s.FirstEpoch, End: s.End, Age: s.Age, Resumes: s.Resumes, Resumed: s.Resumed,
		Waiting: s.Waiting, Stranded: s.Stranded, GivenUp: s.GivenUp, Vouched: s.Vouched, Min: s.Min, Max: s.Max,
		StartSaid: s.StartSaid, EndSaid: s.EndSaid,
		Outliers:  optional(s.Outliers, func(o storedOutliers) catalog.Outliers { return catalog.Outliers(o) }),
		Summed:    catalog.Summed(s.Summed),
		Target:    optional(s.Target, storedTarget.load),
		Corrected: s.corrected(),
	}
}

func (s *storedStream) corrected() *catalog.Corrected {
	if s.Retraction == nil && s.Losses == nil && s.Unaware == nil {
		return nil
	}
	c := &catalog.Corrected{GivenUp: s.Losses.load(), Doubted: s.Unaware.load()}
	if r := s.Retraction; r != nil {
		c.Retracted = each(r.Spans, storedSpan.load)
		if dropped := r.Dropped.load(); !dropped.Empty() {
			c.Unfounded = []model.Span{dropped}
		}
	}
	return c
}
