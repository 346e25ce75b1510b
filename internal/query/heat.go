package query

import (
	"sync"
	"time"
)

// A site that many ask about would keep the homes of its few shards busy while the other nodes idle. So each node notes
// what its recent questions have cost, by the first slice that they select. One that makes much of the work is hot: all
// its replicas answer for it, and so come to cache it. See journal/level-homes.md.

const (
	// heatHalfLife is the number of questions after which all heat is halved.
	heatHalfLife = 1024
	// hotQuestions is how many like it must have been asked before a question is hot.
	hotQuestions = 3
	// mostHotShards is the most shards of a hot question. A wider one is spread by its homes.
	mostHotShards = 8
)

// heat is safe for concurrent use.
type heat struct {
	mu      sync.Mutex
	bySlice map[uint32]time.Duration
	total   time.Duration
	asked   int
}

// note counts a question, and tells whether it is hot: whether those like it add half a node's share of all work to each
// home that they need.
func (h *heat) note(slice uint32, cost time.Duration, shards, nodes int) (hot bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.asked++
	if h.asked%heatHalfLife == 1 {
		h.cool()
	}
	h.total += cost
	if shards > mostHotShards {
		return false
	}
	before := h.bySlice[slice]
	h.bySlice[slice] += cost
	return before >= hotQuestions*cost && before/time.Duration(max(shards, 1)) > h.total/time.Duration(2*max(nodes, 1))
}

// cool halves all heat, and forgets the slices that have next to none.
func (h *heat) cool() {
	cooled := make(map[uint32]time.Duration, len(h.bySlice))
	for slice, cost := range h.bySlice {
		if cost > h.total/heatHalfLife {
			cooled[slice] = cost / 2
		}
	}
	h.bySlice, h.total = cooled, h.total/2
}

// noteHeat finds out which replicas have the call's files cached.
func (c *call) noteHeat() {
	p := c.plan
	if p.cachedByAll { // even the third replica has the families of the latest days, and scans the rest quickly
		c.cached &^= familyTotals
	}
	if p.cachedByAll || c.service.CachesAll != nil && c.service.CachesAll() {
		c.cached |= sharedFiles
	}
	selected := p.selected
	if len(selected) == 0 {
		selected = p.targets
	}
	if len(selected) > 0 && !c.background && c.service.router.heat.note(selected[0].Slice.ID, c.cost(), len(c.costs), len(p.snapshot.Nodes)) {
		c.cached |= hotFiles
	}
}
