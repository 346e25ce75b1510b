// Package health reads an exporter's own word that a collector has failed. Such a scrape succeeds, and would pass for
// proof that the collector's series are absent. See journal/failed-collectors.md.
package health

import (
	"iter"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/model/scrape"
)

// Kind says how a health series tells of a failure.
type Kind int

const (
	// Success is 1 if the collector has worked.
	Success Kind = iota
	// Error is 0 if it has.
	Error
	// errorCount rises with each failure.
	errorCount
	// presence is there only if it has.
	presence
)

// Check reads the health series of one metric.
type Check struct {
	Metric string
	Kind   Kind
	// Passes, if set, chooses among them.
	Passes func(series scrape.Series, target map[string]string) bool
	// by is the label that names the collector, if they tell of several.
	by string
	// Doubt adds what is unknown while a collector fails.
	Doubt func(v *Verdict, collector Collector)
}

// Collector is a part of an exporter, with the health series that a scrape has of it.
type Collector struct {
	Name   string
	Series scrape.Series
}

// Checks are all that apply to a producer's scrapes.
type Checks []Check

// Reads tells whether the series of a metric are among those that [Checks.Judge] needs.
func (checks Checks) Reads(metric string) bool {
	return slices.ContainsFunc(checks, func(c Check) bool { return c.Metric == metric }) || slices.Contains(slurmsGauges, metric)
}

// Patterns returns a pattern for each metric that [Checks.Reads].
func (checks Checks) Patterns() []string {
	patterns := slices.Clone(slurmsGauges)
	for _, c := range checks {
		patterns = append(patterns, regexp.QuoteMeta(c.Metric))
	}
	return patterns
}

// Warning is what a producer logs of a failed collector.
const Warning = "an exporter says that a collector has failed, so its metrics are a hole: mend that collector, or turn it off if it has nothing to read any more"

// Report is what a whole scrape says of its exporter's health.
type Report struct {
	Time   int64
	Target map[string]string
	// Samples has the samples that [Checks.Reads], selected or not, and without the labels of the target.
	Samples []scrape.Sample
	// Metrics yields the metric of each selected sample. It is nil in a report that only serves to make a record.
	Metrics iter.Seq[string]
	// Selectors may be nil.
	Selectors Selectors
}

// Selectors choose what is stored of a scrape.
type Selectors interface {
	// MaySelect tells whether a metric whose name has some prefix could be selected.
	MaySelect(prefix string) bool
	// Names returns the metrics as which a series of a target is stored.
	Names(series scrape.Series, target map[string]string) []string
	// Renamed returns the exporter's name for each metric that is stored under another.
	Renamed() map[string]string
}

// Verdict is what a scrape does not know.
type Verdict struct {
	// Failures have the metrics of which it may lack any series. Unknown has series that exist, and whose values it lacks.
	Failures []scrape.Failure
	Unknown  []scrape.Series
	// Causes names the collectors that have failed.
	Causes []string

	report *Report
	// working has the names of the collectors that have not.
	working []string
}

// Covers tells whether the scrape may lack a value of some metric.
func (v *Verdict) Covers(metric string) bool {
	return slices.ContainsFunc(v.Failures, func(f scrape.Failure) bool { return f.Covers(metric) }) ||
		slices.ContainsFunc(v.Unknown, func(s scrape.Series) bool { return s.Metric() == metric })
}

// Fail adds metrics of which the scrape may lack any series.
func (v *Verdict) Fail(f scrape.Failure) {
	if !slices.Contains(v.Failures, f) {
		v.Failures = append(v.Failures, f)
	}
}

// present returns a pattern for those of the scrape's metrics that pass a test. It is empty if that would be too long.
func (v *Verdict) present(passes func(metric string) bool) string {
	const longest = 12 << 10
	byFirstWord := map[string][]string{}
	for _, metric := range slices.Compact(slices.Sorted(v.report.Metrics)) {
		if first := metric[:strings.LastIndex(metric[:min(len(metric), len("node_filesystem_"))], "_")+1]; passes(metric) {
			byFirstWord[first] = append(byFirstWord[first], regexp.QuoteMeta(metric[len(first):]))
		}
	}
	var patterns []string
	for _, first := range slices.Sorted(maps.Keys(byFirstWord)) {
		patterns = append(patterns, regexp.QuoteMeta(first)+"(?:"+strings.Join(byFirstWord[first], "|")+")")
	}
	if pattern := strings.Join(patterns, "|"); len(pattern) <= longest {
		return pattern
	}
	return ""
}

