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
	stands       []stand // for each bucket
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
	// index, unless it is 0, is that of the time among the chain's.
	index int32
	// laterTerms is how many terms after the first may give the last scrape.
	laterTerms int32
	// These are as in a [model.Stretch].
	held, doubtful, certain bool
}

func (w *Worker) clearStands() []stand {
	w.levels.stands = buffers.Sized(w.levels.stands, w.Buckets)
	clear(w.levels.stands)
	return w.levels.stands
}

func (w *Worker) findStands() {
	stands, s := w.clearStands(), &w.Levels[w.chain[0]]
	if len(w.chain) > 1 || !w.isTarget() || s.Hold == 0 || len(w.times) == 0 || w.times[0] < s.Life.From || w.times[len(w.times)-1] >= s.Life.To {
		w.sweepStands(0, len(stands), w.times)
		return
	}
	// An instant is plain if it has a scrape before it, and no hole since that. Only the others need a sweep.
	const mostSweeps = 8 // each goes through all holes
	l := &w.levels
	l.ahead = s.Holes(l.ahead[:0], w.spanOf(w.chain[0]))
	holes, times, last := l.ahead, w.times, 0
	oddStep, oddScrape, sweeps := -1, 0, 0 // where the instants that are not plain have begun
	for step, instant := 0, w.Bucket(0).From; step < len(stands); step, instant = step+1, instant+w.Step {
		for last+1 < len(times) && times[last+1] <= instant {
			last++
		}
		before := times[last]
		for len(holes) > 0 && holes[0].To <= before {
			holes = holes[1:]
		}
		if before > instant || instant >= s.Until || len(holes) > 0 && holes[0].From <= instant {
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
		if instant-before <= s.Hold-s.Period || isHeldLong(times[last:], instant, &s.LevelSource) {
			stands[step] = stand{time: before, index: int32(last), held: true}
		}
	}
	if oddStep >= 0 {
		w.sweepStands(oddStep, len(stands), times[oddScrape:])
	}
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
	l, stands := &w.levels, w.clearStands()
	for i := range stands {
		s, after := &stands[i], w.Bucket(i).Intersect(w.Reads)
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

// findSamples finds those that stand, among some times.
func (l *levelWork) findSamples(times []int64, isWhole bool) {
	l.samples, l.doubted = buffers.Sized(l.samples, len(l.stands)), l.doubted[:0]
	at := 0
	for i := range l.stands {
		s := &l.stands[i]
		if isWhole && s.index > 0 {
			at = int(s.index)
		}
		for s.held && at < len(times) && times[at] < s.time {
			at++
		}
		l.samples[i] = -1
		switch {
		case s.doubtful:
			l.doubted = append(l.doubted, int32(i))
		case s.held && at < len(times) && times[at] == s.time:
			l.samples[i] = int32(at)
		}
	}
}

// setLevels sets the worker's column to the levels of a series.
func (w *Worker) setLevels(times []int64, values []float64) {
	l := &w.levels
	if !w.hasTimes {
		l.findSamples(times, len(times) == len(w.times))
	}
	w.column.Reset(w.Buckets)
	for _, step := range w.column.Pick(values, l.samples) {
		switch v := values[l.samples[step]]; {
		case scrape.IsKnown(v):
			w.column.PutExactly(step, v)
		case !w.Observed:
			w.column.Put(step, new(unknown(w.limitsOf(&l.stands[step]), bounds.Certain, 1)))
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
	for i := range w.levels.stands {
		s := &w.levels.stands[i]
		if s.doubtful {
			w.unseen[i] = unknown(w.limitsOf(s), bounds.Possible, s.missing)
		}
	}
	return func(step int) (most, total float64) {
		l := w.limitsOf(&w.levels.stands[step])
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
