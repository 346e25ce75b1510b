package movein

import (
	"fmt"
	"maps"
	"slices"
)

// An old archive may tell several sites apart by a label of its own. A copy has one site, whose totals would then have them all.

const (
	siteLabel = "site"
	// namedSites is how many values an error lists.
	namedSites = 5
)

// checkOneSite refuses selected targets with several values of the label site, unless they are said to be of one.
// On the series of a target with an up, that label is only the exporter's.
func (j *job) checkOneSite() error {
	sites := maps.Clone(j.sites)
	for _, e := range j.exporters {
		if !e.hasUp() {
			maps.Copy(sites, e.sites)
		}
	}
	delete(sites, "")
	if len(sites) < 2 || j.Relay.OneSite {
		return nil
	}
	values := slices.Sorted(maps.Keys(sites))
	own := values[0]
	if sites[j.Site] {
		own = j.Site
	}
	return fmt.Errorf("the selected targets have %d values of their own label site, such as %.100q, and all would count under the site %s: "+
		"copy one site at a time, with a matcher such as {site=%.100q} in each selector or preset. If they are all of %[3]s, give --one-site",
		len(values), values[:min(len(values), namedSites)], j.Site, own)
}
