package sched

import (
	"sync"
	"testing"
	"time"
)

func TestBacklogIsTheLightWorkThatHasNotBegunForEachCore(t *testing.T) {
	const cores, tasks = 2, 6
	s := New(cores)
	defer s.Close()
	began, release := make(chan struct{}, 2*tasks), make(chan struct{})
	var jobs sync.WaitGroup
	for _, cost := range []time.Duration{LightCost, 10 * LightCost} {
		jobs.Go(func() {
			_ = s.Run(t.Context(), Job{Cost: cost, Tasks: tasks, Run: func(int) error {
				began <- struct{}{}
				<-release
				return nil
			}})
		})
	}
	for range 2 * cores {
		<-began
	}
	if got, want := s.Backlog(), LightCost/tasks*(tasks-cores)/cores; got != want {
		t.Errorf("the backlog is %v, not %v", got, want)
	}
	close(release)
	if jobs.Wait(); s.Backlog() != 0 {
		t.Errorf("an idle node has a backlog of %v", s.Backlog())
	}
}
