package bench

import (
	"context"
	"fmt"
	"syscall"
	"time"

	"github.com/lacuna-archive/lacuna/internal/lab/localcluster"
)

// runWithColdReturn runs the headline while one node is killed and returns with an empty file cache, and
// another is then frozen. The freeze waits for the first to be ready, since no shard outlasts the loss of two.
func (l *Local) runWithColdReturn(ctx context.Context, h Headline) (*Record, error) {
	victim, other := l.victim(), l.Nodes[2]
	killAt, startAt, freezeAt := h.Duration/5, h.Duration/3, h.Duration*4/5
	var ready time.Duration
	var notBack error
	h.Faults = []Fault{
		{killAt, func(context.Context) error {
			victim.Kill()
			return evict(victim.Dir)
		}},
		{startAt, func(ctx context.Context) error {
			began := time.Now()
			if err := victim.Restart(); err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(ctx, h.Duration*9/10-startAt)
			defer cancel()
			notBack, ready = victim.WaitReady(ctx), time.Since(began)
			return nil
		}},
		{freezeAt, func(context.Context) error {
			if notBack == nil {
				_ = other.Signal(syscall.SIGSTOP) // fails if the node has died, which mend reports
			}
			return nil
		}},
	}
	h.Watch = func() func(*Record) { return watch(l.PIDs) }
	h.Mend = func(r *Record) error {
		r.Fault = fmt.Sprintf("%s is killed at %.0f s and starts cold at %.0f s", victim.Name, r.FaultAt.Seconds(), r.LaterFaults[0].Seconds())
		if notBack == nil {
			r.Ready = ready
			r.Fault += fmt.Sprintf(", and %s is frozen at %.0f s", other.Name, r.LaterFaults[1].Seconds())
		} else {
			r.Failures = append(r.Failures, "no node was frozen, since the killed one did not return in time: "+notBack.Error())
		}
		_ = other.Signal(syscall.SIGCONT) // as above
		return l.mend(ctx, r)
	}
	return h.Run(ctx)
}

// mend records and restarts the nodes that have died by themselves, and waits until all are ready.
func (l *Local) mend(ctx context.Context, r *Record) error {
	var dead []*localcluster.Node
	for _, n := range l.Nodes {
		select {
		case <-n.Exited():
			dead = append(dead, n)
			r.Failures = append(r.Failures, fmt.Sprintf("%s died during the run (%v), as a node does that runs out of memory", n.Name, n.Wait()))
		default:
		}
	}
	if _, err := l.Restart(ctx, dead...); err != nil {
		return err
	}
	return waitQuiet(ctx, 10*time.Second, l.PIDs())
}
