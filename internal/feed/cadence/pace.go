package cadence

import "slices"

const (
	// reach is how many steps on each side of a step bear on its pace.
	reach = 16
	// fasterSteps equal steps in a row show a faster pace. A slower one takes slowerSteps, because
	// losses look like it, and would be hidden if they were taken for it.
	fasterSteps, slowerSteps = 3, 8
)

// Series is the times of a source's readings, in order.
type Series struct {
	Times []int64
	// Usual is the source's usual interval.
	Usual int64
	// Stated is set if somebody vouches for Usual. Longer steps are then silences, however steady.
	Stated bool
	// History is that of all the source's readings, of which Times may be a part.
	History History
}

// around returns the steps before and after step i, which leads from reading i to the next. Each
// side is in order of distance.
func (s *Series) around(i int) (before, after []int64) {
	steps := make([]int64, 2*reach)
	before, after = steps[:0:reach], steps[reach:reach]
	for k := i - 1; k >= max(i-reach, 0); k-- {
		before = append(before, s.step(k))
	}
	for k := i + 1; k <= i+reach && k+1 < len(s.Times); k++ {
		after = append(after, s.step(k))
	}
	return before, after
}

func (s *Series) step(i int) int64 { return s.Times[i+1] - s.Times[i] }

// Judge returns the pace at step i, and whether the step is a silence at that pace.
func (s *Series) Judge(i int) (pace int64, silent bool) {
	if faster := s.History.thinnedFrom(s.Times[i], s.step(i), s.Usual); faster != 0 && !s.Stated {
		return faster, true
	}
	return s.judgeNearby(i)
}

// MayBeSlower tells whether step i, which is a silence, would be none if Usual were stated as that step.
// A hold should span it, so that its owner can still say so.
func (s *Series) MayBeSlower(i int) bool {
	before, after := s.around(i)
	differs := func(step int64) bool { return !alike(step, s.step(i), 0.1) }
	return !s.Stated && 1+len(slices.DeleteFunc(slices.Concat(before, after), differs)) >= slowerSteps
}

func (s *Series) judgeNearby(i int) (pace int64, silent bool) {
	step := s.step(i)
	if s.isOrdinary(i) {
		return s.Usual, false
	}
	before, after := s.around(i)
	pace = s.Usual
	if Silent(step, pace) && !s.Stated {
		pace = max(pace, slowerPace(step, before, after, pace))
	}
	for _, side := range [][]int64{before, after} {
		turns := s.takingTurns(side)
		if turns == nil {
			continue
		}
		// Collectors drift, by more than their offset if that is small. A loss would make a whole cycle.
		shortest, cycle := slices.Min(turns), sum(turns)
		expected := func(turn int64) bool {
			return abs(step-turn) <= shortest/2 ||
				abs(step-turn) <= cycle/100 && step < cycle-shortest/2 && len(turns) == 2
		}
		if s.Stated && Silent(step, s.Usual) {
			return min(shortest, s.Usual), true
		}
		if step < shortest || slices.ContainsFunc(turns, expected) {
			return step, false
		}
		alone := func(side []int64) bool { return len(side) >= fasterSteps && keeps(side, pace) }
		if !alike(step, pace, 0.1) || !alone(before) && !alone(after) {
			return shortest, true
		}
	}
	fastBefore, fastAfter := fasterPace(before, pace), fasterPace(after, pace)
	switch {
	case fastBefore < pace && fastAfter == pace && keeps(after, pace):
		return atChange(step, pace, after, fastBefore, before[0])
	case fastAfter < pace && fastBefore == pace && keeps(before, pace):
		return atChange(step, pace, before, fastAfter, after[0])
	}
	pace = min(fastBefore, fastAfter)
	return pace, Silent(step, pace)
}

