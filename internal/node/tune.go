package node

import (
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/lacuna-archive/lacuna/internal/query"
)

// Resources is what a node may count on.
type Resources struct {
	Cores  int
	Memory int64 // in bytes
}

// TuneProcess sets up the Go runtime of a process that runs one node. It respects
// the variables GOMAXPROCS, GOMEMLIMIT and GOGC, and a container's limits.
func TuneProcess() (Resources, error) {
	r := Resources{Cores: runtime.GOMAXPROCS(0)}
	query.ReserveThreads()
	var err error
	r.Memory, err = memlimit.Set(memlimit.WithRatio(0.8), memlimit.WithProvider(memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)))
	if err != nil {
		return r, fmt.Errorf("cannot tell how much memory there is; set GOMEMLIMIT: %w", err)
	}
	if os.Getenv("GOGC") == "" {
		keepHeadroom(r.Memory)
	}
	return r, nil
}

// headroom returns how much more than double a heap may grow between collections. Without a least
// amount, a small heap is collected all the time while writes pour in. A large one gets more, since
// each of its collections fills every core for tens of milliseconds, and light queries wait.
func headroom(live, memory int64) int64 {
	least, most := min(memory/32, 256<<20), min(memory/10, 1536<<20)
	return min(max(3*live, least), most)
}

// keepHeadroom gives the heap its headroom. It runs again after every collection.
func keepHeadroom(memory int64) {
	const leastHeap = 4 << 20 // the runtime treats a smaller heap as this large
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample)
	live := max(int64(sample[0].Value.Uint64()), leastHeap)
	debug.SetGCPercent(int(100 + 100*headroom(live, memory)/live))
	runtime.AddCleanup(new([64]byte), keepHeadroom, memory)
}
