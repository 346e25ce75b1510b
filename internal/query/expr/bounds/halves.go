package bounds

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
)

// Half is the first half of an aggregation: what that needs of some points. Halves join, and the result does not depend on how
// the points were shared among them. The zero Half has no point.
type Half struct {
	tally Tally
	// best is the least or the greatest point.
	best Point
	// spelled, unless it is nil, has the points that count one by one.
	spelled *spelled
	// most is how many unseen series it has.
	most  float64
	marks uint8
}

type spelled struct {
	// points has so many, as [AppendPoints] writes them. That takes a fifth of their memory.
	points []byte
	count  int
	crowds []Crowd
}

// The marks of a half. A bound of a sum is −0 only if that of every term is.
const (
	hasPoint = 1 << iota
	hasCrowd
	lowerIsNoMinusZero
	upperIsNoMinusZero
)

// IsEmpty tells whether it has no point.
func (h *Half) IsEmpty() bool { return h.marks == 0 }

// Most returns how many series its crowds stand for.
func (h *Half) Most() float64 { return h.most }

// Reset empties it, and keeps its memory.
func (h *Half) Reset() {
	*h = Half{spelled: h.spelled}
	if h.spelled != nil {
		*h.spelled = spelled{points: h.spelled.points[:0], crowds: h.spelled.crowds[:0]}
	}
}

func (h *Half) spell() *spelled {
	if h.spelled == nil {
		h.spelled = new(spelled)
	}
	return h.spelled
}

// Aggregator is an aggregation of PromQL, in two halves.
type Aggregator string

// Exists tells whether there is such an aggregation.
func (a Aggregator) Exists() bool { return Aggregations[string(a)] != nil || a == "quantile" }

// Spells tells whether its halves keep every point.
func (a Aggregator) Spells() bool { return a == "quantile" || a == "stddev" || a == "stdvar" }

// Add adds each point of a series that is not absent to the half of its step.
func (a Aggregator) Add(halves []Half, points []Point) {
	add := (*Half).addSpelled
	switch a {
	case "sum":
		add = (*Half).addTerm
	case "avg":
		add = (*Half).addToMean
	case "count", "group":
		add = (*Half).addCounted
	case "max":
		add = (*Half).addToGreatest
	case "min":
		add = (*Half).addToLeast
	}
	halves = halves[:len(points)]
	for i := range points {
		if points[i].Presence != Absent {
			add(&halves[i], &points[i])
			halves[i].marks |= hasPoint
		}
	}
}

// AddCrowds is Add for an unseen series, which stands for so many at each step.
func (a Aggregator) AddCrowds(halves []Half, points []Point, most []float64) {
	for i := range points {
		if points[i].Presence == Absent {
			continue
		}
		h, crowd := &halves[i], Crowd{points[i], most[i]}
		h.most, h.marks = h.most+crowd.Most, h.marks|hasCrowd|lowerIsNoMinusZero|upperIsNoMinusZero
		switch {
		case a.Spells():
			h.spell().crowds = append(h.spell().crowds, crowd)
		case a == "max":
			h.addToGreatest(&crowd.Point)
		case a == "min":
			h.addToLeast(&crowd.Point)
		default:
			h.tally.AddCrowd(crowd, inf)
		}
	}
}

func isMinusZero(v float64) bool { return math.Float64bits(v) == 1<<63 }

func (h *Half) addTerm(p *Point) {
	h.tally.add(p)
	if !isMinusZero(p.Lower) {
		h.marks |= lowerIsNoMinusZero
	}
	if !isMinusZero(p.Upper) || p.Presence == Possible {
		h.marks |= upperIsNoMinusZero
	}
}

// addToMean keeps the possible points, since only some of them may lower a mean.
func (h *Half) addToMean(p *Point) {
	if p.Presence == Possible {
		h.addSpelled(p)
	} else {
		h.addTerm(p)
	}
}

func (h *Half) addCounted(p *Point) { h.tally.AddCounted(p) }

