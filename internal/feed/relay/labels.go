package relay

import (
	"cmp"
	"maps"
	"slices"
	"sort"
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
	// A request may be overtaken by those of mostOvertaken later. A machine's last maxHistory changes are remembered.
	mostOvertaken, maxHistory = int64(15 * wire.Minute), 16
)

// sighting is the passed labels of one series, in the order of PassLabels, and the times of its oldest and newest samples.
type sighting struct {
	values      []string
	first, time int64
	// series is a hash of its sender and its other labels. One that has only a first time has ended then.
	series uint64
}

// machineLabels is what a machine's series have shown. It is used only within [spool.Spool.Update].
type machineLabels struct {
	// labels is replaced, never changed. lapses has the time of samples from which each may change.
	labels map[string]string
	lapses map[string]int64
	// mixed has the time of samples up to which a label is not passed on.
	mixed map[string]int64
	// since is the time of the sample that last changed them, and after that of a marker which had just ended the old value.
	since, after int64
	// history has the latest changes, and source is one of the machine's.
	history []labelsSince
	source  *spool.Source
	witnesses
}

type labelsSince struct {
	labels map[string]string
	since  int64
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
	if len(s.samples) == 0 {
		return
	}
	seen.first = cmp.Or(seen.first, s.samples[0].Timestamp)
	for _, name := range r.PassLabels {
		value := strings.Clone(strings.TrimSpace(s.labels.get(name)))
		// The archive would refuse the whole machine for such a value.
		if err := wire.CheckText("its value", value, maxLabelBytes); err != nil {
			r.warn("label", "a label is not passed on", "label", name, "error", err)
			value = ""
		}
		seen.values = append(seen.values, value)
	}
	seen.series = xxh3.HashString(r.sender)
	for _, l := range s.labels {
		if !slices.Contains(r.PassLabels, l.Name) {
			seen.series += hashOf(l.Name, l.Value)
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
	if machine == r.Unnamed { // it stands for machines with any values, whatever the --label of that name
		source.Labels = map[string]string{}
		for _, name := range r.PassLabels {
			source.Labels[name] = ""
		}
		return
	}
	m := r.labelsOf(machine)
	// After a start, the series that had a label gets its time to show it again.
	for _, name := range r.PassLabels {
		if _, seen := m.lapses[name]; !seen && source.Labels[name] != "" {
			m.set(name, source.Labels[name], r.lapseAfter(r.now))
			m.recall(source.Witnesses, name, source.Labels[name], source.Next-int64(source.Period))
		}
	}
	r.applySightings(machine, m)
	r.giveLabels(m, source)
}

func (r *request) giveLabels(m *machineLabels, source *spool.Source) {
	if m.source == nil && source.Next == 0 { // a machine's first labels are no change
		m.since = 0
	}
	for _, past := range m.history { // one request may have several changes
		if r.tx != nil && source.LabelsSince < past.since && source.Next <= past.since && past.since < m.since {
			r.tx.Relabel(source, past.labels, past.since)
		}
	}
	source.Labels, source.Witnesses, m.source = m.labels, m.encode(m.labels), source
	source.LabelsSince, source.LabelsAfter = m.since, m.after
}

func (r *Relay) labelsOf(machine string) *machineLabels {
	m := r.labels[machine]
	if m == nil {
		if len(r.labels) >= spool.MaxSources { // the spool has them too
			clear(r.labels)
		}
		m = &machineLabels{
			labels: map[string]string{}, lapses: map[string]int64{}, mixed: map[string]int64{},
			witnesses: witnesses{shown: map[witness]testimony{}},
		}
		r.labels[strings.Clone(machine)] = m
	}
	return m
}

// applyOtherSightings applies those of machines for which the request has nothing else, such as targets that are down.
func (r *request) applyOtherSightings() {
	for machine := range r.sightings {
		if m := r.labels[machine]; m != nil {
			since := m.since
			if r.applySightings(machine, m); m.since != since && r.tx.Again(m.source) != nil { // or a restart would forget the change
				r.giveLabels(m, m.source)
			}
		}
	}
}

func (r *request) applySightings(machine string, m *machineLabels) {
	rest := r.sightings[machine]
	slices.SortStableFunc(rest, func(a, b sighting) int { return cmp.Compare(a.time, b.time) })
	for len(rest) > 0 {
		n := sort.Search(len(rest), func(i int) bool { return rest[i].time > rest[0].time })
		for i, name := range r.PassLabels {
			// Of those of one time, any that confirm a value go first, so that the order of series in a request does not matter.
			held := m.labels[name]
			for _, confirming := range [...]bool{true, false} {
				for _, seen := range rest[:n] {
					if confirming == (seen.values[i] == held) {
						m.apply(name, seen.values[i], seen, r.lapseAfter(seen.time))
					}
				}
			}
		}
		rest = rest[n:]
	}
	delete(r.sightings, machine)
}

// apply takes in the value that a series shows for one label.
func (m *machineLabels) apply(name, value string, seen sighting, lapses int64) {
	by, held := witness{seen.series, name}, m.labels[name]
	ended := m.shown[by].ended
	switch isChange := m.hear(by, held, value, seen) && seen.time >= m.heldSince(name); {
	case seen.time == 0:
	case value == held && value != "":
		m.lapses[name] = max(m.lapses[name], lapses)
	case value != held && seen.time >= m.mixed[name] && (isChange || seen.time >= m.lapses[name]):
		lastShown := m.lapses[name] - (lapses - seen.time) // as by the up of an exporter that was down
		if m.replace(name, value, max(seen.first, m.since), lapses); isChange && lastShown < ended && seen.first-ended <= mostOvertaken {
			m.after = ended
		}
	}
}

// heldSince returns when a label got its present value, as far as that is remembered.
func (m *machineLabels) heldSince(name string) (since int64) {
	for _, past := range slices.Backward(m.history) {
		if past.labels[name] != m.labels[name] {
			break
		}
		since = past.since
	}
	return since
}

func (r *request) lapseAfter(t int64) int64 { return t + max(leastLapse, lapseIntervals*r.interval) }

// replace gives a label the value of a sample at some time. Having none holds off no newer value.
func (m *machineLabels) replace(name, value string, at, lapses int64) {
	if value == "" {
		lapses = at
	}
	m.set(name, value, lapses)
	m.since, m.history = at, append(m.history[max(len(m.history)-maxHistory, 0):], labelsSince{m.labels, at})
}

func (m *machineLabels) set(name, value string, lapses int64) {
	m.labels, m.lapses[name], m.since = maps.Clone(m.labels), lapses, 0
	m.stored, m.after = nil, 0
	if m.labels[name] = value; value == "" {
		delete(m.labels, name)
	}
}
