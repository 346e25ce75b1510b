package points

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// levelWork is a worker's memory for levels.
type levelWork struct {
	// plain has, for each step that needs no sweep, the index of the chain's reading that stands there. It is -1 for all other steps.
	plain []int32
	// swept has the steps that need one, in order, and stands what it has found. That is indexed by step too.
	swept        []int32
	stands       []stand
	holes, ahead []model.Hole
	runs         []model.Fact
	times        []float64
	stretches    []model.Stretch
	// samples has the index of the sample that stands in each bucket, or -1, and doubted the buckets whose stand is doubtful.
	samples, doubted []int32
}

// stand says which of a chain's readings gives the level at an instant.
type stand struct {
	time, missing int64
	term          int
	// laterTerms is how many terms after the first may give the last scrape.
	laterTerms int32
	// These are as in a [model.Stretch].
	held, doubtful, certain bool
}

// clearStands makes room for the stands of all steps, of which none is plain or swept yet.
func (l *levelWork) clearStands(steps int) {
	l.plain, l.stands, l.swept = buffers.Sized(l.plain, steps), buffers.Sized(l.stands, steps), l.swept[:0]
}

// beginSweep empties the stands of the steps from one up to another.
func (l *levelWork) beginSweep(first, after int) {
	clear(l.stands[first:after])
	for step := first; step < after; step++ {
		l.plain[step], l.swept = -1, append(l.swept, int32(step))
	}
}

// standOf returns the stand of a step that has a point.
func (l *levelWork) standOf(step int) *stand {
	if l.plain[step] >= 0 {
		return &stand{held: true}
	}
	return &l.stands[step]
}

func (l *levelWork) hasDoubts() bool {
	return slices.ContainsFunc(l.swept, func(step int32) bool { return l.stands[step].doubtful })
}

func (w *Worker) findStands() {
	l, s, times := &w.levels, &w.Levels[w.chain[0]], w.times
	l.clearStands(w.Buckets)
	if len(w.chain) > 1 || !w.isTarget() || s.Hold == 0 || len(times) == 0 || times[0] < s.Life.From || times[len(times)-1] >= s.Life.To {
		w.sweepStands(0, w.Buckets, times)
		return
	}
	// An instant is plain if it has a scrape before it, and no hole since that. Only the others need a sweep.
	const mostSweeps = 8 // each goes through all holes
	l.ahead = s.Holes(l.ahead[:0], w.spanOf(w.chain[0]))
	holes, last := l.ahead, 0
	oddStep, oddScrape, sweeps := -1, 0, 0 // where the instants that are not plain have begun
	for step := 0; step < w.Buckets; step++ {
		instant := w.From + int64(step)*w.Step
		for last+1 < len(times) && times[last+1] <= instant {
			last++
		}
		before := times[last]
		for len(holes) > 0 && holes[0].To <= before {
			holes = holes[1:]
		}
		until := s.Until
		if len(holes) > 0 {
			until = min(until, holes[0].From)
		}
		if before > instant || instant >= until {
			if oddStep < 0 {
				oddStep, oddScrape = step, last
			}
			continue
		}
		if oddStep >= 0 && sweeps == mostSweeps {
			break
		}
		if oddStep >= 0 {
			w.sweepStands(oddStep, step, times[oddScrape:min(last+2, len(times))])
			oddStep, sweeps = -1, sweeps+1
		}
		l.plain[step] = -1
		if instant-before <= s.Hold-s.Period || isHeldLong(times[last:], instant, &s.LevelSource) {
			l.plain[step] = int32(last)
			step += followEvenly(l.plain[step:], times, instant, w.Step, until, s.Hold-s.Period)
			last = int(l.plain[step])
		}
	}
	if oddStep >= 0 {
		w.sweepStands(oddStep, w.Buckets, times[oddScrape:])
	}
}

// followEvenly is given the index of the last time at an instant. It adds those for the instants that follow a step apart, and returns
// how many. It stops at an end, and where the last time is older than some age.
func followEvenly(indexes []int32, times []int64, instant, step, end, age int64) (added int) {
	last, stride := int(indexes[0]), 0
	for i := 1; i < len(indexes); i++ {
		instant += step
		next := min(last+stride, len(times)-1)
		for times[next] > instant {
			next--
		}
		for next+1 < len(times) && times[next+1] <= instant {
			next++
		}
		if instant >= end || instant-times[next] > age {
			return i - 1
		}
		indexes[i], stride, last = int32(next), next-last, next
	}
	return len(indexes) - 1
}

