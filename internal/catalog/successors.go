package catalog

import (
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/wire"
)

// A copy may put one exporter's series into several targets: an addition beside the first, or one named JOB@DATE for earlier
// time, whose last slot is the first of the next. Questions must take those for the same series.

type machineTarget struct{ machine, name string }

// SeriesNames returns the function that gives one name to all among some targets that have the same series one after another.
func SeriesNames(sources []Source, metricName func(uint32) string) func(Source) string {
	own := func(s Source) machineTarget {
		return machineTarget{s.Machine.Name, wire.SeriesOf(metricName(s.Metric))}
	}
	lasts := map[machineTarget]Source{}
	for _, s := range sources {
		if s.Target == nil || !s.Ended {
			continue
		}
		if t := own(s); strings.Contains(t.name, "@") && !strings.Contains(t.name, "/left-out@") && (lasts[t].Stream == nil || s.End > lasts[t].End) {
			lasts[t] = s
		}
	}
	firsts := map[string]map[string]Source{}
	for i := 0; i < len(sources) && len(lasts) > 0; i++ {
		s, t := sources[i], own(sources[i])
		if firsts[t.machine] == nil {
			firsts[t.machine] = map[string]Source{}
		}
		if first, has := firsts[t.machine][t.name]; s.Target != nil && (!has || s.Start < first.Start) {
			firsts[t.machine][t.name] = s
		}
	}
	next, claims := map[machineTarget]string{}, map[machineTarget]int{}
	for t, last := range lasts {
		var found []string
		for name, first := range firsts[t.machine] {
			if first.Start == last.End-last.Period && first.Start > firsts[t.machine][t.name].Start && nest(first.Target.Labels, last.Target.Labels) {
				found = append(found, name)
				claims[machineTarget{t.machine, name}]++
			}
		}
		if len(found) == 1 {
			next[t] = found[0]
		}
	}
	return func(s Source) string {
		t := own(s)
		for claims[machineTarget{t.machine, next[t]}] == 1 {
			t.name = next[t]
		}
		return t.name
	}
}

// nest tells whether one set of labels has all of another.
func nest(a, b []Label) bool {
	if len(a) > len(b) {
		a, b = b, a
	}
	return !slices.ContainsFunc(a, func(l Label) bool { return !slices.Contains(b, l) })
}
