package catalog

import (
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/wire"
)

// maxSitesEver bounds the sites whose machines have all expired too, since each keeps its empty slices.
const maxSitesEver = 10 * MaxSites

// sitesInUse counts the sites that have kept machines.
func (s *Catalog) sitesInUse() int {
	sites := map[string]bool{}
	for _, slice := range s.slices {
		if len(slice.Machines) > 0 {
			sites[slice.Site] = true
		}
	}
	return len(sites)
}

// checkNames refuses a machine with which the draft has too many sites or metrics, given its new sites.
func (d *Draft) checkNames(machine string, newSites int) error {
	sites := len(d.base.sites) + newSites
	if sites > maxSitesEver {
		return wire.TooLargef("machine %q would take the archive past %d sites in its life; "+
			"use names that it has had before", machine, maxSitesEver)
	}
	if sites > MaxSites && newSites > 0 {
		if d.sitesInUse == nil {
			d.sitesInUse = new(d.base.sitesInUse())
		}
		sites = *d.sitesInUse + newSites
	}
	if newSites > 0 && sites > MaxSites ||
		len(d.newMetrics) > 0 && len(d.base.metricIDs)+len(d.newMetrics) > maxMetrics {
		return wire.TooLargef("machine %q would take the inventory past %d sites or %d metrics; "+
			"use labels to tell machines apart", machine, MaxSites, maxMetrics)
	}
	return nil
}

// checkMetricShares refuses new metrics with which a site has more than are left below a limit, if there is one. However
// many names some sites invent, there is then room for the others'.
func (d *Draft) checkMetricShares(changed map[string][]*Machine, limit int) error {
	used := len(d.base.metricIDs) + len(d.newMetrics)
	if limit == 0 || used <= limit-used {
		return nil
	}
	bySite := map[string]map[uint32]bool{}
	for _, terms := range changed {
		bySite[terms[len(terms)-1].Site] = map[uint32]bool{}
	}
	for _, machines := range [...]map[string][]*Machine{changed, d.changed} {
		for _, terms := range machines {
			for _, m := range terms {
				for i := 0; i < len(m.Streams) && bySite[m.Site] != nil; i++ {
					bySite[m.Site][m.Streams[i].Metric] = true
				}
			}
		}
	}
	for _, site := range slices.Sorted(maps.Keys(bySite)) {
		for _, id := range d.base.sites[site] {
			for _, metric := range d.base.slices[id].Metrics() {
				bySite[site][metric] = true
			}
		}
		if own := len(bySite[site]); own > limit-used {
			return wire.TooLargef("site %q would have %d metrics, and leave only %d names to other sites; use labels to tell "+
				"machines apart, or have an administrator declare them", site, own, max(limit-used, 0))
		}
	}
	return nil
}
