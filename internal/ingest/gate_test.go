package ingest

import (
	"context"
	"slices"
	"strings"
	"testing"
)

// queue puts a request in line without waiting for its turn.
func queue(g *gate, site string, cost int64) *permit {
	gone, cancel := context.WithCancel(context.Background())
	cancel()
	t := g.enter(site, 1)
	_ = t.wait(gone, cost)
	return t
}

func TestSitesTakeTurnsHoweverMuchOneHasQueued(t *testing.T) {
	g := newGate(1000, 1, 1)
	var permits []*permit
	for _, site := range strings.Fields("A A A A A A B B") {
		permits = append(permits, queue(g, site, 100))
	}
	permits = append(permits, queue(g, "small", 1))
	var order []string
	for len(permits) > 0 {
		i := slices.IndexFunc(permits, func(t *permit) bool { return t.running })
		order = append(order, permits[i].site)
		permits[i].leave()
		permits = slices.Delete(permits, i, i+1)
	}
	// A and B tie in each round, so their order within it is free.
	slices.Sort(order[2:4])
	slices.Sort(order[4:6])
	if got, want := strings.Join(order, " "), "A small A B A B A A A"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	if g.occupied != 0 || g.running != 0 || len(g.sites) != 0 {
		t.Errorf("the empty gate still holds %d bytes, cost %d, %d sites", g.occupied, g.running, len(g.sites))
	}
}

func TestRoomIsBoundedAndOneSiteCannotTakeItAll(t *testing.T) {
	g := newGate(1000, 1, 1)
	for g.enter("large", 100) != nil {
	}
	if g.occupied != 500 {
		t.Fatalf("one site took %d of 1000", g.occupied)
	}
	for i := range 10_000 {
		if g.enter(string(rune(i)), 10) == nil && i < 50 {
			t.Fatalf("small site %d was kept out with %d taken", i, g.occupied)
		}
	}
	if g.occupied > 1000 {
		t.Fatalf("%d taken of 1000", g.occupied)
	}
}

func TestARequestThatGivesUpHoldsNothing(t *testing.T) {
	g := newGate(1000, 1, 1)
	first, second, third := queue(g, "A", 5000), queue(g, "A", 10), queue(g, "A", 10)
	if !first.running || second.running {
		t.Fatal("a request larger than the window must run, and alone")
	}
	second.leave()
	first.leave()
	if !third.running || g.running != 10 {
		t.Fatalf("cost %d is running", g.running)
	}
}

func TestOnlySoManyRequestsRunHoweverSmallTheyAre(t *testing.T) {
	g := newGate(1000, 1<<20, 2)
	first, second, third := queue(g, "A", 1), queue(g, "B", 1), queue(g, "C", 1)
	if !first.running || !second.running || third.running {
		t.Fatalf("running: %v, %v, %v", first.running, second.running, third.running)
	}
	if first.leave(); !third.running {
		t.Error("the freed slot went to nobody")
	}
}

func TestLargeRequestsLeaveRoomForSmallOnes(t *testing.T) {
	g := newGate(1000, 1, 1)
	for site := range 8 {
		g.enter(string(rune(site)), 250)
	}
	if g.enter("live", 1) == nil {
		t.Errorf("a small request is kept out with %d taken", g.occupied)
	}
}
