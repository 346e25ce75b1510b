package bounds

import (
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/query/gist"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// Window is what is known of one series in the time (From, To], in milliseconds.
type Window struct {
	From, To int64
	// Samples are certainly there, and exact. They are in time order.
	Samples []promql.FPoint
	// Values, unless it is nil, has just their values, which are finite.
	Values []float64
	Doubts []Doubt
	// Missing is the most readings that the window can lack.
	Missing int64
	// Ties makes no change or reset of a step between two points that tie; see [Ties].
	Ties bool
	// Points, if any has lost something, are all those of a subquery in the window. They are Step apart.
	Points []Point
	Step   int64
	// gist, if it has any samples, stands for all the exact ones. Samples then has only its two.
	gist gist.Gist
}

// Doubt is up to Count samples, at times from First to Last, of which little is known: a hole, or an
// uncertain point of a subquery. If it is certainly there, it is one sample.
type Doubt struct {
	Point
	First, Last int64
	Count       int
	// Sure is how many of a gap's samples are certainly there, though each by itself is only possible.
	Sure int
}

// certain counts its samples that are certainly there.
func (d *Doubt) certain() int {
	if d.Presence == Certain {
		return 1
	}
	return d.Sure
}

// sure returns one of those.
func (d *Doubt) sure() Point {
	p := d.Point
	p.Presence = Certain
	return p
}

// WindowFunction is one of PromQL's functions of a range vector.
type WindowFunction struct {
	name string
	// fewest is how many samples it needs to give a point.
	fewest int
	// bound is for a window with doubts. It sets only the value.
	bound func(w *doubtful) Point
	// Gist, unless 0, is the kind that can stand for the samples.
	Gist gist.Kind
	// adds tells that the function is a sum or a mean, which is rounded once.
	adds bool
	// carry, if not nil, passes on what the points have lost.
	carry carrier
	// slide is how a [Sweep] gives the function, unless that is a change or a slope.
	slide slider
	// slideRounded, if not nil, is that for the points of a subquery which have lost something.
	slideRounded roundedSlider
	// onlySlides tells that sliding may round otherwise than Prometheus's code does, so a [Caller] slides through a single window too.
	onlySlides bool
}

// doubtful is a window with doubts, while a function of it is bounded.
type doubtful struct {
	*Window
	parameter Point
	// all may be any of the samples, exact any that is not in doubt, and doubted counts those that are.
	all, exact Point
	doubted    float64
	caller     *Caller
}

// known returns a function of the exact samples alone.
func (w *doubtful) known(name string) (float64, bool) { return w.caller.prometheus(name, w.Window, 0) }

// WindowFunctionNamed returns one, and whether there is such a function.
func WindowFunctionNamed(name string) (WindowFunction, bool) {
	f, ok := windowFunctions[name]
	f.name = name
	return f, ok
}

// LastTime is the function that gives the time of a window's last sample, in seconds. Only timestamp calls it.
const LastTime = "ts_of_last_over_time"

var windowFunctions = map[string]WindowFunction{
	"sum_over_time":      {fewest: 1, bound: (*doubtful).total, carry: carryBy(sum), adds: true, slide: slideSum(false)},
	"avg_over_time":      {fewest: 1, bound: (*doubtful).mean, carry: carryBy(avg), adds: true, slide: slideSum(true)},
	"count_over_time":    {fewest: 1, bound: (*doubtful).number, slide: pickCount},
	"present_over_time":  {fewest: 1, bound: unordered(group), slide: pickPresence},
	"min_over_time":      {fewest: 1, bound: extreme(least), carry: carryBy(least), slide: slidePeak(true)},
	"max_over_time":      {fewest: 1, bound: extreme(greatest), carry: carryBy(greatest), slide: slidePeak(false)},
	"stddev_over_time":   {fewest: 1, bound: unordered(deviation), slide: slideSpread(false), slideRounded: roundedSpread(false), onlySlides: true},
	"stdvar_over_time":   {fewest: 1, bound: unordered(variance), slide: slideSpread(true), slideRounded: roundedSpread(true), onlySlides: true},
	"quantile_over_time": {fewest: 1, bound: (*doubtful).quantile, slide: (*Sweep).slideQuantile, slideRounded: (*Sweep).roundedQuantile, onlySlides: true},

	"first_over_time": {fewest: 1, bound: (*doubtful).first, carry: carryBy(firstOf), slide: pickFirst},
	"last_over_time":  {fewest: 1, bound: (*doubtful).last, carry: carryBy(lastOf), slide: pickLast},
	LastTime:          {fewest: 1, bound: (*doubtful).lastTime, slide: pickLastTime},
	"changes":         {fewest: 1, bound: (*doubtful).changes, Gist: gist.Changes, slide: countSteps(true)},
	"resets":          {fewest: 1, bound: (*doubtful).resets, Gist: gist.Resets, slide: countSteps(false)},

	"delta":    {fewest: 2, bound: (*doubtful).delta, Gist: gist.Ends},
	"increase": {fewest: 2, bound: (*doubtful).increase, Gist: gist.Counter},
	"rate":     {fewest: 2, bound: (*doubtful).rate, Gist: gist.Counter},
	"idelta":   {fewest: 2, bound: (*doubtful).instantDelta, Gist: gist.LastTwo, carry: carryBy(lastChangeOf)},
	"irate":    {fewest: 2, bound: (*doubtful).instantRate, Gist: gist.LastTwo},

	"deriv":          {fewest: 2, bound: (*doubtful).slope, Gist: gist.Line, slideRounded: (*Sweep).roundedSlope},
	"predict_linear": {fewest: 2, bound: (*doubtful).prediction, slide: (*Sweep).slidePrediction, slideRounded: (*Sweep).roundedPrediction, onlySlides: true},
}

func seconds(ms int64) float64 { return float64(ms) / 1000 }

// Caller calls window functions. It holds their scratch memory, so each goroutine needs its own.
type Caller struct {
	helper      promql.EvalNodeHelper
	selector    parser.MatrixSelector
	arguments   parser.Expressions
	parameter   []promql.Vector
	matrix      promql.Matrix
	values      []float64
	least, most []float64
	times       []int64
	boxes       []box
	points      []Point
	spelled     []Point
	doubtful    doubtful
	sweep       Sweep
	ranking     ranking
	result      Column
}

// NewCaller returns a Caller.
func NewCaller() *Caller {
	c := &Caller{parameter: []promql.Vector{{{}}}, matrix: promql.Matrix{{}}}
	c.selector.VectorSelector, c.helper.Out = &parser.VectorSelector{}, make(promql.Vector, 0, 1)
	c.arguments = parser.Expressions{&c.selector, &c.selector}
	return c
}

// prometheus has Prometheus's own code compute a function of the exact samples.
func (c *Caller) prometheus(name string, w *Window, parameter float64) (float64, bool) {
	if len(w.Samples) == 0 {
		return 0, false
	}
	c.helper.Ts, c.selector.Range = w.To, time.Duration(w.To-w.From)*time.Millisecond
	c.parameter[0][0].F, c.matrix[0].Floats = parameter, w.Samples
	out, _ := promql.FunctionCalls[name](c.parameter, c.matrix, c.arguments, &c.helper)
	if len(out) == 0 {
		return 0, false
	}
	return out[0].F, true
}

// Call returns a function of a window. The parameter is the share of quantile_over_time, or how many
// seconds after the window predict_linear looks. For other functions it is exactly 0.
func (c *Caller) Call(f WindowFunction, w *Window, parameter Point) Point {
	r, done := w.plainChange(f)
	if f.onlySlides {
		r, done = c.slide(f, w, parameter)
	}
	if !done {
		r = c.ownRounding(f, w, c.call(f, w, parameter), parameter)
	}
	switch {
	case f.carry != nil:
		return f.carry(r, w.Points)
	case f.Gist == gist.Counter && w.mayLackReset():
		return r.widest()
	default:
		return r
	}
}

// slide gives the function of a window as a [Sweep] does, if that can.
func (c *Caller) slide(f WindowFunction, w *Window, parameter Point) (_ Point, done bool) {
	lost := anyLost(w.Points)
	if len(w.Doubts) > 0 || lost && f.slideRounded == nil {
		return Point{}, false
	}
	missing, s := w.Missing+parameter.Missing, &c.sweep
	c.setColumns(w)
	c.result.Reset(1)
	parameter.Missing = 0
	s.Parameter = append(s.Parameter[:0], parameter)
	length := w.To - w.From
	s.SetTimes(f, &model.Grid{Span: model.Span{From: w.From + 1, To: w.To + 1}, Step: length, Width: length, Buckets: 1}, 0, 1, c.times, nil)
	samples := exact.Figures{Values: c.values, Least: c.least[:0], Most: c.most[:0]}
	for i := 0; lost && i < len(w.Points); i++ {
		if w.Points[i].exact() {
			least, most := w.Points[i].widestBounds()
			samples.Least, samples.Most = append(samples.Least, least), append(samples.Most, most)
		}
	}
	c.least, c.most = samples.Least, samples.Most
	done = len(s.ApplyToFigures(samples, lost, &c.result)) == 0 && !c.result.IsAbsent(0)
	r := c.result.At(0)
	r.Missing = missing
	return r, done
}

// setColumns sets the caller's times and values to a window's exact samples.
func (c *Caller) setColumns(w *Window) {
	c.times, c.values = buffers.Sized(c.times, len(w.Samples)), buffers.Sized(c.values, len(w.Samples))
	for i, s := range w.Samples {
		c.times[i], c.values[i] = s.T, s.F
	}
}

func (c *Caller) call(f WindowFunction, w *Window, parameter Point) Point {
	missing := w.Missing + parameter.Missing
	if len(w.Doubts) == 0 && parameter.Known() {
		if w.gist.Count >= 2 && f.Gist != gist.LastTwo && f.Gist != gist.Line {
			return Point{Missing: missing, Flags: Flags{Presence: Certain}}.At(w.ofGist(f))
		}
		if f.name == "deriv" && len(w.Samples) >= 2 {
			if line := c.fit(w); finite(line.lost) {
				return line.point().Needing(Point{Missing: missing, Flags: Flags{Presence: Certain}})
			}
		}
		v, ok := c.prometheus(f.name, w, parameter.Lower)
		r := Point{Missing: missing, Flags: Flags{Presence: presenceOf(ok, true)}}.At(v)
		if f.adds && ok {
			return c.roundedOnce(r, w, f.name == "avg_over_time")
		}
		return r
	}
	c.doubtful = w.doubtful(f)
	d := &c.doubtful
	d.parameter, d.caller = parameter, c
	presence := presenceOf(w.count()+int(d.doubted) >= f.fewest, w.certain() >= f.fewest)
	if presence == Absent {
		return Point{}
	}
	r := f.bound(d)
	r.Presence, r.Missing = presence, missing
	return r
}

func (w *Window) doubtful(f WindowFunction) doubtful {
	d := doubtful{Window: w}
	least, most := inf, -inf
	samples := w.Samples
	if len(w.Values) > 0 {
		least, most = vector.Extremes(w.Values)
		if least != 0 && most != 0 { // or else the sign of 0 matters
			samples = nil
		} else {
			least, most = inf, -inf
		}
	}
	for _, s := range samples {
		if !(s.F >= least && s.F <= most) || s.F == 0 && math.Signbit(s.F) != math.Signbit(least) {
			least, most = min(least, s.F), max(most, s.F)
		}
	}
	if least <= most {
		d.all = sure.within(least, most, false)
	}
	for i := 0; i < len(w.Samples) && least != least; i++ {
		d.all.includeValue(w.Samples[i].F)
	}
	if f.Gist != gist.Ends && w.gist.Count > 0 {
		d.all.includeValue(w.gist.Least)
		d.all.includeValue(w.gist.Greatest)
	}
	d.exact = d.all
	for i := range w.Doubts {
		d.all.include(&w.Doubts[i].Point)
		d.doubted += float64(w.Doubts[i].Count)
	}
	return d
}

// roundedOnce corrects what Prometheus makes of the sum or the mean of a window's samples.
func (c *Caller) roundedOnce(p Point, w *Window, mean bool) Point {
	c.setColumns(w)
	n := 1
	if mean {
		n = len(c.values)
	}
	if slices.ContainsFunc(c.values, func(v float64) bool { return !finite(v) }) {
		return p
	}
	total := exact.Total(c.values)
	v, side := nearest(total, n, p.Lower)
	return p.At(v).Rounded(model.Rounding(side)).ofFiniteTerms(!total.IsInf(), !total.IsInf())
}

func unordered(reduce Aggregation) func(*doubtful) Point {
	return func(w *doubtful) Point { return reduce(w.points()) }
}

// extreme is unordered for the least or the greatest, which needs only the ends of the samples, and each doubt once.
func extreme(reduce Aggregation) func(*doubtful) Point {
	return func(w *doubtful) Point {
		if w.isTooLong() || w.exact.MayBeNaN {
			return reduce(w.points())
		}
		points := w.caller.points[:0]
		if w.exact.Presence != Absent {
			points = append(points, Exactly(w.exact.Lower), Exactly(w.exact.Upper))
		}
		for _, d := range w.Doubts {
			if d.Sure > 0 {
				points = append(points, d.sure())
			} else if d.Count > 0 {
				points = append(points, d.Point)
			}
		}
		w.caller.points = points
		return reduce(points)
	}
}

// quantile leaves the caller's ranking for [Caller.ownRounding].
func (w *doubtful) quantile() Point {
	w.caller.ranking.setWindow(w.parameter, w)
	return w.caller.ranking.quantile()
}

func (w *doubtful) changes() Point    { return w.steps("changes", gist.Changes, 2) }
func (w *doubtful) resets() Point     { return w.steps("resets", gist.Resets, 1) }
func (w *doubtful) slope() Point      { return w.regression(nil, false) }
func (w *doubtful) prediction() Point { return w.regression(nil, true) }

// mostSpelled bounds the memory for a hole's slots, which are very many if its source's period is fine.
const mostSpelled = 1 << 10

// points lists the samples, in no order and until its next call. Two points that may be anything stand for a long hole's window.
func (w *doubtful) points() []Point {
	if w.isTooLong() {
		return []Point{w.all, w.all}
	}
	points := buffers.Sized(w.caller.spelled, len(w.Samples))
	for i, s := range w.Samples {
		points[i] = Exactly(s.F)
	}
	w.caller.spelled = w.appendDoubts(points)
	return w.caller.spelled
}

func (w *doubtful) isTooLong() bool {
	return w.doubted > float64(len(w.Doubts)+4*len(w.Samples)+mostSpelled)
}

// appendDoubts appends a point for each sample that is in doubt.
func (w *doubtful) appendDoubts(points []Point) []Point {
	for _, d := range w.Doubts {
		for range d.Sure {
			points = append(points, d.sure())
		}
		for range d.Count - d.Sure {
			points = append(points, d.Point)
		}
	}
	return points
}

// isModest tells whether no sum of the window's samples can overflow, whatever those in doubt are, and each doubt is a number.
func (w *doubtful) isModest() bool {
	isModest := func(p *Point) bool {
		return (p.Lower == -inf || math.Abs(p.Lower) < 0x1p500) && (p.Upper == inf || math.Abs(p.Upper) < 0x1p500) && !p.MayBeNaN
	}
	for i := range w.Doubts {
		if !isModest(&w.Doubts[i].Point) {
			return false
		}
	}
	return len(w.Values) == len(w.Samples) && w.exact.magnitude() < 0x1p500
}

// mean is avg_over_time. A window of stored samples and of holes takes each hole at once, and not slot by slot.
func (w *doubtful) mean() Point {
	isHole := func(d Doubt) bool { return d.Presence == Possible && d.Sure == 0 && d.Count > 0 }
	if len(w.Doubts) == 0 || w.isTooLong() || !w.isModest() || slices.ContainsFunc(w.Doubts, func(d Doubt) bool { return !isHole(d) }) {
		return avg(w.points())
	}
	total := sure
	var room [2][4]repeated
	lowers, uppers := room[0][:0], room[1][:0]
	for i := range w.Doubts {
		d := &w.Doubts[i]
		for range min(d.Count, 2) { // which tells whether infinities may cancel
			total = Add(total, d.orZero())
		}
		lowers, uppers = append(lowers, repeated{d.Lower, int64(d.Count)}), append(uppers, repeated{-d.Upper, int64(d.Count)})
	}
	known, n := exact.Total(w.Values), int64(len(w.Values))
	lower, below := meanTerms{known, n, 0}.least(lowers)
	negated, above := meanTerms{known.Neg(), n, 0}.least(uppers)
	return total.meanBetween(lower, below, negated, above)
}

// total is sum_over_time, in which each doubt is one term.
func (w *doubtful) total() Point {
	points := w.caller.spelled[:0]
	defer func() { w.caller.spelled = points }()
	for _, s := range w.Samples {
		points = append(points, Exactly(s.F))
	}
	for _, d := range w.Doubts {
		if d.Sure > 0 {
			all := times(d.sure(), Exactly(float64(d.Sure))).widest()
			all.MayBeNaN = all.MayBeNaN || d.Sure > 1 && d.isUnbounded()
			points = append(points, all)
		}
		if rest := d.Count - d.Sure; rest > 1 {
			points = append(points, Crowd{d.Point, float64(rest)}.total().widest())
		} else if rest == 1 {
			points = append(points, d.Point)
		}
	}
	return sum(points)
}

// lastTime is [LastTime]. It lies between the last sample that is certain, or else the first that is possible, and the last that is possible.
func (w *doubtful) lastTime() Point {
	first, certain, last := w.To, w.From, w.From
	if n := len(w.Samples); n > 0 {
		certain, last = w.Samples[n-1].T, w.Samples[n-1].T
	}
	for _, d := range w.Doubts {
		first, last = min(first, d.First), max(last, d.Last)
		if d.certain() > 0 {
			certain = max(certain, d.First)
		}
	}
	if w.certain() == 0 {
		certain = first
	}
	return Point{}.within(seconds(certain), seconds(last), false)
}

// number is count_over_time.
func (w *doubtful) number() Point {
	return w.all.within(float64(w.certain()), float64(w.count())+w.doubted, false)
}

// certain counts the samples that are certainly there.
func (w *Window) certain() int {
	n := w.count()
	for i := range w.Doubts {
		n += w.Doubts[i].certain()
	}
	return n
}

// first may be any sample up to the first that is certainly there.
func (w *doubtful) first() (r Point) {
	until := w.To
	if len(w.Samples) > 0 {
		r, until = Exactly(w.Samples[0].F), w.Samples[0].T
	}
	for _, d := range w.Doubts {
		if d.certain() > 0 && d.Last < until {
			r, until = Point{}, d.Last
		}
	}
	for _, d := range w.Doubts {
		if d.First <= until {
			r = either(r, d.Point)
		}
	}
	return r
}

func (w *doubtful) last() (r Point) {
	since := w.From
	if n := len(w.Samples); n > 0 {
		r, since = Exactly(w.Samples[n-1].F), w.Samples[n-1].T
	}
	for _, d := range w.Doubts {
		if d.certain() > 0 && d.First > since {
			r, since = Point{}, d.First
		}
	}
	for _, d := range w.Doubts {
		if d.Last >= since {
			r = either(r, d.Point)
		}
	}
	return r
}

// firstOf and lastOf are first and last for a subquery's points.
func firstOf(points []Point) (r Point) {
	for i := 0; i < len(points) && r.Presence != Certain; i++ {
		r = either(r, points[i])
	}
	return r
}

func lastOf(points []Point) (r Point) {
	for i := len(points) - 1; i >= 0 && r.Presence != Certain; i-- {
		r = either(r, points[i])
	}
	return r
}

func changeOf(points []Point) Point { return minus(lastOf(points), firstOf(points)) }

func lastChangeOf(points []Point) Point {
	if n := len(points) - 1; n > 0 && points[n].Presence == Certain {
		return minus(points[n], lastOf(points[:n]))
	}
	return minus(lastOf(points), hull(points))
}

// steps bounds a count of steps between neighbours, to which each further sample adds at most so many.
func (w *doubtful) steps(name string, kind gist.Kind, each float64) Point {
	fewest, most := w.gist.Steps, w.gist.Steps
	switch points := w.exactPoints(); {
	case w.all.MayBeNaN:
		fewest, most = 0, inf // NaN between two samples hides a reset
	case len(points) > 0:
		if w.Ties {
			points = slices.CompactFunc(slices.Clone(points), Ties)
		}
		fewest, most = stepsOf(points, kind)
	case w.gist.Count == 0:
		fewest, _ = w.known(name)
		most = fewest
	}
	return w.all.within(fewest, min(most+float64(each*w.doubted), float64(w.count())+w.doubted-1), false)
}

// stretch bounds what Prometheus makes of a change from the first sample to the last, and divides it. That goes no further than
// the window, nor than 1.1 mean intervals to each side. The result needs [Point.withRoom].
func (w *doubtful) stretch(change *Point, per float64) Point {
	length := 10 * float64(max(w.count()-1, 1))
	stretched := length + 22
	if n := len(w.Samples); n > 1 && float64(w.To-w.From)*length < stretched*float64(w.Samples[n-1].T-w.Samples[0].T) {
		stretched, length = float64(w.To-w.From), float64(w.Samples[n-1].T-w.Samples[0].T)
	}
	wide := stretched / length * (1 + float64(fewRoundings*answersLeft(w.Missing, int(w.doubted))))
	least, most := change.widestBounds()
	least, most = min(least, least*wide)/per, max(most, most*wide)/per+min(max(most, 0), tiniest)
	// A later answer may meet a stretched bound by other arithmetic, so one that is rounded is shown at its widest.
	upper := func(change, widest float64) float64 {
		if !(change > 0) {
			return change / per
		}
		if p := over(times(Exactly(change), Exactly(stretched)), times(Exactly(per), Exactly(length))); !p.lost && finite(p.Upper) {
			return p.Upper
		}
		return widest
	}
	return Point{
		Lower: -upper(-change.Lower, -least), Upper: upper(change.Upper, most),
		Flags: Flags{Certain, change.MayBeNaN, true}, least: least, most: most,
	}
}

func (w *doubtful) delta() Point {
	return w.stretch(new(carryBy(changeOf)(minus(w.last(), w.first()), w.Points)), 1)
}

func (w *doubtful) increase() Point { return w.rise(1) }
func (w *doubtful) rate() Point     { return w.rise(seconds(w.To - w.From)) }

// rise uses that a further sample never lowers a counter's increase, and raises it by at most the
// greatest value, which a reset adds. That holds only if no value is negative.
func (w *doubtful) rise(per float64) Point {
	known := w.risen()
	if w.all.Lower < 0 || w.all.MayBeNaN || known.MayBeNaN {
		return w.all.unknown()
	}
	least, most := known.widestBounds()
	highest := w.all.Upper
	if anyLost(w.Points) {
		highest = Aggregation(hull).ofWidest(w.Points).Upper
	}
	return w.stretch(&Point{
		Lower: known.Lower, Upper: known.Upper + float64(w.doubted*w.all.Upper),
		Flags: Flags{Certain, w.all.Upper == inf, true}, least: max(least, 0), most: most + float64(w.doubted*highest),
	}, per)
}

// knowsLastTwo tells whether no doubt can be one of the last two samples.
func (w *Window) knowsLastTwo() bool {
	return len(w.Samples) > 1 && !slices.ContainsFunc(w.Doubts, func(d Doubt) bool { return d.Last > w.Samples[len(w.Samples)-2].T })
}

// latest is a function of the last two samples.
func (w *doubtful) latest(name string, otherwise Point) Point {
	if known, ok := w.known(name); ok && w.knowsLastTwo() {
		return Exactly(known)
	}
	return otherwise
}

func (w *doubtful) instantDelta() Point { return w.latest("idelta", minus(w.last(), w.all)) }

// instantRate allows two samples a millisecond apart.
func (w *doubtful) instantRate() Point {
	last := carryBy(lastOf)(w.last(), w.Points)
	change := Either(last, Operator(ClampMin).carrying(minus(last, carryBy(hull)(w.all, w.Points)), Exactly(0)))
	return w.latest("irate", times(change, Exactly(0).within(0, 1000, false)))
}
