package catalog

import (
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/wire"
)

// Every node keeps the whole inventory in memory, and a declared machine stays until its end has
// expired. So its size is limited. A write token gets less than all of it, and less again for one site:
// a sender that invents names then stops neither the other sites nor an administrator.

// Quota is the size, in bytes, to which a declaration may bring the inventory, and any one site in it.
type Quota struct {
	All, Site int64
	// Streams, if set, bounds their number in all terms, and a site may have a quarter of that.
	Streams int64
	// Metrics, if set, bounds their names, and a site may have no more than it leaves to the others.
	Metrics int
	// Patterns bounds those in the profiles of each site.
	Patterns bool
	// Reserve, if set, is told of the memory that new terms take, and may refuse it.
	Reserve func(bytes int64) error
}

// The quotas of the two kinds of token that may declare.
var (
	AdminQuota = Quota{All: 2 << 30, Site: 2 << 30}
	WriteQuota = Quota{All: 1 << 30, Site: 256 << 20, Metrics: maxMetrics / 10 * 9, Patterns: true}
)

// streamSlack allows for the allocator, which rounds a machine's streams up.
const streamBytes, streamSlack = 192, 8

// StreamsWithin returns for how many streams each node has room in so many bytes. A replica keeps about a kilobyte for a
// source that is written to, beside the inventory's share.
func (s *Catalog) StreamsWithin(bytes int64) int64 {
	const replicaBytes = 1024
	return bytes / (streamBytes + replicaBytes*placement.Replicas/int64(max(len(s.cluster.Nodes), placement.Replicas)))
}

