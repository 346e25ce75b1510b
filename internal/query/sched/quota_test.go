package sched

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestUnderAQuotaHeavyTasksTakeWhatOtherWorkLeaves(t *testing.T) {
	const cores, task, length = 4, 2 * time.Millisecond, 3 * time.Second
	for others, want := range map[float64][2]float64{0: {3.7, 4}, 1.5: {2.2, 2.5}, 3: {0.7, 1}, 6: {0.3, 0.5}} {
		synctest.Test(t, func(t *testing.T) {
			s, began := New(cores), time.Now()
			var heavy atomic.Int64
			s.watch.processClock = func() (time.Duration, bool) {
				return time.Duration(others*float64(time.Since(began))) + time.Duration(heavy.Load()), true
			}
			s.KeepToCores()
			keepBusy(t, s, time.Hour, func() { time.Sleep(task); heavy.Add(int64(task)) })
			time.Sleep(length)
			got := float64(heavy.Load()) / float64(length)
			if got < want[0] || got > want[1] {
				t.Errorf("beside other work on %v cores, heavy tasks took %.2f", others, got)
			}
		})
	}
}
