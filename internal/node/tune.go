package node

import (
	"cmp"
	"fmt"
	"os"
	"runtime"

	"github.com/lacuna-archive/lacuna/internal/base/priority"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// Resources is what a node may count on.
type Resources struct {
	Cores  int
	Memory int64 // in bytes
	// Descriptors is the limit on open files and connections. Zero means that of the process.
	Descriptors int64

	ownsProcess bool
}

// requestMemory returns what requests may hold together. The heap may double between collections,
// and the rest is for unflushed readings, timelines and connections.
func (r Resources) requestMemory() int64 { return r.Memory / 3 }

// totalsMemory returns what running totals may take.
func (r Resources) totalsMemory() int64 { return r.Memory / 10 }

// stepsMemory returns what the kept steps of PromQL's ranges may take.
func (r Resources) stepsMemory() int64 { return r.Memory / 32 }

// maxConnections returns how many connections clients may keep open. Of the descriptors, a quarter is
// for day files, and an eighth for the log, the peers and files that are being written.
func (r Resources) maxConnections() int {
	const leastReserve, connectionBytes = 256, 32 << 10
	descriptors := cmp.Or(r.Descriptors, vfs.DescriptorLimit())
	left := descriptors - descriptors/4 - max(descriptors/8, leastReserve)
	return int(max(min(left, r.Memory/4/connectionBytes), 16))
}

// threads returns the process's GOMAXPROCS. Go polls the network, and starts a goroutine that has become ready, promptly only if
// it has a thread to spare. With spare threads the operating system does the choosing, and it prefers everything else to heavy queries.
// Light tasks, heavy ones and the text of wide answers may each hold a thread for every core.
func (r Resources) threads() int { return 3*r.Cores + 2 }

// bytesPerHeapSample suits a heap of gigabytes. At Go's 512 KiB, the stacks of the samples take 1% of a busy node's time.
const bytesPerHeapSample = 8 << 20

// TuneProcess sets up the Go runtime of a process that runs one node. It respects
// the variables GOMAXPROCS, GOMEMLIMIT and GOGC, and a container's limits.
func TuneProcess() (Resources, error) {
	r := Resources{Cores: runtime.GOMAXPROCS(0), ownsProcess: true}
	runtime.GOMAXPROCS(r.threads())
	priority.AllowLowering()
	runtime.MemProfileRate = bytesPerHeapSample
	var err error
	limit := leastOf(memoryHigh(os.DirFS("/")), leastOf(memlimit.FromCgroup, memlimit.FromSystem))
	r.Memory, err = memlimit.Set(memlimit.WithRatio(0.8), memlimit.WithProvider(limit))
	if err != nil {
		return r, fmt.Errorf("cannot tell how much memory there is; set GOMEMLIMIT: %w", err)
	}
	r.preferHugePages()
	if os.Getenv("GOGC") == "" {
		go (&collector{Resources: r}).run()
	}
	return r, nil
}

// leastOf gives the machine's memory, or a container's limit if there is one and that is less.
func leastOf(container, machine memlimit.Provider) memlimit.Provider {
	return func() (uint64, error) {
		size, err := machine()
		if limit, none := container(); none == nil && (err != nil || limit < size) {
			return limit, nil
		}
		return size, err
	}
}
