package targets

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/store/series"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// scrapes is some consecutive scrapes of a window, by their places.
type scrapes = series.Stretch

// window is about a day of one target, and one of its lanes at a time. It decodes only the hours that it must.
type window struct {
	view.Samples
	places []float64 // 0, 1, 2 and so on
	runs   []model.Fact

	lane    int
	present []scrapes
	figures []series.Figure
	hours   []laneHour
	// values has the lane's sample at the place of each scrape that has one, in the hours that are decoded.
	values, packed []float64
	// anyUnknown tells that one of them is not finite.
	anyUnknown bool
	failure    error
}

type laneHour struct {
	figure  *series.Figure // nil without a sample, or if no figures were read
	has     bool
	decoded bool
}

// standing returns the scrapes that are not retracted, as runs that pass over none of some holes. The value of each is its place.
func (w *window) standing(f *view.Facts, holes []model.Hole) []model.Fact {
	for len(w.places) < len(w.Times) {
		w.places = append(w.places, float64(len(w.places)))
	}
	w.runs = w.runs[:0]
	for from, to := 0, 0; from < len(w.Times); from = to {
		for len(holes) > 0 && holes[0].From <= w.Times[from] {
			holes = holes[1:]
		}
		if to = len(w.Times); len(holes) > 0 {
			to, _ = slices.BinarySearch(w.Times, holes[0].From)
		}
		w.runs = append(w.runs, model.Fact{Time: w.Times[from], Times: w.Times[from:to], Values: w.places[from:to]})
	}
	return f.Standing(w.runs)
}

func scrapesOf(places []float64) scrapes {
	return scrapes{From: int(places[0]), To: int(places[0]) + len(places)}
}

// turnTo turns to a lane. Figured says whether to read its figures, with some stats.
func (w *window) turnTo(lane int, figured bool, stats series.Stats) {
	w.lane, w.present, w.anyUnknown = lane, w.Lanes[lane].Present, false
	w.hours, w.values = zeroed(w.hours, len(w.Hours)), buffers.Sized(w.values, len(w.Times))
	if figured {
		var err error
		w.figures, err = w.Figures(w.figures[:0], lane, stats)
		for i := range w.figures {
			w.hours[w.figures[i].Hour] = laneHour{figure: &w.figures[i], has: true}
		}
		w.failure = cmp.Or(w.failure, err)
		return
	}
	for _, present := range w.present {
		for hour := range w.byHour(present) {
			w.hours[hour].has = true
		}
	}
}

// takeFailure returns the first error in reading since the last call.
func (w *window) takeFailure() (err error) {
	err, w.failure = w.failure, nil
	return err
}

// from returns those of some stretches that end after a place.
func from(all []scrapes, place int) int {
	if len(all) > 0 && all[0].To > place {
		return 0
	}
	return sort.Search(len(all), func(i int) bool { return all[i].To > place })
}

// within yields the parts that some stretches in order have of another, and the index of each.
func within(all []scrapes, in scrapes) iter.Seq2[int, scrapes] {
	return func(yield func(int, scrapes) bool) {
		for i := from(all, in.From); i < len(all) && all[i].From < in.To && yield(i, all[i].Intersect(in)); {
			i++
		}
	}
}

func (w *window) byHour(in scrapes) iter.Seq2[int, scrapes] { return within(w.Hours, in) }

// last returns the place of the lane's last sample among some scrapes, or -1.
func (w *window) last(in scrapes) int { return lastOf(w.present, in) }

func lastOf(present []scrapes, in scrapes) int {
	i := from(present, in.To-1)
	switch {
	case i < len(present) && present[i].From < in.To:
		return in.To - 1
	case i > 0 && present[i-1].To > in.From:
		return present[i-1].To - 1
	}
	return -1
}

// samples yields the lane's samples among some scrapes, as many at a time as are consecutive, and the place of the first.
func (w *window) samples(in scrapes) iter.Seq2[int, []float64] {
	return func(yield func(int, []float64) bool) {
		for _, present := range within(w.present, in) {
			for hour := range w.byHour(present) {
				w.decode(hour)
			}
			if w.failure != nil || !yield(present.From, w.values[present.From:present.To]) {
				return
			}
		}
	}
}

