package expr

import (
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
	"github.com/lacuna-archive/lacuna/internal/query/points"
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
		if err := e.listAlso(result, guessed); err != nil {
			return nil, err
		}
	}
	groups, index := everyLabel.split(guessed)
	estimates := make([]float64, len(result.Series))
	for i, s := range result.Series {
		estimates[i] = math.NaN()
		if group, found := index[string(everyLabel.key(nil, s.Labels))]; found {
			estimates[i] = groups[group][0].at(0).Lower
		}
	}
	return estimates, nil
}

// lookBack gives a plan the window in which a guess looks for readings, as far as that is kept.
func (e *evaluation) lookBack(p *plan, at int64) error {
	selection, err := e.selection(p.Selector)
	p.window = max(1, min(int64(estimateLookback), at+1-e.oldest(p, at+1, e.Inventory.Current().HorizonOfAll(selection))))
	return err
}

// guessSeries is guess for a plan with series. A target in doubt has those of its last stored scrape.
func (e *evaluation) guessSeries(p *plan, at int64, levels vector) (vector, error) {
	if levels.exact() {
		return levels, nil
	}
	last := *p
	last.observed, last.repeats = true, true
	if err := e.lookBack(&last, at); err != nil {
		return nil, err
	}
	known, err := e.ofReplicas(&last, points.LastScrape, Instant(at), nil)
	if err != nil {
		return nil, err
	}
	listed, hidden := levels.parted()
	met, err := e.meeting(known, hidden, everyLabel.set())
	groups, index := everyLabel.split(listed)
	guessed := slices.DeleteFunc(slices.Clone(listed), func(s Series) bool { return !s.Exact() })
	exact, carried := len(guessed), map[string]bool{}
	for i := range met {
		key := string(everyLabel.key(nil, known[i].Labels))
		if group, found := index[key]; !carried[key] && (found && !groups[group].exact() || !found && len(met[i]) > 0) {
			guessed, carried[key] = append(guessed, known[i]), true
		}
	}
	e.inform("the estimate is a guess, and no bound. Uncertain sources of %.100q have the %d series that they last had in %s",
		p.name(), len(guessed)-exact, estimateLookback)
	return guessed, err
}

// guess replaces the uncertain levels of a bare selector, at one instant, by the sources' last stored readings.
func (e *evaluation) guess(p *plan, at int64, levels vector) error {
	if levels.exact() {
		return nil
	}
	last := *p
	last.then, last.over, last.observed = "", "last", true
	if err := e.lookBack(&last, at); err != nil {
		return err
	}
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
			s.Points[0], carried = groups[group][0].at(0), carried+1
		default:
			s.Points[0], unknown = bounds.Point{}, unknown+1
		}
	}
	e.inform("the estimate is a guess, and no bound. Uncertain sources of %.100q: %d at their last known value, "+
		"and %d left out for having no reading in %s", p.Metric(), carried, unknown, estimateLookback)
	return nil
}
