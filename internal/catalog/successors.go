package catalog

import (
	"cmp"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/wire"
)

// A copy may put one exporter's series into several targets: an addition beside the first, or one named JOB@DATE for each earlier
// set of labels, whose last slot is the first of the next. Questions must take those for the same series.

type machineTarget struct{ machine, name string }

// namedTarget is the terms and additions of one.
type namedTarget struct {
	name   string
	labels [][]Label
	// Another may follow it from its last slot on.
	start, lastSlot int64
	in              *succession
}

// succession is targets that follow each other, in order. beside has others that are known to overlap it.
type succession struct {
	targets []*namedTarget
	beside  []*succession
}

// SeriesNames returns the function that gives one name to all among some targets that have the same series one after another.
func SeriesNames(sources []Source, metricName func(uint32) string) func(Source) string {
	own := func(s Source) machineTarget {
		return machineTarget{s.Machine.Name, wire.SeriesOf(metricName(s.Metric))}
	}
	hasEarlier := map[string]bool{}
	for _, s := range sources {
		if s.Target != nil && s.Ended && isEarlier(own(s).name) {
			hasEarlier[s.Machine.Name] = true
		}
	}
	named, byReport := map[machineTarget]*namedTarget{}, map[machineTarget][]*namedTarget{}
	for _, s := range sources {
		if s.Target == nil || !hasEarlier[s.Machine.Name] {
			continue
		}
		key := own(s)
		t := named[key]
		if t == nil {
			t = &namedTarget{name: key.name, start: s.Start}
			named[key], t.in = t, &succession{targets: []*namedTarget{t}}
			_, key.name = cutReport(key.name)
			byReport[key] = append(byReport[key], t)
		}
		t.start, t.lastSlot = min(t.start, s.Start), max(t.lastSlot, s.End-s.Period)
		if n := len(t.labels); n == 0 || !slices.Equal(t.labels[n-1], s.Target.Labels) {
			t.labels = append(t.labels, s.Target.Labels)
		}
	}
	for _, targets := range byReport {
		slices.SortFunc(targets, byStartAndName)
		joinWhere(targets, slices.Equal)
		for _, most := range []int{0, 1, 2, 3, maxLabels} { // so that each of an exporter's targets finds its own forerunner
			joinWhere(targets, func(a, b []Label) bool { return changes(a, b) <= most })
		}
	}
	return func(s Source) string {
		key := own(s)
		if t := named[key]; t != nil {
			return t.in.targets[0].name
		}
		return key.name
	}
}

func cutReport(name string) (job, report string) {
	job, report, _ = strings.Cut(strings.TrimPrefix(name, wire.TargetPrefix), "/")
	return job, report
}

func isEarlier(name string) bool {
	job, _ := cutReport(name)
	return strings.Contains(job, "@")
}

func byStartAndName(a, b *namedTarget) int {
	return cmp.Or(cmp.Compare(a.start, b.start), cmp.Compare(a.name, b.name))
}

// joinWhere joins each of some sorted targets with the earlier ones whose labels are related to its own, the nearest first.
func joinWhere(targets []*namedTarget, related func(a, b []Label) bool) {
	for i, t := range targets {
		isRelated := func(a []Label) bool {
			return slices.ContainsFunc(t.labels, func(b []Label) bool { return related(a, b) })
		}
		for _, before := range slices.Backward(targets[:i]) {
			if before.in != t.in && isEarlier(before.name) && slices.ContainsFunc(before.labels, isRelated) {
				before.in.take(t.in)
			}
		}
	}
}

// take adds the targets of another succession, unless two would then overlap.
func (s *succession) take(other *succession) {
	if slices.Contains(other.beside, s) {
		return
	}
	all := slices.Concat(s.targets, other.targets)
	slices.SortFunc(all, byStartAndName)
	for i, next := range all[1:] {
		if next.start < all[i].lastSlot || next.start == all[i].start {
			other.beside = append(other.beside, s)
			return
		}
	}
	for _, t := range other.targets {
		t.in = s
	}
	s.targets = all
}

// changes counts the labels that have another value in each of two sets. Another job or instance outweighs all the rest.
func changes(a, b []Label) (n int) {
	for _, l := range a {
		switch {
		case cmp.Or(fixedIn(b, l.Name), l.Value) == l.Value:
		case l.Name == "job" || l.Name == "instance":
			return maxLabels + 1
		default:
			n++
		}
	}
	return n
}
