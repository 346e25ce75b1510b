package waittest

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// InVirtualTime runs a test of nodes in a bubble of testing/synctest, from the first noon of 2027. Time passes only
// while every goroutine waits, so a busy machine runs out no lease and causes no election.
//
// Raft never resolves the futures that its queues hold at shutdown, so goroutines that wait for them outlive the test.
// Synctest reports that by a panic, which is no failure here.
func InVirtualTime(t *testing.T, test func(*testing.T)) {
	defer func() {
		p := recover()
		if p != nil && !strings.Contains(fmt.Sprint(p), "blocked goroutines remain") {
			panic(p)
		}
	}()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)))
		test(t)
	})
}
