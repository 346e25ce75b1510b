package scrape

import (
	"fmt"
	"strings"
)

// FailedMetric is the metric of the samples by which a scrape says that it is not whole for some metrics. For those, it
// counts as a hole. Any target may give such samples, whatever its profile. See journal/failed-collectors.md.
const FailedMetric = "__failed__"

// FailedBreach is the limit that any sample of FailedMetric breaks: a target is expected to have no such series. The
// inventory thus knows which targets have ever had a failure, and questions need not search the others.
const FailedBreach Breach = 1 << 3

// Failure is the metrics that a scrape is not whole for.
type Failure struct {
	// Cause is for people, such as the name of a collector.
	Cause string
	// Pattern must match all of a metric's name, and Except must not.
	Pattern, Except string
}

// FailureOf returns the failure that a series of FailedMetric stands for.
func FailureOf(s Series) Failure {
	return Failure{s.Label("cause"), s.Label("pattern"), s.Label("except")}
}

// Sample returns the sample that stands for the failure in a scrape.
func (f Failure) Sample() (Sample, error) {
	series, err := NewSeries(FailedMetric, Label{"cause", f.Cause}, Label{"pattern", f.Pattern}, Label{"except", f.Except})
	return Sample{series, 1}, err
}

// Covers tells whether a valid failure bears on a metric.
func (f Failure) Covers(metric string) bool {
	return matches(f.Pattern, metric) && !matches(f.Except, metric)
}

// MayCover tells whether a valid failure could bear on any metric whose name has some prefix.
func (f Failure) MayCover(prefix string) bool {
	own := Prefix(f.Pattern)
	return strings.HasPrefix(own, prefix) || strings.HasPrefix(prefix, own)
}

// CheckFailures returns an error unless the samples of FailedMetric in one scrape are valid.
func CheckFailures(series []Series) error {
	rules := make([]Rule, len(series))
	for i, s := range series {
		f := FailureOf(s)
		rules[i] = Rule{Pattern: f.Pattern, Except: f.Except}
	}
	if _, err := NewProfile(rules); err != nil {
		return fmt.Errorf(`the labels "pattern" and "except" of %s must make a profile: %w`, FailedMetric, err)
	}
	return nil
}
