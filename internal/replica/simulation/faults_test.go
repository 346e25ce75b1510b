package simulation

import (
	"runtime"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/internal/replica/engine"
	"github.com/lacuna-archive/lacuna/internal/replica/protocol"
)

// hazards keeps the faults within the promises: any number of nodes may be down or cut off, but
// only one at a time has lost data.
type hazards struct {
	// hurt is the node that has lost data, and is not yet whole.
	hurt      *node
	seatsStay bool // set by scripts that move the seats themselves
	// hurtSeats have passed on from it, and their holders may share its loss.
	hurtSeats    []seatOfShard
	anyMayBeHurt bool // set by scripts that go beyond the promises
	stormy       bool
	hasMarkers   bool               // if not, every start is as after a reboot
	swapAfter    int                // no seat changes hands before this time
	onCopy       func()             // runs once, when the next seat is about to
	onSwap       func(former *node) // runs once, when the next seat changes hands
}

type seatOfShard struct{ shard, seat int }

func (w *world) isRebuilt(s seatOfShard) bool {
	return w.holders(s.shard)[s.seat].serves(w.placements()[s.shard], s.seat)
}

// watch runs every tick. It follows the hazards, and plays the inventory.
func (w *world) watch() {
	for _, n := range w.nodes {
		if n.revision < len(w.history)-1 && w.chance(0.05) {
			n.later(0, func() { n.learn(len(w.history) - 1) })
		}
	}
	for _, n := range w.nodes {
		n.unproved = n.unproved && n.ready() != nil
	}
	w.hurtSeats = slices.DeleteFunc(w.hurtSeats, w.isRebuilt)
	if w.hurt != nil && w.chance(0.2) && len(w.hurtSeats) == 0 && w.hurt.whole() {
		w.tell("%s is whole again", w.hurt.name)
		w.hurt = nil
	}
	w.advanceMoves()
}

func (n *node) whole() bool {
	if n.ready() != nil || n.now < n.frozenUntil {
		return false
	}
	// What a former holder has lost is not made good while the shard is short of a replica. Once all
	// three serve, the promises allow another loss, though the move has not ended.
	for _, p := range n.placements() {
		for seat := range protocol.Seats {
			if p.Former == n.name && !n.isRebuilt(seatOfShard{p.Shard, seat}) {
				return false
			}
		}
	}
	for _, s := range n.engine.Stores() {
		if s.Scrub(func(int) error { return nil }) != nil {
			return false
		}
	}
	return !slices.ContainsFunc(n.statuses(), func(s engine.Status) bool { return s.Rebuilding && s.Seated })
}

// mayHurt tells whether a node may lose data now, and if so notes that it does.
func (w *world) mayHurt(n *node) bool {
	if w.hurt != nil && w.hurt != n {
		return false
	}
	w.hurt = n
	return true
}

func (n *node) wipe() {
	n.note("wiped", n)
	n.kill()
	n.disk = newDisk(false)
	n.revision = pick(n.world, n.nodes...).revision
}

// backUp copies the disk of a node, whatever that is doing.
func (n *node) backUp() {
	if n.ready() != nil {
		n.seen["backed up while not ready"]++
	}
	n.tell("%s is backed up", n.name)
	n.backups = append(n.backups, disk{n.fs.Clone(), n.founding, n.revision})
}

func (n *node) rollBack() {
	n.note("rolled back", n)
	n.kill()
	n.disk = pick(n.world, n.backups[len(n.backups)-1], pick(n.world, n.backups...))
	if n.fs = n.fs.Clone(); n.hasMarkers && n.chance(0.5) {
		n.host = nil
	}
}