// Due returns how often readings were due in silence i, given its pace. Where collectors take turns, the
// pace is their shortest step, which would count far too many.
func (s *Series) Due(i int, pace int64) int64 {
	before, after := s.around(i)
	for _, side := range [][]int64{before, after} {
		if turns := s.takingTurns(side); turns != nil && pace <= 2*slices.Min(turns) {
			return max(pace, sum(turns)/int64(len(turns)))
		}
	}
	return pace
}

// LastPace returns the pace at which readings are due after the last one.
func (s *Series) LastPace() int64 {
	before, _ := s.around(len(s.Times) - 1)
	return s.Due(len(s.Times)-1, fasterPace(before, s.Usual))
}

// isOrdinary tells whether step i and its nearest neighbours all keep the usual interval. Nearly
// every step does, so this spares them the rest of Judge.
func (s *Series) isOrdinary(i int) bool {
	if i < fasterSteps || i+fasterSteps+1 >= len(s.Times) {
		return false
	}
	for k := i - fasterSteps; k <= i+fasterSteps; k++ {
		if abs(s.step(k)-s.Usual) > s.Usual/20 {
			return false
		}
	}
	return true
}

// atChange judges a step that has a slow pace on one side and a fast one not far off on the other.
// The step at the very change may be the last slow one, or fast ones with losses. It passes as slow
// only if it is as regular as the slow side.
func atChange(step, slow int64, slowSide []int64, fast, nextToFast int64) (pace int64, silent bool) {
	if !isShort(nextToFast, slow) && !isShort(step, slow) {
		return slow, Silent(step, slow)
	}
	jitter := slow / 100
	for _, other := range slowSide {
		if !Silent(other, slow) && !isShort(other, slow) {
			jitter = max(jitter, abs(other-slow))
		}
	}
	if abs(step-slow) <= jitter {
		return slow, false
	}
	return fast, Silent(step, fast)
}

// isShort tells whether a step is so far below a pace that two of them are no silence at it.
func isShort(step, pace int64) bool { return !Silent(2*step, pace) }

// keeps tells whether the nearest steps of a side are no faster than a pace.
func keeps(side []int64, pace int64) bool {
	nearest := side[:min(len(side), fasterSteps)]
	return !slices.ContainsFunc(nearest, func(step int64) bool { return isShort(step, pace) })
}

// fasterPace returns the pace of a side if it is much faster than the given one, or else that one.
// It shows in a few equal steps in a row or, with jitter or losses, in half of all the steps.
func fasterPace(side []int64, pace int64) int64 {
	if steady := steadyStep(side, fasterSteps, 0.05, func(step int64) bool { return isShort(step, pace) }); steady > 0 {
		return steady
	}
	short := slices.DeleteFunc(slices.Clone(side), func(step int64) bool { return !isShort(step, pace) })
	if len(short) < reach/2 {
		return pace
	}
	slices.Sort(short)
	if median := short[len(short)/2]; len(near(short, median, 0.25)) >= reach/2 {
		return median
	}
	return pace
}

// slowerPace returns the pace of the silences around a step if it is steady, or else zero.
func slowerPace(step int64, before, after []int64, usual int64) int64 {
	silences := func(side []int64) []int64 {
		if end := slices.IndexFunc(side, func(step int64) bool { return !Silent(step, usual) }); end >= 0 {
			side = side[:end]
		}
		return slices.Clone(side)
	}
	run := silences(before)
	slices.Reverse(run)
	return steadyStep(slices.Concat(run, []int64{step}, silences(after)), slowerSteps, 0.1,
		func(int64) bool { return true })
}

// steadyStep returns the median of the first n steps in a row that differ by at most a share and
// pass a test, or zero.
func steadyStep(steps []int64, n int, share float64, test func(int64) bool) int64 {
	for ; len(steps) >= n; steps = steps[1:] {
		if longest := slices.Max(steps[:n]); test(longest) && alike(slices.Min(steps[:n]), longest, share) {
			return slices.Sorted(slices.Values(steps[:n]))[n/2]
		}
	}
	return 0
}

