package catalog

import (
	"cmp"
	"reflect"
	"slices"

	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// Target is what makes a stream's readings scrapes. In all else such a stream is like any other. See [wire.Target].
type Target struct {
	Labels  []Label // sorted by name
	Profile Profile
	Aside   bool
	Quota   int      // 0 for the default
	LeftOut []string // sorted
	Broken  []Breach // sorted by metric

	yieldsTo []*Target // those that answer in its place, in a part that only [Catalog.Counted] has
}

// Breach is the broken limits of a metric, or of every metric if that is empty.
type Breach struct {
	Metric string
	Limits scrape.Breach
}

// Limits returns those of a metric that still hold, and whether the target answers for the metric.
func (t *Target) Limits(metric string) (scrape.Limits, bool) {
	declared, allowed := t.Profile.Limits(metric)
	return declared.Without(t.Breach(metric)), allowed && t.answersFor(metric)
}

// answersFor tells whether questions count its series of a metric that its profile allows.
func (t *Target) answersFor(metric string) bool {
	answers := func(other *Target) bool {
		_, has := other.Limits(metric)
		return has
	}
	return !t.Aside && metric != scrape.FailedMetric && !slices.Contains(t.LeftOut, metric) && !slices.ContainsFunc(t.yieldsTo, answers)
}

// Breach returns the broken limits of a metric.
func (t *Target) Breach(metric string) (all scrape.Breach) {
	for _, b := range t.Broken {
		if b.Metric == "" || b.Metric == metric {
			all |= b.Limits
		}
	}
	return all
}

// MostSamples returns its quota for one scrape.
func (t *Target) MostSamples() int { return cmp.Or(t.Quota, wire.DefaultQuota) }

func (t *Target) equals(other *Target) bool { return t == other || reflect.DeepEqual(t, other) }

func (t *Target) size() int {
	if t == nil {
		return 0
	}
	const targetBytes, itemBytes = 256, 48
	n := targetBytes + len(t.Profile) + (itemBytes+wire.MaxNameBytes)*(len(t.LeftOut)+len(t.Broken))
	for _, l := range t.Labels {
		n += itemBytes + len(l.Name) + len(l.Value)
	}
	return n
}

func (t *Target) describe() *wire.Target {
	if t == nil {
		return nil
	}
	out := &wire.Target{
		Labels: map[string]string{}, Profile: t.Profile.Compiled().Rules(), Aside: t.Aside, Quota: t.Quota, LeftOut: t.LeftOut,
	}
	for _, l := range t.Labels {
		out.Labels[l.Name] = l.Value
	}
	if len(t.Broken) > 0 {
		out.Broken = map[string][]string{}
	}
	for _, b := range t.Broken {
		out.Broken[b.Metric] = b.Limits.Names()
	}
	return out
}
