package importer

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/model"
)

// storedPace returns the usual step between stored readings, or zero if they are too few to tell.
func storedPace(view *client.SourceReadings) int64 {
	var steps []int64
	var last int64
	for _, run := range view.Runs {
		for _, t := range run.Times {
			if last != 0 && len(steps) < stepsSampled {
				steps = append(steps, t-last)
			}
			last = t
		}
	}
	if len(steps) < stepsNeeded {
		return 0
	}
	return cadence.Usual(steps)
}

// confirmPace stops at a pace that only the files show. A file that has lost its rows evenly is just
// like one of a slower pace, so only its owner can tell.
func (j *job) confirmPace() error {
	if j.Interval != 0 || j.AcceptPace {
		return nil
	}
	var doubts complaints
	var paces []int64
	for _, s := range j.sources {
		paceIsAssumed := s.interval >= model.Day && j.input.open.asksFor("--date-order")
		if !s.hasRows || s.nothingNew || paceIsAssumed {
			continue
		}
		why := "the archive does not know its pace yet"
		if s.stream != nil {
			known := cmp.Or(s.knownPace, int64(s.stream.Interval), s.period)
			if !cadence.Silent(s.interval, known) {
				continue
			}
			why = fmt.Sprintf("the archive knows it to report every %v", client.Duration(known))
		}
		paces = append(paces, s.interval)
		doubts.add(func() string {
			return fmt.Sprintf("%s has a row every %v, and %s", s.machine, client.Duration(s.interval), why)
		})
	}
	if paces == nil {
		return nil
	}
	pace := client.Duration(slices.Min(paces))
	q := &Question{error: doubts.asError("rows that were lost evenly would pass for the pace",
		fmt.Sprintf("give --period %v if readings were taken that often, or else the time that was between them\n"+
			"if the machines or the files have several paces, give --accept-pace to go by the rows", pace))}
	return q.answer(fmt.Sprint("readings were taken every ", pace), "--period", pace.String())
}

// confirmMetric stops at rows of another metric's name that would be added to a stream, unless they
// repeat some of its readings. That name may be the only one because the wanted rows are lost.
func (j *job) confirmMetric() error {
	adds := func(s *source) bool { return (s.stream != nil || s.replaces()) && !s.nothingNew }
	if j.input.metric == j.Metric || !slices.ContainsFunc(j.sources, adds) ||
		slices.ContainsFunc(j.sources, func(s *source) bool { return s.known > 0 }) {
		return nil
	}
	where := j.input.metricColumn + "=" + j.input.metric
	return ask("the column %q names the metric %q, and not %q: if they are the same, give --where %q",
		j.input.metricColumn, j.input.metric, j.Metric, where).answer("they are the same", "--where", where)
}

const keepEarlierDays = "if it has no machine yet, lacuna retention set can add earlier days. Otherwise move it to a new cluster with a longer retention"

// confirmExpired stops at readings that the archive would not keep. Its first machine fixes the horizon for good.
func (j *job) confirmExpired() error {
	at := slices.IndexFunc(j.sources, func(s *source) bool { return len(s.lastExpired) > 0 })
	if at < 0 || j.SkipExpired {
		return nil
	}
	return ask("%s has rows from before %s, the oldest day that the archive keeps: %s, or leave such rows out with --skip-expired",
		j.sources[at].machine, formatTime(j.horizonOf(j.Metric)), keepEarlierDays).answer("the older rows are not wanted", "--skip-expired", "")
}