// size estimates the memory that a term takes at a node, with its entries in the indexes.
func (m *Machine) size() int64 {
	const machineBytes, labelBytes, spanBytes, correctionBytes = 328, 64, 16, 136
	n := machineBytes + len(m.Name) + len(m.Site) + len(m.Identities) + (streamBytes+streamSlack)*len(m.Streams)
	for i := range m.Streams {
		n += spanBytes*m.Streams[i].Corrected.spans() + len(m.Streams[i].Summed) + m.Streams[i].Target.size()
	}
	for _, list := range [...][]Correction{m.Corrections, m.Late} {
		for _, c := range list {
			n += correctionBytes + len(c.Metric) + len(c.Void) + len(c.Reason) + len(c.By) + len(c.Match) + len(c.Token)
		}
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
func (s *Catalog) Size() int64 { return s.size }

// bulk is a size in bytes, and a number of streams.
type bulk struct{ bytes, streams int64 }

func (b bulk) plus(o bulk) bulk { return bulk{b.bytes + o.bytes, b.streams + o.streams} }

func (s *Slice) bulk() bulk {
	s.streamsOnce.Do(func() {
		for _, m := range s.Machines {
			s.streams += int64(len(m.Streams))
		}
	})
	return bulk{s.size, s.streams}
}

// growth is by how much declarations enlarge the inventory.
type growth struct {
	all      bulk
	bySite   map[string]bulk
	patterns map[string]patternSet // all that a site has, once a write token has declared a target there
}

func (g *growth) add(site string, more bulk) {
	if g.bySite == nil {
		g.bySite = map[string]bulk{}
	}
	g.all, g.bySite[site] = g.all.plus(more), g.bySite[site].plus(more)
}

// grow counts the machines that a declaration changes, or refuses them.
func (d *Draft) grow(changed map[string][]*Machine, quota Quota) error {
	more, err := d.growthWithin(changed, quota)
	if err == nil && quota.Patterns {
		err = d.addPatterns(changed)
	}
	if err != nil {
		return err
	}
	for site, own := range more.bySite {
		d.grown.add(site, own)
	}
	return nil
}

// growthWithin returns what some changed machines add, or refuses them. What adds nothing, such as a retirement, passes
// however large the inventory is.
func (d *Draft) growthWithin(changed map[string][]*Machine, quota Quota) (more growth, _ error) {
	for name, terms := range changed {
		for _, m := range terms {
			more.add(m.Site, bulk{m.size(), int64(len(m.Streams))})
		}
		for _, m := range d.terms(name) {
			more.add(m.Site, bulk{-m.size(), -int64(len(m.Streams))})
		}
	}
	const remedy = "retire machines that are gone, which leave once their end has expired"
	const larger = "give the nodes more memory, have an administrator declare the machines, or " + remedy
	all := d.grown.all.plus(more.all)
	exceeds := func() (bytes, streams bool) {
		return more.all.bytes > 0 && d.base.size+all.bytes > quota.All,
			quota.Streams > 0 && more.all.streams > 0 && d.base.streamsExceed(quota.Streams-all.streams)
	}
	bytes, streams := exceeds()
	if bytes || streams {
		waived := d.waived(more, quota)
		all = all.plus(bulk{-waived.bytes, -waived.streams})
		bytes, streams = exceeds()
	}
	if bytes || more.all.bytes > 0 && d.base.size+d.grown.all.bytes+more.all.bytes > AdminQuota.All {
		return more, wire.TooLargef("the inventory would take over %d MiB, the limit for this token; %s", quota.All>>20, remedy)
	}
	if streams {
		return more, wire.TooLargef("the inventory would have over %d streams, the limit for this token; %s", quota.Streams, larger)
	}
	for _, site := range slices.Sorted(maps.Keys(more.bySite)) {
		added := more.bySite[site]
		own := d.bulkOf(site).plus(added)
		switch {
		case added.bytes > 0 && own.bytes > quota.Site:
			return more, wire.TooLargef("site %q would take over %d MiB of the inventory, the limit for this token; "+
				"have an administrator declare the machines, or %s", site, quota.Site>>20, remedy)
		case quota.Streams > 0 && added.streams > 0 && own.streams > quota.Streams/4:
			return more, wire.TooLargef("site %q would have over %d streams, the limit for this token; %s", site, quota.Streams/4, larger)
		}
	}
	return more, nil
}

// bulkOf returns what a site has in the draft.
func (d *Draft) bulkOf(site string) bulk {
	own := d.grown.bySite[site]
	for _, id := range d.base.sites[site] {
		own = own.plus(d.base.slices[id].bulk())
	}
	return own
}

// waived returns what does not count against the quota of all sites when some grow. That is what an administrator has given sites beyond
// their own quotas. Small sites may also use a further eighth, so that a few full ones do not stop them.
func (d *Draft) waived(more growth, quota Quota) (waived bulk) {
	const reserve, small = 8, 64
	for site := range d.base.sites {
		own := d.bulkOf(site)
		waived = waived.plus(bulk{max(own.bytes-quota.Site, 0), max(own.streams-quota.Streams/4, 0)})
	}
	for site, added := range more.bySite {
		own := d.bulkOf(site).plus(added)
		if own.bytes > quota.All/small || quota.Streams > 0 && own.streams > quota.Streams/small {
			return waived
		}
	}
	return waived.plus(bulk{quota.All / reserve, quota.Streams / reserve})
}

// streamsExceed tells whether the kept terms have more streams than some number.
func (s *Catalog) streamsExceed(most int64) bool {
	if s.size/streamBytes <= most {
		return false
	}
	for _, slice := range s.slices {
		most -= slice.bulk().streams
	}
	return most < 0
}

// A new term copies all its machine's streams, so a short entry may take much memory. A termMeter stops a declaration
// soon after its new terms pass the quota, and not only once all are made.
type termMeter struct {
	quota          Quota
	bytes, checked int64
}

func (t *termMeter) add(d *Draft, changed map[string][]*Machine, m *Machine) error {
	const least = 4 << 20
	if t.bytes += m.size(); t.bytes < t.checked+max(t.checked/4, least) {
		return nil
	}
	_, err := d.growthWithin(changed, t.quota)
	if err == nil && t.quota.Reserve != nil {
		err = t.quota.Reserve(t.bytes - t.checked)
	}
	t.checked = t.bytes
	return err
}
