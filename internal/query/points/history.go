package points

import (
	"math"
	"sort"

	"github.com/prometheus/prometheus/promql"

	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
)

// History is what is known of one series: the readings and holes of a source, or the points of a subquery.
type History struct {
	Samples []promql.FPoint
	// values has just their values, unless they are a subquery's.
	values []float64
	// holes are in time order, and apart.
	holes []hole
	// terms has the holes of each source, in time order too. They say what a window lacks, unless it is a subquery's.
	terms []termHoles
	// points are a subquery's, at some instants, if any has lost something to rounding.
	points      []bounds.Point
	first, step int64
}

// hole is a doubt that a window may take part of. It has at most one sample in each of its periods.
type hole struct {
	bounds.Doubt
	period int64
}

// Cut sets a window to the part of the history in (from, to].
func (h *History) Cut(w *bounds.Window, from, to int64) {
	first := sort.Search(len(h.Samples), func(i int) bool { return h.Samples[i].T > from })
	end := sort.Search(len(h.Samples), func(i int) bool { return h.Samples[i].T > to })
	w.Samples, w.Values = h.Samples[first:end], nil
	if len(h.values) > 0 {
		w.Values = h.values[first:end]
	}
	if h.points != nil {
		w.Points, w.Step = h.points[h.upTo(from):h.upTo(to)], h.step
	}
	h.CutHoles(w, from, to)
}

// CutHoles is Cut, but for the samples.
func (h *History) CutHoles(w *bounds.Window, from, to int64) {
	w.From, w.To, w.Doubts, w.Missing = from, to, w.Doubts[:0], 0
	for _, hole := range h.holes[sort.Search(len(h.holes), func(i int) bool { return h.holes[i].Last > from }):] {
		if hole.First > to {
			break
		}
		hole.First, hole.Last = max(hole.First, from+1), min(hole.Last, to)
		slots := int(model.Floor(hole.Last, hole.period)-model.Floor(hole.First, hole.period))/int(hole.period) + 1
		hole.Count = min(hole.Count, slots)
		if len(h.terms) == 0 || hole.Presence == bounds.Certain {
			w.Missing += hole.Missing
		}
		if hole.Count > 0 {
			w.Doubts = append(w.Doubts, hole.Doubt)
		}
	}
	window := model.Span{From: from + 1, To: to + 1}
	terms := h.terms[sort.Search(len(h.terms), func(i int) bool { return h.terms[i].end() > window.From }):]
	for i := 0; i < len(terms) && terms[i].holes[0].From < window.To; i++ {
		w.Missing += terms[i].Absent(terms[i].holes, window).Missing()
	}
}

// countSure notes how many readings each doubt of a stream's window certainly has. Any scrape of a target may lack a series.
func (h *History) countSure(w *bounds.Window) {
	for i := range w.Doubts {
		d := &w.Doubts[i]
		k := sort.Search(len(h.terms), func(k int) bool { return h.terms[k].end() > d.First })
		if k == len(h.terms) || d.Presence == bounds.Certain {
			continue
		}
		holes := h.terms[k].holes
		at := sort.Search(len(holes), func(at int) bool { return holes[at].To > d.First })
		d.Sure = min(int(h.terms[k].Absent(holes[at:at+1], model.Span{From: d.First, To: d.Last + 1}).AtLeast), d.Count)
	}
}

// upTo counts the points at or before a time.
func (h *History) upTo(time int64) int {
	if time < h.first {
		return 0
	}
	return int(min((time-h.first)/h.step+1, int64(len(h.points))))
}

// Reset empties it, and keeps its memory.
func (h *History) Reset() {
	*h = History{Samples: h.Samples[:0], values: h.values[:0], holes: h.holes[:0], terms: h.terms[:0]}
}

// termHoles is the holes of one source, of which there is at least one.
type termHoles struct {
	view.Rules
	holes []model.Hole
}

func (t *termHoles) end() int64 { return t.holes[len(t.holes)-1].To }

// AddHoles adds those of a source, as far as they lie before end. Each absent reading may have any value within the limits.
func (h *History) AddHoles(holes []model.Hole, rules view.Rules, limits model.Limits, end int64) {
	if len(holes) == 0 {
		return
	}
	reading := bounds.Point{Lower: limits.Min, Upper: limits.Max, Missing: 1}
	reading.Presence = bounds.Possible
	term := termHoles{rules, holes}
	h.terms = append(h.terms, term)
	for _, whole := range holes {
		for part, tail := range term.Parts(whole, model.Span{To: end}) {
			doubt := bounds.Doubt{Point: reading, First: part.From, Last: part.To - 1, Count: int(whole.Count)}
			if tail {
				doubt.Count = math.MaxInt
			}
			h.holes = append(h.holes, hole{doubt, term.SlotLength()})
		}
	}
}
