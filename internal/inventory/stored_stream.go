package inventory

import "github.com/lacuna-archive/lacuna/internal/catalog"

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
}

type storedSpans struct{ Spans []storedSpan }

type storedRetraction struct {
	Spans   []storedSpan
	Dropped storedSpan
}

type storedOutliers struct{ Lowest, Highest float64 }

func storeStream(s catalog.Stream) storedStream {
	return storedStream{
		Metric: s.Metric, Carried: s.Carried, Ended: s.Ended, Told: s.Told,
		Period: s.Period, Hold: s.Hold, FormerHold: s.FormerHold, Interval: s.Interval,
		Start: s.Start, FirstEpoch: s.FirstEpoch, End: s.End, Age: s.Age, Resumes: s.Resumes,
		Waiting: s.Waiting, Stranded: s.Stranded, GivenUp: s.GivenUp, Vouched: s.Vouched, Min: s.Min, Max: s.Max,
		Outliers: optional(s.Outliers, func(o catalog.Outliers) storedOutliers { return storedOutliers(o) }),
		Unaware:  optional(s.Unaware, func(u catalog.Unaware) storedSpans { return storedSpans{each(u.Spans, storeSpan)} }),
		Losses:   optional(s.Losses, func(l catalog.Losses) storedSpans { return storedSpans{each(l.Spans, storeSpan)} }),
		Retraction: optional(s.Retraction, func(r catalog.Retraction) storedRetraction {
			return storedRetraction{each(r.Spans, storeSpan), storeSpan(r.Dropped)}
		}),
	}
}

func (s storedStream) load() catalog.Stream {
	return catalog.Stream{
		Metric: s.Metric, Carried: s.Carried, Ended: s.Ended, Told: s.Told,
		Period: s.Period, Hold: s.Hold, FormerHold: s.FormerHold, Interval: s.Interval,
		Start: s.Start, FirstEpoch: s.FirstEpoch, End: s.End, Age: s.Age, Resumes: s.Resumes,
		Waiting: s.Waiting, Stranded: s.Stranded, GivenUp: s.GivenUp, Vouched: s.Vouched, Min: s.Min, Max: s.Max,
		Outliers: optional(s.Outliers, func(o storedOutliers) catalog.Outliers { return catalog.Outliers(o) }),
		Unaware:  optional(s.Unaware, func(u storedSpans) catalog.Unaware { return catalog.Unaware{Spans: each(u.Spans, storedSpan.load)} }),
		Losses:   optional(s.Losses, func(l storedSpans) catalog.Losses { return catalog.Losses{Spans: each(l.Spans, storedSpan.load)} }),
		Retraction: optional(s.Retraction, func(r storedRetraction) catalog.Retraction {
			return catalog.Retraction{Spans: each(r.Spans, storedSpan.load), Dropped: r.Dropped.load()}
		}),
	}
}
