package relay

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/wire"
)

// Labels belong to series at the sender, and to machines in the archive, where each change takes a term. A
// machine's series may disagree, as when only one job has a label. So a value changes at once only when a series
// that has shown it, a witness, shows another. It goes when the last witness shows none. Otherwise it stays until it lapses. See journal/site-tokens.md.
// A label in which the parts of a sum differ describes no machine, and is not passed on.

const (
	// A value lapses once it has not been seen for leastLapse and for lapseIntervals.
	leastLapse, lapseIntervals = int64(2 * wire.Minute), 4
	maxLabelBytes              = 1024
	// maxWitnesses is how many of one machine are remembered.
	maxWitnesses = 4096
)

// sighting is the passed labels of one series, in the order of PassLabels, and the times of its oldest and newest samples.
type sighting struct {
	values      []string
	first, time int64
	// series is a hash of its metric, exporter and sender.
	series uint64
}

// witness is a series, for the label with some index.
type witness struct {
	series uint64
	label  int
}

// testimony is the newest value that one has shown. It is torn if it has shown two at one time, as it may stand for several series.
type testimony struct {
	value  string
	time   int64
	isTorn bool
}

// machineLabels is what a machine's series have shown. It is used only within [spool.Spool.Update].
type machineLabels struct {
	// labels is replaced, never changed. lapses has the time of samples from which each may change.
	labels map[string]string
	lapses map[string]int64
	// mixed has the time of samples up to which a label is not passed on.
	mixed map[string]int64
	shown map[witness]testimony
	// since is the time of the sample that last changed them. unheard has, for those that no series has shown since the start, the
	// time from which another value is news.
	since   int64
	unheard map[string]int64
}

// sight notes the labels of a series that is relayed, or tells of a target.
func (r *request) sight(s *sent) {
	if len(r.PassLabels) == 0 {
		return
	}
	var seen sighting
	for _, given := range s.samples {
		if isReal(given) && r.isPlausible(given.Timestamp) {
			seen.first, seen.time = earlier(seen.first, given.Timestamp), max(seen.time, given.Timestamp)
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
	for _, l := range s.labels {
		isOwn := l.Name == nameLabel || l.Name == "job" || l.Name == "instance" || r.isReplicaLabel(l.Name)
		if isOwn && !slices.Contains(r.PassLabels, l.Name) {
			seen.series = xxh3.HashStringSeed(l.Value, seen.series)
		}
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
			m.unheard[name] = source.Next
		}
	}
	r.applySightings(machine, m)
	source.Labels, source.LabelsSince = m.labels, m.since
}

func (r *Relay) labelsOf(machine string) *machineLabels {
	m := r.labels[machine]
	if m == nil {
		if len(r.labels) >= spool.MaxSources { // the spool has them too
			clear(r.labels)
		}
		m = &machineLabels{
			labels: map[string]string{}, lapses: map[string]int64{}, mixed: map[string]int64{},
			shown: map[witness]testimony{}, unheard: map[string]int64{},
		}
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
	// Of those of one time, any that confirm a value go first, so that the order of series in a request does not matter.
	all := r.sightings[machine]
	for i, name := range r.PassLabels {
		slices.SortStableFunc(all, func(a, b sighting) int {
			if confirms := a.values[i] == m.labels[name]; a.time == b.time && confirms != (b.values[i] == m.labels[name]) {
				return map[bool]int{true: -1, false: 1}[confirms]
			}
			return cmp.Compare(a.time, b.time)
		})
		for _, seen := range all {
			value, lapses := seen.values[i], r.lapseAfter(seen.time)
			switch isChange := m.hear(name, witness{seen.series, i}, value, seen.time); {
			case value == m.labels[name] && value != "":
				m.lapses[name] = max(m.lapses[name], lapses)
				delete(m.unheard, name)
			case value != m.labels[name] && seen.time >= m.mixed[name] && (isChange || seen.time >= m.lapses[name]):
				m.replace(name, value, seen.first, lapses)
			}
		}
	}
	delete(r.sightings, machine)
}

// hear takes note of what a series shows at time t, and tells whether that changes the machine's label at once.
func (m *machineLabels) hear(name string, by witness, value string, t int64) (isChange bool) {
	last, held := m.shown[by], m.labels[name]
	if t <= last.time {
		last.isTorn = last.isTorn || t == last.time && value != last.value
		m.shown[by] = last
		return false
	}
	if len(m.shown) >= maxWitnesses {
		clear(m.shown)
	}
	m.shown[by] = testimony{value, t, last.isTorn}
	if from, isUnheard := m.unheard[name]; isUnheard {
		return value != "" && t >= from
	}
	if last.isTorn || last.value != held || held == "" || value == held {
		return false
	}
	for other, shown := range m.shown {
		if value == "" && other.label == by.label && shown.value == held && t < shown.time+leastLapse {
			return false
		}
	}
	return true
}

func (r *request) lapseAfter(t int64) int64 { return t + max(leastLapse, lapseIntervals*r.interval) }

// replace gives a label the value of a sample at some time. Having none holds off no newer value.
func (m *machineLabels) replace(name, value string, at, lapses int64) {
	if value == "" {
		lapses = at
	}
	m.set(name, value, lapses)
	m.since = at
}

func (m *machineLabels) set(name, value string, lapses int64) {
	m.labels, m.lapses[name], m.since = maps.Clone(m.labels), lapses, 0
	delete(m.unheard, name)
	if m.labels[name] = value; value == "" {
		delete(m.labels, name)
	}
}