// isHeldLong tells whether the first of some scrapes still gives the level at an instant before the second. In the slot of the
// second, the slot before counts.
func isHeldLong(times []int64, instant int64, s *model.LevelSource) bool {
	if len(times) > 1 {
		instant = min(instant, model.Floor(times[1], s.Period)-1)
	}
	return instant < model.Floor(times[0], s.Period)+s.Hold
}

// sweepStands sets the stands of the steps from one up to another, given the times of the readings around those.
func (w *Worker) sweepStands(first, after int, times []int64) {
	l, stands := &w.levels, w.levels.stands
	l.beginSweep(first, after)
	for k, source := range w.chain {
		s := &w.Levels[source]
		n, _ := slices.BinarySearch(times, min(s.Life.To, w.takenOver(k)))
		l.holes = s.Holes(l.holes[:0], w.spanOf(source))
		l.stretches = s.Rules.Stretches(l.stretches[:0], &s.LevelSource, l.runsAt(times[:n]), l.holes, w.Reads.Whole(s.Period))
		times = times[n:]
		for j := range l.stretches {
			from, end := w.Overlapping(l.stretches[j].Span)
			for i := max(from, first); i < min(end, after); i++ {
				instant := w.Bucket(i).From
				// A source before that still lives stands until this one's first scrape.
				isTaken := stands[i].term == k-1 && instant < w.Sources[w.chain[k-1]].End && (stands[i].held || stands[i].doubtful)
				if found := w.standAt(k, j, instant); found.time <= instant || !isTaken {
					stands[i] = found
				}
			}
		}
	}
}

// standAt returns that of term k at an instant in its stretch j. As in Prometheus, a scrape counts from its own time, so until
// then the slot before gives the level. A later term has none before its first.
func (w *Worker) standAt(k, j int, instant int64) stand {
	all, source := w.levels.stretches, &w.Sources[w.chain[k]]
	own := w.standInSlot(k, &all[j], instant)
	if own.time <= instant || source.Target == nil {
		return own
	}
	switch before := model.Floor(instant, source.Period) - 1; {
	case before >= all[j].From:
		return w.standInSlot(k, &all[j], before)
	case j > 0 && before < all[j-1].To:
		return w.standInSlot(k, &all[j-1], before)
	case before < source.Start && w.goesOn(k):
		return own
	}
	return stand{}
}

// goesOn tells whether term k takes over from another at its start. One that begins within its machine's term does not.
func (w *Worker) goesOn(k int) bool {
	source := &w.Sources[w.chain[k]]
	if source.Machine.Term() > 1 && (source.Carried || source.Start <= source.Machine.Seam(source.Period)) {
		return true
	}
	return k > 0 && w.Sources[w.chain[k-1]].End >= source.Start
}

func (w *Worker) standInSlot(k int, st *model.Stretch, instant int64) stand {
	l, s := &w.levels, &w.Levels[w.chain[k]]
	if st.Values != nil {
		return stand{time: int64(st.Values[(instant-st.From)/s.Period]), term: k, held: true}
	}
	found := stand{time: int64(st.Value), term: k, held: st.Held, doubtful: st.Doubtful, certain: st.Certain}
	if found.doubtful {
		window := s.Window(model.Span{From: instant, To: instant + 1})
		l.holes = s.Holes(l.holes[:0], window)
		found.missing = max(s.Absent(l.holes, window).Missing(), 1)
	}
	return found
}

// runsAt returns runs that pass over none of the holes. The value of each reading is its time.
func (l *levelWork) runsAt(times []int64) []model.Fact {
	l.times, l.runs = buffers.Sized(l.times, len(times)), l.runs[:0]
	for i, t := range times {
		l.times[i] = float64(t)
	}
	for from, k := 0, 0; from < len(times); k++ {
		to := len(times)
		if k < len(l.holes) {
			to, _ = slices.BinarySearch(times, l.holes[k].From)
		}
		if from < to {
			l.runs, from = append(l.runs, model.Fact{Time: times[from], Times: times[from:to], Values: l.times[from:to]}), to
		}
	}
	return l.runs
}

