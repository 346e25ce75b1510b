package scan

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
)

func TestEachTaskIsWrittenOnceWhateverItWasExpectedToCost(t *testing.T) {
	const tasks = 9
	for _, c := range []struct {
		expected, each time.Duration
		bytes          int
	}{
		{0, 0, 1}, {0, turnLength / 2, 1}, {0, time.Second, 1}, {2 * turnLength, turnLength, 1},
		{time.Second, 0, 1}, {0, 0, maxPooled + 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			scheduler := sched.New(tasks)
			defer scheduler.Close()
			in := &Input{Memory: memory.NewAccount(1<<30).Open(t.Context(), "asker"), MaxBytes: 1 << 30}
			defer in.Memory.Release()
			began := time.Now()
			got, err := New(scheduler, nil).runTasks(t.Context(), &scan{Input: in}, new(reply), tasks, c.expected, func(i int, w *worker) error {
				time.Sleep(c.each)
				w.out = append(w.out, bytes.Repeat([]byte{byte(i)}, c.bytes)...)
				return nil
			})
			if err != nil {
				t.Fatal(err)
			}
			for i := range byte(tasks) {
				if n := bytes.Count(got, []byte{i}); n != c.bytes {
					t.Errorf("%+v: task %d has %d bytes", c, i, n)
				}
			}
			if took := time.Since(began); took > 2*(turnLength+c.each) {
				t.Errorf("%+v: slow tasks ran one after another, for %v", c, took)
			}
		})
	}
}
