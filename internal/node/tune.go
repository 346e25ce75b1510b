package node

import (
	"fmt"
	"runtime"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/lacuna-archive/lacuna/internal/query"
)

// Resources is what a node may count on.
type Resources struct {
	Cores  int
	Memory int64 // in bytes
}

// ballast is never touched, so it takes no real memory. It makes a small heap
// look larger to the collector, which would otherwise run hundreds of times a
// second while writes pour in.
var ballast []byte

// TuneProcess sets up the Go runtime of a process that runs one node. It
// respects the variables GOMAXPROCS and GOMEMLIMIT, and a container's limits.
func TuneProcess() (Resources, error) {
	r := Resources{Cores: runtime.GOMAXPROCS(0)}
	query.ReserveThreads()
	var err error
	r.Memory, err = memlimit.Set(memlimit.WithRatio(0.8), memlimit.WithProvider(memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)))
	if err != nil {
		return r, fmt.Errorf("cannot tell how much memory there is; set GOMEMLIMIT: %w", err)
	}
	ballast = make([]byte, min(r.Memory/32, 256<<20))

	return r, nil
}
