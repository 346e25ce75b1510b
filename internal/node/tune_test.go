package node

import (
	"testing"
	"testing/fstest"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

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
