package relay

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/wire"
)

// A machine's label would overrule the same label on the series of all its targets. So once a target or its series have another
// value for a passed label than their machine, the target is declared with [wire.OwnLabels]. The relay remembers that
// among the overridden labels: for one exporter if its up differs, and for the whole job if a series does.

// withOwnLabels returns the labels under which a view's series are declared, given those that they share.
func (r *Relay) withOwnLabels(shared map[string]string, v *view) map[string]string {
	return wire.WithOwnLabels(shared, slices.DeleteFunc(slices.Clone(r.PassLabels), func(name string) bool { return !r.keepsOwn(v, name) })...)
}

// labelsOfReports returns the labels under which a view's reports are declared. They have no labels but the view's.
func (r *Relay) labelsOfReports(v *view) map[string]string {
	takes := func(name string) bool { return v.labels[name] == "" || !r.keepsOwn(v, name) }
	return wire.WithOwnLabels(v.labels, slices.DeleteFunc(slices.Clone(r.PassLabels), takes)...)
}

func (r *Relay) keepsOwn(v *view, name string) bool {
	return r.isOverridden(v.labels["job"], v.labels["instance"], wire.OwnLabels+name)
}

// keepOwnLabels redefines the targets that a scrape shows to have their own values for a passed label. Call it before any
// of the scrape is delivered.
func (a *assembly) keepOwnLabels(v *view, samples []gathered) {
	for _, name := range a.PassLabels {
		if a.keepsOwn(v, name) || !v.isPlaced() {
			continue
		}
		held := a.machineValues(v.machine, name)
		isOwn := func(s gathered) bool {
			value := s.series.Label(name)
			return len(s.names) > 0 && value != "" && value != v.labels[name] && !slices.Contains(held, value)
		}
		found := jobLabel{job: a.of.job, name: wire.OwnLabels + name}
		if value, _ := passedValue(v.labels[name]); value != "" && len(held) > 0 && !slices.Contains(held, value) {
			found.instance = a.of.instance
		} else if !slices.ContainsFunc(samples, isOwn) {
			continue
		}
		a.addOverridden([]jobLabel{found})
		a.selectorsChanged = true
		for _, of := range a.instances {
			for i := 0; i < len(of.views) && of.job == found.job && of.instance == cmp.Or(found.instance, of.instance); i++ {
				a.defineTarget(of.views[i])
				clear(of.views[i].reports)
			}
		}
	}
}

// machineValues returns the values that a machine has for a label around the gathering's time. The request's own sightings
// have yet to be judged. If those disagree while it has none, either may win, and the result is one empty value.
func (a *assembly) machineValues(machine, name string) (values []string) {
	m, hold := a.labelsOf(machine), cadence.Hold(a.gathering.interval)
	for _, t := range []int64{a.time - hold, a.time, a.time + hold} {
		values = append(values, m.given.at(t)[name])
	}
	values = slices.DeleteFunc(values, func(value string) bool { return value == "" })
	isNew := len(values) == 0
	for _, seen := range a.sightings[machine] {
		switch value := seen.values[slices.Index(a.PassLabels, name)]; {
		case value == "" || slices.Contains(values, value):
		case isNew && len(values) > 0:
			return []string{""}
		case isNew || m.label(name).before(seen.witness, values[0], a.time) != nil: // the second has brought a change
			values = append(values, value)
		}
	}
	return values
}
