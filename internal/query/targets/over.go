package targets

import (
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/query/level"
	"github.com/lacuna-archive/lacuna/internal/store/series"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// overWork is a worker's memory for questions with an over.
type overWork struct {
	model.Reduction
	terms   []int
	absent  [][]absence // of each term in each bucket
	cuts    cuts
	unknown []int
	hidings [61]struct {
		hiding
		cell model.Cell
	}
	// unfinished has the series' buckets that reach beyond a window, and those of twins.
	unfinished   map[seriesBucket]*tally
	mayHaveTwins bool
	// relabelled tells that the terms do not all fix the same labels.
	relabelled bool
	// nextBegins is when the term after the one in hand does. An addition shares its last slot with that.
	nextBegins int64
}

// absence is what the holes of a term hide in a bucket: the most scrapes, and where the last hole begins.
type absence struct{ scrapes, lastHole int64 }

type seriesBucket struct {
	group  *group
	name   int32
	bucket int
}

// tally sums up some samples of a series.
type tally struct {
	model.SeriesBucket
	last       int64 // the time of the last
	besideTwin bool  // in one scrape
}

var overStats = [...]series.Stats{
	model.OverAvg: series.Sum, model.OverSum: series.Sum, model.OverMin: series.Least, model.OverMax: series.Greatest, model.OverLast: series.Last,
	model.OverCount: 0,
}

// passOver adds the groups of one pass over the terms of a target.
func (w *Worker) passOver(terms []int) error {
	o := &w.over
	o.terms, o.Reduction, o.unfinished = terms, w.Reduction, nil
	o.relabelled = slices.ContainsFunc(terms[1:], func(i int) bool {
		return !slices.Equal(w.task.Sources[i].Fixed(), w.task.Sources[terms[0]].Fixed())
	})
	o.mayHaveTwins = o.relabelled
	if w.Across == model.AcrossCount { // no value makes a difference
		o.Over = model.OverCount
	}
	if w.names.pass == 0 {
		w.addAbsences()
	}
	if w.names.pass == 0 && len(terms) == 1 {
		if done, err := w.fold(terms[0]); done || err != nil {
			return err
		}
	}
	for k, source := range terms {
		if o.nextBegins = model.Forever; k+1 < len(terms) {
			o.nextBegins = w.life(terms[k+1]).From
		}
		for _, part := range [...]model.Span{{To: o.nextBegins}, {From: o.nextBegins, To: model.Forever}} {
			if part = part.Intersect(w.grid.Intersect(w.life(source))); part.Empty() {
				continue
			}
			for span := range level.Windows(part, w.reader.Days()) {
				if err := w.addOver(source, span); err != nil {
					return err
				}
			}
		}
		w.countUnknown(source, func(r row, bucket int, missing int64) { r.(*overRow).allCounts()[bucket].missing += missing })
	}
	w.finishTallies(model.Forever)
	return nil
}

func (w *Worker) life(source int) model.Span {
	return model.Span{From: w.task.Sources[source].Start, To: w.task.Sources[source].End}
}

// addAbsences adds what the holes of a target may hide to the rows of its terms' keys.
func (w *Worker) addAbsences() {
	o := &w.over
	o.absent = buffers.Sized(o.absent, len(o.terms))
	for k, source := range o.terms {
		o.absent[k] = zeroed(o.absent[k], w.grid.Buckets)
		facts, r := &w.reader.Sources[source], w.row(w.task.entries[source]).(*overRow)
		w.holes = facts.Holes(w.holes[:0], w.grid.Span)
		for i, holes := range bucketsWith(w.holes, &w.grid) {
			var b model.Bucket
			facts.AddAbsent(&b, holes, w.grid.Bucket(i))
			r.allCounts()[i].add(counts{missing: b.Missing, inTail: b.InTail})
			o.absent[k][i] = absence{b.Missing + b.Uncounted, holes[len(holes)-1].From}
		}
	}
	for k, source := range o.terms {
		e := w.task.entries[source]
		r := w.row(e).(*overRow)
		for i, own := range o.absent[k] {
			if own.scrapes > 0 {
				all, limits := w.joinTerms(i, e.key.meets)
				w.Across.Join(r.cell(i), o.hidden(hiding{o.Reduction, float64(own.scrapes) * w.limits[source].MaxSeries, all.scrapes, limits}))
			}
		}
	}
}

// hiding is what [model.Reduction.Hidden] is given. Most holes are like some recent one.
type hiding struct {
	model.Reduction
	series  float64
	missing int64
	limits  model.Limits
}

func (o *overWork) hidden(h hiding) *model.Cell {
	known := &o.hidings[uint64(h.missing)%uint64(len(o.hidings))]
	if known.hiding != h {
		known.hiding, known.cell = h, h.Hidden(h.series, h.missing, h.limits)
	}
	return &known.cell
}

// bucketsWith yields each bucket that some holes touch, and those holes.
func bucketsWith(holes []model.Hole, g *model.Grid) func(yield func(int, []model.Hole) bool) {
	return func(yield func(int, []model.Hole) bool) {
		for first, next, end := 0, 0, 0; first < len(holes); first++ {
			from, to := g.Overlapping(holes[first].Span())
			for next = max(next, from); next < to; next++ {
				for end < len(holes) && holes[end].From < g.Bucket(next).To {
					end++
				}
				if !yield(next, holes[first:end]) {
					return
				}
			}
		}
	}
}

// joinTerms returns what is absent in a bucket and the widest limits, of the terms there that have certain keys.
func (w *Worker) joinTerms(bucket int, takes func(Key) bool) (all absence, widest model.Limits) {
	o := &w.over
	if len(o.terms) == 1 {
		return o.absent[0][bucket], model.SampleLimits(w.limits[o.terms[0]])
	}
	widest = model.Limits{Min: math.Inf(1), Max: math.Inf(-1)}
	for k, source := range o.terms {
		if !w.life(source).Intersect(w.grid.Bucket(bucket)).Empty() && takes(w.task.entries[source].key) {
			own, limits := o.absent[k][bucket], model.SampleLimits(w.limits[source])
			all = absence{all.scrapes + own.scrapes, max(all.lastHole, own.lastHole)}
			widest = model.Limits{Min: min(widest.Min, limits.Min), Max: max(widest.Max, limits.Max)}
		}
	}
	return all, widest
}

// addOver adds a span of a term.
func (w *Worker) addOver(source int, span model.Span) error {
	o, win := &w.over, &w.window
	groups, err := w.open(source, span)
	if err != nil || len(win.Times) == 0 {
		return err
	}
	if w.names.pass == 0 {
		r := w.row(w.task.entries[source]).(*overRow)
		for i, in := range w.byBucket(scrapes{To: len(win.Times)}) {
			r.allCounts()[i].stored += int64(in.Len())
		}
	}
	o.cuts.reset()
	standing := win.standing(&w.reader.Sources[source], nil)
	for k := 0; k < len(standing) && len(groups) > 0; k++ {
		for i, in := range w.byBucket(scrapesOf(standing[k].Values)) {
			o.cuts.add(win, in, i, 1)
		}
	}
	if len(standing) > 1 && !w.grid.Partitions() {
		slices.SortStableFunc(o.cuts.all, func(a, b cut) int { return a.bucket - b.bucket })
	}
	twinsIn := w.twinLanes()
	for _, g := range groups {
		o.unknown = o.unknown[:0]
		for _, lane := range g.lanes {
			w.addLane(g, lane, twinsIn, span)
			if len(o.unfinished) > mostUnfinished {
				return wire.TooLargef("a target's series of %.100q have over %d windows open at once: match fewer series, or lengthen the step",
					w.Metric, mostUnfinished)
			}
		}
		slices.Sort(o.unknown)
		for _, place := range o.unknown {
			if at := (model.Span{From: win.Times[place], To: win.Times[place] + 1}); w.reader.Sources[source].AllStandIn(at) {
				w.names.noteUnknown(g, unknownScrape{at.From, at})
			}
		}
	}
	w.finishTallies(min(span.To, o.nextBegins))
	return win.takeFailure()
}

// byBucket yields those of some scrapes that lie in each bucket.
func (w *Worker) byBucket(all scrapes) func(yield func(int, scrapes) bool) {
	return func(yield func(int, scrapes) bool) {
		times, hours, in := w.window.Times[:all.To], w.window.Hours, scrapes{From: all.From, To: all.From}
		for i, j := w.grid.Overlapping(model.Span{From: times[all.From], To: times[all.To-1] + 1}); i < j; i++ {
			bucket, n := w.grid.Bucket(i), in.Len()
			in.From = firstFrom(times, bucket.From, in.From, in.To)
			for len(hours) > 1 && times[min(hours[0].To, all.To-1)] < bucket.To {
				hours = hours[1:]
			}
			if bucket.To%model.Hour == 0 {
				n = hours[0].To - in.From
			}
			in.To = firstFrom(times, bucket.To, in.From, in.From+n)
			if in.Len() > 0 && !yield(i, in) {
				return
			}
		}
	}
}

// firstFrom returns the first place, from the least on, whose time is not before some time. It tries a guess first.
func firstFrom(times []int64, time int64, least, guess int) int {
	if guess < len(times) && times[guess] >= time && (guess == least || times[guess-1] < time) {
		return guess
	}
	n, _ := slices.BinarySearch(times[least:], time)
	return least + n
}

// addLane adds the samples that a series has in the open window.
func (w *Worker) addLane(g *group, lane int, twinsIn func(bucket int) twins, span model.Span) {
	o, win := &w.over, &w.window
	win.turnTo(lane, o.cuts.figured, overStats[o.Over])
	o.unknown = win.appendUnknown(o.unknown)
	var r *overRow
	for rest := o.cuts.all; len(rest) > 0; {
		if !win.hours[rest[0].hour].has {
			rest = rest[1:]
			continue
		}
		var own tally
		i, t := rest[0].bucket, &own
		twins := twinsIn(i)[lane]
		if bucket := w.grid.Bucket(i); bucket.Intersect(span) != bucket || twins != nil {
			t = o.unfinishedTally(seriesBucket{g, win.Lanes[lane].Name, i})
		}
		for ; len(rest) > 0 && rest[0].bucket == i; rest = rest[1:] {
			if t.add(win, &rest[0], o.Over) {
				t.besideTwin = t.besideTwin || twins != nil && win.sharesAScrape(lane, twins, rest[0].scrapes)
			}
		}
		if own.Known+own.Unknown == 0 {
			continue
		}
		if r == nil {
			r = w.row(g.entry).(*overRow)
		}
		w.addTally(r.cell(i), g, i, &own)
	}
}

func (o *overWork) unfinishedTally(of seriesBucket) *tally {
	if o.unfinished == nil {
		o.unfinished = map[seriesBucket]*tally{}
	}
	if o.unfinished[of] == nil {
		o.unfinished[of] = new(tally)
	}
	return o.unfinished[of]
}

// mostUnfinished is more than the series of a target's day, since each may have several buckets if those overlap.
const mostUnfinished = 1 << 20

// finishTallies adds those of the buckets that end by some time.
func (w *Worker) finishTallies(by int64) {
	if w.over.mayHaveTwins {
		w.joinTwins(by)
	}
	for of, t := range w.over.unfinished {
		if w.grid.Bucket(of.bucket).To > by {
			continue
		}
		if delete(w.over.unfinished, of); t.Known+t.Unknown > 0 {
			w.addTally(w.row(of.group.entry).(*overRow).cell(of.bucket), of.group, of.bucket, t)
		}
	}
}

func (w *Worker) addTally(c *model.Cell, g *group, bucket int, t *tally) {
	absent, limits := w.joinTerms(bucket, g.key.Fits)
	t.Missing, t.OpenEnd = absent.scrapes, t.OpenEnd || absent.lastHole > t.last
	w.over.AddSeries(c, &t.SeriesBucket, limits)
}

// add adds the samples that the window's lane has in a cut, which are later than any so far, and tells whether it has any.
func (t *tally) add(w *window, c *cut, over model.Over) bool {
	last := w.last(c.scrapes)
	if last < 0 {
		return false
	}
	t.last = w.Times[last]
	if f := w.hours[c.hour].figure; f != nil && c.scrapes == w.Hours[c.hour] && f.Unknown == 0 {
		figure := f.Sum
		if !over.Sums() && over != model.OverCount {
			figure = exact.Of([...]float64{model.OverMin: f.Least, model.OverMax: f.Greatest, model.OverLast: f.Last}[over])
		}
		t.addKnown(over, figure, f.Count)
		t.OpenEnd = false
		return true
	}
	unknown := w.count(c)
	for _, values := range w.known(c.scrapes) {
		t.addKnown(over, figureOf(over, values), len(values))
		unknown -= int64(len(values))
	}
	t.Unknown, t.OpenEnd = t.Unknown+unknown, !scrape.IsKnown(w.values[last])
	return true
}

func figureOf(over model.Over, values []float64) exact.Sum {
	switch over {
	case model.OverAvg, model.OverSum:
		return exact.Total(values)
	case model.OverMin:
		return exact.Of(slices.Min(values))
	case model.OverMax:
		return exact.Of(slices.Max(values))
	}
	return exact.Of(values[len(values)-1])
}

func (t *tally) addKnown(over model.Over, figure exact.Sum, n int) {
	switch {
	case t.Known == 0 || over == model.OverLast:
		t.Value = figure
	case over == model.OverMin:
		t.Value = exact.Min(t.Value, figure)
	case over == model.OverMax:
		t.Value = exact.Max(t.Value, figure)
	case over.Sums():
		t.Value = t.Value.Add(figure)
	}
	t.Known += int64(n)
}
