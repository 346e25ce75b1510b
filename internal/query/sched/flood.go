package sched

import (
	"slices"
	"time"
)

const (
	// So many requests may come together, as a dashboard's do, and then wait for as long as it takes.
	burst = 64
	// A flood begins after so many reviews in a row have found a lane's queue growing, and ends after as many calm ones.
	reviewsInARow = 4
	// A review is calm if a flood has had calmRatio times as many requests let in as refused.
	calmRatio = 10
)

// demand is how a lane keeps up with its requests.
type demand struct {
	letIn fading
	// surplus is how many more have come than were let in, since the last review.
	surplus int
	// growing counts the reviews in a row that have found a surplus.
	growing int
	// full says that a request outside any flood has found no place, since the last review.
	full bool
}

// flood is the state of a party that asks for more than it can get. Its queue is short, and its excess is refused at once.
type flood struct {
	letIn, refused int // since the last review
	calm           int // reviews in a row
}

// hasPlace tells whether a user's request may wait. A flood has places in proportion to its slots, so its waits are
// in proportion to the time that an answer takes, whatever that is.
func (g *gate) hasPlace(user *party) bool {
	free := g.places - g.waiting()
	for p := user; p != nil; p = p.parent {
		if p.flood != nil {
			free = min(free, p.working+2-p.waiting)
		}
	}
	for p := user; p != nil; p = p.parent {
		if !p.holdsLess(p.waiting, 1, free) {
			return false
		}
		if p.flood != nil { // the others in its lane have their usual places
			return true
		}
	}
	return true
}

// noteRefusal counts a refusal, and tells whether it is of a flood.
func (g *gate) noteRefusal(user *party) (ofFlood bool) {
	g.refused++
	for p := user; p != nil; p = p.parent {
		if p.flood != nil {
			p.flood.refused++
			ofFlood = true
		}
	}
	return ofFlood
}

// isCrowded tells whether dashboards have a flood that is not one user's.
func (g *gate) isCrowded() bool {
	dashboards := &g.lanes[briefLane].party
	return slices.ContainsFunc(g.floods, func(p *party) bool { return p == dashboards || p.parent == dashboards })
}

// findFloods looks for a lane whose queue keeps growing, and holds more, beside one burst, than the lane has let in lately.
// That needs no estimate of what a request costs, and neither a burst of any size nor a short stall meets it.
func (g *gate) findFloods(now time.Time, arriving int) {
	if len(g.floods) > 0 { // which explain those
		arriving = 0
	}
	for i := range g.lanes {
		l, d := &g.lanes[i], &g.lanes[i].demand
		d.growing++
		if d.surplus+arriving <= 0 || l.waiting == 0 {
			d.growing = 0
		}
		full := d.full
		d.surplus, d.full = 0, false
		// Those outside would be refused if they came in, and meanwhile their handshakes take the cores.
		overrun := d.growing > 0 && arriving > g.places/2
		if overrun || d.growing >= reviewsInARow && (full || float64(l.waiting+arriving-burst) > d.letIn.at(now)) {
			g.beginFlood(l.blame())
		}
	}
}

// beginFlood refuses all that the party has waiting, which would otherwise keep its later requests late for ever.
// The other lanes are judged anew, since this flood may be why they have fallen behind.
func (g *gate) beginFlood(p *party) {
	if p.flood != nil {
		return
	}
	p.flood, g.floods = &flood{}, append(g.floods, p)
	for i := range g.lanes {
		g.lanes[i].demand.growing = 0
	}
	p.join()
	for p.waiting > 0 {
		c := p.next(func(*party) bool { return true })
		g.vacate(c)
		g.noteRefusal(c.user)
		c.verdict <- ErrBusy
	}
}

func (g *gate) endFloods() {
	g.floods = slices.DeleteFunc(g.floods, func(p *party) bool {
		f := p.flood
		f.calm++
		if calmRatio*f.refused > f.letIn {
			f.calm = 0
		}
		f.letIn, f.refused = 0, 0
		if f.calm < reviewsInARow {
			return false
		}
		p.flood = nil
		p.leave()
		return true
	})
}
