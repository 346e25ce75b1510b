package selection

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/internal/feed/health"
	"github.com/lacuna-archive/lacuna/internal/feed/listings"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// parseHealth reads the option by which a selector names a health series of its exporter.
func (s *Selector) parseHealth(text string, kind health.Kind) error {
	sign := &Selector{Text: text}
	if err := sign.parseMatchers(); err != nil {
		return err
	}
	if sign.Rule.Metric == "" || IsReport(sign.Rule.Metric) {
		return errors.New(`name one metric of the exporter, as in health=mysql_up or error=collector_errors{collector="jobs"}`)
	}
	failure := scrape.Failure{Cause: sign.Rule.Metric, Pattern: cmp.Or(s.Rule.Pattern, regexp.QuoteMeta(s.Rule.Metric)), Except: s.Rule.Except}
	if failure.Covers(sign.Rule.Metric) {
		failure.Except = "(?:" + failure.Except + ")|" + regexp.QuoteMeta(sign.Rule.Metric)
	}
	s.checks = append(s.checks, health.Check{
		Metric: sign.Rule.Metric, Kind: kind,
		Passes: func(series scrape.Series, target map[string]string) bool {
			return sign.Selects(series, target) && MayMatch(s.others, func(name string) string { return target[name] })
		},
		Doubt: func(v *health.Verdict, _ health.Collector) { v.Fail(failure) },
	})
	return nil
}

// Checks returns the health series of well-known exporters, and those that the selectors name.
func (set Set) Checks() health.Checks {
	checks := slices.Clip(health.Known)
	for _, s := range set {
		checks = append(checks, s.checks...)
	}
	return checks
}

// MaySelect tells whether a metric whose name has some prefix could be selected.
func (set Set) MaySelect(prefix string) bool {
	return slices.ContainsFunc(set, func(s *Selector) bool {
		if s.Rule.Pattern == "" {
			return strings.HasPrefix(s.metric(), prefix)
		}
		return strings.HasPrefix(s.prefix, prefix) || strings.HasPrefix(prefix, s.prefix)
	})
}

// Renamed returns the exporter's name for each metric that is stored under another.
func (set Set) Renamed() map[string]string {
	renamed := map[string]string{}
	for _, s := range set {
		if s.as != "" {
			renamed[s.as] = s.metric()
		}
	}
	return renamed
}

// Amend returns a target's scrape with the samples that say what it does not know, as far as that is selected.
func (set Set) Amend(taken scrape.Scrape, v health.Verdict, target *wire.Target) (scrape.Scrape, error) {
	if len(v.Failures)+len(v.Unknown) == 0 {
		return taken, nil
	}
	added := set.For(target.Labels).failed(v.Failures)
	if len(added)+len(v.Unknown) == 0 {
		return taken, nil
	}
	for _, series := range v.Unknown {
		for _, name := range set.Names(series, target.Labels) {
			if listings.Allows(target.Profile...)(name) {
				added[series.Renamed(name)] = math.NaN()
			}
		}
	}
	samples, err := taken.Samples()
	if err != nil {
		return taken, err
	}
	samples = slices.DeleteFunc(samples, func(s scrape.Sample) bool { _, isAdded := added[s.Series]; return isAdded })
	for series, value := range added {
		samples = append(samples, scrape.Sample{Series: series, Value: value})
	}
	return scrape.New(samples...)
}

// failed returns the values of the series that stand for those of some failures that bear on a selector. If they are more than
// a scrape may have, one for all metrics takes their place.
func (set Set) failed(failures []scrape.Failure) map[scrape.Series]float64 {
	values, fits := map[scrape.Series]float64{}, true
	for _, f := range failures {
		for _, s := range set {
			own := f
			if s.as != "" {
				own.Pattern, own.Except = regexp.QuoteMeta(s.as), ""
			}
			if s.Rule.Pattern != "" && !f.MayCover(s.prefix) || s.Rule.Pattern == "" && !f.Covers(s.metric()) {
				continue
			}
			sample, err := own.Sample()
			values[sample.Series], fits = sample.Value, fits && err == nil
		}
	}
	if len(values) == 0 || fits && scrape.CheckFailures(slices.Collect(maps.Keys(values))) == nil {
		return values
	}
	all, _ := scrape.Failure{Cause: "many", Pattern: ".+"}.Sample() // it is short
	return map[scrape.Series]float64{all.Series: all.Value}
}

// metric returns the exporter's name for the one metric that a selector without a pattern takes.
func (s *Selector) metric() string {
	if s.as != "" {
		return s.Text
	}
	return s.Rule.Metric
}
