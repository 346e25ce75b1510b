package chaos

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/lab/memnet"
	"github.com/lacuna-archive/lacuna/wire"
)

// fault is something that happens to a cluster. It is given the members in a random order.
type fault struct {
	name   string
	weight int
	do     func(w *world, hosts []*host)
}

var faults = []fault{
	{"restart", 2, (*world).restart},
	{"power", 3, (*world).cutPower},
	{"lose", 5, (*world).loseData},
	{"full", 3, (*world).fillDisk},
	{"sync", 1, (*world).failSyncs},
	{"isolate", 5, (*world).isolate},
	{"freeze", 3, (*world).freeze},
	{"cut", 4, (*world).cutLink},
	{"slow", 3, (*world).slowLinks},
	{"mend", 3, (*world).mend},
	{"clock", 2, (*world).stepClocks},
	{"move", 3, (*world).moveSeats},
	{"retention", 1, (*world).shortenRetention},
	{"copy", 1, (*world).startCopies},
}

// episode brings a few faults together, ends them, and reports whether the cluster recovered. Each
// episode leaves out some kinds of fault, since a kind that is always there hides what needs its absence.
func (w *world) episode() bool {
	var deck []fault
	for len(deck) == 0 {
		for _, f := range faults {
			if w.random.IntN(3) > 0 && chosen(f.name) {
				deck = append(deck, slices.Repeat([]fault{f}, f.weight)...)
			}
		}
	}
	for _, h := range w.members() {
		if w.random.IntN(2) == 0 || h.backup == nil {
			h.backup = h.copyDisk()
		}
	}
	if w.random.IntN(3) > 0 && chosen("move") {
		w.moveSeats(w.shuffled())
	}
	hosts, piling := w.shuffled(), w.random.IntN(3) == 0
	for range 1 + w.random.IntN(4) {
		w.pause()
		// The faults of a burst come at one moment. They pile up on one node, or go round them all.
		for range 1 + w.random.IntN(3) {
			deck[w.random.IntN(len(deck))].do(w, hosts)
			if w.random.IntN(6) == 0 {
				hosts = w.shuffled()
			} else if !piling {
				hosts = append(hosts[1:], hosts[0])
			}
		}
		for _, finish := range w.afterBurst {
			finish()
		}
		w.afterBurst = nil
		w.meddle()
		w.failReads()
	}
	if time.Sleep(w.between(500*time.Millisecond, 4*time.Second)); w.random.IntN(12) == 0 {
		time.Sleep(w.between(5*time.Second, time.Minute)) // for nodes to be fenced out and replaced
	}
	return w.heal()
}

// pause lets time pass before a burst. Half of the time it goes on to the next moment when a node
// logs something. Nodes log when they change state, which is when a fault does the most harm.
func (w *world) pause() {
	if time.Sleep(w.between(20*time.Millisecond, 3*time.Second)); w.random.IntN(2) == 0 {
		return
	}
	select {
	case <-w.log.written:
	case <-time.After(time.Second):
	}
}

func oneOf[T any](w *world, choices ...T) T { return choices[w.random.IntN(len(choices))] }

func (w *world) shuffled() []*host {
	hosts := w.members()
	w.random.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	return hosts
}

func names(hosts []*host) []string {
	all := make([]string, len(hosts))
	for i, h := range hosts {
		all[i] = h.name
	}
	return all
}

func (w *world) restart(hosts []*host) {
	h := hosts[0]
	w.note("restart "+h.name, h)
	w.afterBurst = append(w.afterBurst, h.stop, h.start)
}

// cutPower hits one node, which may stay off, or now and then all.
func (w *world) cutPower(hosts []*host) {
	hit, back := hosts[:oneOf(w, 1, 1, 1, 1, len(hosts))], w.random.IntN(2) == 0
	w.note(fmt.Sprintf("cut the power of %v, back at once: %v", names(hit), back), hit...)
	for _, h := range hit {
		h.cutPower()
		if w.afterBurst = append(w.afterBurst, h.stop); back {
			w.afterBurst = append(w.afterBurst, h.start)
		}
	}
}

// loseData restarts a node on an empty disk or an old one.
func (w *world) loseData(hosts []*host) {
	if w.loser == nil {
		w.loser = hosts[0]
	}
	h, what := w.loser, "an old"
	from := oneOf(w, h.backup, h.backup, nil)
	if from == nil {
		what = "an empty"
	}
	w.note(fmt.Sprintf("give %s %s disk", h.name, what), h)
	h.crash()
	w.afterBurst = append(w.afterBurst, h.stop, func() { h.replaceDisk(from) }, h.start)
}

func (w *world) fillDisk(hosts []*host) {
	h := hosts[0]
	w.note("fill the disk of "+h.name, h)
	h.disk.SetRoom(oneOf[int64](w, 0, 0, 2000))
	w.undo = append(w.undo, func() { h.disk.SetRoom(-1) })
}

func (w *world) failSyncs(hosts []*host) {
	h := hosts[0]
	w.note("fail the syncs of "+h.name, h)
	if l := h.life; l != nil {
		l.syncsFail.Store(true)
		w.undo = append(w.undo, func() { l.syncsFail.Store(false) })
	}
}

