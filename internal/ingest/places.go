package ingest

import (
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
)

// placeLasts outlasts the pauses of a client that gets 429, and its tries at other nodes.
const placeLasts = 2 * time.Minute

// places holds, for each site that a gate has refused, when that request began to wait.
type places struct{ bySite *lru.Cache[string, place] }

type place struct {
	start, cost int64 // on the gate's clock
	refused     time.Time
}

// suits tells whether a request may be the one that was refused. The site's small ones must not use up its place.
func (p place) suits(cost int64) bool { return cost >= p.cost/4 }

func newPlaces() places {
	bySite, _ := lru.New[string, place](rememberedSites) // it fails only for a size below one
	return places{bySite}
}

func (ps places) find(site string) (place, bool) {
	p, found := ps.bySite.Peek(site)
	return p, found && time.Since(p.refused) < placeLasts
}

// keep notes a refusal. The site's earliest start stands.
func (ps places) keep(site string, start, cost int64) {
	if p, found := ps.find(site); found {
		if !p.suits(cost) {
			return
		}
		start = min(start, p.start)
	}
	ps.bySite.Add(site, place{start, cost, time.Now()})
}

// take returns where a request starts: as given, or at an earlier place, which is then used up.
func (ps places) take(site string, start, cost int64) int64 {
	if p, found := ps.find(site); found && p.suits(cost) {
		ps.bySite.Remove(site)
		return min(start, p.start)
	}
	return start
}
