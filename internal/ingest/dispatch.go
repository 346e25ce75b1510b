package ingest

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/replica"
	"github.com/lacuna-archive/lacuna/wire"
)

const (
	// watchEvery is how often a waiting request looks at its origins' health.
	watchEvery = 10 * time.Millisecond
	// When every replica of a shard has failed, they are all tried again after
	// retryPause, until retryFor has passed. That rides out a seat changing hands.
	retryPause = 40 * time.Millisecond
	retryFor   = time.Second
	// dispatchTimeout ends a request whose origins neither reply nor fail.
	dispatchTimeout = 10 * time.Second
)

// task follows one part until an origin has given verdicts on it.
type task struct {
	*part
	done    bool
	tried   []string // the origins of this round
	pending []string // those that have not replied
	due     time.Time
	// resting ends the pause between rounds, which holds even while a silent origin is pending.
	resting time.Time
	err     error // the most telling failure so far
}

// attempt is one call to one origin.
type attempt struct {
	node     string
	tasks    []*task
	began    time.Time
	outcomes []outcome
}

// dispatcher runs the tasks of one request. Only its own goroutine touches them.
type dispatcher struct {
	*Service
	op      operation
	lane    *lane
	tasks   []task
	left    int
	replies chan *attempt
	// spread picks among equally good origins. It is the same for the whole
	// request, so that its shards gather on few of them.
	spread uint32
}

// dispatch has every part judged by a replica of its shard, and sets its verdicts.
func (s *Service) dispatch(ctx context.Context, op operation, l *lane, placement func() *inventory.Snapshot, parts []part) error {
	ctx, cancel := context.WithTimeout(ctx, dispatchTimeout)
	defer cancel()
	d := dispatcher{Service: s, op: op, lane: l, tasks: make([]task, len(parts)), left: len(parts), replies: make(chan *attempt), spread: rand.Uint32()}
	for i := range parts {
		d.tasks[i].part = &parts[i]
	}
	watch := time.NewTicker(watchEvery)
	defer watch.Stop()
	giveUp := time.Now().Add(retryFor)
	for d.left > 0 {
		if err := d.launch(ctx, placement(), giveUp); err != nil {
			return err
		}
		select {
		case a := <-d.replies:
			d.collect(a)
		case <-watch.C:
		case <-ctx.Done():
			t := &d.tasks[slices.IndexFunc(d.tasks, func(t task) bool { return !t.done })]
			return t.failure()
		}
	}
	return nil
}

// launch starts an attempt for every task that needs one.
func (d *dispatcher) launch(ctx context.Context, snapshot *inventory.Snapshot, giveUp time.Time) error {
	now := time.Now()
	var attempts []*attempt
	for i := range d.tasks {
		t := &d.tasks[i]
		stalled := len(t.pending) > 0 && !slices.ContainsFunc(t.pending, d.transport.Healthy)
		if t.done || now.Before(t.resting) || now.Before(t.due) && !stalled {
			continue
		}
		if len(t.pending) == 0 && wire.HasCode(t.err, wire.CodeOverloaded) {
			return t.err // another origin would only add to the load
		}
		node := d.choose(&snapshot.Shards[t.shard], t.tried)
		if node == "" {
			if len(t.pending) == 0 && now.After(giveUp) {
				return t.failure()
			}
			// Whoever has failed gets another chance, even while another origin hangs.
			if len(t.tried) > len(t.pending) {
				t.tried, t.due, t.resting = slices.Clone(t.pending), time.Time{}, now.Add(retryPause)
			}
			continue
		}
		if len(t.pending) > 0 {
			d.metrics.hedges.Inc()
		}
		t.tried, t.pending, t.due = append(t.tried, node), append(t.pending, node), now.Add(d.lane.patience())
		at := slices.IndexFunc(attempts, func(a *attempt) bool { return a.node == node })
		if at < 0 {
			at, attempts = len(attempts), append(attempts, &attempt{node: node, began: now})
		}
		attempts[at].tasks = append(attempts[at].tasks, t)
	}
	for _, a := range attempts {
		parts := make([]replica.ShardFacts, len(a.tasks))
		for i, t := range a.tasks {
			parts[i] = replica.ShardFacts{Shard: t.shard, Facts: t.facts}
		}
		go func() {
			a.outcomes = d.origin.ask(ctx, a.node, d.op, d.lane.peer, parts)
			select {
			case d.replies <- a:
			case <-ctx.Done():
			}
		}()
	}
	return nil
}

// choose returns the best replica of a shard that is not among tried, or "":
// this node if it serves the shard, else a healthy one, else any.
func (d *dispatcher) choose(shard *inventory.Shard, tried []string) string {
	best, bestRank := "", uint64(0)
	for _, seat := range shard.Seats {
		if slices.Contains(tried, seat.Node) {
			continue
		}
		rank := 1<<32 | uint64(shuffle(seat.Node, d.spread))
		if seat.Node == d.transport.Name() {
			if d.origin.serving(shard.ID) {
				return seat.Node
			}
		} else if d.transport.Healthy(seat.Node) {
			rank += 1 << 32
		}
		if rank > bestRank {
			best, bestRank = seat.Node, rank
		}
	}
	return best
}

// shuffle gives names an order that depends on seed.
func shuffle(name string, seed uint32) uint32 {
	for i := range len(name) {
		seed = (seed ^ uint32(name[i])) * 0x9E3779B1
		seed ^= seed >> 15
	}
	return seed
}

func (d *dispatcher) collect(a *attempt) {
	if a.outcomes[0].err == nil {
		d.lane.observe(time.Since(a.began))
	}
	for i, t := range a.tasks {
		t.pending = slices.DeleteFunc(t.pending, func(node string) bool { return node == a.node })
		switch o := a.outcomes[i]; {
		case t.done:
		case o.err == nil:
			t.done, t.verdicts = true, o.verdicts
			d.left--
		default:
			t.due = time.Time{}
			// What a replica says is more telling than the silence of another.
			if _, said := errors.AsType[*wire.Error](o.err); said || t.err == nil {
				t.err = o.err
			}
		}
	}
}

func (t *task) failure() error {
	if e, ok := errors.AsType[*wire.Error](t.err); ok {
		return e
	}
	cause := "none has replied"
	if t.err != nil {
		cause = t.err.Error()
	}
	return shardUnavailable(t.shard, cause)
}

func shardUnavailable(shard int, cause string) error {
	return wire.Unavailablef("shard %d cannot save on two of its three replicas now (%s): send the request again, and see lacuna status if this lasts", shard, cause)
}
