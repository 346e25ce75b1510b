package selection

import (
	"cmp"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"sync"

	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// Reports are the series that a scraper makes itself. They come for a scrape that has failed too, and nothing counts
// them. So each that is selected has a target of its own.
const (
	Up       = "up"
	Duration = "scrape_duration_seconds"
	Scraped  = "scrape_samples_scraped"
	// Count is how many samples a sender passes on.
	Count = "scrape_samples_post_metric_relabeling"
)

var reports = []string{
	Up, Duration, Scraped, Count, "scrape_series_added", "scrape_timeout_seconds", "scrape_sample_limit", "scrape_body_size_bytes",
	// These are vmagent's.
	"scrape_response_size_bytes", "scrape_samples_limit", "scrape_labels_limit",
	"scrape_series_current", "scrape_series_limit", "scrape_series_limit_samples_dropped",
}

// IsReport tells whether a metric is one of those.
func IsReport(metric string) bool {
	return metric == Up || strings.HasPrefix(metric, "scrape_") && slices.Contains(reports, metric)
}

// Set is all the selectors of an agent or a relay.
type Set []*Selector

// ParseAll reads the flags --series.
func ParseAll(specs []string) (Set, error) {
	var set Set
	for _, spec := range specs {
		s, err := Parse(spec)
		if err != nil {
			return nil, fmt.Errorf("--series %s: %w", spec, err)
		}
		set = append(set, s)
	}
	return set, set.Check()
}

// Check refuses selectors that are too many for one profile.
func (set Set) Check() error {
	if rules := set.Profile(nil); len(rules) > 0 {
		if _, err := scrape.NewProfile(rules); err != nil {
			return fmt.Errorf("--series: %w", err)
		}
	}
	return nil
}

// String is the same for sets that select the same series in the same way.
func (set Set) String() string {
	var lines []string
	for _, s := range set {
		lines = append(lines, fmt.Sprint(s.names, s.others))
	}
	return strings.Join(slices.Sorted(slices.Values(lines)), "\n")
}

// Selects tells whether any selector passes a series of a target.
func (set Set) Selects(series scrape.Series, target map[string]string) bool {
	return slices.ContainsFunc(set, func(s *Selector) bool { return s.Selects(series, target) })
}

// Names returns the metrics as which a series of a target is stored: none, if it is not selected.
func (set Set) Names(series scrape.Series, target map[string]string) (names []string) {
	for _, s := range set {
		if name := cmp.Or(s.as, series.Metric()); !slices.Contains(names, name) && s.Selects(series, target) {
			names = append(names, name)
		}
	}
	return names
}

// EndsAfter returns the longest of the selectors that pass a series, or zero.
func (set Set) EndsAfter(series scrape.Series, target map[string]string) (longest wire.Duration) {
	for _, s := range set {
		if s.EndsAfter > longest && s.Selects(series, target) {
			longest = s.EndsAfter
		}
	}
	return longest
}

// LongestEndsAfter returns that of any selector, in milliseconds.
func (set Set) LongestEndsAfter() (longest int64) {
	for _, s := range set {
		longest = max(longest, int64(s.EndsAfter))
	}
	return longest
}

// For returns the selectors that a target's labels do not rule out.
func (set Set) For(target map[string]string) (some Set) {
	for _, s := range set {
		if MayMatch(s.others, func(name string) string { return target[name] }) {
			some = append(some, s)
		}
	}
	return some
}

// Profile returns that of a target, without its reports. If it is empty, there is no such target. The order of the selectors
// does not matter.
func (set Set) Profile(target map[string]string) (rules []scrape.Rule) {
	set = set.For(target)
	for _, s := range set {
		rule := s.ruleAmong(set, target)
		if IsReport(rule.Metric) {
			continue
		}
		for _, report := range reports {
			if rule.Pattern != "" && s.mayGive(report) {
				rule.Except = strings.TrimPrefix(rule.Except+"|"+report, "|")
			}
		}
		rules = append(rules, rule)
	}
	slices.SortStableFunc(rules, func(a, b scrape.Rule) int {
		return cmp.Or(cmp.Compare(a.Metric, b.Metric), cmp.Compare(a.Pattern, b.Pattern), cmp.Compare(a.Except, b.Except))
	})
	return rules
}

// OpenProfile returns the rules, with those of reports, of any target that has some labels and perhaps others.
func (set Set) OpenProfile(labels map[string]string) []scrape.Rule {
	rules := set.Profile(labels)
	for _, report := range reports {
		if !slices.ContainsFunc(set.For(labels), func(s *Selector) bool { return s.mayGive(report) }) {
			continue
		}
		rule := scrape.Rule{Metric: report, Min: new(0.0), MaxSeries: 1}
		if report == Up {
			rule.Max = new(1.0)
		}
		rules = append(rules, rule)
	}
	return rules
}

// ReportProfile is Profile for the target of one report.
func (set Set) ReportProfile(report string, target map[string]string) (rules []scrape.Rule) {
	for _, s := range set {
		if rule := s.Rule; s.Selects(reportSeries(report), target) {
			rule.Metric, rule.Pattern, rule.Except, rule.MaxSeries = report, "", "", 1
			rule.Min = cmp.Or(rule.Min, new(min(0, *cmp.Or(rule.Max, new(0.0)))))
			if report == Up {
				rule.Min, rule.Max = new(0.0), new(1.0)
			}
			rules = append(rules, rule)
		}
	}
	return rules
}

func reportSeries(report string) scrape.Series {
	series, _ := scrape.NewSeries(report) // each has a valid name
	return series
}

// Report returns the scrape of a report's target.
func Report(report string, value float64) scrape.Scrape {
	return scrape.Scrape{List: reportLists()[report], Values: []float64{value}}
}

var reportLists = sync.OnceValue(func() map[string]scrape.List {
	lists := map[string]scrape.List{}
	for _, report := range reports {
		lists[report], _ = scrape.NewList([]scrape.Series{reportSeries(report)}) // one series is always in order
	}
	return lists
})

// TargetName returns the name of a machine's target of some job: the first that is not taken.
func TargetName(job string, taken func(name string) bool) string {
	job = url.PathEscape(cmp.Or(job, "series"))
	first := wire.TargetPrefix + job[:min(len(job), 160)]
	name := first
	for n := 2; taken(name); n++ {
		name = fmt.Sprintf("%s-%d", first, n)
	}
	return name
}

// ReportName returns the name of the target that has one report on another.
func ReportName(target, report string) string { return target + "/" + report }