// Judge returns the verdict on a scrape, and adds what that shows to the record of its machine. A collector that had never
// worked there by then has not failed: node_exporter says the same of hardware that a machine lacks.
func (checks Checks) Judge(r Report, record *Record) Verdict {
	v := Verdict{report: &r}
	var doubts []func()
	seen := map[string]bool{}
	for _, sample := range r.Samples {
		metric := sample.Series.Metric()
		for _, c := range checks {
			if c.Metric != metric || c.Passes != nil && !c.Passes(sample.Series, r.Target) {
				continue
			}
			collector, key := Collector{sample.Series.Label(c.by), sample.Series}, c.keyOf(sample.Series)
			seen[key] = true
			switch {
			case c.works(sample.Value, r.Time, key, record):
				record.noteWorking(key, r.Time)
				v.working = append(v.working, collector.Name)
			case record.hadWorked(key, r.Time), c.Metric == textFileError && lacksTextFile(r, record):
				v.Causes, doubts = append(v.Causes, key), append(doubts, func() { c.Doubt(&v, collector) })
			case record.Collectors[key].isUnheardOf():
				doubts = append(doubts, func() {
					h := record.Collectors[key]
					h.Question = v.questionAbout(&c, collector)
					record.set(key, h)
				})
			}
		}
	}
	if v.showsSlurmsSilence(record) {
		doubts = append(doubts, func() { doubtAbsentSlurm(&v, Collector{}) })
	}
	if r.Metrics == nil {
		return Verdict{}
	}
	for _, doubt := range doubts {
		doubt()
	}
	record.prune(seen)
	v.report, v.working = nil, nil
	slices.Sort(v.Causes)
	return v
}

// keyOf returns the name under which a record has the collector of a health series.
func (c *Check) keyOf(series scrape.Series) string {
	if c.Passes != nil {
		return series.String()
	}
	return strings.TrimSpace(c.Metric + " " + series.Label(c.by))
}

func (c *Check) works(value float64, t int64, key string, record *Record) bool {
	switch {
	case c.Kind == presence:
		return true
	case !scrape.IsKnown(value):
		return false
	case c.Kind == Success:
		return value != 0
	case c.Kind == Error:
		return value == 0
	}
	return !record.hasRisen(key, value, t)
}

// Record is what is known of the collectors of one machine. The zero value knows of none.
type Record struct {
	Collectors map[string]History `json:"collectors"`
	// Changed says that it needs to be stored.
	Changed bool `json:"-"`
}

// History is what is known of one collector.
type History struct {
	// Since is when it first worked, so that a scrape which comes again gets the same verdict.
	Since int64 `json:"since,omitzero"`
	// Errors is the count of its failures, as it has been from Counted on.
	Errors  float64 `json:"errors,omitzero"`
	Counted int64   `json:"counted,omitzero"`
	// Question is set while the archive has yet to be asked whether it had worked before. Asked says that it has been.
	Question *Question `json:"question,omitzero"`
	Asked    bool      `json:"asked,omitzero"`
	// HadJobs says that the archive has only metrics of Slurm's single jobs, which leave that open. Spoke is when the target
	// first gave such metrics to this record without a gauge, as an exporter of those alone does.
	HadJobs bool  `json:"had_jobs,omitzero"`
	Spoke   int64 `json:"spoke,omitzero"`
}

func (h History) isUnheardOf() bool { return h.Since == 0 && h.Question == nil && !h.Asked }

func (r *Record) set(key string, h History) {
	if r.Collectors == nil {
		r.Collectors = map[string]History{}
	}
	r.Collectors[key], r.Changed = h, true
}

func (r *Record) noteWorking(key string, t int64) {
	if h := r.Collectors[key]; h.Since == 0 || t < h.Since {
		h.Since = t
		r.set(key, h)
	}
}

func (r *Record) hadWorked(key string, t int64) bool {
	since := r.Collectors[key].Since
	return since != 0 && since <= t
}

// hasRisen tells whether a count of failures may include that of the scrape at time t.
func (r *Record) hasRisen(key string, count float64, t int64) bool {
	h := r.Collectors[key]
	if t > h.Counted && count != h.Errors {
		h.Errors, h.Counted = count, t
		r.set(key, h)
	}
	return count > 0 && t <= h.Counted
}

// prune forgets the file systems and text files that a scrape does not have, once there are many. Containers and jobs bring ever new ones.
func (r *Record) prune(seen map[string]bool) {
	const spare = 256
	if len(r.Collectors) > len(seen)+spare && slices.ContainsFunc(slices.Collect(maps.Keys(seen)), isFleeting) {
		maps.DeleteFunc(r.Collectors, func(key string, _ History) bool { return isFleeting(key) && !seen[key] })
		r.Changed = true
	}
}