// spoil flips a bit in a file, cuts it short or removes it. Damage to the log shows only at a start.
func (n *node) spoil() {
	dir := pick(n.world, "data/log", "data/shards", "data/shards")
	if dir == "data/log" {
		n.kill()
	}
	files := n.fs.Files(dir)
	if len(files) == 0 {
		return
	}
	name, how := pick(n.world, files...), pick(n.world, "flipped", "flipped", "cut short")
	n.note(how+" in "+dir, n)
	n.tell("the file is %s", name)
	if dir != "data/log" {
		// The store pools pages that it has read. Whether one hides the damage must not be up to chance.
		runtime.GC()
		runtime.GC()
	}
	_ = n.fs.Damage(name, func(data []byte) []byte {
		if len(data) == 0 {
			return data
		}
		at := n.IntN(len(data))
		if how == "cut short" {
			return data[:at]
		}
		data[at] ^= 1 << n.IntN(8)
		return data
	})
}

// resume cuts the power, and has the operator vouch for the disk if it deserves that.
func (n *node) resume() {
	n.cutPower()
	n.trust = n.hurt != n
	n.start()
}

func (w *world) mute(n *node, ticks int) {
	for _, o := range w.nodes {
		w.cut(n, o, ticks, false)
	}
}

// faults lists all that can happen to a node, or to its links, for some ticks.
var faults = []func(w *world, n *node, ticks int){
	func(_ *world, n *node, _ int) { n.kill() },
	func(_ *world, n *node, _ int) { n.cutPower() },
	func(w *world, n *node, _ int) { n.fuse = 1 + w.IntN(pick(w, 4, 40)) },
	func(w *world, _ *node, _ int) {
		for _, n := range w.nodes {
			n.cutPower()
			w.after(w.IntN(20*tick), n.start)
		}
	},
	func(_ *world, n *node, _ int) { n.resume() },
	func(w *world, n *node, ticks int) { n.frozenUntil = w.now + ticks*tick },
	func(w *world, n *node, ticks int) { n.slowUntil = w.now + ticks*tick },
	func(w *world, n *node, ticks int) { n.failUntil = w.now + ticks*tick },
	func(w *world, n *node, ticks int) {
		n.note("disk full", n)
		fs := n.fs
		fs.SetRoom(int64(w.IntN(500)))
		w.after(ticks*tick, func() { fs.SetRoom(-1) })
	},
	func(w *world, n *node, ticks int) { w.isolate(n, ticks, w.chance(0.5)) },
	func(w *world, n *node, ticks int) { w.cut(n, pick(w, w.nodes...), ticks, w.chance(0.5)) },
	func(w *world, n *node, ticks int) {
		o := pick(w, w.nodes...)
		w.cut(n, o, ticks, false)
		w.cut(o, n, ticks, false)
	},
	func(w *world, _ *node, _ int) {
		for range min(len(w.echoes), 30) {
			pick(w, w.echoes[max(0, len(w.echoes)-200):]...)()
		}
	},
	func(w *world, n *node, _ int) {
		if w.mayHurt(n) {
			n.wipe()
		}
	},
	func(w *world, n *node, _ int) {
		if len(n.backups) > 0 && w.mayHurt(n) {
			n.rollBack()
		}
	},
	// A node loses what it has just told only one peer, or told late.
	func(w *world, n *node, ticks int) {
		n.backUp()
		for range 1 + w.IntN(3) {
			from, to := pick(w, w.nodes...), pick(w, w.nodes...)
			w.cut(pick(w, n, from), to, pick(w, 5, 10, ticks), w.chance(0.5))
		}
		w.after(w.IntN(8*tick), func() {
			if len(n.backups) > 0 && w.mayHurt(n) {
				pick(w, n.wipe, n.rollBack)()
				n.start()
			}
		})
	},
	// A node settles facts that nobody hears of, is wiped, and later gets that disk back.
	func(w *world, n *node, ticks int) {
		w.mute(n, 8)
		w.after(7*tick, func() {
			if n.backUp(); w.mayHurt(n) {
				n.wipe()
				n.start()
			}
		})
		w.after((30+ticks)*tick, func() {
			if w.stormy && len(n.backups) > 0 && w.mayHurt(n) {
				n.rollBack()
				n.start()
			}
		})
	},
	// A node loses data at about the time when another is fenced out, or comes back.
	func(w *world, n *node, _ int) {
		away := min(w.tuning.FenceOut, 80) + w.IntN(50)
		n.backUp()
		w.isolate(pick(w, w.nodes...), away, w.chance(0.5))
		w.after((away-20+w.IntN(35))*tick, func() {
			if w.stormy && len(n.backups) > 0 && w.mayHurt(n) {
				pick(w, n.wipe, n.rollBack)()
				n.start()
			}
		})
	},
	// A node with a slow disk loses power, and is vouched for while a peer cannot be heard.
	func(w *world, n *node, _ int) {
		n.slowUntil = w.now + 8*tick
		w.mute(pick(w, w.nodes...), 100)
		w.after(w.IntN(8*tick), n.resume)
	},
	func(w *world, n *node, _ int) {
		if w.mayHurt(n) {
			n.spoil()
		}
	},
	func(w *world, n *node, _ int) { w.beginMove(w.IntN(len(w.sources)), n) },
	(*world).loseADiskInAMove,
	(*world).loseADiskInAMove, // twice, as most of its chances to do harm come to nothing
	func(w *world, n *node, ticks int) { n.uninformedUntil = w.now + ticks*tick },
	func(w *world, n *node, ticks int) { n.unsavedUntil = w.now + ticks*tick },
	func(w *world, n *node, _ int) { n.stop(func() { w.after(w.IntN(30*tick), n.start) }) },
	func(w *world, _ *node, ticks int) { w.witness.downUntil = w.now + ticks*tick },
	func(w *world, _ *node, _ int) { w.setWitnessed(w.chance(0.7)) },
	func(w *world, _ *node, _ int) { w.loseASponsor() },
	// A node is backed up at some point of a start, loses its disk, and later gets that backup back.
	func(w *world, n *node, ticks int) {
		w.mute(n, 8)
		w.after(7*tick, func() { n.restart(false) })
		w.after(7*tick+w.IntN(6*tick), func() {
			if n.backUp(); w.stormy && w.mayHurt(n) {
				n.wipe()
				n.start()
			}
		})
		w.after((30+ticks)*tick, func() { w.lose(n, n.rollBack) })
	},
}

