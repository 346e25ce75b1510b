package ingest

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/gauge"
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

// job is the shard writes of one request.
type job struct {
	writes []shardWrite
	// finish is called once: with nil if every shard write has its verdicts. A job without shard writes never ends.
	finish func(error)
	sent   time.Time
	left   int // the shard writes that are still waited for
}

// task follows one shard write until an origin has given verdicts on it.
type task struct {
	*shardWrite
	job     *job
	done    bool
	first   string   // the origin that was asked first
	tried   []string // the origins of this attempt
	pending []string // those that have not replied
	due     time.Time
	// resting ends the pause between attempts, which holds even while a silent origin is pending.
	resting time.Time
	err     error // the most telling failure so far
}

func (t *task) open() bool { return !t.done && t.job.left > 0 }

// attempt is one call to one origin.
type attempt struct {
	node string
	// only is set if the call is kept to one job.
	only     *job
	tasks    []*task
	began    time.Time
	outcomes []outcome
	// trials are measured against this attempt.
	trials []*gauge.Trial
}

// dispatcher runs the tasks of some jobs. Only its own goroutine touches them.
type dispatcher struct {
	*Service
	op      operation
	lane    *lane
	tasks   []task
	left    int
	replies chan *attempt
	// spread picks among equally good origins. It is the same for all the
	// tasks, so that their shards gather on few of them.
	spread uint32
}

// dispatch has every shard write judged by a replica of its shard, and sets its verdicts.
func (s *Service) dispatch(ctx context.Context, op operation, l *lane,
	placement func() *inventory.Snapshot, writes []shardWrite) (err error) {
	s.dispatchJobs(ctx, op, l, placement, []*job{{writes: writes, finish: func(failure error) { err = failure }}})
	return err
}

// dispatchJobs dispatches several requests together, and finishes each as soon as its own fate is known.
func (s *Service) dispatchJobs(ctx context.Context, op operation, l *lane,
	placement func() *inventory.Snapshot, jobs []*job) {
	ctx, cancel := context.WithTimeout(ctx, dispatchTimeout)
	defer cancel()
	d := dispatcher{Service: s, op: op, lane: l, replies: make(chan *attempt), spread: rand.Uint32()}
	now := time.Now()
	for _, j := range jobs {
		j.sent, j.left = now, len(j.writes)
		d.left += j.left
		for i := range j.writes {
			d.tasks = append(d.tasks, task{shardWrite: &j.writes[i], job: j})
		}
	}
	watch := time.NewTicker(watchEvery)
	defer watch.Stop()
	giveUp := now.Add(retryFor)
	for d.launch(ctx, placement(), giveUp); d.left > 0; d.launch(ctx, placement(), giveUp) {
		select {
		case a := <-d.replies:
			d.collect(a)
		case <-watch.C:
		case <-ctx.Done():
			for i := range d.tasks {
				if t := &d.tasks[i]; t.open() {
					d.fail(t.job, t.failure())
				}
			}
		}
	}
}

// fail gives up a job that is not finished.
func (d *dispatcher) fail(j *job, err error) {
	d.left, j.left = d.left-j.left, 0
	j.finish(err)
}

// launch starts an attempt for every task that needs one.
func (d *dispatcher) launch(ctx context.Context, snapshot *inventory.Snapshot, giveUp time.Time) {
	now := time.Now()
	var attempts []*attempt
	for i := range d.tasks {
		t := &d.tasks[i]
		stalled := len(t.pending) > 0 && !slices.ContainsFunc(t.pending, d.transport.Healthy)
		if !t.open() || now.Before(t.resting) || now.Before(t.due) && !stalled {
			continue
		}
		if len(t.pending) == 0 && wire.HasCode(t.err, wire.CodeOverloaded) {
			d.fail(t.job, t.err) // another origin would only add to the load
			continue
		}
		node := d.choose(&snapshot.Shards[t.shard], t.tried)
		if node == "" {
			if len(t.pending) == 0 && now.After(giveUp) {
				d.fail(t.job, t.failure())
			}
			// Whoever has failed gets another chance, even while another origin hangs.
			if len(t.tried) > len(t.pending) {
				t.tried, t.due, t.resting = slices.Clone(t.pending), time.Time{}, now.Add(retryPause)
			}
			continue
		}
		// An origin replies once it has judged all the shard writes of a call. If one that is healthy takes
		// long, a single contested fact may be the cause, which must not hold up other jobs again.
		var only *job
		if len(t.pending) > 0 {
			d.metrics.hedges.Inc()
			if !stalled {
				only = t.job
			}
		}
		t.tried, t.pending, t.due = append(t.tried, node), append(t.pending, node), now.Add(d.lane.patience())
		at := slices.IndexFunc(attempts, func(a *attempt) bool { return a.node == node && a.only == only })
		if at < 0 {
			at, attempts = len(attempts), append(attempts, &attempt{node: node, only: only, began: now})
		}
		attempts[at].tasks = append(attempts[at].tasks, t)
		if t.first == "" {
			t.first = node
			attempts[at].trials = append(attempts[at].trials, d.startTrials(&snapshot.Shards[t.shard], t, node)...)
		}
	}
	for _, a := range attempts {
		writes := make([]replica.ShardFacts, len(a.tasks))
		for i, t := range a.tasks {
			writes[i] = replica.ShardFacts{Shard: t.shard, Facts: t.facts}
		}
		go func() {
			a.outcomes = d.origin.ask(ctx, a.node, d.op, d.lane.peer, writes)
			for _, trial := range a.trials {
				trial.Compare(time.Since(a.began))
			}
			select {
			case d.replies <- a:
			case <-ctx.Done():
			}
		}()
	}
}

func (d *dispatcher) collect(a *attempt) {
	if a.outcomes[0].err == nil {
		d.measure(a)
	}
	for i, t := range a.tasks {
		t.pending = slices.DeleteFunc(t.pending, func(node string) bool { return node == a.node })
		switch o := a.outcomes[i]; {
		case !t.open():
		case o.err == nil:
			t.done, t.verdicts, t.revision = true, o.verdicts, o.revision
			d.left--
			if t.job.left--; t.job.left == 0 {
				t.job.finish(nil)
			}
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
