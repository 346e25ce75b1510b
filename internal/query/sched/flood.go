package sched

import (
	"slices"
	"time"
)

// So many requests may come together, as a dashboard's do, and then wait for as long as it takes: a burst within
// [lately], or a volley within a [moment].
const burst, volley = 64, 256

// flooder returns the party whose flood a request is part of, or nil.
func (c *claim) flooder() *party {
	for _, p := range [...]*party{c.user, c.asker, &c.gate.all} {
		if p.floodingAt == c.gate.reviews {
			return p
		}
	}
	return nil
}

// findFloods begins a review. A flood begins once more requests wait, beside one burst, than the gate has let in lately.
// It lasts until none of its requests waits. That needs no estimate of what a request costs.
func (g *gate) findFloods(now time.Time) {
	flooders := map[*party]bool{}
	var others []*claim
	for _, c := range g.waiting {
		if p := c.flooder(); p != nil {
			flooders[p] = true
		} else {
			others = append(others, c)
		}
	}
	if len(others) > 0 && now.Sub(others[0].since) >= patience && float64(beyondBurst(others)) > g.admitted.at(now) {
		flooders[g.blame(others)] = true
	}
	g.reviews++
	for p := range flooders {
		p.floodingAt = g.reviews
	}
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
