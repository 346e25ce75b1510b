package query

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/wire"
)

// occupy keeps a node's heavy workers busy, with a job that has many more tasks, until the test ends.
func occupy(t *testing.T, e *Service) error {
	return e.scheduler.Run(t.Context(), sched.Job{Cost: sched.LightCost + 1, Tasks: 10_000, Run: func(int) error {
		<-t.Context().Done()
		return context.Canceled
	}})
}

func TestReplicasWithoutRoomRefuseHeavyQueriesOnly(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.declare(machine("a", "ayr", minute, 0, 9))
	full := make(chan string, 10_000)
	for refusing := map[string]bool{}; len(refusing) < len(c.nodes); {
		select {
		case name := <-full:
			refusing[name] = true
		case <-time.After(5 * time.Millisecond):
			for _, n := range c.nodes {
				go func() {
					if errors.Is(occupy(t, n.Service), sched.ErrBusy) {
						full <- n.name
					}
				}()
			}
		}
	}
	heavy := hours(2)
	heavy.Step, heavy.Partial = 1, true
	if _, err := c.nodes[0].Query(t.Context(), heavy, JSON); !wire.HasCode(err, wire.CodeOverloaded) {
		t.Errorf("got %v", err)
	}
	c.expectTwin(hours(2))
}

func TestOnlyWideQuestionsWaitForWideSlots(t *testing.T) {
	c := newCluster(t, 3)
	machines := []wire.Machine{machine("b", "bude", minute, 0, 9)}
	for i := range fewMachines + 1 {
		machines = append(machines, machine(fmt.Sprint("a", i), "ayr", minute, 0, 9))
	}
	for i := range fewMachines / 4 {
		machines = append(machines, machine(fmt.Sprint("c", i), "cork", minute, 0, 9))
	}
	c.declare(machines...)
	n := c.nodes[0]
	go occupy(t, n.Service) //nolint:errcheck // it is cancelled
	within := func(limit time.Duration) context.Context {
		ctx, ticket := n.Begin(t.Context(), sched.Request{})
		sched.SetBrief(ctx, true) // so that the slots kept for those are taken too
		ctx, cancel := context.WithTimeout(ctx, limit)
		t.Cleanup(func() { cancel(); ticket.Done() })
		return ctx
	}
	for free := true; free; {
		free = awaitSlot(within(time.Second/4), time.Hour) == nil
	}
	unplanned, costly, small := hours(1), hours(2), hours(1)
	unplanned.Metric = "unknown" // which a plan would find out
	costly.Match, costly.Step = `{site="bude"}`, 1
	small.Match = `{site="ayr"}`
	week := hours(7 * 24)
	week.Metric, week.Match = "unknown", `{site=~"bude|cork"}`
	for _, r := range []Request{unplanned, costly, week} {
		if _, err := n.Answer(within(time.Second/2), r); !wire.HasCode(err, wire.CodeOverloaded) {
			t.Errorf("%+v got %v", r, err)
		}
	}
	_, err := n.Answer(within(time.Minute), small)
	must(t, err)
}
