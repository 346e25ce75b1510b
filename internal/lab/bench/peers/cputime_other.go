//go:build !linux

package peers

import (
	"time"

	"github.com/lacuna-archive/lacuna/internal/lab/bench"
)

// processorTime returns what some processes have used.
func processorTime(pids []int) time.Duration {
	return time.Duration(bench.CPUSeconds(pids) * float64(time.Second))
}
