package sched

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/asker"
)

const (
	// patience is how long a request of a flood waits before it is refused. Holding it costs no processor time, and
	// is what slows down a client that asks again at once.
	patience = time.Second
	// A request that has had its slot for lapseAfter, while no task waits for the workers, waits for something other
	// than cores. Its slot goes to the next, until mostLapsed times the slots have lapsed so.
	lapseAfter, mostLapsed = time.Second, 8
	// reviewEvery is how often both are looked for, while any request waits.
	reviewEvery = 50 * time.Millisecond
	// mostRemembered bounds the refused questions that a gate knows again.
	mostRemembered = 1 << 17
	// Their new tries go last for lastFor. Those that outlast it, such as a backup's, would otherwise never have a turn in a flood.
	lastFor = 15 * time.Second
)

// gate lets a few requests of one class work at a time. The others wait before anything is spent on them.
// journal/admission.md has the reasons.
type gate struct {
	slots, mostWaiting int
	// idle tells that no task waits for the workers of this class.
	idle func() bool
	// crowder is as the last review found it. A flood here gives way to the crowder of the gate ahead, if there is such a gate.
	crowder atomic.Pointer[crowder]
	ahead   *gate

	mu             sync.Mutex
	waiting        []*claim // in order of arrival
	working        []*claim
	lapsed         int
	all            party
	askers, users  parties
	turnedAway     map[uint64]time.Time // when each question first was, since the queue was last empty
	admitted       fading
	letIn, refused int
	reviews        int // counts from 1
	reviewing      bool
}

// claim is a request's place at a gate.
type claim struct {
	gate        *gate
	asker, user *party
	// since is when it came, and later when it got its slot.
	since   time.Time
	verdict chan error
	lapsed  bool
	// again says that its question has lately been refused here.
	question uint64
	again    bool
	brief    bool
}

// party is a user, an asker or everybody, while any of its requests is at a gate.
type party struct {
	name            string
	claims, working int
	// floodingAt is the last review that found it to ask for more than the gate can let in, and retryingAt the last that
	// found any try of such a flood.
	floodingAt, retryingAt int
}

type parties map[string]*party

func (ps parties) join(name string) *party {
	if ps[name] == nil {
		ps[name] = &party{name: name}
	}
	ps[name].claims++
	return ps[name]
}

func (ps parties) leave(p *party) {
	p.claims--
	if p.claims == 0 {
		delete(ps, p.name)
	}
}

func newGate(slots, mostWaiting int, idle func() bool) *gate {
	return &gate{slots: slots, mostWaiting: mostWaiting, idle: idle, reviews: 1, turnedAway: map[uint64]time.Time{}, askers: parties{}, users: parties{}}
}

