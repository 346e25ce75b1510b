package relay

import (
	"cmp"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
)

// A sum may be added, or get a wider selector, between two requests of a scrape. It then gets the earlier parts from the
// gathering, if that is still open. Where a part may have been ignored for good, the scrape has no sum.

// summing says since when the relay has taken all the parts that some lines of [Rule.selection] let through. That is zero
// if it always has.
type summing struct {
	lines []string
	since int64
}

// resumeSums works that out for each sum, from what the last relay summed. now is zero for a new spool.
func (r *Relay) resumeSums(before []summing, now int64) (changed bool) {
	for _, rule := range r.sums {
		own := summing{append(rule.selection(), r.MachineLabel), now}
		for _, was := range before {
			if !slices.ContainsFunc(was.lines, func(line string) bool { return !slices.Contains(own.lines, line) }) {
				own.since = min(own.since, was.since)
			}
		}
		r.summing = append(r.summing, own)
	}
	return !slices.EqualFunc(before, r.summing, func(a, b summing) bool { return a.since == b.since && slices.Equal(a.lines, b.lines) })
}

// summingOf returns what an earlier release summed, as its books show.
func (r *Relay) summingOf(books map[name]*book) (all []summing) {
	newest, latest := map[string]int64{}, int64(0)
	for _, b := range books {
		newest[b.selector], latest = max(newest[b.selector], b.newest), max(latest, b.newest)
	}
	for selector, t := range newest {
		if t > latest-patienceAt(int64(r.Interval), founding) {
			all = append(all, summing{lines: append(strings.Split(selector, "\n"), r.MachineLabel)})
		}
	}
	return all
}

func (r *Relay) summedSince(rule *Rule) int64 { return r.summing[slices.Index(r.sums, rule)].since }

// bringParts gives the sums those that a gathering has, if they may have missed any.
func (a *assembly) bringParts() {
	if !a.wasUndone && (!a.isResumed || a.fresh == 0) {
		return
	}
	bring := func(k key, one arrival, value float64) {
		if !a.wasUndone && a.opened > a.summedSince(k.rule) {
			return
		}
		one.samples = []prompb.Sample{{Timestamp: a.time, Value: value}}
		d := a.deliveryFor(k)
		if d.arrivals = append(d.arrivals, one); !one.isTarget {
			d.noteRan(instant(a.time))
		}
	}
	for _, s := range a.samples {
		for i := 0; i < len(s.sums) && !s.flawed; i++ {
			all := a.of.labelsOf(s.series.Metric(), labelsOf(s.series))
			bring(s.sums[i], arrival{address: a.of.address, labels: all, identity: a.identifyAt(a.of.address, all)}, s.value)
		}
	}
	for _, r := range a.reports {
		for _, rule := range a.sums {
			if up := a.upOf(a.of, r.view); r.metric == selection.Up && a.machineOfUp(&up) != "" && a.mayFeed(rule, up.labels) {
				bring(key{a.machineOfUp(&up), rule}, up, r.value)
			}
		}
	}
	a.wasUndone, a.isResumed = false, false
}

// objectionOfReselection is that to a scrape which may have begun to come before its sum took all its parts.
func (j *judge) objectionOfReselection(s *addition) *obstacle {
	since := j.summedSince(j.rule)
	if s.arrived < since || s.time < j.WholeBefore || s.time >= since+ordinarySkew.Milliseconds() {
		return nil
	}
	type exporter struct {
		instance int64
		target   *series
	}
	seen := map[exporter]bool{}
	for _, p := range s.parts {
		of := exporter{p.instance, j.targetOf(p.series, s.sender, s.time)}
		if p.arrived < since || seen[of] {
			continue
		}
		if seen[of] = true; j.WholeAfter != 0 && s.verdicts[of.target] != whole && !j.wasGathered(p.series, s.time) {
			return &obstacle{kind: reselected, series: p.series}
		}
	}
	for _, views := range j.views {
		for _, w := range views {
			if w.isTarget || w.sender != s.sender || len(w.history) == 0 {
				continue
			}
			first := w.history[0].first
			follows := first > s.time+j.together() && first <= s.time+cadence.Hold(j.interval)+j.settling()
			if follows && !seen[exporter{w.instance, j.targetOf(w, w.sender, first)}] && !j.followsCounted(w, s) {
				return &obstacle{kind: reselected, series: w}
			}
		}
	}
	return j.until(s, s.arrived, j.longestWait())
}

// wasGathered tells whether the relay kept the samples of a series' exporter before a scrape of time t could begin to come.
func (j *judge) wasGathered(w *series, t int64) bool {
	before := t - j.settling()
	return slices.ContainsFunc(cmp.Or(j.instanceOf(w), &instance{}).views, func(v *view) bool { return v.first != 0 && v.first < before }) ||
		slices.ContainsFunc(j.book.series, func(s series) bool { return s.instance == w.instance && s.history.begunBy(before-1) > 0 })
}
