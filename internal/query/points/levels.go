package points

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// levelWork is a worker's memory for levels.
type levelWork struct {
	stands    []stand // for each bucket
	holes     []model.Hole
	runs      []model.Fact
	times     []float64
	stretches []model.Stretch
}

// stand says which of a chain's readings gives the level at an instant.
type stand struct {
	time, missing int64
	term          int
	// These are as in a [model.Stretch].
	held, doubtful, certain bool
}

func (w *Worker) clearStands() []stand {
	w.levels.stands = buffers.Sized(w.levels.stands, w.Buckets)
	clear(w.levels.stands)
	return w.levels.stands
}

func (w *Worker) findStands() {
	l, stands, times := &w.levels, w.clearStands(), w.times
	for k, source := range w.chain {
		s := &w.Levels[source]
		n, _ := slices.BinarySearch(times, s.Life.To)
		l.holes = s.Holes(l.holes[:0], w.spanOf(source))
		l.stretches = s.Rules.Stretches(l.stretches[:0], &s.LevelSource, l.runsAt(times[:n]), l.holes, w.Range().Whole(s.Period))
		times = times[n:]
		for _, st := range l.stretches {
			for i, end := w.Overlapping(st.Span); i < end; i++ {
				stands[i] = stand{time: int64(st.Value), term: k, held: st.Held, doubtful: st.Doubtful && !w.Observed, certain: st.Certain}
				if st.Values != nil {
					stands[i].time, stands[i].held = int64(st.Values[(w.Bucket(i).From-st.From)/s.Period]), true
				}
				if stands[i].doubtful {
					window := s.Window(w.Bucket(i))
					l.holes = s.Holes(l.holes[:0], window)
					stands[i].missing = max(s.Absent(l.holes, window).Missing(), 1)
				}
			}
		}
	}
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

func (w *Worker) findLastScrapes() {
	stands := w.clearStands()
	for i := range stands {
		if n, _ := slices.BinarySearch(w.times, w.Bucket(i).To); n > 0 && w.times[n-1] >= w.Bucket(i).From {
			stands[i] = stand{time: w.times[n-1], term: w.termAt(w.times[n-1]), held: true}
		}
	}
}

// setLevels sets the worker's points to the levels of a series.
func (w *Worker) setLevels(times []int64, values []float64) {
	clear(w.points)
	at := 0
	for i, s := range w.levels.stands {
		for s.held && at < len(times) && times[at] < s.time {
			at++
		}
		switch {
		case s.doubtful && w.isTarget(): // it is among the unseen
		case s.doubtful && s.certain:
			w.points[i] = unknown(w.limits[s.term], bounds.Certain, s.missing)
		case s.doubtful:
			w.points[i] = unknown(w.limits[s.term], bounds.Possible, s.missing)
		case !s.held || at == len(times) || times[at] != s.time:
		case scrape.IsKnown(values[at]):
			w.points[i] = bounds.Exactly(values[at])
		case !w.Observed:
			w.points[i] = unknown(w.limits[s.term], bounds.Certain, 1)
		}
	}
}

// setUnseenLevels sets the worker's points to what a target's holes may hide.
func (w *Worker) setUnseenLevels() hidden {
	clear(w.points)
	for i, s := range w.levels.stands {
		if s.doubtful {
			w.points[i] = unknown(w.limits[s.term], bounds.Possible, s.missing)
		}
	}
	return func(step int) (most, total float64) {
		l := w.limits[w.levels.stands[step].term]
		return l.MaxSeries, l.TotalMax
	}
}
