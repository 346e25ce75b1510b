package sched

import (
	"slices"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/asker"
)

// So many requests may come together, as a dashboard's do, and then wait for as long as it takes: a burst within
// [lately], or a volley within a [moment].
const burst, volley = 64, 256

// flooder returns the party whose flood a request is part of, or nil.
func (c *claim) flooder() *party {
	for _, p := range [...]*party{c.user, c.asker, &c.gate.all} {
		if p.floodingAt == c.gate.reviews || c.again && p.retryingAt == c.gate.reviews {
			return p
		}
	}
	return nil
}

// findFloods begins a review. A flood begins once more requests wait, beside one burst, than the gate has let in lately.
// That needs no estimate of what a request costs. It lasts until none of its requests waits, but for new tries. Those are
// then a flood of their own, beside which first tries wait their turn.
func (g *gate) findFloods(now time.Time) {
	flooders := map[*party]bool{} // true if by first tries
	var others []*claim
	for _, c := range g.waiting {
		if p := c.flooder(); p != nil {
			flooders[p] = flooders[p] || !c.again
		} else {
			others = append(others, c)
		}
	}
	if len(others) > 0 && now.Sub(others[0].since) >= patience && float64(beyondBurst(others)) > g.admitted.at(now) {
		flooders[g.blame(others)] = true
	}
	g.reviews++
	for p, byFirstTries := range flooders {
		p.retryingAt = g.reviews
		if byFirstTries {
			p.floodingAt = g.reviews
		}
	}
	if len(g.waiting) > 0 {
		p := g.blame(g.waiting)
		g.crowder.Store(&crowder{p.name, p == &g.all, now.Add(moment)})
	}
}

// crowder is the party that has made most of a gate's queue.
type crowder struct {
	name      string
	everybody bool
	until     time.Time
}

// holdsBack tells whether a wide request gives way to the small ones of this party, which may be nil. In a flood, most are
// refused anyway, and each that is let in costs dozens of small answers, which are then asked again long after the load has fallen.
func (cr *crowder) holdsBack(c *claim) bool {
	return cr != nil && (cr.everybody || cr.name == c.user.name || cr.name == c.asker.name) &&
		c.flooder() != nil && !strings.HasSuffix(c.user.name, asker.Copying)
}

func beyondBurst(waiting []*claim) int {
	within := func(d time.Duration) int {
		n, _ := slices.BinarySearchFunc(waiting, waiting[0].since.Add(d), func(c *claim, t time.Time) int { return c.since.Compare(t) })
		return n
	}
	return len(waiting) - max(min(within(lately), burst), min(within(moment), volley))
}

// blame returns the user who has made most of some requests, else such an asker, else everybody. One's flood is no reason
// to refuse another.
func (g *gate) blame(waiting []*claim) *party {
	blamed, made, most := &g.all, map[*party]int{}, max(len(waiting)/2, min(burst, len(waiting)-1))
	for _, c := range waiting {
		made[c.user]++
		made[c.asker]++
		if made[c.user] > most {
			return c.user
		}
		if made[c.asker] > most {
			blamed = c.asker
		}
	}
	return blamed
}
