package keeper

import (
	"encoding/json"
	"slices"
	"sync"
	"time"

	"github.com/lacuna-archive/lacuna/internal/inventory/steady"
	"github.com/lacuna-archive/lacuna/internal/peer"
	"github.com/lacuna-archive/lacuna/internal/placement"
)

// A producer whose clock differs from the cluster's knows only that one of the two is wrong. It goes by the cluster's if that has a
// witness: a time service on the node that it asks, or the clocks of most sites.

const (
	// agreeWithin is how far a witness may be from the steady time.
	agreeWithin = time.Second
	// A site's clock is the median of the last siteSamples that came from it. It counts for siteLasts.
	siteSamples = 5
	siteLasts   = 30 * time.Minute
	// tellSiteEvery is how often a node passes a site's clock on to its peers.
	tellSiteEvery = time.Minute
)

// siteClocks holds what the producers of each site have said the time is.
type siteClocks struct {
	mu     sync.Mutex
	bySite map[string]*siteClock
}

type siteClock struct {
	// samples are times less this node's uptime, so that they stay right if the steady time moves.
	samples     []steady.Micros
	heard, told time.Time
}

func (c *siteClock) median() steady.Micros {
	return slices.Sorted(slices.Values(c.samples))[len(c.samples)/2]
}

// siteTime is the message in which a node passes on what a site's clock shows.
type siteTime struct {
	Site string
	Time steady.Micros
}

// NoteSiteTime takes the time that a producer's clock has just shown, in Unix milliseconds.
func (k *Keeper) NoteSiteTime(site string, shown int64) {
	median, isDue := k.noteSiteTime(siteTime{site, steady.Micros(1000 * shown)}, true)
	if !isDue {
		return
	}
	payload, _ := json.Marshal(siteTime{site, median}) // it cannot fail
	for _, node := range k.healthyPeers() {
		k.peers.Send(node, peer.Live, methodSiteTime, payload)
	}
}

func (k *Keeper) hearSiteTime(_ string, payload []byte) {
	var told siteTime
	if json.Unmarshal(payload, &told) == nil {
		k.noteSiteTime(told, false)
	}
}

// noteSiteTime returns the site's time, and whether this node is to pass that on.
func (k *Keeper) noteSiteTime(told siteTime, isFirstHand bool) (_ steady.Micros, isDue bool) {
	if len(k.Current().SiteSlices(told.Site)) == 0 {
		return 0, false
	}
	k.sites.mu.Lock()
	defer k.sites.mu.Unlock()
	if k.sites.bySite == nil {
		k.sites.bySite = map[string]*siteClock{}
	}
	c := k.sites.bySite[told.Site]
	if c == nil || time.Since(c.heard) > siteLasts {
		c = new(siteClock)
		k.sites.bySite[told.Site] = c
	}
	c.samples, c.heard = append(c.samples[max(0, len(c.samples)+1-siteSamples):], told.Time-k.uptime()), time.Now()
	isDue = isFirstHand && time.Since(c.told) >= tellSiteEvery
	if isDue {
		c.told = time.Now()
	}
	return c.median() + k.uptime(), isDue
}

// IsTimeWitnessed tells whether anything but the nodes' own clocks says that the cluster's time is right.
func (k *Keeper) IsTimeWitnessed() bool {
	s, report := k.Current(), k.clockReport()
	agrees := func(t steady.Micros) bool { return max(t-report.Time, report.Time-t) <= steady.Of(agreeWithin) }
	if s.Features < placement.DatedFeatures {
		return false
	}
	if k.cfg.KernelClock.Read().Synchronised {
		return agrees(report.Wall)
	}
	// Sites that have not been heard count against it, or the first few that call could all share the nodes' fault.
	sites, agreeing := map[string]bool{}, 0
	k.sites.mu.Lock()
	defer k.sites.mu.Unlock()
	for _, slice := range s.Slices() {
		if len(slice.Machines) == 0 || sites[slice.Site] {
			continue
		}
		sites[slice.Site] = true
		if c := k.sites.bySite[slice.Site]; c != nil && time.Since(c.heard) <= siteLasts && agrees(c.median()+k.uptime()) {
			agreeing++
		}
	}
	return agreeing >= 2 && 2*agreeing > len(sites)
}
