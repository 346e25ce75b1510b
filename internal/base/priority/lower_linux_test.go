package priority

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestALoweredThreadIsABatchThreadWithALongSlice(t *testing.T) {
	before, refusal := unix.SchedGetAttr(0, 0)
	var after *unix.SchedAttr
	hasSpareThreads.Store(false)
	Low(func() { after, _ = unix.SchedGetAttr(0, 0) })
	if refusal == nil && *after != *before {
		t.Errorf("without threads to spare, %+v became %+v", *before, *after)
	}
	AllowLowering()
	Low(func() { after, _ = unix.SchedGetAttr(0, 0) })
	if refusal != nil || before.Policy != unix.SCHED_NORMAL {
		return // the system chooses, and Low has only had to return
	}
	knowsSlices := before.Runtime != 0
	if after.Policy != unix.SCHED_BATCH || after.Nice != min(before.Nice+niceness, 19) || knowsSlices && after.Runtime != uint64(longSlice) {
		t.Errorf("%+v became %+v", *before, *after)
	}
}
