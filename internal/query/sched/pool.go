package sched

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// pool is the workers and the waiting jobs of one class.
type pool struct {
	owner   *Scheduler
	size    time.Duration // the number of workers, as a divisor
	maxWait time.Duration
	running atomic.Int32 // tasks that somebody waits for

	mu     sync.Mutex
	work   sync.Cond
	queues []*queue // one for each client with a task that has not begun
	// fair is how much a client would have been served that had always had work.
	fair    time.Duration
	pace    pace
	turns   uint64 // counts the tasks that workers have begun
	closed  bool
	workers sync.WaitGroup
}

// queue holds one client's jobs, the most urgent first.
type queue struct {
	client     string
	background bool
	served     time.Duration
	patience   time.Duration // a factor
	jobs       []*job
}

type job struct {
	Job
	queue         *queue
	came          time.Time
	next, running int
	err           error
	done          chan struct{}
	rescuer       *time.Timer
}

// newPool starts the workers. Each calls prepare first, and takes every step through account.
func newPool(owner *Scheduler, maxWait time.Duration, prepare func(), account func(j *job, step func() time.Duration)) *pool {
	p := &pool{owner: owner, size: time.Duration(owner.cores), maxWait: maxWait}
	p.work.L = &p.mu
	for range owner.cores {
		p.workers.Go(func() {
			prepare()
			p.serve(account)
		})
	}
	return p
}

func (p *pool) close() {
	p.mu.Lock()
	p.closed = true
	for _, q := range slices.Clone(p.queues) {
		for _, j := range slices.Clone(q.jobs) {
			if !j.certain {
				p.stop(j, ErrClosed)
			}
		}
	}
	p.work.Broadcast()
	p.mu.Unlock()
	p.workers.Wait()
}

func newJob(spec Job) *job {
	j := &job{Job: spec, came: spec.Since, done: make(chan struct{})}
	if j.came.IsZero() {
		j.came = time.Now()
	}
	return j
}

func (p *pool) run(ctx context.Context, spec Job) error {
	j := newJob(spec)
	if err := p.add(j); err != nil {
		return err
	}
	select {
	case <-j.done:
	case <-ctx.Done():
		p.mu.Lock()
		p.stop(j, ctx.Err())
		p.mu.Unlock()
		<-j.done
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return j.err
}

func (p *pool) add(j *job) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		return ErrClosed
	}
	if j.queue = p.queueOf(&j.Job); j.queue == nil {
		// Idle time earns no credit. Level with the least served is not enough for that: in a stream of
		// newcomers that is always another newcomer, and whoever has had one task would never get a second.
		j.queue = &queue{client: j.Client, background: j.Background, served: p.fair, patience: calmPatience}
		if least := p.leastServed(); least != nil && !least.background {
			j.queue.served = max(p.fair, least.served)
		}
		p.queues = append(p.queues, j.queue)
	}
	j.queue.adapt(p.wait(workLeft(j.queue.jobs)), p.maxWait)
	at, _ := slices.BinarySearchFunc(j.queue.jobs, j, byUrgency)
	// The node that admitted the request saw only its own queue. Behind a crowd, the pace counts here too.
	ahead := workLeft(j.queue.jobs[:at])
	if j.Since.IsZero() && (ahead > p.maxWait*p.size || at >= crowd && p.wait(ahead) > p.maxWait) {
		return ErrBusy
	}
	if j.queue.jobs = slices.Insert(j.queue.jobs, at, j); !j.Since.IsZero() {
		p.rescue(j)
	}
	p.work.Signal()
	return nil
}

// queueOf returns nil if the job's client has none waiting.
func (p *pool) queueOf(j *Job) *queue {
	for _, q := range p.queues {
		if q.client == j.Client && q.background == j.Background {
			return q
		}
	}
	return nil
}

