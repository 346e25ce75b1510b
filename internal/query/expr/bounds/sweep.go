package bounds

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/query/gist"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// Sweep gives a function of all the windows of a series that have no doubts. It gives the points that a [Caller] would.
// What depends on the times alone is found once, for all series that have those.
type Sweep struct {
	// Parameter has the function's parameter for each step. Without it, that is 0.
	Parameter []Point

	function WindowFunction
	grid     model.Grid
	times    []int64
	cuts     []cut
	// covered is the number of samples in all cuts together.
	covered int64
	// doubted has the steps whose windows have doubts, and left those and the others that a series leaves to a Caller.
	doubted, left []int32
	// digits are those of a series' samples, and risen the same without resets.
	digits, risen []int64
	// greatestDigits is a size above 0 that none of those exceeds.
	greatestDigits int64
	terms          []float64
	// widest has the results for the least and for the most that a subquery's points may be.
	widest [2]Column
	// divisors has the divisors of the steps whose points are quotients, and large the points that are not.
	divisors Column
	large    []largeSum
	// sorted is for [Sweep.roundedQuantile].
	sorted [3][]float64
	// operands are for [Sweep.applyFloats].
	operands [3]Column
	peaks    [2]vector.Summit
	groups   []gathered
	// hasOdd tells that some cut has no fraction.
	hasOdd bool
}

// cut is a window with enough samples for the function. For a rate or the like, its change is multiplied by times and divided by over.
type cut struct {
	step, first, last int32
	times, over       int64
	// most is the greatest change that leaves their product a short decimal. It is -1 if there is no such fraction.
	most int64
}

func (c *cut) scalesLike(o *cut) bool { return c.times == o.times && c.over == o.over }

func (c *cut) samples() int64 { return int64(c.last-c.first) + 1 }

// AddsUp tells whether a [Sweep] can add the function to tallies, without a point for each series.
func (f WindowFunction) AddsUp() bool { return f.slide == nil }

// Visits returns about how many samples' work a series takes, beyond one pass through its samples and one through its steps.
func (s *Sweep) Visits() int64 {
	switch s.function.name {
	case "deriv":
		return s.covered
	case "quantile_over_time":
		return int64(min(s.sortedCost(), s.pickingCost()) / 6)
	}
	return 0
}

// SetTimes prepares for series with samples at some times, which must stay as they are. The holes are in order.
// Only the steps from one up to another count.
func (s *Sweep) SetTimes(f WindowFunction, grid *model.Grid, fromStep, toStep int, times []int64, holes []model.Hole) {
	s.Flush()
	s.function, s.grid, s.times, s.doubted, s.hasOdd, s.covered = f, *grid, times, s.doubted[:0], false, 0
	cuts, n := buffers.Sized(s.cuts, grid.Buckets), 0
	first, end, stride, lastTwo, fewest, isChange := 0, 0, 0, f.Gist == gist.LastTwo, f.fewest, f.slide == nil
	// The factor of the last two spacings is kept, since a late scrape makes one that differs, and then the usual one comes back.
	var recent [2]struct {
		spacing
		cut
	}
	like, other := &recent[0], &recent[1]
	for step := fromStep; step < toStep; step++ {
		window := grid.Bucket(step)
		next := seek(times, first+stride, window.From)
		first, end, stride = next, seek(times, next+end-first, window.To), next-first
		for len(holes) > 0 && holes[0].To <= window.From {
			holes = holes[1:]
		}
		if len(holes) > 0 && holes[0].From < window.To {
			s.doubted = append(s.doubted, int32(step))
			continue
		} else if end-first < fewest {
			continue
		}
		from := first
		if lastTwo {
			from = end - 2
		}
		before, sampled, after := times[from]-window.From+1, times[end-1]-times[from], window.To-1-times[end-1]
		if isChange && (before^like.before)|(sampled^like.sampled)|(after^like.after)|int64((end-first)^like.spacing.samples) != 0 {
			own := spacing{before, sampled, after, end - first}
			like, other = other, like
			if like.spacing != own {
				like.spacing = own
				like.setFactor(&s.function, own)
				s.hasOdd = s.hasOdd || like.most < 0
			}
		}
		c := &cuts[n]
		c.step, c.first, c.last, c.times, c.over, c.most = int32(step), int32(from), int32(end-1), like.times, like.over, like.most
		n, s.covered = n+1, s.covered+int64(end-from)
	}
	s.cuts = cuts[:n]
}

// seek returns the first index whose time is not before some time. It looks around a guess.
func seek(times []int64, guess int, time int64) int {
	i := min(guess, len(times))
	for i > 0 && times[i-1] >= time {
		i--
	}
	for i < len(times) && times[i] < time {
		i++
	}
	return i
}

