package backup

import (
	"flag"
	"log"
	"runtime"
	"strconv"
	"testing"
)

// Most of these tests wait for elections and leases, so more run at once than a small host has cores.
func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(max(8, runtime.GOMAXPROCS(0)))); err != nil {
		log.Fatal(err)
	}
	m.Run()
}
