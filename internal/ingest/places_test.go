package ingest

import (
	"fmt"
	"slices"
	"testing"
)

// smallSites keeps a gate busy with one request of each of some sites.
type smallSites struct {
	gate    *gate
	permits []*permit
}

const smallCost = 1000

func newSmallSites(g *gate, sites int) *smallSites {
	c := &smallSites{gate: g}
	for i := range sites {
		c.permits = append(c.permits, queue(g, fmt.Sprint("small", i), smallCost))
	}
	return c
}

// serve gives each site about so many turns, and stops early if the turn is another's.
func (c *smallSites) serve(rounds int) {
	for range rounds * len(c.permits) {
		i := slices.IndexFunc(c.permits, func(t *permit) bool { return t.running })
		if i < 0 {
			return
		}
		c.permits[i].leave()
		c.permits[i] = queue(c.gate, c.permits[i].site, smallCost)
	}
}

func TestARefusedRequestKeepsItsPlace(t *testing.T) {
	const cost, roundsPerTry = 25 * smallCost, 4
	for _, neighbour := range []bool{false, true} {
		g := newGate(1<<30, 1, 1)
		others, saved, rounds := newSmallSites(g, 20), 0, 0
		for ; rounds < 1000; rounds += roundsPerTry {
			large := queue(g, "large", cost)
			if others.serve(roundsPerTry); large.running {
				saved += cost
			}
			if large.leave(); neighbour { // a small request of the same site comes between the tries
				queue(g, "large", 10).leave()
			}
		}
		if share := int(g.clock); saved < share*3/4 || saved > share {
			t.Errorf("neighbour %v: the site saved %d, and each other %d", neighbour, saved, share)
		}
	}
}

func TestALargeRequestGetsRoomThatSmallOnesKeepFull(t *testing.T) {
	const size = bodyOverhead + 10*smallCost*bytesPerCost
	g := newGate(100, 1, 1)
	others := newSmallSites(g, 20)
	if g.enter("large", size) != nil {
		t.Fatal("a newcomer got room in a full gate")
	}
	if others.serve(5); g.enter("large", size) != nil || g.enter("next", size) != nil {
		t.Fatal("a site got room before its turn")
	}
	others.serve(12)
	large := g.enter("large", size)
	if large == nil {
		t.Fatal("the others have had more than its cost, and it gets no room")
	}
	if g.enter("next", size) != nil {
		t.Error("the overdraft has no bound")
	}
	if small := g.enter("newcomer", 1); small == nil {
		t.Error("the overdraft took the room of small requests")
	}
	if large.leave(); g.enter("next", size) == nil {
		t.Error("the overdraft was not given back")
	}
}

func TestWaitingBacklogLeavesConnectionsForOthers(t *testing.T) {
	const connections = 512
	other, _ := services(t, nil)
	s, waiting := New(Config{Transport: other.transport, Cores: 1, Connections: connections}), 0
	for site := range connections {
		if s.backlog.gate.enter(fmt.Sprint(site), bodyOverhead) != nil {
			waiting++
		}
	}
	if waiting != connections/2 {
		t.Errorf("backlog waits on %d of %d connections", waiting, connections)
	}
}