func (c *cut) setFactor(f *WindowFunction, in spacing) {
	times, over, length := 1.0, 1.0, 1.0
	switch f.name {
	case "irate":
		times, over = 1000, float64(in.sampled)
	case "rate", "increase", "delta":
		times, over, length = in.factor(f.name == "rate")
	}
	c.times, c.over, c.most = int64(times), int64(over*length), int64(0x1p51/times)-1
	if length != float64(int64(length)) || over*length >= 0x1p51 {
		c.most = -1
	}
}

// Apply gives the function of a series' windows to its points, which must be absent. If those are nil, it adds a function that
// [WindowFunction.AddsUp] to tallies, by the next Flush. It skips the windows that give nothing, and returns in order the steps
// that it leaves to a [Caller], such as those with a sample that is not finite. What a tally gets depends on the window's own samples alone.
func (s *Sweep) Apply(values []float64, points *Column, tallies *Tallies) (left []int32) {
	s.left = append(s.left[:0], s.doubted...)
	switch {
	case len(s.cuts) == 0:
	case s.function.slide == nil:
		s.applyChanges(values, points, tallies)
		s.applyFloats(values, points, tallies)
	case areOrdinary(values):
		s.function.slide(s, values, points)
	default:
		s.leaveAll()
	}
	if len(s.doubted) < len(s.left) {
		slices.Sort(s.left)
	}
	return s.left
}

// ApplyToFigures is Apply for the exact points of a subquery, one at each time. If lost is set, they may have lost something.
func (s *Sweep) ApplyToFigures(f exact.Figures, lost bool, points *Column) (left []int32) {
	values, least, most := f.Values, f.Least, f.Most
	rises := s.function.slide != nil && s.function.carry != nil // with each of its samples, so it can take each column by itself
	switch {
	case !areOrdinary(values) || lost && (!rises && s.function.slideRounded == nil || !areOrdinary(least) || !areOrdinary(most)):
		s.left = append(s.left[:0], s.doubted...)
		s.leaveAll()
		slices.Sort(s.left)
		return s.left
	case !lost || len(s.cuts) == 0:
		return s.Apply(values, points, nil)
	case !rises:
		s.left = append(s.left[:0], s.doubted...)
		s.function.slideRounded(s, f, points)
		slices.Sort(s.left)
		return s.left
	}
	s.Apply(values, points, nil)
	for i, bounds := range [...][]float64{least, most} {
		s.widest[i].Reset(points.Len())
		s.function.slide(s, bounds, &s.widest[i])
	}
	lower, upper := s.widest[0].figures(0, points.Len()), s.widest[1].figures(0, points.Len())
	for i := range s.cuts {
		step := int(s.cuts[i].step)
		v := points.values[step]
		isUsual := points.IsUsual(step) && s.widest[0].IsUsual(step) && s.widest[1].IsUsual(step)
		if !isUsual || !points.putUsual(step, v, min(v, lower.Least[step]), max(v, upper.Most[step])) {
			points.Put(step, new(points.At(step).between(s.widest[0].At(step).widest().Lower, s.widest[1].At(step).widest().Upper)))
		}
	}
	slices.Sort(s.left)
	return slices.Compact(s.left)
}

// applyChanges is for the functions that add up.
func (s *Sweep) applyChanges(values []float64, points *Column, tallies *Tallies) {
	if s.function.name == "deriv" {
		s.applySlopes(values, points, tallies)
		return
	}
	places, falls, ok := s.setDigits(values)
	risen := s.digits
	if ok && falls && countsUp(s.function.name) {
		risen, ok = s.withoutResets()
	}
	if !ok {
		s.applyApart(values, tallies)
		return
	}
	if points == nil {
		s.gather(risen, places, tallies)
		return
	}
	power := int64(exact.Power(places))
	mostOver, divisors, digits := 1<<53/power, s.newDivisors(points.Len()), s.digits
	cuts, numerators := s.cuts, points.values[:len(divisors)]
	for i := range cuts {
		c := &cuts[i]
		change := risen[c.last] - risen[c.first]
		if uint64(change+c.most) > uint64(2*c.most) || c.most < 0 || c.over > mostOver || digits[c.first] < 2*change && s.isOdd(c, digits[c.first], change, places) {
			s.left = append(s.left, c.step)
		} else {
			numerators[c.step], divisors[c.step] = float64(change*c.times), float64(c.over*power)
		}
	}
	s.divide(points)
}

