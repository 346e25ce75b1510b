package priority

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestALoweredThreadLosesItsPromptSlice(t *testing.T) {
	var before, after *unix.SchedAttr
	var errs [2]error
	Low(func() {
		_ = unix.SchedSetAttr(0, &unix.SchedAttr{Nice: 19, Runtime: uint64(promptSlice)}, 0) // a refusal shows below
		before, errs[0] = unix.SchedGetAttr(0, 0)
		Lower()
		after, errs[1] = unix.SchedGetAttr(0, 0)
	})
	allowed := errs[0] == nil && errs[1] == nil && before.Policy == unix.SCHED_NORMAL
	if allowed && (after.Policy != unix.SCHED_BATCH || after.Nice != 19 || after.Runtime == uint64(promptSlice)) {
		t.Errorf("%+v became %+v", *before, *after)
	}
}