func byUrgency(a, b *job) int {
	due := func(j *job) time.Time { return j.came.Add(j.queue.patience * min(j.Rank, time.Hour)) }
	return due(a).Compare(due(b))
}

// workLeft estimates the processor time of the tasks that have not begun.
func workLeft(jobs []*job) (work time.Duration) {
	for _, j := range jobs {
		work += j.Cost / time.Duration(j.Tasks) * time.Duration(j.Tasks-j.next)
	}
	return work
}

// A queue is strained from when its work takes a sixth of the longest wait, until that is down to a 24th.
const strainedShare, calmShare = 6, 24

// adapt fits the queue's patience to how long its work will take.
func (q *queue) adapt(wait, most time.Duration) {
	was := q.patience
	switch {
	case wait > most/strainedShare:
		q.patience = strainedPatience
	case wait < most/calmShare:
		q.patience = calmPatience
	}
	if q.patience != was {
		slices.SortStableFunc(q.jobs, byUrgency)
	}
}

func (p *pool) leastServed() (least *queue) {
	for _, q := range p.queues {
		if least == nil || least.background || !q.background && q.served < least.served {
			least = q
		}
	}
	return least
}

// stop lets no further task of j begin.
func (p *pool) stop(j *job, err error) {
	if j.err == nil {
		j.err = err
	}
	if j.next < j.Tasks {
		j.next = j.Tasks
		p.dequeue(j)
		if j.running == 0 {
			close(j.done)
		}
	}
}

func (p *pool) dequeue(j *job) {
	if j.rescuer != nil {
		j.rescuer.Stop()
	}
	q := j.queue
	if q.jobs = slices.DeleteFunc(q.jobs, func(o *job) bool { return o == j }); len(q.jobs) == 0 {
		p.queues = slices.DeleteFunc(p.queues, func(o *queue) bool { return o == q })
	}
}

func (p *pool) serve(account func(*job, func() time.Duration)) {
	p.mu.Lock()
	for !p.closed || len(p.queues) > 0 {
		q := p.leastServed()
		if q == nil {
			p.work.Wait()
			continue
		}
		p.turns++
		j := q.jobs[0]
		account(j, func() time.Duration { return p.step(j) })
	}
	p.mu.Unlock()
}

// step runs a job's next task, and returns how long that took. The caller holds the lock, which is free meanwhile.
func (p *pool) step(j *job) time.Duration {
	q, task, sharing := j.queue, j.next, time.Duration(len(p.queues))
	j.running++
	if j.next++; j.next == j.Tasks {
		p.dequeue(j)
	}
	if len(p.queues) > 0 {
		p.work.Signal()
	}
	p.mu.Unlock()
	took, err := p.do(j, task)
	p.mu.Lock()
	if q.served += took; !q.background {
		p.fair += took / sharing
	}
	p.pace.add(j.Cost/time.Duration(j.Tasks), took)
	if err != nil {
		p.stop(j, err)
	}
	if j.running--; j.running == 0 && j.next == j.Tasks {
		close(j.done)
	}
	return took
}

// stuckAfter is longer than nearly every task that only computes.
const stuckAfter = 10 * time.Millisecond

// rescue runs the later part of a request by itself if no worker comes back for a while. They are then waiting for
// the disk, and an answer that other nodes have given must not wait with them. The caller holds the lock.
func (p *pool) rescue(j *job) {
	turns := p.turns
	j.rescuer = time.AfterFunc(stuckAfter, func() {
		p.mu.Lock()
		for p.turns == turns && j.next < j.Tasks {
			p.step(j)
		}
		if j.next < j.Tasks {
			p.rescue(j)
		}
		p.mu.Unlock()
	})
}

func (p *pool) do(j *job, task int) (time.Duration, error) {
	if !j.Background {
		p.running.Add(1)
		defer p.running.Add(-1)
	}
	began := time.Now()
	err := p.owner.runTask(&j.Job, task)
	return time.Since(began), err
}