// findLastScrapes lets the last reading of each bucket stand, unless a hole follows it there.
func (w *Worker) findLastScrapes() {
	l := &w.levels
	l.clearStands(w.Buckets)
	l.beginSweep(0, w.Buckets)
	for i := range l.stands {
		s, after := &l.stands[i], w.Bucket(i).Intersect(w.Reads)
		if n, _ := slices.BinarySearch(w.times, after.To); n > 0 && w.times[n-1] >= after.From {
			after.From = w.times[n-1]
			*s = stand{time: after.From, term: w.termAt(after.From), held: true, certain: true}
		}
		for k := 0; k < len(w.chain) && !w.Observed; k++ {
			facts := &w.Reader.Sources[w.chain[k]]
			l.holes = facts.Holes(l.holes[:0], after)
			if len(l.holes) > 0 {
				s.include(k)
				s.doubtful, s.missing = true, s.missing+max(facts.Absent(l.holes, after).Missing(), 1)
			}
		}
	}
}

// include lets the stand rest on one more term.
func (s *stand) include(term int) {
	if !s.held && !s.doubtful {
		s.term = term
	}
	last := max(s.term+int(s.laterTerms), term)
	s.term = min(s.term, term)
	s.laterTerms = int32(last - s.term)
}

// limitsOf returns limits that hold for each term of a stand. The chain's other terms depend on the range, so they have no say.
func (w *Worker) limitsOf(s *stand) scrape.Limits {
	all := w.limits[s.term]
	for _, l := range w.limits[s.term+1:][:s.laterTerms] {
		all = scrape.Limits{Min: min(all.Min, l.Min), Max: max(all.Max, l.Max), TotalMax: max(all.TotalMax, l.TotalMax), MaxSeries: max(all.MaxSeries, l.MaxSeries)}
	}
	return all
}

// findSamples finds the samples that stand, given the times of a series and those of its chain.
func (l *levelWork) findSamples(times, all []int64) {
	l.samples, l.doubted = append(l.samples[:0], l.plain...), l.doubted[:0]
	at := 0
	find := func(time int64) int32 {
		if at+8 < len(times) && times[at+8] < time {
			skipped, _ := slices.BinarySearch(times[at:], time)
			at += skipped
		}
		for at < len(times) && times[at] < time {
			at++
		}
		if at == len(times) || times[at] != time {
			return -1
		}
		return int32(at)
	}
	for step := 0; len(times) != len(all) && step < len(l.plain); step++ {
		if l.plain[step] >= 0 {
			l.samples[step] = find(all[l.plain[step]])
		}
	}
	at = 0
	for _, step := range l.swept {
		switch s := &l.stands[step]; {
		case s.doubtful:
			l.doubted = append(l.doubted, step)
		case s.held:
			l.samples[step] = find(s.time)
		}
	}
}

// setLevels sets the worker's column to the levels of a series.
func (w *Worker) setLevels(times []int64, values []float64) {
	l := &w.levels
	if !w.hasTimes {
		l.findSamples(times, w.times)
	}
	w.column.Reset(w.Buckets)
	for _, step := range w.column.Pick(values, l.samples) {
		switch v := values[l.samples[step]]; {
		case scrape.IsKnown(v):
			w.column.PutExactly(step, v)
		case !w.Observed:
			w.column.Put(step, new(unknown(w.limitsOf(l.standOf(step)), bounds.Certain, 1)))
		}
	}
	for i := 0; i < len(l.doubted) && !w.isTarget(); i++ { // a target's series is among the unseen there
		s, presence := &l.stands[l.doubted[i]], bounds.Possible
		if s.certain {
			presence = bounds.Certain
		}
		w.column.Put(int(l.doubted[i]), new(unknown(w.limitsOf(s), presence, s.missing)))
	}
}

// setUnseenLevels sets the worker's unseen points to what a target's holes may hide.
func (w *Worker) setUnseenLevels() hidden {
	clear(w.unseen)
	for _, i := range w.levels.swept {
		s := &w.levels.stands[i]
		if s.doubtful {
			w.unseen[i] = unknown(w.limitsOf(s), bounds.Possible, s.missing)
		}
	}
	return func(step int) (most, total float64) {
		l := w.limitsOf(w.levels.standOf(step))
		return l.MaxSeries, l.TotalMax
	}
}

// Reach says which time before its range the answer rests on.
func (q *Question) Reach() view.Reach {
	if q.Function == Level {
		return view.AnySpan
	}
	return view.OwnSpan
}