// newDivisors returns the memory for the divisor of each step.
func (s *Sweep) newDivisors(steps int) []float64 {
	if s.divisors.Len() != steps { // those of absent points do not count
		s.divisors.Reset(steps)
	}
	return s.divisors.values
}

// divide divides the points, which are whole numbers, by the sweep's divisors.
func (s *Sweep) divide(points *Column) {
	points.Combine(&s.divisors, exact.DividingWholes.Each, func(a, b Point, _ int) (p Point) {
		p.setNear(exact.WholeQuotient(int64(a.Lower), int64(b.Lower)))
		return p
	})
}

// setDigits is [exact.AllDigits]. The first few values mostly show the places of all.
func (s *Sweep) setDigits(values []float64) (places int, falls, ok bool) {
	s.digits = buffers.Sized(s.digits, len(values))
	places, _, ok = exact.AllDigits(s.digits, values[:min(len(values), 8)])
	if !ok || vector.ScaleAll(s.digits, values, exact.Power(places)) < len(values) {
		places, _, ok = exact.AllDigits(s.digits, values)
	}
	least, most := vector.Bounds(s.digits)
	fallen, _ := vector.Falls(values)
	s.greatestDigits = max(-least, most, 1)
	return places, fallen > 0 || least < 0, ok && s.greatestDigits < 1<<51
}

// applyApart is for a series that has digits only in some windows. A point is the same from a [Caller], but a term is not,
// since that would be rounded.
func (s *Sweep) applyApart(values []float64, tallies *Tallies) {
	for i := range s.cuts {
		if c := &s.cuts[i]; tallies == nil || !s.addWindow(tallies.At(int(c.step)), c, values[c.first:c.last+1]) {
			s.left = append(s.left, c.step)
		}
	}
}

// addWindow needs digits only where a gist has them: for the ends, and the values before resets.
func (s *Sweep) addWindow(t *Tally, c *cut, values []float64) (added bool) {
	s.terms = append(s.terms[:0], values[0], values[len(values)-1])
	for i, v := range values {
		if !finite(v) {
			return false
		}
		if i > 0 && v < values[i-1] && countsUp(s.function.name) {
			s.terms = append(s.terms, values[i-1])
		}
	}
	s.digits = buffers.Sized(s.digits, len(s.terms))
	places, _, ok := exact.AllDigits(s.digits, s.terms)
	change := -s.digits[0]
	for _, d := range s.digits[1:] {
		change += d
		ok = ok && max(change, -change) < 1<<60
	}
	if !ok || s.isOdd(c, s.digits[0], change, places) {
		return false
	}
	t.addChanges(c, 1, change, places)
	return true
}

// gathered has, for each cut, the sum of the changes of some series. Those share their times, so only the sum is divided.
type gathered struct {
	tallies *Tallies
	places  int
	series  int32
	changes []int64
}

// A sweep gathers for so many groups at a time, and so many changes cannot overflow.
const mostGroups, mostGathered = 16, 256

func (s *Sweep) gather(risen []int64, places int, tallies *Tallies) {
	g := s.gatheredFor(tallies, places)
	g.series++
	cuts, digits := s.cuts, s.digits
	changes := g.changes[:len(cuts)]
	for i := range cuts {
		changes[i] += risen[cuts[i].last] - risen[cuts[i].first]
	}
	if !s.hasOdd && (s.function.Gist != gist.Counter || &risen[0] == &digits[0] && 3*digits[0] >= 2*digits[len(digits)-1]) {
		return
	}
	for i := range cuts {
		c := &cuts[i]
		if change := risen[c.last] - risen[c.first]; (c.most < 0 || digits[c.first] < 2*change) && s.isOdd(c, digits[c.first], change, places) {
			s.left, changes[i] = append(s.left, c.step), changes[i]-change
			tallies.At(int(c.step)).count-- // which Flush makes up for
		}
	}
}

func (s *Sweep) gatheredFor(tallies *Tallies, places int) *gathered {
	for i := range s.groups {
		if g := &s.groups[i]; g.tallies == tallies && g.places == places && g.series < mostGathered {
			return g
		}
	}
	if len(s.groups) == mostGroups {
		s.Flush()
	}
	s.groups = slices.Grow(s.groups, 1)[:len(s.groups)+1]
	g := &s.groups[len(s.groups)-1]
	*g = gathered{tallies, places, 0, buffers.Sized(g.changes, len(s.cuts))}
	clear(g.changes)
	return g
}