func (w *world) setLinks(h *host, others []*host, outward, inward memnet.Link) {
	for _, other := range others {
		w.network.SetLink(h.name, other.name, outward)
		w.network.SetLink(other.name, h.name, inward)
	}
}

// isolate cuts a node off from its peers, but not from users.
func (w *world) isolate(hosts []*host) {
	h := hosts[0]
	w.note("isolate "+h.name, h)
	others := slices.DeleteFunc(slices.Clone(w.hosts), func(other *host) bool { return other == h })
	w.setLinks(h, others, memnet.Link{Cut: true}, memnet.Link{Cut: true})
}

// freeze holds back all that a node sends and receives, users' requests too, and then lets it go at
// once. Unlike a stopped process, the node sees the time pass.
func (w *world) freeze(hosts []*host) {
	h, length := hosts[0], w.between(100*time.Millisecond, 3*time.Second).Round(time.Millisecond)
	w.note(fmt.Sprintf("freeze %s for %v", h.name, length), h)
	w.network.Hold(h.name, length)
}

// cutLink parts a node from one or two others, in one direction or both.
func (w *world) cutLink(hosts []*host) {
	h, others, both := hosts[0], hosts[1:oneOf(w, 2, 3)], w.random.IntN(4) > 0
	w.note(fmt.Sprintf("cut %s from %v, both ways: %v", h.name, names(others), both), h)
	w.setLinks(h, others, memnet.Link{Cut: true}, memnet.Link{Cut: both})
}

// slowLinks makes a node lag behind some or all of the others.
func (w *world) slowLinks(hosts []*host) {
	h, others := hosts[0], hosts[1:oneOf(w, 2, 3, len(hosts))]
	slow := memnet.Link{Delay: w.between(10*time.Millisecond, time.Second).Round(time.Millisecond)}
	w.note(fmt.Sprintf("delay %s from %v by %v", h.name, names(others), slow.Delay), h)
	w.setLinks(h, others, oneOf(w, slow, memnet.Link{}), slow)
}

// mend ends one node's troubles with the network and its disk, while other faults go on.
func (w *world) mend(hosts []*host) {
	h := hosts[0]
	w.note("mend " + h.name)
	w.setLinks(h, w.hosts, memnet.Link{}, memnet.Link{})
	h.disk.SetRoom(-1)
	w.afterBurst = append(w.afterBurst, h.start)
}

// stepClocks puts any number of clocks ahead, or one behind, for the rest of the episode.
func (w *world) stepClocks(hosts []*host) {
	step := oneOf(w, 3*time.Minute, 20*time.Hour, 3*day, 365*day)
	hit := hosts[:1+w.random.IntN(len(hosts))]
	behind := func(h *host) bool { return h.ahead.Load() < 0 }
	if w.random.IntN(4) == 0 && !slices.ContainsFunc(hosts, behind) {
		step, hit = -step, hosts[:1]
	}
	for _, h := range hit {
		h.ahead.Store(int64(step))
		w.undo = append(w.undo, func() { h.ahead.Store(0) })
	}
	w.note(fmt.Sprintf("step the clocks of %v by %v", names(hit), step))
}

// moveSeats sets replicas moving: it adds the spare node, drains one, or takes a drained one back.
func (w *world) moveSeats(hosts []*host) {
	if spare := w.hosts[len(w.hosts)-1]; !spare.inUse {
		w.note("add "+spare.name, spare)
		spare.inUse = true
		spare.start()
		return
	}
	h, state := w.draining, "active"
	if w.draining = nil; h == nil {
		h, state, w.draining = hosts[0], "draining", hosts[0]
	}
	w.administer(fmt.Sprintf("make %s %s", h.name, state), func(ctx context.Context) error {
		return w.admin.SetMemberState(ctx, h.name, state)
	})
}

// shortenRetention has one more day expire, the first time that it succeeds.
func (w *world) shortenRetention([]*host) {
	w.retention = retention - day
	change := wire.RetentionChange{Retention: wire.Duration(w.retention.Milliseconds()).String(), Confirm: true}
	w.administer("shorten the retention", func(ctx context.Context) error {
		return w.admin.SetRetention(ctx, change)
	})
}

// administer makes an operator's request in the background. Other faults may make it fail.
func (w *world) administer(what string, request func(context.Context) error) {
	w.note(what)
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
		defer cancel()
		if err := request(ctx); err != nil {
			w.log.note("cannot %s: %v", what, err)
		}
	}()
}

// startCopies starts a copy of every data folder at other addresses, as an operator does to rehearse
// an upgrade, with the same command lines otherwise. No node counts as down for that.
func (w *world) startCopies(hosts []*host) {
	w.note("start a copy of the cluster")
	peers := map[string]string{}
	var copies []*host
	for _, h := range hosts {
		w.copies++
		c := w.newHost("copy of "+h.name, 100+w.copies, peers)
		if c.cfg.Name = h.name; h.cfg.Peers[h.name] != "" {
			peers[h.name] = c.cfg.PeerListen
		}
		c.replaceDisk(h.copyDisk())
		copies = append(copies, c)
	}
	for _, c := range copies {
		c.start()
		w.undo = append(w.undo, c.kill)
	}
}
