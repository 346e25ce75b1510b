// Package scrape is the reading of a target: samples of any number of series, taken at one time. It also has the
// profile that says which metrics a target may give.
package scrape

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"unicode/utf8"
)

// Limits of one series.
const (
	MaxNameBytes   = 255 // of its metric, and of each label's name
	MaxLabels      = 128
	MaxSeriesBytes = 16 << 10
)

// UTF-8 never has these bytes.
const fieldEnd, seriesEnd = "\xff", "\xfe"

// Label is one label of a series.
type Label struct{ Name, Value string }

// Series is a metric and its labels as they were scraped: the metric, and then each name and value in the order of names,
// each followed by the byte 0xff. So sorting brings the series of a metric together.
type Series string

// NewSeries leaves out labels that are empty. It sorts its argument.
func NewSeries(metric string, labels ...Label) (Series, error) {
	slices.SortFunc(labels, func(a, b Label) int { return strings.Compare(a.Name, b.Name) })
	text, valid := append(append(make([]byte, 0, 256), metric...), fieldEnd...), utf8.ValidString(metric)
	for _, l := range labels {
		if l.Value != "" {
			text = append(append(append(append(text, l.Name...), fieldEnd...), l.Value...), fieldEnd...)
			valid = valid && utf8.ValidString(l.Name) && utf8.ValidString(l.Value)
		}
	}
	if !valid {
		return "", fmt.Errorf("a series of %.100q %w", metric, errNotText)
	}
	s := Series(text)
	return s, s.check()
}

var errNotText = errors.New("is not UTF-8; send text")

// Metric returns the name of its metric.
func (s Series) Metric() string {
	metric, _, _ := strings.Cut(string(s), fieldEnd)
	return metric
}

// Renamed returns the series of another valid metric with the same labels.
func (s Series) Renamed(metric string) Series { return Series(metric) + s[len(s.Metric()):] }

// Labels yields each name and value, in the order of names.
func (s Series) Labels() iter.Seq2[string, string] {
	return func(yield func(name, value string) bool) {
		var name, value string
		for _, rest, _ := strings.Cut(string(s), fieldEnd); rest != ""; {
			name, rest, _ = strings.Cut(rest, fieldEnd)
			value, rest, _ = strings.Cut(rest, fieldEnd)
			if !yield(name, value) {
				return
			}
		}
	}
}

// Label returns the value of a label. An absent one is empty.
func (s Series) Label(wanted string) string {
	for name, value := range s.Labels() {
		if name == wanted {
			return value
		}
	}
	return ""
}

// String spells it as Prometheus does.
func (s Series) String() string {
	var pairs []string
	for name, value := range s.Labels() {
		pairs = append(pairs, fmt.Sprintf("%s=%q", name, value))
	}
	return s.Metric() + "{" + strings.Join(pairs, ",") + "}"
}

func (s Series) check() error {
	if err := s.fault(); err != nil {
		return fmt.Errorf("a series of %.100q %w", s.Metric(), err)
	}
	return nil
}

func (s Series) fault() error {
	metric, fields := s.Metric(), strings.Count(string(s), fieldEnd)
	switch {
	case fields%2 == 0 || !strings.HasSuffix(string(s), fieldEnd) || !utf8.ValidString(metric):
		return errNotText
	case metric == "" || len(metric) > MaxNameBytes:
		return fmt.Errorf("needs a metric of 1 to %d bytes", MaxNameBytes)
	case len(s) > MaxSeriesBytes:
		return fmt.Errorf("has %d bytes, limit %d; shorten its labels", len(s), MaxSeriesBytes)
	case fields/2 > MaxLabels:
		return fmt.Errorf("has %d labels, limit %d; drop some", fields/2, MaxLabels)
	}
	before := ""
	for name, value := range s.Labels() {
		switch {
		case !utf8.ValidString(name) || !utf8.ValidString(value) || value == "":
			return errNotText
		case name == "" || len(name) > MaxNameBytes:
			return fmt.Errorf("needs label names of 1 to %d bytes", MaxNameBytes)
		case name == "__name__" || name == UnseenLabel:
			return fmt.Errorf("has the reserved label %s; rename it", name)
		case name <= before:
			return fmt.Errorf("has the label %q twice, or out of order; give each once", name)
		}
		before = name
	}
	return nil
}

// UnseenLabel marks, in an expression, what stands for the series that a hole may hide.
const UnseenLabel = "__unseen__"
