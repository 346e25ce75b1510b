package sim

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
)

// Agents is machines that each send their own readings, with a client and connections of their own.
//
// Each makes the calls of "lacuna agent", but keeps no spool. All start at From: each looks itself up,
// and declares itself if it is unknown. Then it sends what it has taken once a period, in the first
// quarter of the period. When the link returns, all send their backlog at once.
type Agents struct {
	Archive  client.Config
	Machines []*Machine
	Link     *Link
	// No reading is sent that is due after Until. What is not saved Grace later has failed.
	From, Until time.Time
	Grace       time.Duration
	// OwedFrom and OwedTo, rounded down to slots, are the backlog.
	OwedFrom, OwedTo int64
	// Observe is told of every errand, from many goroutines at once.
	Observe func(Errand)
}

// Errand is something that an agent has done, or failed to do.
type Errand struct {
	Kind ErrandKind
	// Took runs from Due. For a write that the link held up, Due is the link's return.
	Due      time.Time
	Took     time.Duration
	Readings int
	Err      error
}

// ErrandKind says what an errand was for.
type ErrandKind int

// The kinds of errand.
const (
	Starting ErrandKind = iota
	Live
	// HeldUp is a live write that was due while the link was down.
	HeldUp
	Backlog
)

// RunAgents returns when every agent has done its errands, or ctx has ended.
func (f *Federation) RunAgents(ctx context.Context, agents Agents) error {
	running, cancel := context.WithDeadline(ctx, agents.Until.Add(agents.Grace))
	defer cancel()
	var all sync.WaitGroup
	defer all.Wait()
	for _, m := range agents.Machines {
		cfg := agents.Archive
		cfg.Producer, cfg.Transport = true, agents.Link.Transport(cfg)
		c, err := client.New(cfg)
		if err != nil {
			cancel()
			return err
		}
		all.Go(func() {
			defer c.Close()
			a := agent{Agents: &agents, f: f, machine: m, declared: make(chan struct{})}
			a.run(running, c)
		})
	}
	all.Wait()
	return ctx.Err()
}

// agent is one of Agents, and the queue that its client drains.
type agent struct {
	*Agents
	f       *Federation
	machine *Machine
	// declared is closed once readings may be sent.
	declared chan struct{}
	// unfinished counts the lanes that have more to send.
	unfinished sync.WaitGroup
	lanes      [2]struct {
		next     int64 // the first slot that is not sent
		finished bool
		// errand is the write that is on its way.
		errand *Errand
	}
}

func (a *agent) run(ctx context.Context, c *client.Client) {
	a.lanes[client.Live].next, a.lanes[client.Backlog].next = a.From.UnixMilli()/Period, a.OwedFrom/Period
	a.unfinished.Add(len(a.lanes))
	draining, stop := context.WithCancel(ctx)
	var drain sync.WaitGroup
	var failure error
	drain.Go(func() {
		failure = c.Drain(draining, a, nil)
		for lane := range a.lanes {
			a.finish(client.Lane(lane))
		}
	})
	if sleep.Until(ctx, a.From) == nil {
		err := a.start(ctx, c)
		a.Observe(Errand{Kind: Starting, Due: a.From, Took: time.Since(a.From), Err: err})
		if err == nil {
			close(a.declared)
			a.unfinished.Wait()
			_ = sleep.Until(ctx, a.Until) // hanging up early would be a load that no real agent makes
		}
	}
	stop()
	drain.Wait()
	for _, lane := range a.lanes {
		if lane.errand != nil {
			lane.errand.Err = fmt.Errorf("%s has readings that are not saved: %w", a.machine.Name, failure)
			a.Observe(*lane.errand)
		}
	}
}

// start declares the machine, and waits out all trouble but a final refusal.
func (a *agent) start(ctx context.Context, c *client.Client) error {
	for {
		err := a.declare(ctx, c)
		if refusal, ok := errors.AsType[*client.Error](err); err == nil || ok && !refusal.Temporary() {
			return err
		}
		if sleep.For(ctx, time.Second) != nil {
			return err
		}
	}
}

func (a *agent) declare(ctx context.Context, c *client.Client) error {
	match := fmt.Sprintf("{site=%q,machine=%q}", a.machine.Site.Name, a.machine.Name)
	listing, err := c.Machines(ctx, match)
	if !client.HasCode(err, client.CodeNoMatch) && (err != nil || len(listing.Machines) > 0) {
		return err
	}
	d := client.Declaration{Machines: []client.Machine{a.f.Declaration(a.machine)}}
	if _, err = c.Declare(ctx, d); client.HasCode(err, client.CodeBackdated) {
		d.Backdate = true
		_, err = c.Declare(ctx, d)
	}
	if err == nil {
		_, err = c.Machines(ctx, match)
	}
	return err
}

func (a *agent) finish(lane client.Lane) {
	if l := &a.lanes[lane]; !l.finished {
		l.finished = true
		a.unfinished.Done()
	}
}

// Take implements [client.Queue].
func (a *agent) Take(ctx context.Context, lane client.Lane) (client.Batch, error) {
	select {
	case <-a.declared:
	case <-ctx.Done():
		return client.Batch{}, ctx.Err()
	}
	for l := &a.lanes[lane]; ; {
		errand, end := a.plan(lane, l.next)
		if end <= l.next || errand.Due.After(a.Until) {
			a.finish(lane)
			<-ctx.Done()
			return client.Batch{}, ctx.Err()
		}
		if err := sleep.Until(ctx, errand.Due); err != nil {
			return client.Batch{}, err
		}
		var b Batch
		for src := range a.f.sourcesOf(a.machine) {
			b.Add(src, l.next, end)
		}
		first := l.next
		l.next, errand.Readings = end, b.Readings()
		if errand.Readings == 0 {
			continue
		}
		if a.Link.down(errand.Due) {
			errand.Kind, errand.Due = HeldUp, a.Link.Return
		}
		l.errand = &errand
		return client.Batch{Write: b.Write, Done: func(result client.WriteResult) error {
			l.errand, errand.Took, errand.Err = nil, time.Since(errand.Due), result.Err()
			a.Observe(errand)
			return nil
		}, Return: func() bool {
			next, _ := a.plan(lane, l.next)
			if time.Now().Before(next.Due) || next.Due.After(a.Until) {
				return false
			}
			l.next = first
			return true
		}}, nil
	}
}

// plan returns a lane's next errand, which sends the slots from next to end.
func (a *agent) plan(lane client.Lane, next int64) (_ Errand, end int64) {
	if lane == client.Backlog {
		return Errand{Kind: Backlog, Due: a.Link.Return}, a.OwedTo / Period
	}
	// The simulated times lie anywhere in a slot, so a slot is sent early in the next.
	phase := a.machine.Phase / 4
	due := time.UnixMilli((next+1)*Period + phase)
	return Errand{Kind: Live, Due: due}, max(next+1, (time.Now().UnixMilli()-phase)/Period)
}
