package sim

import (
	"fmt"
	"iter"
	"math"
)

// Never is the End of a machine that is not retired.
const Never = math.MaxInt64 / Period * Period

const maxJitter = 40 // milliseconds either way

// Machine is one simulated machine.
type Machine struct {
	Index int
	Name  string
	Site  *Site
	Cores int
	// Start and End are when the machine is added and retired.
	Start, End int64
	// Seam, unless it is 0, is when its second term begins.
	Seam int64
	// Phase is where in each slot its readings are taken.
	Phase int64
	// Jitters tells whether its times stray from the phase.
	Jitters bool

	key           uint64
	arch, gpu, os string
	rack          string
}

// LabelNames lists the labels of machines, apart from site and machine.
var LabelNames = []string{"arch", "gpu", "grid", "os", "rack", "region", "tier"}

func (f *Federation) newMachine(site *Site, i int) *Machine {
	key := hash(site.key, saltMachine, int64(i))
	// Machines are bought by the rack, so neighbours share their hardware.
	rack, own := dice(hash(site.key, saltTrait, int64(i/32))), dice(key)
	m := &Machine{
		Index:   len(f.AllMachines),
		Name:    fmt.Sprintf("n%04d.%s", i, site.Name),
		Site:    site,
		Cores:   pick(&rack, 16, 32, 32, 64, 64, 64, 96, 128),
		Start:   f.Start,
		End:     Never,
		Phase:   maxJitter + own.below(Period-2*maxJitter),
		Jitters: own.oneIn(20),
		key:     key,
		arch:    pick(&rack, "amd64", "amd64", "amd64", "amd64", "arm64"),
		gpu:     pick(&rack, "", "", "", "", "", "", "", "a100", "h100", "l4"),
		os:      pick(&own, "alma9", "alma9", "alma9", "debian12", "rocky8"),
		rack:    fmt.Sprintf("r%02d", i/32),
	}
	// A site's first machine is always there, so that the federation's start
	// can be read back from an archive's inventory.
	when := f.Start + (1+own.below(churnWindow/Period))*Period
	switch fate := own.below(200); {
	case i > 0 && fate == 0:
		m.Start = when
	case i > 0 && fate == 1:
		m.End = when
	}
	return m
}

// Label returns the value of a label, which is empty if the machine lacks it.
func (m *Machine) Label(name string) string {
	switch name {
	case "site":
		return m.Site.Name
	case "machine":
		return m.Name
	case "arch":
		return m.arch
	case "gpu":
		return m.gpu
	case "grid":
		return m.Site.grid
	case "os":
		return m.os
	case "rack":
		return m.rack
	case "region":
		return m.Site.region
	case "tier":
		return m.Site.tier
	}
	return ""
}

// Time returns when the machine takes its readings of a slot.
func (m *Machine) Time(slot int64) int64 {
	t := slot*Period + m.Phase
	if m.Jitters {
		h := hash(m.key, saltJitter, slot)
		t += int64(uint32(h)%(maxJitter+1)) - int64(uint32(h>>32)%(maxJitter+1))
	}
	return t
}

// SlotAt returns the first slot whose readings are taken at or after t.
func (m *Machine) SlotAt(t int64) int64 {
	slot := t / Period
	if m.Time(slot) < t {
		slot++
	}
	return slot
}

// Source is one metric of one machine.
type Source struct {
	*Machine
	Metric Metric
	// Start is when the source begins: the later of its machine's start and its stream's.
	Start int64
}

// Source returns the machine's source of a stream. There is none if the
// machine was retired before the stream began.
func (m *Machine) Source(s Stream) (src Source, exists bool) {
	src = Source{Machine: m, Metric: s.Metric, Start: max(m.Start, s.Start)}
	return src, src.Start < m.End
}

// sourcesOf yields every source of a machine.
func (f *Federation) sourcesOf(m *Machine) iter.Seq[Source] {
	return func(yield func(Source) bool) {
		for _, stream := range f.Streams {
			if src, exists := m.Source(stream); exists && !yield(src) {
				return
			}
		}
	}
}