// AddCounted is [Tally.Add] for a tally that is only to give a count.
func (t *Tally) AddCounted(p *Point) {
	if p.Presence == Certain && p.Missing == 0 {
		t.count++
	} else {
		t.Add(p.At(0))
	}
}

func (h *Half) addSpelled(p *Point) {
	s := h.spell()
	s.points, s.count = p.appendQuickly(s.points), s.count+1
}

// isCertainNumber tells whether a point certainly is there, and is a number.
func (p *Point) isCertainNumber() bool { return p.Presence == Certain && !p.MayBeNaN }

// Widest returns the bounds of a point with all that it has lost.
func (p *Point) Widest() (least, most float64) { return p.widestBounds() }

// liesFarBelow tells that a point is less than another whatever both have lost. It has no branch, since losses come at random.
func (p *Point) liesFarBelow(q *Point) bool {
	return q.Lower-p.Upper > 2*((p.most-p.least)+(q.most-q.least))
}

func (h *Half) addToGreatest(p *Point) {
	switch best := &h.best; {
	case best.Presence == Absent:
		*best = *p
	case !best.isCertainNumber() || !p.isCertainNumber():
		*best = Aggregations["max"]([]Point{*best, *p})
	case p.liesFarBelow(best):
		best.Missing += p.Missing
	default:
		best.joinSure(p, func(a, b float64) float64 { return max(a, b) })
	}
}

func (h *Half) addToLeast(p *Point) {
	switch best := &h.best; {
	case best.Presence == Absent:
		*best = *p
	case !best.isCertainNumber() || !p.isCertainNumber():
		*best = Aggregations["min"]([]Point{*best, *p})
	case best.liesFarBelow(p):
		best.Missing += p.Missing
	default:
		best.joinSure(p, func(a, b float64) float64 { return min(a, b) })
	}
}

// joinSure makes a sure point the least or the greatest of itself and another.
func (p *Point) joinSure(q *Point, choose func(a, b float64) float64) {
	least, most := p.widestBounds()
	otherLeast, otherMost := q.widestBounds()
	p.Lower, p.Upper, p.Missing = choose(p.Lower, q.Lower), choose(p.Upper, q.Upper), p.Missing+q.Missing
	if p.lost || q.lost {
		*p = p.between(choose(least, otherLeast), choose(most, otherMost))
	}
}

// Join adds another half to one.
func (a Aggregator) Join(h, other *Half) {
	h.tally.Join(&other.tally)
	h.most, h.marks = h.most+other.most, h.marks|other.marks
	switch {
	case other.best.Presence == Absent:
	case a == "max":
		h.addToGreatest(&other.best)
	default:
		h.addToLeast(&other.best)
	}
	if other.spelled != nil {
		s := h.spell()
		s.points, s.crowds = append(s.points, other.spelled.points...), append(s.crowds, other.spelled.crowds...)
		s.count += other.spelled.count
	}
}

// Append appends the half.
func (h *Half) Append(b []byte) []byte {
	b = append(b, h.marks)
	if h.IsEmpty() {
		return b
	}
	if h.marks&hasCrowd != 0 {
		b = AppendFloat(b, h.most)
	}
	b = h.best.Append(h.tally.Append(b))
	s := cmp.Or(h.spelled, &noneSpelled)
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(s.count)), uint64(len(s.crowds)))
	b = codec.AppendSized(b, s.points)
	for _, c := range s.crowds {
		b = AppendFloat(c.Append(b), c.Most)
	}
	return b
}

var noneSpelled spelled

// Receive joins a half that [Half.Append] has written.
func (a Aggregator) Receive(h *Half, r *codec.Reader) {
	other := Half{marks: r.Byte()}
	if other.IsEmpty() {
		return
	}
	if other.marks&hasCrowd != 0 {
		other.most = ReadFloat(r)
	}
	h.tally.Receive(r)
	other.best = ReadPoint(r)
	a.Join(h, &other)
	count, crowds, points := r.Int(len(r.B)), r.Int(len(r.B)), r.Sized()
	if count > 0 {
		s := h.spell()
		s.points, s.count = append(s.points, points...), s.count+count
	}
	for range crowds {
		h.spell().crowds = append(h.spell().crowds, Crowd{ReadPoint(r), ReadFloat(r)})
	}
}