func (w *window) decode(hour int) {
	if w.hours[hour].decoded || w.failure != nil {
		return
	}
	w.hours[hour].decoded = true
	if w.packed, w.failure = w.Values(w.packed[:0], w.lane, w.Hours[hour]); w.failure != nil {
		return
	}
	rest := w.packed
	w.anyUnknown = w.anyUnknown || leadingKnown(rest) < len(rest)
	for _, present := range within(w.present, w.Hours[hour]) {
		rest = rest[copy(w.values[present.From:present.To], rest):]
	}
}

func leadingKnown(values []float64) int {
	for i, v := range values {
		if !scrape.IsKnown(v) {
			return i
		}
	}
	return len(values)
}

// known is samples for those that are finite.
func (w *window) known(in scrapes) iter.Seq2[int, []float64] {
	return func(yield func(int, []float64) bool) {
		for first, values := range w.samples(in) {
			for from, to := 0, 0; from < len(values); from = to + 1 {
				to = len(values)
				if w.anyUnknown {
					to = from + leadingKnown(values[from:])
				}
				if from < to && !yield(first+from, values[from:to]) {
					return
				}
			}
		}
	}
}

// appendUnknown appends the places of the lane's samples that are not finite.
func (w *window) appendUnknown(places []int) []int {
	for hour, h := range w.hours {
		if !h.has || h.figure != nil && h.figure.Unknown == 0 {
			continue
		}
		for first, values := range w.samples(w.Hours[hour]) {
			for i := 0; i < len(values) && w.anyUnknown; i++ {
				if !scrape.IsKnown(values[i]) {
					places = append(places, first+i)
				}
			}
		}
	}
	return places
}

// cut is some scrapes of one hour that count alike in a bucket.
type cut struct {
	scrapes
	hour, bucket int
	weight       int64 // of each, in a level
}

// cuts are the same for all lanes of a window.
type cuts struct {
	all []cut
	// figured tells that the figures of hours serve for some of them.
	figured bool
	// edges has the places at which they begin and end, in order, and between the two indexes in that of each cut.
	edges   []int
	between []series.Stretch
}

func (c *cuts) findEdges() {
	c.edges, c.between = append(c.edges[:0], 0), c.between[:0]
	for i := range c.all {
		c.edges = append(c.edges, c.all[i].From, c.all[i].To)
	}
	slices.Sort(c.edges)
	c.edges = slices.Compact(c.edges)
	at := 0
	index := func(place int) int {
		if at += cmp.Compare(place, c.edges[at]); c.edges[at] != place {
			at, _ = slices.BinarySearch(c.edges, place)
		}
		return at
	}
	for i := range c.all {
		c.between = append(c.between, series.Stretch{From: index(c.all[i].From), To: index(c.all[i].To)})
	}
}

func (c *cuts) reset() { c.all, c.figured = c.all[:0], false }

func (c *cuts) add(w *window, in scrapes, bucket int, weight int64) {
	if in.Len() <= 0 {
		return
	}
	for hour, part := range w.byHour(in) {
		if n := len(c.all) - 1; n >= 0 && c.all[n] == (cut{scrapes{From: c.all[n].From, To: part.From}, hour, bucket, weight}) {
			part.From, c.all = c.all[n].From, c.all[:n]
		}
		c.all, c.figured = append(c.all, cut{part, hour, bucket, weight}), c.figured || part.Len() >= max(w.Hours[hour].Len()-1, 4)
	}
}

// count returns the number of the lane's samples in a cut.
func (w *window) count(c *cut) (n int64) {
	for _, present := range within(w.present, c.scrapes) {
		n += int64(present.Len())
	}
	return n
}

// total adds up the lane's finite samples in a cut. An hour's last scrape may stand into the next, so its figure also serves
// for that scrape, and for all but that.
func (w *window) total(c *cut) (sum exact.Sum) {
	if f, hour := w.hours[c.hour].figure, w.Hours[c.hour]; f != nil {
		last := scrapes{From: hour.To - 1, To: hour.To}
		if c.scrapes == hour {
			return f.Sum
		}
		if f.Unknown == 0 && (c.scrapes == last || c.scrapes == scrapes{From: hour.From, To: last.From}) {
			if w.last(last) >= 0 {
				sum = exact.Of(f.Last)
			}
			if c.scrapes == last {
				return sum
			}
			return f.Sum.Add(sum.Neg())
		}
	}
	for _, values := range w.known(c.scrapes) {
		sum = sum.Add(exact.Total(values))
	}
	return sum
}
