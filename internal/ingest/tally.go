package ingest

import (
	"fmt"
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/zeebo/xxh3"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// oneIn is the share of series that a tally keeps, chosen by their hashes. It is then within 5% at the least daily quota.
const oneIn = 128

// tally estimates how many series each target and site has sent through this node for a day.
type tally struct {
	mu      sync.Mutex
	targets *simplelru.LRU[targetDay, []uint64] // sorted hashes
	sites   *simplelru.LRU[siteDay, int]
}

type targetDay struct {
	target model.SourceID
	day    int64
}

type siteDay struct {
	site string
	day  int64
}

func newTally() *tally {
	targets, _ := simplelru.NewLRU[targetDay, []uint64](2*rememberedTargets, nil) // they fail only for a size below one
	sites, _ := simplelru.NewLRU[siteDay, int](rememberedSites, nil)
	return &tally{targets: targets, sites: sites}
}

// admit counts the series of a scrape, or else says which quota they pass, and by which metric.
func (t *tally) admit(source catalog.Source, day int64, series []scrape.Series) (excess string) {
	quota := source.Target.MostSamples()
	if len(series) > quota {
		most := scrape.Largest(scrape.Families(series))
		return fmt.Sprintf("a scrape has %d samples, limit %d, and %d are of %s", len(series), quota, most.Len(), most.Metric)
	}
	var fresh []scrape.Series
	for _, s := range series {
		if xxh3.HashString(string(s))%oneIn < uint64(s.Counts()) {
			fresh = append(fresh, s)
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	target, site := targetDay{source.ID, day}, siteDay{source.Machine.Site, day}
	known, _ := t.targets.Get(target)
	fresh = slices.DeleteFunc(fresh, func(s scrape.Series) bool {
		_, found := slices.BinarySearch(known, xxh3.HashString(string(s)))
		return found
	})
	ofSite, _ := t.sites.Get(site)
	switch mostly := scrape.Largest(scrape.Families(fresh)).Metric; {
	case len(fresh) == 0:
		return ""
	case (len(known)+len(fresh))*oneIn > wire.DailyQuotas*quota:
		return fmt.Sprintf("the target would have over %d series in a day, and most new ones are of %s", wire.DailyQuotas*quota, mostly)
	case source.Target.Quota != 0:
	case (ofSite+len(fresh))*oneIn > wire.SiteQuota:
		return fmt.Sprintf("the site would have over %d series in a day, and most new ones here are of %s", wire.SiteQuota, mostly)
	default:
		t.sites.Add(site, ofSite+len(fresh))
	}
	for _, s := range fresh {
		known = append(known, xxh3.HashString(string(s)))
	}
	slices.Sort(known)
	t.targets.Add(target, known)
	return ""
}