// takingTurns returns the steps that repeat in turn on a side, as those of two or three collectors
// with one interval do, or nil.
func (s *Series) takingTurns(side []int64) []int64 {
	const repeats = 3
	for n := 2; n <= 3; n++ {
		for steps := side; len(steps) >= repeats*n; steps = steps[1:] {
			turns := steps[:n]
			slack := slices.Min(turns) / 4
			same := func(a, b int64) bool { return abs(a-b) <= slack }
			if slices.EqualFunc(steps[:(repeats-1)*n], steps[n:repeats*n], same) && !s.looksLikeOnePace(turns) &&
				!Silent(slices.Min(turns), s.Usual) { // a further collector makes no step longer
				return turns
			}
		}
	}
	return nil
}

// looksLikeOnePace tells whether steps could also come from one collector, with jitter or with
// regular losses.
func (s *Series) looksLikeOnePace(turns []int64) bool {
	shortest := slices.Min(turns)
	if !Silent(slices.Max(turns), shortest) {
		return true
	}
	var equal, most int64
	multiples := true
	for _, step := range turns {
		if alike(step, shortest, 0.1) {
			equal++
		}
		n := multiple(step, shortest)
		multiples, most = multiples && n > 0, max(most, n)
	}
	// Many losses in turn are less likely than a second collector, unless the source keeps that pace elsewhere.
	plausible := most <= 4 || s.History.find(shortest) != nil
	return equal > 1 || multiples && plausible && !alike(sum(turns), s.Usual, 0.05)
}

// alike tells whether a step differs from another by at most a share of that one.
func alike(step, other int64, share float64) bool {
	return float64(abs(step-other)) <= share*float64(other)
}

func sum(steps []int64) (total int64) {
	for _, step := range steps {
		total += step
	}
	return total
}

func abs(n int64) int64 { return max(n, -n) }

// Follower follows the pace of a source whose later readings are not known yet.
type Follower struct {
	// Last is the last step, which has come Repeats times in a row.
	Last, Repeats int64
	// Steady is the last step that came often enough to be a pace, or zero.
	Steady int64
	// Tentative says that Steady rests on so few steps that they may have been alike by chance.
	Tentative bool
}

// Pace returns the step at which readings are due. A source that is steadily faster than its stated
// interval is held to its own pace, or it could lose a reading unnoticed.
func (f *Follower) Pace(stated int64) int64 {
	if f.Steady == 0 {
		return stated
	}
	return min(f.Steady, stated)
}

// Quiet returns for how long after a reading no other is due. It leaves room for jitter: little if the pace is steady.
func (f *Follower) Quiet(stated int64) int64 {
	if f.Steady == 0 {
		return stated / 2
	}
	return f.Pace(stated) * 9 / 10
}

// Hasten sets a faster pace on other evidence than steps. It lasts until a slower one has been steady.
func (f *Follower) Hasten(pace int64) { *f = Follower{Steady: pace} }

// Observe takes note of the next step, of a source with a stated interval.
func (f *Follower) Observe(step, stated int64) {
	if !alike(f.Last, step, 0.05) {
		f.Repeats = 0
	}
	f.Last, f.Repeats = step, min(f.Repeats+1, slowerSteps)
	switch {
	case f.Repeats == slowerSteps:
		f.Steady, f.Tentative = step, false
	case f.Repeats >= fasterSteps && (f.Steady == 0 || step < f.Steady):
		// Jitter around the stated interval gives no steps of about half of it.
		f.Steady, f.Tentative = step, (f.Steady == 0 || f.Tentative) && 20*step > 11*stated && !Silent(step, stated)
	case f.Tentative && abs(step-(step+f.Steady/2)/f.Steady*f.Steady) > f.Steady*15/100:
		f.Steady, f.Tentative = 0, false // neither that pace nor a loss at it gives such a step
	}
}
