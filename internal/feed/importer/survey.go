package importer

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/model"
)

// source is one machine's part in an import.
type source struct {
	*series
	findings
	// interval is the usual step between rows, and shortest the least.
	interval, shortest int64
	first, last        int64
	// steps is a random sample of the steps, kept only if there are too few to tell the interval.
	steps []int64

	// machineKnown and stream tell what was declared before this import.
	machineKnown bool
	stream       *client.Stream
	period       int64
	start, end   int64

	// These are filled in as rows are placed.
	saved, known, silences int64
	misfits                complaints
	// nothingNew is set if the archive already holds all that the rows say.
	nothingNew bool
}

// findings is what a pass over a source's rows counts.
type findings struct {
	count, empty, repeats, expired, beyondLimits int64
	conflicts                                    complaints
}

// distinct visits one row for each of a source's times that the archive would keep.
func (j *job) distinct(ctx context.Context, s *source, advance func(int64), visit func(row) error) (findings, error) {
	var f findings
	var kept, rival row // the row chosen so far for a time, and one that disagrees with another
	var open, contested bool
	settle := func() error {
		if !open {
			return nil
		}
		if contested {
			f.conflicts.add(func() string {
				return fmt.Sprintf("%s at %s is %v in %s, but %v in %s",
					s.machine, formatTime(kept.time), kept.value, j.place(kept), rival.value, j.place(rival))
			})
			if j.OnConflict == Skip {
				kept.value = math.NaN()
			}
		}
		f.count++
		switch {
		case kept.empty():
			f.empty++
		case j.Min != nil && kept.value < float64(*j.Min), j.Max != nil && kept.value > float64(*j.Max):
			f.beyondLimits++
		}
		return visit(kept)
	}
	const reportEvery = 1 << 16
	var seen int64
	err := j.rows.each(s.series, func(r row) error {
		if seen++; seen%reportEvery == 0 {
			advance(reportEvery)
			if err := ctx.Err(); err != nil {
				return err
			}
		}
		switch {
		case r.time < j.horizon:
			f.expired++
		case !open || r.time != kept.time:
			err := settle()
			kept, open, contested = r, true, false
			return err
		case r.empty() || r.value == kept.value:
			f.repeats++
		case kept.empty():
			kept = r
			f.repeats++
		case j.OnConflict == KeepLast:
			kept, rival, contested = r, kept, true
		case !contested:
			rival, contested = r, true
		}
		return nil
	})
	if err == nil {
		err = errors.Join(settle(), ctx.Err())
	}
	advance(seen % reportEvery)
	return f, err
}

const (
	// stepsSampled is how many of a machine's steps go into finding its usual interval.
	stepsSampled = 2048
	// stepsNeeded is how many it takes. A machine with fewer gets the interval of the others.
	stepsNeeded = 8
)

// survey finds conflicts among the rows, and each machine's usual interval.
func (j *job) survey(ctx context.Context) error {
	for _, one := range j.rows.series {
		j.sources = append(j.sources, &source{series: one, interval: int64(j.Interval), shortest: math.MaxInt64})
	}
	if err := j.stage(ctx, "sorting", j.surveySource); err != nil {
		return err
	}
	if j.OnConflict == Stop {
		err := j.complain(func(s *source) *complaints { return &s.conflicts }, "two values for one time",
			"say which to keep with --on-conflict first or last, or leave a gap with --on-conflict skip")
		if err != nil {
			return err
		}
	}
	var pooled []int64
	var kept int64
	for _, s := range j.sources {
		kept += s.count
		pooled = append(pooled, s.steps...)
		for i := 0; s.interval > 0 && i < stepsNeeded; i++ {
			pooled = append(pooled, s.interval)
		}
	}
	switch {
	case kept == 0:
		return fmt.Errorf("every row is older than %s, the oldest day that the archive keeps: to load them, run it with a longer --retention, or with --retention forever",
			formatTime(j.horizon))
	case len(pooled) == 0:
		return errors.New("one reading for a machine does not show how often it reports: give --period")
	}
	usual := cadence.Usual(pooled)
	for _, s := range j.sources {
		if s.interval == 0 {
			s.interval = usual
		}
		s.shortest = min(s.shortest, s.interval)
	}
	return nil
}

func (j *job) surveySource(ctx context.Context, s *source, advance func(int64)) (err error) {
	random := rand.New(rand.NewPCG(1, 1)) // the same rows must always give the same interval
	seen := -1
	s.findings, err = j.distinct(ctx, s, advance, func(r row) error {
		step := r.time - s.last
		s.last = r.time
		if seen++; seen == 0 {
			s.first = r.time
			return nil
		}
		s.shortest = min(s.shortest, step)
		if seen <= stepsSampled {
			s.steps = append(s.steps, step)
		} else if i := random.IntN(seen); i < stepsSampled {
			s.steps[i] = step
		}
		return nil
	})
	if len(s.steps) >= stepsNeeded && s.interval == 0 {
		s.interval = cadence.Usual(s.steps)
	}
	if s.interval > 0 {
		s.steps = nil
	}
	return err
}

// A reading vouches for the time around it: for its own cell of the usual interval, as it would
// if that were the source's period, but never as far as the nearest neighbour ever seen.

// opens returns the slot boundary from which a reading at time t is the first.
func (s *source) opens(t int64) int64 {
	from := max(model.Floor(t, s.interval), t-s.shortest+1)
	return min(model.Ceil(from, s.period), model.Floor(t, s.period))
}

// closes returns the slot boundary up to which a reading at time t is the last.
func (s *source) closes(t int64) int64 {
	to := min(model.Floor(t, s.interval)+s.interval, t+s.shortest)
	return max(model.Floor(to, s.period), model.Floor(t, s.period)+s.period)
}
