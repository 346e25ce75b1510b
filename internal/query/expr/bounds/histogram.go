package bounds

import (
	"slices"

	"github.com/prometheus/prometheus/promql"
)

// Bucket counts the observations of a classic histogram up to an edge.
type Bucket struct {
	Edge  float64
	Count Point
}

// evenedOut is the share by which Prometheus may move a count to make it equal to that of the bucket before.
const evenedOut = 4e-12

// HistogramQuantile is PromQL's, for buckets in the order of their edges, of which none is absent. The crowds are further
// buckets with any edges.
func HistogramQuantile(share Point, buckets []Bucket, crowds []Crowd) Point {
	var all Point
	for _, b := range buckets {
		all = either(all, b.Count.widest())
	}
	unseen := Exactly(0)
	for _, c := range crowds {
		all, unseen = either(all, c.widest()), plus(unseen, c.total())
	}
	all = all.Needing(share)
	sameEdges := len(crowds) == 0 && !slices.ContainsFunc(buckets, func(b Bucket) bool { return b.Count.Presence != Certain })
	known := sameEdges && !slices.ContainsFunc(buckets, func(b Bucket) bool { return !b.Count.Known() })
	wide := share.widest()
	isPlain := all.Lower >= 0 && !all.MayBeNaN && wide.Lower >= 0 && wide.Upper <= 1 && !share.MayBeNaN
	buckets = joinEdges(buckets)
	switch {
	case all.Presence == Absent:
		return Point{}
	case share.Known() && (known || !(share.Lower >= 0 && share.Lower <= 1)):
		r := all.At(prometheusQuantile(share.Lower, buckets))
		if isPlain && share.Lower > 0 && share.Lower < 1 && !r.onlyNaN() {
			return r.reaching(interpolate(wide, buckets, 0))
		}
		return r
	case !isPlain:
		return all.unknown()
	case !sameEdges:
		lower, upper := betweenEdges(wide, buckets, unseen.widest().Upper, len(crowds) > 0)
		return all.within(lower, upper, true)
	case len(buckets) < 2 || buckets[len(buckets)-1].Edge < inf:
		return all.At(nan)
	}
	r := interpolate(wide, buckets, evenedOut)
	return all.within(r.Lower, r.Upper, r.MayBeNaN)
}

// joinEdges adds up the buckets whose edges are equal, as 1 and 1.0 are.
func joinEdges(buckets []Bucket) []Bucket {
	joined := buckets[:0]
	for _, b := range buckets {
		if n := len(joined) - 1; n >= 0 && joined[n].Edge == b.Edge {
			joined[n].Count = Aggregations["sum"]([]Point{joined[n].Count, b.Count})
		} else {
			joined = append(joined, b)
		}
	}
	return joined
}

func prometheusQuantile(share float64, buckets []Bucket) float64 {
	theirs := make(promql.Buckets, len(buckets))
	for i, b := range buckets {
		theirs[i] = promql.Bucket{UpperBound: b.Edge, Count: b.Count.Lower}
	}
	quantile, _, _, _, _, _ := promql.BucketQuantile(share, theirs)
	return quantile
}

// rankOf bounds the number of observations up to a quantile. Unseen buckets may add so many to any count.
func rankOf(share Point, buckets []Bucket, unseen, slack float64) Point {
	total := Exactly(0)
	for _, b := range buckets {
		count := b.Count.widest().orZero()
		total.Lower, total.Upper = max(total.Lower, count.Lower), max(total.Upper, count.Upper)
	}
	return times(share, total.within(total.Lower*(1-slack), (total.Upper+unseen)*(1+slack), false)).widest()
}

// interpolate is for buckets that are all there, up to an infinite edge. The quantile is least for the least rank among the
// greatest counts.
func interpolate(share Point, buckets []Bucket, slack float64) Point {
	rank := rankOf(share, buckets, 0, slack)
	least := reachOf(rank.Lower, buckets, func(p Point) float64 { return p.Upper * (1 + slack) })
	most := reachOf(rank.Upper, buckets, func(p Point) float64 { return p.Lower * (1 - slack) })
	return rank.within(least.Lower, most.Upper, !(rank.Lower > 0 && rank.Upper < inf))
}

// reachOf bounds the place at which some counts reach a rank.
func reachOf(rank float64, buckets []Bucket, count func(Point) float64) Point {
	start, before := min(0, buckets[0].Edge), 0.0
	for _, b := range buckets[:len(buckets)-1] {
		upTo := max(before, count(b.Count.widest()))
		if upTo >= rank {
			part := over(minus(Exactly(rank), Exactly(before)), minus(Exactly(upTo), Exactly(before)))
			at := plus(Exactly(start), times(minus(Exactly(b.Edge), Exactly(start)), part)).widest()
			at = at.within(at.Lower, at.Upper, false)
			return at.within(max(at.Lower, start), min(at.Upper, b.Edge), false)
		}
		start, before = b.Edge, upTo
	}
	return Exactly(start)
}

// betweenEdges bounds a quantile by edges alone, since it is not known which buckets lie around it.
func betweenEdges(share Point, buckets []Bucket, unseen float64, anyEdge bool) (lower, upper float64) {
	rank := rankOf(share, buckets, unseen, 2*evenedOut)
	lower, upper = -inf, inf
	if !anyEdge {
		lower = min(0, buckets[0].Edge)
		upper = lower
	}
	most := 0.0
	for _, b := range buckets {
		count := b.Count.widest()
		most = max(most, count.Upper+unseen)
		switch {
		case b.Edge == inf:
			continue
		case count.Presence == Certain && count.Lower >= rank.Upper:
			return lower, b.Edge
		case count.Presence == Certain && most < rank.Lower:
			lower = b.Edge
		}
		upper = max(upper, b.Edge)
	}
	return lower, upper
}