// lose has a node lose data and start again, if that is within the promises.
func (w *world) lose(n *node, how func()) {
	if w.stormy && len(n.backups) > 0 && w.mayHurt(n) {
		how()
		n.start()
	}
}

// loseADiskInAMove leaves some facts on two disks alone, and has any node lose data at about the
// moment when a seat changes hands. The former holder may be away then, or restart.
func (w *world) loseADiskInAMove(_ *node, ticks int) {
	shard := w.IntN(len(w.sources))
	holders := w.holders(shard)
	spare := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return slices.Contains(holders, n) })
	if len(spare) == 0 {
		return
	}
	to := pick(w, spare...)
	w.beginMove(shard, to)
	victim, behind := pick(w, append(holders, to)...), pick(w, holders...)
	victim.backUp()
	const lastWrites = 8 // ticks
	lossAfter := w.IntN(pick(w, 1, 3, 10, 40))
	w.onCopy = func() {
		w.swapAfter = w.now + lastWrites*tick
		for _, n := range []*node{behind, to} {
			if w.chance(0.7) {
				w.isolate(n, lastWrites+lossAfter+1, false)
			}
		}
		for range 3 {
			pick(w, holders...).write(shard, w.readingsOf(w.sources[shard][0], 1))
		}
	}
	w.onSwap = func(former *node) {
		for _, n := range holders {
			if w.chance(0.3) {
				*pick(w, &n.uninformedUntil, &n.unsavedUntil) = w.now + w.IntN(2*ticks*tick)
			}
		}
		pick(w,
			func() { w.isolate(former, ticks, w.chance(0.5)) },
			func() { w.cut(former, to, ticks, false) },
			func() { former.cutPower(); w.after(w.IntN(ticks*tick), former.start) },
			func() {},
		)()
		w.after(lossAfter*tick+w.IntN(tick), func() {
			if w.placements()[shard].Former != "" {
				w.seen["a disk is at risk in a move"]++
			}
			w.lose(victim, pick(w, victim.wipe, victim.rollBack))
		})
	}
}

