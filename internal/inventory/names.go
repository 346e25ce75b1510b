package inventory

import "github.com/lacuna-archive/lacuna/wire"

// maxSitesEver bounds the sites whose machines have all expired too, since each keeps its empty slices.
const maxSitesEver = 10 * maxSites

// sitesInUse counts the sites that have kept machines.
func (s *Snapshot) sitesInUse() int {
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
	if sites > maxSites && newSites > 0 {
		if d.sitesInUse == nil {
			d.sitesInUse = new(d.base.sitesInUse())
		}
		sites = *d.sitesInUse + newSites
	}
	if newSites > 0 && sites > maxSites ||
		len(d.newMetrics) > 0 && len(d.base.metricIDs)+len(d.newMetrics) > maxMetrics {
		return wire.TooLargef("machine %q would take the inventory past %d sites or %d metrics; "+
			"use labels to tell machines apart", machine, maxSites, maxMetrics)
	}
	return nil
}