// enter waits for a slot.
func (g *gate) enter(ctx context.Context, user string, question uint64, brief bool) (*claim, error) {
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	c := &claim{gate: g, question: question, brief: brief, verdict: make(chan error, 1)}
	g.mu.Lock()
	c.asker, c.user, c.since = g.askers.join(asker.Of(user)), g.users.join(user), time.Now()
	c.again = c.since.Sub(g.turnedAway[question]) < lastFor
	if g.room().fits(c) {
		g.admit(c)
	} else {
		g.enqueue(c)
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

// room is how the slots are taken: in all, by brief questions, and by the asker and the user who have most.
type room struct {
	slots, taken, brief, byAsker, byUser int
	crowder                              *crowder // of the gate ahead, if that has just had a queue
}

func (g *gate) room() room {
	r := room{slots: g.slots, taken: len(g.working)}
	for _, c := range g.working {
		r.byAsker, r.byUser = max(r.byAsker, c.asker.working), max(r.byUser, c.user.working)
		if c.brief {
			r.brief++
		}
	}
	if g.ahead != nil {
		if cr := g.ahead.crowder.Load(); cr != nil && time.Now().Before(cr.until) {
			r.crowder = cr
		}
	}
	return r
}

// fits finds as many slots again beside a user who has half of them, and half as many more beside such an asker. So nobody
// waits for the end of another's long questions, and no number of users takes what is kept for other askers.
// First tries of brief questions have half the slots, whatever the others hold.
func (r room) fits(c *claim) bool {
	beside := func(most int, own *party) bool { return 2*most >= r.slots && most > 2*own.working }
	switch {
	case r.crowder.holdsBack(c):
		return false
	case beside(r.byAsker, c.asker):
		return r.taken < 2*r.slots+r.slots/2
	case beside(r.byUser, c.user):
		return r.taken < 2*r.slots
	}
	return r.taken < r.slots || c.brief && !c.again && 2*r.brief < r.slots && r.taken < 2*r.slots
}

func (g *gate) admit(c *claim) {
	c.since = time.Now()
	g.working, g.admitted = append(g.working, c), g.admitted.plus(1, c.since)
	g.letIn++
	c.asker.working++
	c.user.working++
	c.verdict <- nil
}

func (g *gate) enqueue(c *claim) {
	g.waiting = append(g.waiting, c)
	if len(g.waiting) > g.mostWaiting {
		greediest := slices.MaxFunc(g.waiting, func(a, b *claim) int {
			return cmp.Or(a.asker.claims-b.asker.claims, a.user.claims-b.user.claims)
		})
		remove(&g.waiting, greediest)
		g.refuse(greediest)
	}
	if !g.reviewing {
		g.reviewing = true
		time.AfterFunc(reviewEvery, g.review)
	}
}

func (g *gate) refuse(c *claim) {
	g.refused++
	if len(g.turnedAway) >= mostRemembered {
		clear(g.turnedAway)
	}
	if c.question != 0 && g.turnedAway[c.question].IsZero() {
		g.turnedAway[c.question] = time.Now()
	}
	c.verdict <- ErrBusy
}

// leave ends a claim, whatever has become of it. It may be nil.
func (c *claim) leave() {
	if c == nil {
		return
	}
	g := c.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	g.askers.leave(c.asker)
	g.users.leave(c.user)
	switch {
	case c.lapsed:
		g.lapsed--
	case g.vacate(c):
		g.fill()
	default:
		remove(&g.waiting, c)
	}
}

// vacate frees a claim's slot, and tells whether it had one.
func (g *gate) vacate(c *claim) bool {
	had := remove(&g.working, c)
	if had {
		c.asker.working--
		c.user.working--
	}
	return had
}

func remove(claims *[]*claim, c *claim) bool {
	at := slices.Index(*claims, c)
	if at >= 0 {
		*claims = slices.Delete(*claims, at, at+1)
	}
	return at >= 0
}

// fill gives out the free slots. The asker who has fewest goes first, and of its users the one who has fewest. Among equals
// that is the oldest request, but in a flood the newest, which can still be answered promptly. Questions that were refused
// before then go last, or their new tries would keep others out long after the load has fallen.
func (g *gate) fill() {
	for {
		var next *claim
		room := g.room()
		for _, c := range g.waiting {
			if room.fits(c) && (next == nil || c.passes(next)) {
				next = c
			}
		}
		if next == nil {
			return
		}
		remove(&g.waiting, next)
		g.admit(next)
	}
}

func (c *claim) passes(older *claim) bool {
	more := cmp.Or(c.asker.working-older.asker.working, c.user.working-older.user.working)
	return more < 0 || more == 0 && older.flooder() != nil && (older.again || !c.again)
}

func (g *gate) review() {
	idle := g.idle()
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	for idle && len(g.working) > 0 && now.Sub(g.working[0].since) >= lapseAfter && g.lapsed < mostLapsed*g.slots {
		g.working[0].lapsed = true
		g.lapsed++
		g.vacate(g.working[0])
	}
	g.findFloods(now)
	g.waiting = slices.DeleteFunc(g.waiting, func(c *claim) bool {
		late := c.flooder() != nil && now.Sub(c.since) >= patience
		if late {
			g.refuse(c)
		}
		return late
	})
	g.fill()
	g.reviewing = len(g.waiting) > 0
	if g.reviewing {
		time.AfterFunc(reviewEvery, g.review)
	} else {
		clear(g.turnedAway)
	}
}
