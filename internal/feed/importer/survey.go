package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/model"
)

// source is one machine's part in an import.
type source struct {
	*series
	findings
	// interval is the usual step between readings, and shortest the least.
	interval, shortest int64
	// first and last are the times of rows, blank or not. firstReading is zero if all are blank.
	// If rows have expired, first is the horizon and firstReading is zero.
	first, last, firstReading int64
	// steps is a random sample of the steps, kept only if there are too few to tell the interval.
	steps []int64
	paces cadence.History
	// knownPace is what the archive shows of the pace near the rows, or zero.
	knownPace int64

	// metric names the stream that takes the rows. reach is where the time ends that they speak of.
	metric string
	reach  int64
	// grid is, for a replacement, a multiple of its period and of those that it replaces. Its edges lie on that.
	grid int64

	// machineKnown and stream tell what was declared before this import.
	machineKnown bool
	stream       *client.Stream
	period, hold int64
	start, end   int64
	// metricEnd is set if the metric has an end of its own by this term. That holds for a replacement too.
	metricEnd *int64

	// term is zero for a machine that is not declared. Its stream takes readings from seam on, and own
	// is the time of the rows that no other source of the machine deals with.
	term        int
	seam        int64
	own         model.Span
	isLaterTerm bool
	// resumes says that its seam lies before its term begins.
	resumes bool

	// These are filled in as rows are placed.
	saved, known, silences int64
	misfits                complaints
	// afterEnd are the rows that lie after the source's end, and before any return.
	afterEnd complaints
	// voided are the rows that lie in voided time.
	voided complaints
	// hidden are the silences that the archive has as complete.
	hidden complaints
	// crowdedOut counts the rows that are left out because a later one shares their slot.
	crowdedOut int64
	// holdNeeded is the hold that would span every step that is no hole.
	holdNeeded int64
	// fastest is the shortest pace at which readings were due in a silence, or after the last row.
	fastest int64
	// retracted are the slots in which the archive would be complete without a row that is left out.
	// retractedBefore are those that it has as retracted already.
	retracted, retractedBefore []model.Span
	// regular counts the silences that come so regularly that they may be the pace.
	regular int64
	// outlasted counts the steps that are no silence, but longer than the declared hold.
	outlasted int64
	// hasRows is set if any row lies in the term.
	hasRows bool
	// isImplied is set if earlier rows show that the source existed in the term.
	isImplied bool
	// nothingNew is set if the archive already holds all that the rows say.
	nothingNew bool
}

// findings is what a pass over a source's rows counts.
type findings struct {
	count, empty, repeats, expired, beyondLimits int64
	conflicts                                    complaints
	// lastExpired are the times of the latest readings that the archive would not keep.
	lastExpired []int64
	// firstExpired is the time of the first such row, blank or not.
	firstExpired int64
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
				kept.value = math.Float64frombits(disputed)
			}
		}
		f.count++
		switch {
		case kept.blank():
			f.empty++
		case j.Min != nil && kept.value < float64(*j.Min), j.Max != nil && kept.value > float64(*j.Max):
			f.beyondLimits++
		}
		return visit(kept)
	}
	const reportEvery = 1 << 16
	var seen int64
	horizon := j.horizonOf(j.Metric)
	err := j.rows.each(s.series, func(r row) error {
		if seen++; seen%reportEvery == 0 {
			advance(reportEvery)
			if err := ctx.Err(); err != nil {
				return err
			}
		}
		switch {
		case r.time < horizon:
			f.firstExpired = cmp.Or(f.firstExpired, r.time)
			if f.expired++; !r.blank() && !slices.Contains(f.lastExpired, r.time) {
				f.lastExpired = append(f.lastExpired[max(len(f.lastExpired)-2*stepsNeeded, 0):], r.time)
			}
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
	if j.OnConflict == Stop && len(j.input.open) == 0 { // an answer may end the conflicts
		err := j.complain(func(s *source) *complaints { return &s.conflicts }, "two values for one time",
			"say which to keep with --on-conflict first or last, or leave a gap with --on-conflict skip\n"+
				"if the rows belong to several series, tell them apart with --machine-column, or choose one with --where")
		if err != nil {
			return err
		}
	}
	var pooled []int64
	var kept, blank int64
	for _, s := range j.sources {
		kept, blank = kept+s.count, blank+s.empty
		pooled = append(pooled, s.steps...)
		for i := 0; s.interval > 0 && i < stepsNeeded; i++ {
			pooled = append(pooled, s.interval)
		}
	}
	switch {
	case kept == 0:
		return fmt.Errorf("every row is older than %s, the oldest day that the archive keeps: %s", formatTime(j.horizonOf(j.Metric)), keepEarlierDays)
	case len(pooled) == 0 && blank == kept:
		return errors.New("no row has a value: check --value-column")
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
	seen, previous := -1, int64(0)
	s.findings, err = j.distinct(ctx, s, advance, func(r row) error {
		s.first, s.last = cmp.Or(s.first, r.time), r.time
		if r.blank() {
			return nil
		}
		s.paces.Observe(r.time)
		step := r.time - previous
		previous = r.time
		if seen++; seen == 0 {
			s.firstReading = r.time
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
	if s.expired > 0 { // the machine existed before, so it is unknown until its first row that is kept
		horizon := j.horizonOf(j.Metric)
		s.first, s.last, s.firstReading = horizon, max(s.last, horizon), 0
		s.firstExpired = max(s.firstExpired, j.horizonOf("")) // a name's own horizon does not outlast a restore
	}
	if len(s.steps) < stepsNeeded {
		for i := 1; i < len(s.lastExpired); i++ {
			s.steps = append(s.steps, s.lastExpired[i]-s.lastExpired[i-1])
		}
	}
	if len(s.steps) >= stepsNeeded && s.interval == 0 {
		s.interval = cadence.Usual(s.steps)
	}
	if s.interval > 0 {
		s.steps = nil
	}
	return err
}

// begins returns the time from which the rows speak of the source. Blank rows count, unless they
// are too near the first reading for another to have been due.
func (s *source) begins() int64 {
	first := s.first
	if s.firstReading != 0 && s.firstReading-s.first < s.interval*3/4 {
		first = s.firstReading
	}
	return model.Floor(first, s.grid)
}

// existed returns from when the source must be declared.
func (s *source) existed() int64 { return model.Floor(cmp.Or(s.firstExpired, s.begins()), s.grid) }

// finestPeriod returns the period for a new source. It can never be made finer, so it leaves room
// for later files with rows a second apart. Only for readings rarer than hourly is it wider.
// A reading counts from its slot's beginning, so every minute must begin a slot, or a row would count in the day before its own.
func (s *source) finestPeriod() int64 {
	return cadence.Period(commonDivisor(s.interval, int64(client.Minute)), min(s.shortest, s.interval/6, max(1000, s.interval/3600)))
}
