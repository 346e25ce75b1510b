package simulation

import (
	"container/heap"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/replica/engine"
	"github.com/lacuna-archive/lacuna/internal/replica/protocol"
)

// tick is the unit of the simulated clock that the engines see.
const tick = 1000

// world is a cluster, its network and its clock.
type world struct {
	seesCrashes bool // nodes can tell a process that has ended from one that is silent
	hasTrails   bool // frames come with marks, by which a process notices that it was put back
	*rand.Rand
	now    int
	events agenda
	serial int
	story  io.Writer // may be nil
	trace  uint32    // of every frame and its time
	seen   map[string]int

	tuning engine.Tuning
	// switchedOn is when the first node learns that it may write format 3.
	switchedOn int
	// allRecent keeps every day from being sealed, so that a start reads its files.
	allRecent bool
	nodes     []*node
	// history holds the placements of each revision of the inventory.
	history [][]protocol.Placement

	witness witness

	loss, repeats, delays float64 // chances for each frame
	jitter                int
	links                 map[[2]*node]link
	echoes                []func()

	oracle
	hazards
}

// link is the state of one direction between two nodes.
type link struct {
	until int
	holds bool // frames arrive when it ends, instead of never
}

// failure ends a run.
type failure string

func (w *world) failf(format string, args ...any) {
	panic(failure(fmt.Sprintf("at tick %d: ", w.now/tick) + fmt.Sprintf(format, args...)))
}

func (w *world) tell(format string, args ...any) {
	if w.story != nil {
		fmt.Fprintf(w.story, "%8.3f  %s\n", float64(w.now)/tick, fmt.Sprintf(format, args...))
	}
}

// note tells of something that the tests want to be sure happens.
func (w *world) note(what string, n *node) {
	w.seen[what]++
	w.tell("%s: %s", n.name, what)
}

func pick[T any](w *world, from ...T) T { return from[w.IntN(len(from))] }

func (w *world) chance(p float64) bool { return p > 0 && w.Float64() < p }

// newWorld starts a cluster, with queues and logs so small that they overflow all the time.
func newWorld(seed uint64, nodes, shards int, story io.Writer) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), story: story, seen: map[string]int{}, links: map[[2]*node]link{}}
	w.witness.confirmed = map[int][protocol.Seats]protocol.Pardon{}
	w.switchedOn = [...]int{-1 << 30, -1 << 30, -1 << 30, int(seed%300) * tick, 1 << 30}[seed%5]
	w.tuning = engine.Tuning{
		Timing: protocol.Timing{Resend: 3, Status: 5, Silence: 20, Patience: 60, FenceOut: pick(w, 40, 80, 1<<30)},
		Limits: protocol.Limits{
			OpenBytes: pick(w, 2000, 1<<20), QueueBytes: pick(w, 100, 1<<20), QueueBatches: pick(w, 2, 8, 100),
			Recent: pick(w, 1, 50), Barriers: 8, BarriersAtOnce: 1 << (seed / 6 % 4),
		},
		LogBytes: pick[int64](w, 1000, 5000, 1<<30), HeadBytes: pick[int64](w, 5000, 1<<30),
		CheckpointEvery: pick(w, 100, 1<<30), HousekeepEvery: 100, CopyBytesPerTick: pick[int64](w, 300, 1<<20),
		Workers: pick(w, 1, 2), AtOnce: 1,
	}
	for i := range nodes {
		w.nodes = append(w.nodes, &node{world: w, name: string(rune('A' + i)), disk: newDisk(true)})
	}
	placements := make([]protocol.Placement, shards)
	for s := range placements {
		placements[s].Shard = s
		for seat := range protocol.Seats {
			placements[s].Seats[seat].Node = w.nodes[(s+seat)%nodes].name
		}
	}
	w.history = append(w.history, placements)
	w.makeSources(shards)
	for _, n := range w.nodes {
		w.after(w.IntN(5*tick), n.start)
	}
	w.every(tick, w.watch)
	return w
}

