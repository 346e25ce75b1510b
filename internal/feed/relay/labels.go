package relay

import (
	"maps"
	"strings"

	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/wire"
)

// Labels belong to series at the sender, and to machines in the archive, where each change takes a term. A
// machine's series may disagree, as when only one job has a label. So a value stays for as long as any series
// keeps showing it, and only then gives way to another, or to none. See journal/site-tokens.md.
// A label in which the parts of a sum differ describes no machine, and is not passed on.

const (
	// A value lapses once it has not been seen for leastLapse and for lapseIntervals.
	leastLapse, lapseIntervals = int64(2 * wire.Minute), 4
	maxLabelBytes              = 1024
)

// sighting is the passed labels of one series, in the order of PassLabels, and the time of its newest sample.
type sighting struct {
	values []string
	time   int64
}

// machineLabels is what a machine's series have shown. It is used only within [spool.Spool.Update].
type machineLabels struct {
	// labels is replaced, never changed. lapses has the time of samples from which each may change.
	labels map[string]string
	lapses map[string]int64
	// mixed has the time of samples up to which a label is not passed on.
	mixed map[string]int64
}

// sight notes the labels of a series that is relayed, or tells of a target.
func (r *request) sight(s *sent) {
	if len(r.PassLabels) == 0 {
		return
	}
	var seen sighting
	for _, given := range s.samples {
		if isReal(given) && r.isPlausible(given.Timestamp) {
			seen.time = max(seen.time, given.Timestamp)
		}
	}
	if seen.time == 0 {
		return
	}
	for _, name := range r.PassLabels {
		value := strings.Clone(strings.TrimSpace(s.labels.get(name)))
		// The archive would refuse the whole machine for such a value.
		if err := wire.CheckText("its value", value, maxLabelBytes); err != nil {
			r.warn("label", "a label is not passed on", "label", name, "error", err)
			value = ""
		}
		seen.values = append(seen.values, value)
	}
	if r.sightings == nil {
		r.sightings = map[string][]sighting{}
	}
	machine := r.machineIn(s.labels)
	r.sightings[machine] = append(r.sightings[machine], seen)
}

// passLabels gives a source the labels of its machine.
func (r *request) passLabels(machine string, source *spool.Source) {
	if len(r.PassLabels) == 0 {
		source.Labels = nil
		return
	}
	m := r.labelsOf(machine)
	// After a start, the series that had a label gets its time to show it again.
	for _, name := range r.PassLabels {
		if _, seen := m.lapses[name]; !seen && source.Labels[name] != "" {
			m.set(name, source.Labels[name], r.lapseAfter(r.now))
		}
	}
	r.applySightings(machine, m)
	source.Labels = m.labels
}

func (r *Relay) labelsOf(machine string) *machineLabels {
	m := r.labels[machine]
	if m == nil {
		if len(r.labels) >= spool.MaxSources { // the spool has them too
			clear(r.labels)
		}
		m = &machineLabels{labels: map[string]string{}, lapses: map[string]int64{}, mixed: map[string]int64{}}
		r.labels[strings.Clone(machine)] = m
	}
	return m
}

// applyOtherSightings applies those of machines for which the request has nothing else, such as targets that are down.
func (r *request) applyOtherSightings() {
	for machine := range r.sightings {
		if m := r.labels[machine]; m != nil {
			r.applySightings(machine, m)
		}
	}
}

func (r *request) applySightings(machine string, m *machineLabels) {
	// Those that confirm a value go first, so that the order of series in a request does not matter.
	for _, confirming := range []bool{true, false} {
		for _, seen := range r.sightings[machine] {
			for i, name := range r.PassLabels {
				switch value, held := seen.values[i], m.labels[name]; {
				case value == held && held != "":
					m.lapses[name] = max(m.lapses[name], r.lapseAfter(seen.time))
				case value != held && !confirming && seen.time >= max(m.lapses[name], m.mixed[name]):
					m.replace(name, value, seen.time, r.lapseAfter(seen.time))
				}
			}
		}
	}
	delete(r.sightings, machine)
}

func (r *request) lapseAfter(t int64) int64 { return t + max(leastLapse, lapseIntervals*r.interval) }

// replace gives a label the value of a sample at some time. Having none holds off no newer value.
func (m *machineLabels) replace(name, value string, at, lapses int64) {
	if value == "" {
		lapses = at
	}
	m.set(name, value, lapses)
}

func (m *machineLabels) set(name, value string, lapses int64) {
	m.labels, m.lapses[name] = maps.Clone(m.labels), lapses
	if m.labels[name] = value; value == "" {
		delete(m.labels, name)
	}
}
