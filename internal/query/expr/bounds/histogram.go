package bounds

import (
	"github.com/prometheus/prometheus/promql"

	"github.com/lacuna-archive/lacuna/model/exact"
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
	if len(crowds) == 0 {
		r, isUsual := usualQuantile(&share, buckets)
		if isUsual {
			return r
		}
	}
	return anyQuantile(share, buckets, crowds)
}

// usualQuantile is for complete counts that have lost last digits, as rates have, with a rank well inside a bucket. It allows for a
// few more last digits than [anyQuantile] does. That is far less than the room which an answer with doubts leaves for [evenedOut].
func usualQuantile(share *Point, buckets []Bucket) (_ Point, isUsual bool) {
	last := len(buckets) - 1
	if last < 1 || buckets[last].Edge != inf || !share.isPlain() || !(share.Lower >= 0x1p-6 && share.Lower < 1) || share.Missing > 0 {
		return Point{}, false
	}
	total := buckets[last].Count.Lower
	rank, within, loss, before, start := float64(share.Lower*total), 0, 0.0, 0.0, -inf
	for i := range buckets {
		count := &buckets[i].Count
		isEvenedOut := count.Lower != before && count.Lower-before <= evenedOut*count.Lower
		if !count.isNumber() || count.Missing > 0 || isEvenedOut || buckets[i].Edge == start {
			return Point{}, false
		}
		if count.Lower < rank {
			within = i + 1
		}
		loss, before, start = max(loss, count.most-count.least), count.Lower, buckets[i].Edge
	}
	if within >= last || !(total > 0x1p-500 && total < 0x1p500) || loss > total*0x1p-49 {
		return Point{}, false
	}
	upTo, edge, lost := &buckets[within].Count, buckets[within].Edge, buckets[last].Count.lost
	before, start = 0, 0
	if within > 0 {
		before, start, lost = buckets[within-1].Count.Lower, buckets[within-1].Edge, lost || buckets[within-1].Count.lost
	}
	width, inBucket := edge-start, upTo.Lower-before
	isInside := min(rank-before, upTo.Lower-rank) > total*0x1p-13 && start >= 0 && width > max(edge*0x1p-5, 0x1p-500) && edge < 0x1p500
	if !isInside || !lost && !upTo.lost { // without losses the result may be exact
		return Point{}, false
	}
	v := start + float64(width*((rank-before)/inBucket))
	room := float64(4*(loss+total*0x1p-52)/inBucket*width) + float64(edge*fewRoundings)
	return Exactly(v).between(v-room, v+room), true
}

func anyQuantile(share Point, buckets []Bucket, crowds []Crowd) Point {
	var all Point
	sameEdges, known := len(crowds) == 0, len(crowds) == 0
	for i := range buckets {
		count := &buckets[i].Count
		wide := Point{Missing: count.Missing, Flags: Flags{Presence: count.Presence, MayBeNaN: count.MayBeNaN}}
		wide.Lower, wide.Upper = count.widestBounds()
		all.include(&wide)
		sameEdges, known = sameEdges && count.Presence == Certain, known && count.Presence == Certain && count.Known()
	}
	unseen := Exactly(0)
	for _, c := range crowds {
		all, unseen = either(all, c.widest()), plus(unseen, c.total())
	}
	all = all.Needing(share)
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
	n := 0
	for i := 1; i < len(buckets); i++ {
		if buckets[n].Edge == buckets[i].Edge {
			buckets[n].Count = Aggregations["sum"]([]Point{buckets[n].Count, buckets[i].Count})
		} else if n++; n < i {
			buckets[n] = buckets[i]
		}
	}
	return buckets[:min(n+1, len(buckets))]
}

func prometheusQuantile(share float64, buckets []Bucket) float64 {
	const usualBuckets = 24
	theirs := make(promql.Buckets, 0, usualBuckets)
	for i := range buckets {
		theirs = append(theirs, promql.Bucket{UpperBound: buckets[i].Edge, Count: buckets[i].Count.Lower})
	}
	quantile, _, _, _, _, _ := promql.BucketQuantile(share, theirs)
	return quantile
}

// rankOf bounds the number of observations up to a quantile. Unseen buckets may add so many to any count.
func rankOf(share Point, buckets []Bucket, unseen, slack float64) Point {
	total := Exactly(0)
	for i := range buckets {
		least, most := buckets[i].Count.widestBounds()
		if least > total.Lower && buckets[i].Count.Presence == Certain {
			total.Lower = least
		}
		if most > total.Upper {
			total.Upper = most
		}
	}
	return times(share, total.within(total.Lower*(1-slack), (total.Upper+unseen)*(1+slack), false)).widest()
}

// interpolate is for buckets that are all there, up to an infinite edge. The quantile is least for the least rank among the
// greatest counts.
func interpolate(share Point, buckets []Bucket, slack float64) Point {
	rank := rankOf(share, buckets, 0, slack)
	least, most := reachOf(rank.Lower, buckets, 1+slack, exact.Below), reachOf(rank.Upper, buckets, 1-slack, exact.Above)
	return rank.within(least, most, !(rank.Lower > 0 && rank.Upper < inf))
}

// reachOf returns the place at which some counts reach a rank, rounded to one side. They count by their bounds on the other
// side, times a factor.
func reachOf(rank float64, buckets []Bucket, factor float64, side exact.Side) float64 {
	start, before := min(0, buckets[0].Edge), 0.0
	for i := range buckets[:len(buckets)-1] {
		edge := buckets[i].Edge
		least, upTo := buckets[i].Count.widestBounds()
		if side == exact.Above {
			upTo = least
		}
		upTo = max(before, upTo*factor)
		if upTo < rank {
			start, before = edge, upTo
			continue
		}
		part := rounded(exact.Quotient, rounded(exact.Plus, rank, -before, side), rounded(exact.Plus, upTo, -before, side.Opposite()), side)
		at := rounded(exact.Plus, start, rounded(exact.Product, rounded(exact.Plus, edge, -start, side), part, side), side)
		switch {
		case side == exact.Below && !(at >= start):
			return start
		case side == exact.Above && !(at <= edge):
			return edge
		}
		return at
	}
	return start
}

// rounded returns the result of an operation, rounded to one side.
func rounded(op func(a, b float64) (float64, exact.Side), a, b float64, side exact.Side) float64 {
	v, own := op(a, b)
	if !finite(v) {
		return v
	}
	return stepped(v, own&side)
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
