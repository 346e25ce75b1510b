package inventory

import (
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/wire"
)

// Every node keeps the whole inventory in memory, and a declared machine stays until its end has
// expired. So its size is limited. A write token gets less than all of it, and less again for one site:
// a sender that invents names then stops neither the other sites nor an administrator.

// Quota is the size, in bytes, to which a declaration may bring the inventory, and any one site in it.
type Quota struct{ All, Site int64 }

// The quotas of the two kinds of token that may declare.
var (
	AdminQuota = Quota{All: 2 << 30, Site: 2 << 30}
	WriteQuota = Quota{All: 1 << 30, Site: 256 << 20}
)

// size estimates the memory that a term takes at a node, with its entries in the indexes.
func (m *Machine) size() int64 {
	const machineBytes, labelBytes, streamBytes, spanBytes = 256, 64, 160, 16
	n := machineBytes + len(m.Name) + len(m.Site) + len(m.Identities) + streamBytes*len(m.Streams)
	for i := range m.Streams {
		n += spanBytes * (len(m.Streams[i].retracted()) + len(m.Streams[i].Lost()))
	}
	for _, l := range m.Labels {
		n += labelBytes + len(l.Name) + len(l.Value)
	}
	return int64(n)
}

func sizeOf(machines []*Machine) (n int64) {
	for _, m := range machines {
		n += m.size()
	}
	return n
}

// Size estimates the memory that the machines take at a node, in bytes.
func (s *Snapshot) Size() int64 { return s.size }

// growth is by how many bytes declarations enlarge the inventory.
type growth struct {
	all    int64
	bySite map[string]int64
}

func (g *growth) add(site string, bytes int64) {
	if g.bySite == nil {
		g.bySite = map[string]int64{}
	}
	g.all += bytes
	g.bySite[site] += bytes
}

// grow counts the machines that a declaration changes, or refuses them. What adds nothing, such as a
// retirement, passes however large the inventory is.
func (d *Draft) grow(changed map[string][]*Machine, quota Quota) error {
	var more growth
	for name, terms := range changed {
		for _, m := range terms {
			more.add(m.Site, m.size())
		}
		for _, m := range d.terms(name) {
			more.add(m.Site, -m.size())
		}
	}
	const remedy = "retire machines that are gone, which leave once their end has expired"
	if more.all > 0 && d.base.size+d.grown.all+more.all > quota.All {
		return wire.TooLargef("the inventory would take over %d MiB, the limit for this token; %s",
			quota.All>>20, remedy)
	}
	for _, site := range slices.Sorted(maps.Keys(more.bySite)) {
		size := d.grown.bySite[site] + more.bySite[site]
		for _, id := range d.base.sites[site] {
			size += d.base.slices[id].size
		}
		if more.bySite[site] > 0 && size > quota.Site {
			return wire.TooLargef("site %q would take over %d MiB of the inventory, the limit for this token; "+
				"have an administrator declare the machines, or %s", site, quota.Site>>20, remedy)
		}
	}
	for site, bytes := range more.bySite {
		d.grown.add(site, bytes)
	}
	return nil
}
