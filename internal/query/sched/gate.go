package sched

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/asker"
)

const (
	// A request that has had its slot for lapseAfter, while no task waits for the workers, waits for something other
	// than cores. Its slot goes to the next, until mostLapsed times the slots have lapsed so.
	lapseAfter, mostLapsed = time.Second, 4
	// reviewEvery is how often such slots and floods are looked for, while any request waits.
	reviewEvery = 250 * time.Millisecond
	// The weights of parties, where that of a dashboard is 1. That of rules is less at a gate with few slots.
	ruleWeight, greedyWeight, repeatWeight = 16, 1.0 / 2, 1.0 / 16
)

// gate lets a few requests of one class work at a time. The others wait before anything is spent on them.
// journal/the-door.md has the reasons.
type gate struct {
	// slots and places are for requests that work and that wait. One user alone gets half of either.
	slots, places int
	// idle tells that no task waits for the workers of this class.
	idle func() bool
	// arriving counts the requests that wait outside, for a connection.
	arriving func() int
	// reviewing holds while requests wait or flood. It changes only under the lock.
	reviewing atomic.Bool

	mu             sync.Mutex
	lanes          [lanes]lane
	working        list.List // of claims, the oldest first
	lapsed         int
	floods         []*party
	letIn, refused int
}

type lane struct {
	party
	weight float64
	demand demand
}

// claim is a request's place at a gate.
type claim struct {
	gate *gate
	lane *lane
	user *party
	// place is in the user's turns while it waits, and among the gate's working claims while it works.
	place   *list.Element
	state   claimState
	since   time.Time // it has had its slot
	verdict chan error
}

type claimState int

const (
	outside claimState = iota
	waiting
	working
	lapsed
)

func newGate(slots, places int, idle func() bool) *gate {
	g := &gate{slots: slots, places: places, idle: idle, arriving: func() int { return 0 }}
	for i, weight := range [lanes]float64{min(ruleWeight, float64(slots)/3), 1, 1, repeatWeight} {
		g.lanes[i].greed, g.lanes[i].weight = laneGreed, weight
	}
	return g
}

// screen returns a claim that may work or wait, or nil if the request is refused. The caller holds the lock.
func (g *gate) screen(inLane int, user string) *claim {
	l := &g.lanes[inLane]
	u := l.member(asker.Of(user), askerGreed).member(user, userGreed)
	if g.hasSlot(l, u) || g.hasPlace(u) {
		return &claim{gate: g, lane: l, user: u}
	}
	if !g.noteRefusal(u) {
		l.demand.full = true
	}
	l.demand.surplus++
	return nil
}

// enter waits for a slot.
func (g *gate) enter(ctx context.Context, inLane int, user string) (*claim, error) {
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	g.mu.Lock()
	c := g.screen(inLane, user)
	if c == nil {
		g.mu.Unlock()
		return nil, ErrBusy
	}
	c.user.join()
	if g.hasSlot(c.lane, c.user) {
		g.admit(c)
		g.mu.Unlock()
		return c, nil
	}
	c.state, c.verdict = waiting, make(chan error, 1)
	c.enqueue()
	c.lane.demand.surplus++
	if !g.reviewing.Swap(true) {
		time.AfterFunc(reviewEvery, g.review)
	}
	g.mu.Unlock()
	var err error
	select {
	case err = <-c.verdict:
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		c.leave()
		return nil, err
	}
	return c, nil
}

// mayWork tells whether a party of a lane may have another slot. A user who floods loses the weight of its lane,
// unless dashboards are being refused anyway.
func (g *gate) mayWork(l *lane, p *party) bool {
	weight := l.weight
	if p.flood != nil && p.greed == userGreed && !g.isCrowded() {
		weight = min(weight, greedyWeight)
	}
	return p.holdsLess(p.working, weight, g.slots-g.working.Len())
}

func (g *gate) hasSlot(l *lane, user *party) bool {
	return g.mayWork(l, user) && g.mayWork(l, user.parent) && g.mayWork(l, &l.party)
}

func (g *gate) admit(c *claim) {
	c.state, c.since, c.place = working, time.Now(), g.working.PushBack(c)
	c.lane.demand.letIn = c.lane.demand.letIn.plus(1, c.since)
	g.letIn++
	for p := c.user; p != nil; p = p.parent {
		p.working++
		if p.flood != nil {
			p.flood.letIn++
		}
	}
}

// vacate takes a claim out of the queue, or frees its slot.
func (g *gate) vacate(c *claim) {
	switch c.state {
	case waiting:
		c.dequeue()
	case working:
		g.working.Remove(c.place)
		for p := c.user; p != nil; p = p.parent {
			p.working--
		}
	case lapsed:
		g.lapsed--
	case outside:
	}
	c.state = outside
}

// leave ends a claim, whatever has become of it. It may be nil.
func (c *claim) leave() {
	if c == nil {
		return
	}
	g := c.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	g.vacate(c)
	c.user.leave()
	g.fill()
}

// fill gives out the free slots. In each lane askers take turns, and so do an asker's users.
func (g *gate) fill() {
	for i := range g.lanes {
		l := &g.lanes[i]
		mayWork := func(p *party) bool { return g.mayWork(l, p) }
		for c := l.next(mayWork); c != nil; c = l.next(mayWork) {
			c.dequeue()
			l.demand.surplus--
			g.admit(c)
			c.verdict <- nil
		}
	}
}

func (g *gate) waiting() (claims int) {
	for i := range g.lanes {
		claims += g.lanes[i].waiting
	}
	return claims
}

func (g *gate) review() {
	idle, arriving := g.idle(), g.arriving()
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	for idle && g.working.Len() > 0 && g.lapsed < mostLapsed*g.slots {
		oldest := g.working.Front().Value.(*claim)
		if now.Sub(oldest.since) < lapseAfter {
			break
		}
		g.vacate(oldest)
		oldest.state = lapsed
		g.lapsed++
	}
	g.endFloods()
	g.findFloods(now, arriving)
	g.fill()
	g.reviewing.Store(g.waiting() > 0 || len(g.floods) > 0)
	if g.reviewing.Load() {
		time.AfterFunc(reviewEvery, g.review)
	}
}
