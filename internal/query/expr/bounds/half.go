package bounds

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
)

// half is what [Halves] have of the odd points and the crowds of one step. The zero half has no point.
type half struct {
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

func (h *half) spell() *spelled {
	if h.spelled == nil {
		h.spelled = new(spelled)
	}
	return h.spelled
}

// add adds a point that is not absent to a half.
func (a Aggregator) add(h *half, p *Point) {
	h.marks |= hasPoint
	switch a {
	case "sum":
		h.addTerm(p)
	case "avg":
		h.addToMean(p)
	case "count", "group":
		h.tally.addCounted(p)
	case "max":
		h.addToGreatest(p)
	case "min":
		h.addToLeast(p)
	default:
		h.addSpelled(p)
	}
}

func (a Aggregator) addCrowd(h *half, crowd Crowd) {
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

func isMinusZero(v float64) bool { return math.Float64bits(v) == 1<<63 }

func (h *half) addTerm(p *Point) {
	h.tally.add(p)
	if !isMinusZero(p.Lower) {
		h.marks |= lowerIsNoMinusZero
	}
	if !isMinusZero(p.Upper) || p.Presence == Possible {
		h.marks |= upperIsNoMinusZero
	}
}

// addToMean keeps the possible points, since only some of them may lower a mean.
func (h *half) addToMean(p *Point) {
	if p.Presence == Possible {
		h.addSpelled(p)
	} else {
		h.addTerm(p)
	}
}

// addCounted is [Tally.Add] for a tally that is only to give a count.
func (t *Tally) addCounted(p *Point) {
	if p.Presence == Certain && p.Missing == 0 {
		t.count++
	} else {
		t.Add(p.At(0))
	}
}

func (h *half) addSpelled(p *Point) {
	s := h.spell()
	s.points, s.count = p.appendQuickly(s.points), s.count+1
}

// isCertainNumber tells whether a point certainly is there, and is a number.
func (p *Point) isCertainNumber() bool { return p.Presence == Certain && !p.MayBeNaN }

// liesFarBelow tells that a point is less than another whatever both have lost. It has no branch, since losses come at random.
func (p *Point) liesFarBelow(q *Point) bool {
	return q.Lower-p.Upper > 2*((p.most-p.least)+(q.most-q.least))
}

func (h *half) addToGreatest(p *Point) {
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

func (h *half) addToLeast(p *Point) {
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

// join adds another half to one.
func (a Aggregator) join(h, other *half) {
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

func (h *half) append(b []byte) []byte {
	b = append(b, h.marks)
	if h.marks&hasCrowd != 0 {
		b = AppendFloat(b, h.most)
	}
	b = h.best.Append(h.tally.append(b, inWords))
	s := cmp.Or(h.spelled, &noneSpelled)
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(s.count)), uint64(len(s.crowds)))
	b = codec.AppendSized(b, s.points)
	for _, c := range s.crowds {
		b = AppendFloat(c.Append(b), c.Most)
	}
	return b
}

var noneSpelled spelled

// receive joins a half that [half.append] has written.
func (a Aggregator) receive(h *half, r *codec.Reader) {
	other := half{marks: r.Byte()}
	if other.marks&hasCrowd != 0 {
		other.most = ReadFloat(r)
	}
	h.tally.Receive(r)
	other.best = ReadPoint(r)
	a.join(h, &other)
	count, crowds, points := r.Int(len(r.B)), r.Int(len(r.B)), r.Sized()
	if count > 0 {
		s := h.spell()
		s.points, s.count = append(s.points, points...), s.count+count
	}
	for range crowds {
		h.spell().crowds = append(h.spell().crowds, Crowd{ReadPoint(r), ReadFloat(r)})
	}
}

// spelledPoints returns the points that count one by one, in the memory of room.
func (h *half) spelledPoints(room []Point) []Point {
	s := cmp.Or(h.spelled, &noneSpelled)
	points := buffers.Sized(room, s.count)
	ReadPoints(&codec.Reader{B: s.points}, points)
	return points
}

// finish returns an aggregation that does not spell, given a half and its spelled points. It may change both.
func (a Aggregator) finish(h *half, possible []Point) Point {
	switch a {
	case "count":
		return h.tally.Finish("count")
	case "group":
		return h.tally.Finish("count").At(1)
	case "sum":
		return h.withSigns(h.tally.Finish("sum"))
	case "avg":
		return h.mean(possible)
	}
	return h.best
}

func (h *half) withSigns(sum Point) Point {
	if h.marks&lowerIsNoMinusZero == 0 && sum.Lower == 0 {
		sum.Lower = minusZero
	}
	if h.marks&upperIsNoMinusZero == 0 && sum.Upper == 0 {
		sum.Upper = minusZero
	}
	return sum
}

// mean returns the mean of the tally and of some possible points. Unless there are crowds, its bounds take those in one by one.
func (h *half) mean(possible []Point) Point {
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