// loseASponsor has a replica excluded, and then return while a survivor is stopped or cut off. The other
// survivor, or the outcast, then loses data, and meets the absent survivor first.
func (w *world) loseASponsor() {
	outcast, sponsor, absent := w.shuffledHolders(0)
	w.isolate(outcast, never, false)
	meanwhile := func(ticks int, do func()) {
		w.after(w.IntN(ticks*tick), func() {
			if w.stormy {
				do()
			}
		})
	}
	betray := func() {
		victim, other := sponsor, outcast
		if w.chance(0.2) {
			victim, other = other, victim
		}
		w.lose(victim, pick(w, victim.rollBack, victim.rollBack, victim.wipe))
		w.reconnect(absent)
		w.isolate(other, 20+w.IntN(60), w.chance(0.5))
		if absent.engine == nil || w.chance(0.3) {
			absent.restart(w.hurt != absent && w.chance(0.5))
		}
	}
	admit := func() {
		sponsor.backUp()
		outcast.backUp()
		w.reconnect(outcast)
		w.isolate(absent, never, w.chance(0.5))
		sponsors := func() bool { return sponsor.status(0).FencedOut == absent.name }
		w.when(sponsors, func() { meanwhile(pick(w, 5, 40), betray) })
	}
	if w.tuning.FenceOut < never && w.placements()[0].Witnessed && w.chance(0.7) {
		w.when(func() bool { return sponsor.status(0).Alone && absent.status(0).Alone }, admit)
		return
	}
	meanwhile(20, func() {
		absent.stop(func() {
			w.after(200*tick, absent.start)
			if w.chance(0.3) {
				absent.start()
			}
			meanwhile(pick(w, 1, 15), admit)
		})
	})
}

// when does something once a condition holds, unless the storm ends first.
func (w *world) when(condition func() bool, do func()) {
	switch {
	case !w.stormy:
	case condition():
		do()
	default:
		w.after(tick, func() { w.when(condition, do) })
	}
}

func (w *world) shuffledHolders(shard int) (a, b, c *node) {
	holders, order := w.holders(shard), w.Perm(protocol.Seats)
	return holders[order[0]], holders[order[1]], holders[order[2]]
}

// storm runs clients and a random choice of the faults for some ticks.
func (w *world) storm(ticks int) {
	w.loss, w.repeats, w.delays = pick(w, 0, 0.02, 0.15), pick(w, 0, 0.05, 0.3), pick(w, 0, 0.02, 0.2)
	w.stormy = true
	defer func() { w.stormy, w.onCopy, w.onSwap = false, nil, nil }()
	w.jitter = pick(w, 0, tick/2, 2*tick)
	chosen := slices.DeleteFunc(slices.Clone(faults), func(func(*world, *node, int)) bool { return w.chance(0.5) })
	gap, longest := pick(w, 8.0, 20, 50), pick(w, 10, 40, 150)
	if w.chance(0.2) { // this fault takes long to unfold, and others usually spoil it
		gap = 300
		w.when(func() bool { return w.converged() == nil }, w.loseASponsor)
	}
	for range ticks {
		w.load()
		if n := pick(w, w.nodes...); w.chance(0.03) {
			n.backUp()
		} else if len(chosen) > 0 && w.chance(1/gap) {
			lasts := 1 + w.IntN(longest)
			pick(w, chosen...)(w, n, lasts)
			w.after(lasts*tick, n.start)
		}
		w.passTo(w.now + tick/2 + w.IntN(tick))
	}
}

// load is the clients' work for one tick.
func (w *world) load() {
	if w.chance(0.3) {
		w.produce(w.IntN(len(w.sources)))
	}
	if w.retires && w.chance(0.04) {
		w.retire(w.IntN(len(w.sources)))
	}
	if w.chance(0.5) {
		w.after(w.IntN(tick), func() { pick(w, w.nodes...).query(w.IntN(len(w.sources)), false) })
	}
}

