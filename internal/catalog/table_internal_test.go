package catalog

import (
	"runtime"
	"strconv"
	"testing"
)

// The test is not parallel, because it weighs the heap.
func TestNamesThatComeAndGoLeaveNoRoomBehind(t *testing.T) {
	const daily, kept = 2000, 90
	var table nameTable
	var m Machine
	weigh := func() uint64 {
		var memory runtime.MemStats
		runtime.GC()
		runtime.GC() // what earlier tests left in pools outlives one collection
		runtime.ReadMemStats(&memory)
		return memory.HeapAlloc
	}
	change := func(day int, to *Machine) {
		parent := table
		table = parent.clone()
		for i := range daily {
			if name := strconv.Itoa(day*daily + i); nameBlock(name) < nameBlocks/8 { // which is enough, and quick
				table.put(parent, name, m.ID, to)
			}
		}
	}
	empty, full := weigh(), uint64(0)
	for day := range 3 * kept {
		if change(day, &m); day >= kept {
			change(day-kept, nil)
		}
		if day == kept {
			full = weigh() - empty
		}
	}
	if later := weigh() - empty; later > full*6/5 || table.get("0").latest != nil {
		t.Errorf("as many names took %d bytes, and later %d", full, later)
	}
}