func (w *world) placements() []protocol.Placement { return w.history[len(w.history)-1] }
func (w *world) node(name string) *node           { return w.nodes[name[0]-'A'] }

func (w *world) holders(shard int) (nodes []*node) {
	for _, seat := range w.placements()[shard].Seats {
		nodes = append(nodes, w.node(seat.Node))
	}
	return nodes
}

type event struct {
	at, serial int
	do         func()
	owner      *node // if it is part of a process
}

type agenda []event

func (a agenda) Len() int      { return len(a) }
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(e any)   { *a = append(*a, e.(event)) }

func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || a[i].at == a[j].at && a[i].serial < a[j].serial
}

func (a *agenda) Pop() any {
	e := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return e
}

func (w *world) after(delay int, do func()) { w.afterFor(nil, delay, do) }

func (w *world) afterFor(owner *node, delay int, do func()) {
	w.serial++
	heap.Push(&w.events, event{w.now + delay, w.serial, do, owner})
}

func (w *world) every(period int, do func()) {
	w.after(period, func() {
		do()
		w.every(period, do)
	})
}

func (w *world) pass(ticks int) { w.passTo(w.now + ticks*tick) }

func (w *world) passTo(end int) {
	for w.events[0].at <= end {
		e := heap.Pop(&w.events).(event)
		w.now = e.at
		e.do()
	}
	w.now = end
}

// within lets time pass until a condition holds, and returns its last complaint if it never does.
func (w *world) within(ticks int, condition func() error) error {
	for ; ticks > 0 && condition() != nil; ticks-- {
		w.pass(1)
	}
	return condition()
}

// deadline is the ticks in which a cluster without faults must do anything.
const deadline = 1000

func (w *world) await(what string, condition func() error) { w.awaitFor(deadline, what, condition) }

func (w *world) awaitFor(ticks int, what string, condition func() error) {
	if err := w.within(ticks, condition); err != nil {
		for _, n := range w.nodes {
			w.tell("%s: %+v", n.name, n.statuses())
		}
		w.failf("%s: %v", what, err)
	}
}

// send loses, repeats, delays and reorders frames. Some come again much later, as echoes.
func (w *world) send(from, to *node, frame []byte) {
	if w.seen["frames"]++; w.seen["frames"] > 1000+200*w.now/tick {
		w.failf("messages are multiplying")
	}
	w.trace = crc32.Update(w.trace+uint32(w.now), crc32.IEEETable, frame)
	arrive := func() { to.receive(from, slices.Clone(frame)) }
	delay := 50 + w.IntN(300)
	if l := w.links[[2]*node{from, to}]; l.until > w.now {
		if !l.holds {
			return
		}
		delay += l.until - w.now
	}
	if !w.carries(from, to) {
		return
	}
	if delay += w.IntN(1 + w.jitter); w.chance(w.delays) {
		delay += w.IntN(pick(w, 3, 30, 200) * tick)
	}
	if !w.chance(w.loss) {
		w.after(delay, arrive)
	}
	if w.chance(w.repeats) {
		w.after(delay+w.IntN(10*tick), arrive)
		w.echoes = append(w.echoes, arrive)
	}
}

// cut stops one direction of a link.
func (w *world) cut(from, to *node, ticks int, holds bool) {
	w.tell("%s cannot reach %s for %d ticks (held: %v)", from.name, to.name, ticks, holds)
	w.links[[2]*node{from, to}] = link{w.now + ticks*tick, holds}
}

func (w *world) isolate(n *node, ticks int, holds bool) {
	for _, o := range w.nodes {
		if o != n {
			w.cut(n, o, ticks, holds)
			w.cut(o, n, ticks, holds)
		}
	}
}

func (w *world) reconnect(n *node) {
	w.tell("%s is connected again", n.name)
	for _, o := range w.nodes {
		delete(w.links, [2]*node{n, o})
		delete(w.links, [2]*node{o, n})
	}
}
