package node

import (
	"runtime"
	"runtime/debug"
	"testing"
)

// The setting for an empty heap would let a large one grow sixty-fold.
func TestHeadroomFollowsTheHeap(t *testing.T) {
	const headroom, heap = 256 << 20, 512 << 20
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	c := collector{Resources: Resources{Memory: 64 << 30}}
	runtime.GC()
	c.look()
	held := make([]byte, heap)
	runtime.GC()
	found := c.look()
	room, left := found.live+headroom, c.left(found)
	if found.live < heap || left < room*3/4 || left > room {
		t.Errorf("with %d MiB live, the next collection is in %d MiB", found.live>>20, left>>20)
	}
	// The runtime begins no collection in the first 70% of the room.
	if left >= (found.goal-found.live)*7/10 {
		t.Errorf("the runtime may collect before %d MiB more are in use: %+v", left>>20, found)
	}
	runtime.KeepAlive(held)
}

func TestALargeHeapLeavesTheFileCacheItsRoom(t *testing.T) {
	for live, want := range map[int64]int64{400: 1000, 1000: 1600, 2000: 3000} {
		if got := (Resources{Memory: 6400 << 20}).heapGoal(live<<20) >> 20; got != want {
			t.Errorf("with %d MiB live, the next collection is at %d MiB, want %d", live, got, want)
		}
	}
}

// narrowedTenant notes the heap and the threads as they are when heavy work may go on.
type narrowedTenant struct {
	threads     int
	collections int64
}

func (*narrowedTenant) TotalsBytes() int64 { return 0 }

func (n *narrowedTenant) NarrowHeavy() (int, func()) {
	return 0, func() { n.threads, n.collections = runtime.GOMAXPROCS(0), readHeap().collections }
}

func TestHeavyWorkGoesOnAfterACollectionWithAllThreads(t *testing.T) {
	c, node := collector{Resources: Resources{Cores: 2}, last: readHeap()}, &narrowedTenant{}
	defer processTenant.Store(processTenant.Swap(new(tenant(node))))
	threads := runtime.GOMAXPROCS(0)
	c.collect()
	if node.threads != threads || node.collections <= c.last.collections {
		t.Errorf("it went on with %d of %d threads, after %d collections", node.threads, threads, node.collections-c.last.collections)
	}
}
