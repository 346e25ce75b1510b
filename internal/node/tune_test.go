package node

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"testing/fstest"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// The setting for an empty heap would let a large one grow sixty-fold.
func TestHeadroomFollowsTheHeap(t *testing.T) {
	const headroom, heap = 256 << 20, 512 << 20
	Resources{Memory: 8 << 30}.paceCollections()
	held := make([]byte, heap)
	goal := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
	for deadline := time.Now().Add(10 * time.Second); ; {
		runtime.GC()
		metrics.Read(goal)
		got := goal[0].Value.Uint64()
		if got > 2*heap+headroom/2 && got < 2*heap+2*headroom {
			break
		}
		if time.Now().After(deadline) {
			t.Fatalf("with %d MiB live, the next collection is at %d MiB", heap>>20, got>>20)
		}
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

func TestAContainersLimitCountsOnlyBelowTheMachinesMemory(t *testing.T) {
	none := func() (uint64, error) { return 0, memlimit.ErrNoLimit }
	for name, c := range map[string]struct {
		container, machine memlimit.Provider
		want               uint64
	}{
		"a lower limit":        {memlimit.Limit(4), memlimit.Limit(8), 4},
		"a higher limit":       {memlimit.Limit(16), memlimit.Limit(8), 8},
		"no limit":             {none, memlimit.Limit(8), 8},
		"a machine that hides": {memlimit.Limit(4), none, 4},
	} {
		if got, err := leastOf(c.container, c.machine)(); got != c.want || err != nil {
			t.Errorf("%s: got %d and %v, want %d", name, got, err, c.want)
		}
	}
}

func TestTheLeastMemoryHighOfACgroupAndItsParentsCounts(t *testing.T) {
	for _, c := range []struct {
		own, parent string
		want        uint64
	}{{"4", "max", 4}, {"4", "2", 2}, {"max", "max", 8}, {"16", "max", 8}} {
		root := fstest.MapFS{
			"proc/self/cgroup": {Data: []byte("10:cpu:/\n0::/system.slice/lacuna.service\n")},
			"sys/fs/cgroup/system.slice/lacuna.service/memory.high": {Data: []byte(c.own + "\n")},
			"sys/fs/cgroup/system.slice/memory.high":                {Data: []byte(c.parent + "\n")},
		}
		if got, err := leastOf(memoryHigh(root), memlimit.Limit(8))(); got != c.want || err != nil {
			t.Errorf("%+v: got %d and %v", c, got, err)
		}
	}
}
