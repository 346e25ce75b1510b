package sched

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestShortTasksRunBesideLongOnes(t *testing.T) {
	const cores, tasks, each = 4, 40, 90 * time.Millisecond
	for _, expected := range []time.Duration{each, time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			s := New(cores)
			defer s.Close()
			sleeping := func(cost, each time.Duration) Job {
				var running atomic.Int32
				return Job{Client: "one", Cost: tasks * cost, Tasks: tasks, Run: func(int) error {
					defer running.Add(-1)
					if running.Add(1) > cores {
						t.Errorf("tasks of %v have more than the cores", each)
					}
					time.Sleep(each)
					return nil
				}}
			}
			began, ended := time.Now(), make(chan error)
			go func() { ended <- s.Run(context.Background(), sleeping(expected, each)) }()
			time.Sleep(3*each + time.Millisecond)
			asked := time.Now()
			if err := s.Run(t.Context(), sleeping(time.Millisecond, time.Millisecond)); err != nil || time.Since(asked) > tasks/cores*time.Millisecond {
				t.Errorf("beside tasks expected to take %v, short ones took %v: %v", expected, time.Since(asked), err)
			}
			if err := <-ended; err != nil || time.Since(began) > tasks/cores*each {
				t.Errorf("the long ones took %v: %v", time.Since(began), err)
			}
		})
	}
}
