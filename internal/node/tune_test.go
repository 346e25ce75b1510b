package node

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"
)

// The setting for an empty heap would let a large one grow sixty-fold.
func TestHeadroomFollowsTheHeap(t *testing.T) {
	const headroom, heap = 256 << 20, 512 << 20
	keepHeadroom(headroom)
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
