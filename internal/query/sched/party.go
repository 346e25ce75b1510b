package sched

import "container/list"

// A lane holds the requests of one urgency at a gate.
const (
	ruleLane   = iota // rules and polls
	briefLane         // dashboards, and all else
	longLane          // wide questions about a long range, which take longer and more often wait for the disk
	repeatLane        // questions that have lately been refused
	lanes
)

// party is a lane, an asker in a lane, or a user of such an asker. The last two last while they have claims or flood.
type party struct {
	name    string
	parent  *party
	members map[string]*party
	// greed is how many times as much as it leaves free the party may hold.
	greed float64
	// turns holds a user's waiting claims, or else the members that have any, in the order of their turns.
	turns list.List
	place *list.Element // among the parent's turns

	claims, working, waiting int
	flood                    *flood
}

// A larger party may hold more, so that its members find room beside each other.
const laneGreed, askerGreed, userGreed = 2, 1.5, 1

// holdsLess is the one rule by which both slots and places in a queue are shared: nobody takes more than a multiple
// of what is left free. So a newcomer finds room at once, and parties that want all they can get end up with
// shares in proportion to their weights.
func (p *party) holdsLess(held int, weight float64, free int) bool {
	return float64(held) < p.greed*weight*float64(free)
}

// member returns the member of that name, which need not have joined yet.
func (p *party) member(name string, greed float64) *party {
	m := p.members[name]
	if m == nil {
		m = &party{name: name, parent: p, greed: greed}
	}
	return m
}

// join counts a claim for the party and those that it is part of.
func (p *party) join() {
	for ; p.parent != nil; p = p.parent {
		p.claims++
		if p.parent.members == nil {
			p.parent.members = map[string]*party{}
		}
		p.parent.members[p.name] = p
	}
}

func (p *party) leave() {
	for ; p.parent != nil; p = p.parent {
		p.claims--
		if p.claims == 0 {
			delete(p.parent.members, p.name)
		}
	}
}

func (c *claim) enqueue() {
	c.place = c.user.turns.PushBack(c)
	for p := c.user; p != nil; p = p.parent {
		p.waiting++
		if p.waiting == 1 && p.parent != nil {
			p.place = p.parent.turns.PushBack(p)
		}
	}
}

// dequeue also ends the turn of the claim's user and asker.
func (c *claim) dequeue() {
	c.user.turns.Remove(c.place)
	for p := c.user; p != nil; p = p.parent {
		p.waiting--
		switch {
		case p.parent == nil:
		case p.waiting == 0:
			p.parent.turns.Remove(p.place)
		default:
			p.parent.turns.MoveToBack(p.place)
		}
	}
}

// next returns the waiting claim whose turn it is, among the parties that pass a test, or nil.
func (p *party) next(passes func(*party) bool) *claim {
	if p.waiting == 0 || !passes(p) {
		return nil
	}
	for turn := p.turns.Front(); turn != nil; turn = turn.Next() {
		c, isClaim := turn.Value.(*claim)
		if !isClaim {
			c = turn.Value.(*party).next(passes)
		}
		if c != nil {
			return c
		}
	}
	return nil
}

// blame returns the smallest party that has most of this one's queue. One's flood is no reason to refuse another.
func (p *party) blame() *party {
	for _, m := range p.members {
		if 2*m.waiting > p.waiting {
			return m.blame()
		}
	}
	return p
}