// Finish returns the aggregation of a half that is not empty, which it may change. Only a quantile takes the parameter.
func (a Aggregator) Finish(h *Half, parameter Point) Point {
	s := cmp.Or(h.spelled, &noneSpelled)
	var points []Point
	if s.count > 0 {
		room := spelledRooms.Get().(*[]Point)
		defer spelledRooms.Put(room)
		*room = slices.Grow((*room)[:0], s.count+len(s.crowds))
		points = (*room)[:s.count]
		ReadPoints(&codec.Reader{B: s.points}, points)
	}
	switch a {
	case "min", "max":
		return h.best
	case "count":
		return h.tally.Finish("count")
	case "group":
		return h.tally.Finish("count").At(1)
	case "sum":
		return h.withSigns(h.tally.Finish("sum"))
	case "avg":
		return h.mean(points)
	case "quantile":
		return Aggregation(func(points []Point) Point { return Quantile(parameter, points) }).Among(string(a), points, s.crowds)
	}
	return Aggregations[string(a)].Among(string(a), points, s.crowds)
}

var spelledRooms = sync.Pool{New: func() any { return new([]Point) }}

func (h *Half) withSigns(sum Point) Point {
	if h.marks&lowerIsNoMinusZero == 0 && sum.Lower == 0 {
		sum.Lower = minusZero
	}
	if h.marks&upperIsNoMinusZero == 0 && sum.Upper == 0 {
		sum.Upper = minusZero
	}
	return sum
}

// mean returns the mean of the tally and of some possible points. Unless there are crowds, its bounds take those in one by one.
func (h *Half) mean(possible []Point) Point {
	if len(possible) == 0 {
		return h.withSigns(h.tally.Finish("avg"))
	}
	if h.marks&hasCrowd == 0 && h.tally.IsEmpty() {
		return Aggregations["avg"](possible)
	}
	var certain Tally
	certain.Join(&h.tally)
	for _, p := range possible {
		h.tally.Add(p)
	}
	all, tight := h.tally.Finish("avg"), certain.Finish("avg")
	if h.marks&hasCrowd != 0 || tight.onlyNaN() {
		return all
	}
	possible = slices.DeleteFunc(possible, Point.onlyNaN)
	lowest := []func(Point) float64{func(p Point) float64 { return p.Lower }, func(p Point) float64 { return -p.Upper }}
	if anyLost(possible) {
		lowest = append(lowest, func(p Point) float64 { return p.widest().Lower }, func(p Point) float64 { return -p.widest().Upper })
	}
	for _, of := range lowest {
		tight = Either(tight, leastMeanWith(&certain, possible, of))
	}
	tight.Missing, tight.MayBeNaN = all.Missing, all.MayBeNaN
	return tight
}

// leastMeanWith returns the means of a tally with each of some points more, least first, for as long as those may lower it.
func leastMeanWith(certain *Tally, possible []Point, lowest func(Point) float64) (means Point) {
	slices.SortFunc(possible, func(a, b Point) int {
		return cmp.Or(cmp.Compare(lowest(a), lowest(b)), cmp.Compare(a.Lower, b.Lower), cmp.Compare(a.Upper, b.Upper))
	})
	var t Tally
	t.Join(certain)
	mean := t.Finish("avg")
	for _, p := range possible {
		if !(lowest(p) <= math.Nextafter(lowest(mean), inf)) || lowest(mean) == -inf {
			break
		}
		p.Presence = Certain
		t.Add(p)
		mean = t.Finish("avg")
		means = Either(means, mean)
	}
	return means
}
