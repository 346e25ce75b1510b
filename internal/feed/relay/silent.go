package relay

import (
	"reflect"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
)

// New flags reach a target with its next scrape. If its sender is cut off, totals would be complete without the new metrics of
// its backlog. So the targets that stay silent after a start are declared anew without a scrape.

// absentees is what the spool had at the start.
type absentees struct {
	// targets has those that are not yet known to be declared under the present flags.
	targets map[name]*spool.Target
	// hadRule has the rules that had a source.
	hadRule map[*Rule]bool
	// began is the start, and next when to look again.
	began, next int64
}

// declareSilent makes the metrics due that such targets would have given since the start.
func (r *request) declareSilent() {
	a, patience := &r.absentees, cadence.Hold(r.interval)+r.settling()
	if r.now < max(a.began+patience, a.next) {
		return
	}
	r.undo = append(r.undo, func() { a.next = 0 })
	a.next = r.now + r.interval
	for machine, outlets := range r.outlets {
		isSilent := !slices.ContainsFunc(outlets, func(o *outlet) bool { return !o.isSilent })
		for _, o := range outlets {
			if o.isSilent {
				r.redefine(machine, o, isSilent)
			}
			for i := 0; isSilent && i < len(r.Rules); i++ {
				rule := &r.Rules[i]
				if !a.hadRule[rule] && r.targets.hasGiven(o.job, rule) && r.tx.Interval(machine, rule.As) == 0 &&
					selection.MayMatch(rule.Matchers, func(name string) string { return o.labels[name] }) {
					r.deliveryFor(key{machine, rule}).downSince = a.began
				}
			}
		}
	}
}

// redefine gives an outlet's sources the present selectors. It adds any that it lacks only if its whole machine is silent,
// or else it may have been retired.
func (r *request) redefine(machine string, o *outlet, adds bool) {
	define := func(source string, next *spool.Target) {
		of := name{machine, source}
		old, isNew := r.absentees.targets[of], r.tx.Interval(machine, source) == 0
		if len(next.Profile) > 0 && (old != nil && !reflect.DeepEqual(old.Profile, next.Profile) || isNew && adds && r.sumsOf(next.Profile) == nil) {
			r.deliveryFor(key{machine, targetRule(source, next)}).downSince = r.absentees.began
			r.undo = append(r.undo, func() { r.absentees.targets[of] = old })
		}
		delete(r.absentees.targets, of)
	}
	labels := r.sharedLabels(o.labels)
	profile := r.Series.Profile(labels)
	if o.declared != nil {
		labels = o.declared
	}
	define(o.name, spool.NewTarget(labels, profile))
	for _, report := range r.Series.Reports() {
		define(selection.ReportName(o.name, report), spool.NewTarget(o.labels, r.Series.ReportProfile(report, o.labels)))
	}
}
