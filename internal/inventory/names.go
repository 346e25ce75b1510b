package inventory

import "github.com/lacuna-archive/lacuna/wire"

// The limits on sites, metrics and tokens count those in use. The others are remembered too, since stored
// readings name metrics by number and a revoked token must stay so. They have a far higher limit.
const everFactor = 10

// namesInUse counts the sites and the metrics that kept machines have.
type namesInUse struct{ sites, metrics int }

func (s *Snapshot) namesInUse() *namesInUse {
	sites, metrics := map[string]bool{}, map[uint32]bool{}
	for _, slice := range s.slices {
		for _, id := range slice.Metrics() {
			sites[slice.Site], metrics[id] = true, true
		}
	}
	return &namesInUse{len(sites), len(metrics)}
}

// checkNames refuses a machine with which the draft has too many sites or metrics, given its new sites.
func (d *Draft) checkNames(machine string, newSites int) error {
	sites, metrics := len(d.base.sites)+newSites, len(d.base.metrics)+len(d.newMetrics)
	if sites <= maxSites && metrics <= maxMetrics {
		return nil
	}
	if sites > everFactor*maxSites || metrics > everFactor*maxMetrics {
		return wire.TooLargef("machine %q would take the archive past %d sites or %d metrics in its life; "+
			"use names that it has had before", machine, everFactor*maxSites, everFactor*maxMetrics)
	}
	if d.inUse == nil {
		d.inUse = d.base.namesInUse()
	}
	if newSites > 0 && d.inUse.sites+newSites > maxSites ||
		len(d.newMetrics) > 0 && d.inUse.metrics+len(d.newMetrics) > maxMetrics {
		return wire.TooLargef("machine %q would take the inventory past %d sites or %d metrics; "+
			"use labels to tell machines apart", machine, maxSites, maxMetrics)
	}
	return nil
}
