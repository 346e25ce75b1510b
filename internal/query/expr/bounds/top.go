package bounds

import (
	"cmp"
	"math"
	"slices"
)

// rank is a value that a point may have, and which point that is.
type rank struct {
	value float64
	point int
}

// Top lowers the presence of some points, which may be absent, to that of being among the k greatest. NaN
// is less than any number. Of two points that are equal, tie tells which comes first.
//
// A point certainly is among them if, at its least, fewer than k others can be ahead of it. It possibly is
// if, at its greatest, fewer than k must be.
func Top(k Point, points []Point, tie func(i, j int) int) { TopAmong(k, points, nil, tie) }

// TopAmong is Top for points that each stand for up to so many series. With nil, each is one.
func TopAmong(k Point, points []Point, each []float64, tie func(i, j int) int) {
	order := func(a, b rank) int {
		switch {
		case a.value > b.value:
			return -1
		case a.value < b.value:
			return 1
		}
		if by := cmp.Compare(b.value, a.value); by != 0 || a.point == b.point {
			return by
		}
		return tie(a.point, b.point)
	}
	worst := func(i int) rank {
		if points[i].MayBeNaN {
			return rank{nan, i}
		}
		return rank{points[i].Lower, i}
	}
	size := func(k float64) int { return int(math.Floor(max(0, min(k, float64(len(points)))))) }
	fewest, most := size(k.Lower), size(k.Upper)
	if hasRoomForAll(k, points, each) {
		return
	}
	canLead, mustLead := leaders{n: fewest + 1, order: order}, leaders{n: max(most, 1), order: order}
	room := make([]rank, 2*min(len(points), 2*most+20))
	canLead.held, mustLead.held = room[:0:len(room)/2], room[len(room)/2:][:0]
	missing := k.Missing
	for i := range points {
		if p := &points[i]; p.Presence != Absent {
			canLead.add(rank{p.Upper, i})
			if missing += p.Missing; p.Presence == Certain {
				mustLead.add(worst(i))
			}
		}
	}
	rival, rivalled := canLead.last()
	if each != nil {
		rival, rivalled = nthAmong(math.Floor(max(k.Lower, 0))+1, points, each, order)
	}
	bar, barred := mustLead.last()
	for i := range points {
		switch p := &points[i]; {
		case p.Presence == Absent:
		case most == 0 || barred && order(rank{p.Upper, i}, bar) > 0:
			*p = Point{}
		case rivalled && order(worst(i), rival) >= 0:
			p.Presence, p.Missing = Possible, missing
		}
	}
}

// hasRoomForAll tells whether some points stand for no more than k series.
func hasRoomForAll(k Point, points []Point, each []float64) bool {
	room := math.Floor(k.Lower)
	for i := 0; i < len(points) && room >= 0; i++ {
		switch {
		case points[i].Presence == Absent:
		case each == nil:
			room--
		default:
			room -= max(each[i], 1)
		}
	}
	return room >= 0
}

// nthAmong returns the nth rank that some points can have, if they stand for so many series.
func nthAmong(n float64, points []Point, each []float64, order func(a, b rank) int) (rank, bool) {
	ranks := make([]rank, 0, 32)
	for i := range points {
		if points[i].Presence != Absent {
			ranks = append(ranks, rank{points[i].Upper, i})
		}
	}
	slices.SortFunc(ranks, order)
	ahead := 0.0
	for _, r := range ranks {
		ahead += each[r.point]
		if ahead >= n {
			return r, true
		}
	}
	return rank{}, false
}

// leaders finds the nth rank of many, while holding few.
type leaders struct {
	n     int
	order func(a, b rank) int
	held  []rank
	// full tells that the first n of held are in order, and nothing behind them matters.
	full bool
}

func (l *leaders) add(r rank) {
	if l.full && l.order(r, l.held[l.n-1]) > 0 {
		return
	}
	l.held = append(l.held, r)
	if l.n > fewLeaders {
		if len(l.held) >= 2*l.n+16 {
			l.last()
		}
		return
	}
	for i := len(l.held) - 1; i > 0 && l.order(r, l.held[i-1]) < 0; i-- {
		l.held[i], l.held[i-1] = l.held[i-1], r
	}
	l.held, l.full = l.held[:min(len(l.held), l.n)], len(l.held) >= l.n
}

// fewLeaders is how many are kept in order all the while.
const fewLeaders = 24

// last returns the nth rank, if there are so many.
func (l *leaders) last() (rank, bool) {
	if l.full = len(l.held) >= l.n; !l.full {
		return rank{}, false
	}
	if l.n > fewLeaders {
		slices.SortFunc(l.held, l.order)
	}
	l.held = l.held[:l.n]
	return l.held[l.n-1], true
}