// heal ends every fault, and waits for three equal replicas of each shard.
func (w *world) heal() {
	w.tell("the faults end")
	w.pass(8) // for those that are under way
	w.loss, w.repeats, w.delays, w.jitter, w.witness.downUntil = 0, 0, 0, 0, 0
	clear(w.links)
	for _, n := range w.nodes {
		n.fuse, n.failUntil, n.slowUntil, n.uninformedUntil, n.unsavedUntil = 0, 0, 0, 0, 0
		n.fs.SetRoom(-1)
		n.start()
	}
	// The word lasts until the replica serves. If it then finds more damage, it may ask again.
	for vouched := 0; w.within(deadline/2, w.mended) != nil; vouched++ {
		if vouched == 3 || !w.vouchBesideAReboot() {
			w.awaitFor(deadline/2, "the cluster does not heal", w.mended)
			return
		}
	}
}

// vouchBesideAReboot does as a replica asks that has lost data beside an unproved disk. It takes a reboot, or a
// seat that is changing hands, to come to that.
func (w *world) vouchBesideAReboot() (asked bool) {
	for _, n := range w.nodes {
		for _, st := range n.statuses() {
			if !strings.Contains(st.Waiting, "this replica has lost data, and nothing proves") {
				continue
			}
			if w.hurt == nil && !w.anyMayBeHurt {
				w.failf("%s needs the operator, though no disk has lost data", n.name)
			}
			if !slices.ContainsFunc(w.holders(st.Shard), func(o *node) bool {
				return o != n && (o.unproved || o.status(st.Shard).Rebuilding)
			}) {
				w.failf("%s needs the operator, though its peers have proofs", n.name)
			}
			w.note("needs the operator after a reboot", n)
			n.restart(true)
			asked = true
			break
		}
	}
	return asked
}

func (w *world) mended() error {
	if err := w.converged(); err != nil || w.hurt == nil {
		return err
	}
	return failure(w.hurt.name + " is not whole")
}

func (f failure) Error() string { return string(f) }

func (w *world) change(p protocol.Placement) {
	next := slices.Clone(w.placements())
	next[p.Shard] = p
	w.tell("revision %d: %v", len(w.history), p)
	w.history = append(w.history, next)
}

func (w *world) beginMove(shard int, to *node) {
	if p := w.placements()[shard]; p.SeatOf(to.name) < 0 {
		p.Learner, p.Outgoing[len(w.history)%protocol.Seats] = to.name, true
		w.change(p)
	}
}

// advanceMoves does as the inventory does. It swaps a seat once its learner has copied and the other
// two serve, and releases the former holder once every seat serves or is excluded by the other two.
func (w *world) advanceMoves() {
	for shard, p := range w.placements() {
		holders := w.holders(shard)
		serves := func(seat int) bool { return holders[seat%protocol.Seats].serves(p, seat%protocol.Seats) }
		excludes := func(by, seat int) bool {
			return holders[by%protocol.Seats].status(shard).Excludes == holders[seat].name
		}
		seat := w.IntN(protocol.Seats)
		switch {
		case !serves(seat+1) || !serves(seat+2):
		case p.Former != "":
			if serves(seat) || excludes(seat+1, seat) && excludes(seat+2, seat) {
				if w.hurt != nil && w.hurt.name == p.Former {
					w.hurtSeats = append(w.hurtSeats, seatOfShard{shard, seat})
				}
				p.Former = ""
				w.change(p)
			}
		case p.Learner == "" || !w.node(p.Learner).status(shard).Copied || w.seatsStay || w.now < w.swapAfter:
		case w.hurt != nil && !w.stormy: // a script that has a node lose data chooses the moment itself
		case w.onCopy != nil:
			w.onCopy()
			w.onCopy = nil
		default:
			w.swap(p, seat)
		}
	}
}

// swap gives a seat to the learner.
func (w *world) swap(p protocol.Placement, seat int) {
	w.note("takes a seat", w.node(p.Learner))
	old := p.Seats[seat]
	p.Seats[seat], p.Former, p.Learner = protocol.Seat{Node: p.Learner, Generation: old.Generation + 1}, old.Node, ""
	p.Outgoing = [protocol.Seats]bool{}
	w.change(p)
	if then := w.onSwap; then != nil {
		w.onSwap = nil
		then(w.node(old.Node))
	}
}