// Flush completes the tallies that the sweep has been given.
func (s *Sweep) Flush() {
	for k := range s.groups {
		g := &s.groups[k]
		var scaler exact.Scaler
		var usual cut // whose fraction that has
		for i, change := range g.changes {
			c := &s.cuts[i]
			if !c.scalesLike(&usual) && c.most >= 0 && i > 0 && c.scalesLike(&s.cuts[i-1]) {
				usual, scaler = *c, exact.NewScaler(g.places, c.times, c.over)
			}
			t := g.tallies.At(int(c.step))
			if usual.over > 0 && c.scalesLike(&usual) {
				t.count += g.series
				t.noteCut(scaler.AddTo(&t.sum, change))
			} else {
				t.addChanges(c, g.series, change, g.places)
			}
		}
		g.tallies = nil
	}
	s.groups = s.groups[:0]
}

// addChanges adds so many series, given the digits of the sum of their changes.
func (t *Tally) addChanges(c *cut, series int32, change int64, places int) {
	t.count += series
	if change == 0 {
		return
	}
	term, whole := exact.Scaled(change, places, c.times, c.over)
	t.sum.Include(&term)
	t.noteCut(whole)
}

// noteCut notes a term that has lost less than a unit, unless it is whole. It has no branch, since that comes at random.
func (t *Tally) noteCut(isWhole bool) {
	cut := int32(oneIf(!isWhole))
	t.lossy += cut
	t.lost.AddUnits(cut)
}

// AddGist adds the function of a window without doubts as a [Sweep] would, and tells whether it could. The gist must not
// have rounded.
func (t *Tally) AddGist(f *WindowFunction, window model.Span, d *gist.Gist) bool {
	if d.Count < 2 || f.fewest < 2 {
		return d.Count < int64(f.fewest)
	}
	if f.Gist == gist.Line {
		line := fit(d)
		t.addSlope(line.slope, line.lost)
		return true
	}
	var c cut
	digits, places, ok := [3]int64{int64(d.First), int64(d.Last), int64(d.Steps)}, 0, true
	if !isWhole(d.First) || !isWhole(d.Last) || !isWhole(d.Steps) {
		places, _, ok = exact.AllDigits(digits[:], []float64{d.First, d.Last, d.Steps})
	}
	if f.Gist == gist.LastTwo && d.Last < d.First && countsUp(f.name) { // such a gist has no steps
		digits[2] = digits[0]
	}
	change, in := digits[1]-digits[0]+digits[2], spacing{d.FirstAt - window.From + 1, d.LastAt - d.FirstAt, window.To - 1 - d.LastAt, int(d.Count)}
	c.setFactor(f, in)
	if !ok || c.most < 0 || f.Gist == gist.Counter && in.beganAtZero(d.First, float64(change)/exact.Power(places)) {
		return false
	}
	t.addChanges(&c, 1, change, places)
	return true
}

// noteBulk notes a term that has lost so much, either way.
func (t *Tally) noteBulk(lost float64) {
	if lost > 0 {
		t.lossy++
		t.lost.AddAtLeast(lost)
	}
}

// withoutResets returns the digits of a counter with all that it had before each reset added, unless that grows too large.
func (s *Sweep) withoutResets() (risen []int64, ok bool) {
	digits := s.digits
	s.risen = buffers.Sized(s.risen, len(digits))
	risen = s.risen[:len(digits)]
	var added, sizes int64
	before := digits[0]
	for i, d := range digits {
		added += before & ((d - before) >> 63)
		risen[i], before, sizes = d+added, d, sizes|(added+1<<52)
	}
	return risen, sizes>>53 == 0
}

// isOdd tells whether the fraction of a cut does not apply to a change from some start.
func (s *Sweep) isOdd(c *cut, start, change int64, places int) bool {
	if c.most < 0 || s.function.Gist != gist.Counter || start >= 2*change {
		return c.most < 0
	}
	window, first, last := s.grid.Bucket(int(c.step)), s.times[c.first], s.times[c.last]
	in := spacing{first - window.From + 1, last - first, window.To - 1 - last, int(c.last-c.first) + 1}
	return in.beganAtZero(float64(start)/exact.Power(places), float64(change)/exact.Power(places))
}

func (s *Sweep) applySlopes(values []float64, points *Column, tallies *Tallies) {
	for i := range s.cuts {
		c := &s.cuts[i]
		line := fit(new(gist.OfLine(s.times[c.first:c.last+1], values[c.first:c.last+1])))
		switch {
		case !finite(line.lost):
			s.left = append(s.left, c.step)
		case points != nil:
			points.putLosing(int(c.step), line.slope, line.lost)
		default:
			tallies.At(int(c.step)).addSlope(line.slope, line.lost)
		}
	}
}

func (t *Tally) addSlope(slope, lost float64) {
	t.sum.AddBinary(slope)
	t.noteBulk(lost)
	t.count++
}
