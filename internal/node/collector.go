package node

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
)

// Go marks garbage on every thread that it has to spare, at the ordinary priority. With more threads than cores, small questions
// then wait for a core at each step, and heavy workers get none, also while they hold a lock. So a node begins each collection
// itself, a little before the runtime would, and has hardly more threads than cores meanwhile. Marking then takes what time is left,
// and gives way at once. See journal/collecting-garbage.md.

const (
	// The runtime may begin a collection once ownShare of the heap's room is used. It is given more room, so that
	// this is about when it would otherwise begin.
	ownShare, moreRoom = 0.68, 1.3
	// The collector looks at the heap more often as that nears its limit.
	soonestLook, latestLook = 5 * time.Millisecond, 250 * time.Millisecond
	// markingSpares is how many more threads than cores there are meanwhile. Without any, the text of wide answers would hold them all.
	markingSpares = 2
	// markedLook is how often it looks whether marking has ended.
	markedLook = 2 * time.Millisecond
	// smallestHeap is how large the runtime takes a smaller one to be.
	smallestHeap = 4 << 20
)

// tenant is what the collector needs of the process's node.
type tenant interface {
	// TotalsBytes is the part of the heap that makes hardly any garbage, and so gets no room for it.
	TotalsBytes() int64
	// NarrowHeavy leaves the cores to other work; see [sched.Scheduler.NarrowHeavy].
	NarrowHeavy() (excess int, widen func())
}

// processTenant is set once the node has been assembled.
var processTenant atomic.Pointer[tenant]

// heapGoal returns the size at which a heap is collected next. A small one may more than double, or it would be collected
// all the time while writes pour in. Beyond a quarter of the memory it grows by half, since the file cache needs the rest.
func (r Resources) heapGoal(live int64) int64 {
	roomy := 2*live + min(r.Memory/32, 256<<20)
	return max(min(roomy, r.Memory/4), live+live/2)
}

// heapState is what the runtime says of its heap. Allocated counts all bytes since the process began.
type heapState struct{ collections, live, goal, allocated int64 }

func readHeap() heapState {
	samples := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	value := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	return heapState{value(0), max(value(1), smallestHeap), value(2), value(3)}
}

// collector paces the collections of a process.
type collector struct {
	Resources
	// last is the heap as it was found after the latest collection, and percent the runtime's setting.
	last    heapState
	percent int
}

// run never returns.
func (c *collector) run() {
	for before, pause := readHeap(), soonestLook; ; time.Sleep(sleep.ToBeat(pause)) {
		heap := c.look()
		left := c.left(heap)
		if left <= 0 {
			c.collect()
			heap = c.look()
			left = c.left(heap)
		}
		untilDue := float64(pause) * float64(left) / float64(heap.allocated-before.allocated+1)
		before, pause = heap, time.Duration(min(max(untilDue/2, float64(soonestLook)), float64(min(2*pause, latestLook))))
	}
}

// look reads the heap's state, and gives the heap its room if there has been a collection.
func (c *collector) look() heapState {
	heap := readHeap()
	if c.percent != 0 && heap.collections == c.last.collections {
		return heap
	}
	var lasting int64
	node := processTenant.Load()
	if node != nil {
		lasting = min((*node).TotalsBytes(), heap.live*3/4)
	}
	room := lasting + c.heapGoal(heap.live-lasting) - heap.live
	percent := int(100 * moreRoom * float64(room) / float64(heap.live))
	if 10*max(percent-c.percent, c.percent-percent) > c.percent { // each setting stops all threads
		debug.SetGCPercent(percent)
		c.percent = percent
	}
	c.last = readHeap()
	return c.last
}

// left returns how many bytes may be allocated before a collection is due. Near the limit on memory the runtime
// lowers its goal, and collects by itself if no room is left.
func (c *collector) left(heap heapState) int64 {
	return max(int64(ownShare*float64(heap.goal-heap.live)), smallestHeap) - (heap.allocated - c.last.allocated)
}

// collect has the heap marked on few threads.
func (c *collector) collect() {
	threads := c.Cores + markingSpares
	node := processTenant.Load()
	if node != nil {
		excess, widen := (*node).NarrowHeavy()
		defer widen()
		threads += excess
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(min(threads, c.threads())))
	if readHeap().collections != c.last.collections { // that call has waited for one which the runtime began
		return
	}
	go runtime.GC() // which also waits for the sweep, and on busy cores that lasts until the next collection
	for readHeap().collections == c.last.collections {
		time.Sleep(markedLook)
	}
}

// collectStart frees what opening the shards has left. The first questions then fill their buffers from that memory, and not
// from fresh pages, which cost more than those questions do.
func (r Resources) collectStart() {
	if r.ownsProcess {
		runtime.GC()
	}
}
