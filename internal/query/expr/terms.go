package expr

import (
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/inventory"
)

// To Prometheus a series is its labels. So a machine's terms are one series while those stay the same,
// and a change of site or labels begins another.

// byMachine returns the labels that tell the series of single machines apart: the name, and those
// that change from one term to another.
func (p *plan) byMachine(snapshot *inventory.Snapshot) []string {
	matchers := p.Machines
	if matchers.Costly() {
		matchers = nil // more labels than are needed do no harm
	}
	changing := map[string]bool{}
	for _, selected := range snapshot.Select(p.Metric(), matchers) {
		for i := 0; selected.Terms && i < len(selected.Sources); i++ {
			m := selected.Sources[i].Machine
			for _, other := range snapshot.Terms(m.Name) {
				if other.Site == m.Site && slices.Equal(other.Labels, m.Labels) {
					continue
				}
				note := func(name, _ string) {
					if m.Label(name) != other.Label(name) && (!p.without || !slices.Contains(p.grouping, name)) {
						changing[name] = true
					}
				}
				EachLabel(m, note)
				EachLabel(other, note)
			}
		}
	}
	return append([]string{inventory.MachineLabel}, slices.Sorted(maps.Keys(changing))...)
}

// termWith returns a term of the machine that has some labels, or nil.
func termWith(snapshot *inventory.Snapshot, labels map[string]string) *inventory.Machine {
terms:
	for _, m := range snapshot.Terms(labels[inventory.MachineLabel]) {
		for name, value := range labels {
			if m.Label(name) != value {
				continue terms
			}
		}
		return m
	}
	return nil
}

// reportedTerm returns the term of a machine that a report is about, or nil.
func reportedTerm(snapshot *inventory.Snapshot, machine string, term int) *inventory.Machine {
	for _, m := range snapshot.Terms(machine) {
		if m.ReportedTerm() == term {
			return m
		}
	}
	return nil
}
