package expr

import (
	"math"

	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
	"github.com/lacuna-archive/lacuna/wire"
)

// estimateLookback is how old a silent source's last known value may be.
const estimateLookback = 7 * wire.Day

// estimates returns a figure for each series of a result: what the expression would give if each uncertain
// source still had its last known value. It is NaN if the series would then be absent.
func (e *evaluation) estimates(guessing *program, result *Result) ([]float64, error) {
	guessed := vector(result.Series)
	if !result.Exact() {
		var err error
		if guessed, err = e.runAt(guessing, result.At); err != nil {
			return nil, err
		}
	}
	groups, index := everyLabel.split(guessed)
	estimates := make([]float64, len(result.Series))
	for i, s := range result.Series {
		estimates[i] = math.NaN()
		if group, found := index[string(everyLabel.key(nil, s.Labels))]; found {
			estimates[i] = groups[group][0].Points[0].Lower
		}
	}
	return estimates, nil
}

// guess replaces the uncertain levels of a bare selector, at one instant, by the sources' last stored readings.
func (e *evaluation) guess(p *plan, at int64, levels vector) error {
	if levels.exact() {
		return nil
	}
	last := *p
	last.then, last.over, last.observed = "", "last", true
	last.window = max(1, min(int64(estimateLookback), at+1-e.oldest(p, at+1)))
	known, err := e.scan(&last, Instant(at))
	if err != nil {
		return err
	}
	groups, index := everyLabel.split(known.withoutAbsent())
	var carried, unknown int
	for _, s := range levels {
		switch group, found := index[string(everyLabel.key(nil, s.Labels))]; {
		case s.Exact():
		case found:
			s.Points[0], carried = groups[group][0].Points[0], carried+1
		default:
			s.Points[0], unknown = bounds.Point{}, unknown+1
		}
	}
	e.inform("the estimate is a guess, and no bound. Uncertain sources of %.100q: %d at their last known value, "+
		"and %d left out for having no reading in %s", p.Metric(), carried, unknown, estimateLookback)
	return nil
}
