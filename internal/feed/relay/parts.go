package relay

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

const partsSuffix = "_parts"

// Parts returns the selectors by which the parts of sums are stored too, as series of NAME_parts. A sender's reports are
// no part of a scrape.
func Parts(rules []Rule) (set selection.Set) {
	for _, r := range rules {
		if as := r.As + partsSuffix; r.Sum && !selection.IsReport(r.Name) && len(as) <= scrape.MaxNameBytes {
			set = append(set, selection.Renaming(r.Name, as, r.Matchers, r.EndsAfter))
		}
	}
	return set
}

// sumsOf returns those whose parts a profile has, or nil if it has anything else.
func (r *Relay) sumsOf(profile []scrape.Rule) (sums []*Rule) {
	for _, allowed := range profile {
		at := slices.IndexFunc(r.sums, func(sum *Rule) bool { return sum.As+partsSuffix == allowed.Metric })
		if at < 0 {
			return nil
		}
		sums = append(sums, r.sums[at])
	}
	return sums
}

// isBystander tells whether a scrape is no reason to declare its target. A sum's selector may allow every exporter of a
// site, and to declare those would add machines, and bring retired ones back. So a target of parts begins with a part,
// or on a machine that has the sum: once its job has given any, or when it has a hole that may hide one.
func (a *assembly) isBystander(v *view, samples []gathered, whole bool) bool {
	if v.sums == nil || hasSelected(samples) {
		return false
	}
	if v.rule != nil && (a.tx.Interval(v.machine, v.rule.As) != 0 || a.bySource[key{v.machine, v.rule}] != nil) {
		return false
	}
	mayHide := !whole && a.time >= a.reselectedUntil() // an earlier relay has taken some of the first scrape
	return !slices.ContainsFunc(v.sums, func(sum *Rule) bool {
		return a.tx.Interval(v.machine, sum.As) != 0 && (mayHide || a.targets.hasGiven(a.of.job, sum))
	})
}
