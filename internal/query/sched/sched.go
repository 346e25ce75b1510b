// Package sched shares a node's cores between queries, and other requests that compute.
//
// Work comes as jobs of short tasks. Light jobs have workers of their own, and the workers for
// heavy jobs run at a lower priority of the operating system, so that a heavy job gets only the
// time that light jobs and the rest of the node leave. Within each class, clients get equal shares,
// and each client's cheap jobs pass its costly ones for a while.
package sched

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/priority"
)

// LightCost is the most processor time that a light job is expected to take.
const LightCost = 60 * time.Millisecond

// How many times its own cost a job lets later, cheaper jobs pass. While a client's jobs are keeping
// up, little patience gives the shortest longest wait. Once they are not, the costliest must give
// way to all others.
const calmPatience, strainedPatience = 2, 100

// A queue is strained from when it holds a third of the most work, until that is down to a twelfth.
const strainedShare, calmShare = 3, 12

// A job is refused if the jobs of its client that would run before it need all cores for this long.
const (
	maxLightWait = time.Second
	maxHeavyWait = 3 * time.Second
)

var (
	// ErrBusy refuses a job that would wait too long.
	ErrBusy = errors.New("too much work is waiting")
	// ErrClosed is the result of a job that a closed Scheduler did not finish.
	ErrClosed = errors.New("the node is shutting down")
)

// Job is a number of independent tasks.
type Job struct {
	Client string
	// Cost is the expected processor time of all the tasks together.
	Cost time.Duration
	// Rank, if greater than Cost, takes its place in choosing the job's class and turn. It is for a
	// small share of a large question.
	Rank time.Duration
	// Background is for a job that nobody waits for. It runs only while no other heavy job does.
	Background bool
	Tasks      int
	// queued makes even a light job of one task wait for a worker.
	queued bool
	// Run does one task. It is called from many goroutines at once.
	Run func(task int) error
}

// Single returns a job of one task. Unless that is very short it waits for a worker, so that a crowd
// of such jobs cannot take the cores from others.
func Single(client string, cost time.Duration, work func() error) Job {
	run := func(int) error { return work() }
	return Job{Client: client, Cost: cost, Tasks: 1, queued: cost > time.Millisecond, Run: run}
}

// Scheduler runs jobs. It is safe for concurrent use.
type Scheduler struct {
	cores        int
	light, heavy *pool
}

// New starts a scheduler that keeps up to the given number of cores busy.
func New(cores int) *Scheduler {
	return &Scheduler{cores, newPool(cores, maxLightWait, func() {}), newPool(cores, maxHeavyWait, priority.Lower)}
}

// Close ends the jobs that are left, and waits for the workers.
func (s *Scheduler) Close() {
	s.light.close()
	s.heavy.close()
}

// Backlog estimates for how long the light tasks that have not begun will keep all cores busy. Heavy ones do
// not count, since a light job would pass them.
func (s *Scheduler) Backlog() time.Duration {
	s.light.mu.Lock()
	defer s.light.mu.Unlock()
	var work time.Duration
	for _, q := range s.light.queues {
		work += workLeft(q.jobs)
	}
	return work / time.Duration(s.cores)
}

// Run does a job. After a task fails or ctx ends, no further task begins. No task is running when
// Run returns.
func (s *Scheduler) Run(ctx context.Context, j Job) error {
	j.Rank = max(j.Rank, j.Cost)
	switch {
	case j.Tasks == 0:
		return nil
	case j.Rank > LightCost || j.Background:
		return s.heavy.run(ctx, j)
	case j.Tasks == 1 && !j.queued:
		return j.Run(0)
	}
	return s.light.run(ctx, j)
}

type pool struct {
	maxAhead time.Duration

	mu      sync.Mutex
	work    sync.Cond
	queues  []*queue // one for each client with a task that has not begun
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
}

func newPool(workers int, maxWait time.Duration, prepare func()) *pool {
	p := &pool{maxAhead: maxWait * time.Duration(workers)}
	p.work.L = &p.mu
	for range workers {
		p.workers.Go(func() {
			prepare()
			p.serve()
		})
	}
	return p
}

func (p *pool) close() {
	p.mu.Lock()
	p.closed = true
	for len(p.queues) > 0 {
		p.stop(p.queues[0].jobs[0], ErrClosed)
	}
	p.work.Broadcast()
	p.mu.Unlock()
	p.workers.Wait()
}

func (p *pool) run(ctx context.Context, spec Job) error {
	j := &job{Job: spec, came: time.Now(), done: make(chan struct{})}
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
	its := func(q *queue) bool { return q.client == j.Client && q.background == j.Background }
	if i := slices.IndexFunc(p.queues, its); i >= 0 {
		j.queue = p.queues[i]
	} else {
		// A newcomer starts level with the least served: idle time earns no credit.
		j.queue = &queue{client: j.Client, background: j.Background, patience: calmPatience}
		if least := p.leastServed(); least != nil {
			j.queue.served = least.served
		}
		p.queues = append(p.queues, j.queue)
	}
	j.queue.adapt(p.maxAhead)
	at, _ := slices.BinarySearchFunc(j.queue.jobs, j, byUrgency)
	if workLeft(j.queue.jobs[:at]) > p.maxAhead {
		return ErrBusy
	}
	j.queue.jobs = slices.Insert(j.queue.jobs, at, j)
	p.work.Signal()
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

// adapt fits the queue's patience to the work that it holds.
func (q *queue) adapt(most time.Duration) {
	was := q.patience
	switch work := workLeft(q.jobs); {
	case work > most/strainedShare:
		q.patience = strainedPatience
	case work < most/calmShare:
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
	q := j.queue
	if q.jobs = slices.DeleteFunc(q.jobs, func(o *job) bool { return o == j }); len(q.jobs) == 0 {
		p.queues = slices.DeleteFunc(p.queues, func(o *queue) bool { return o == q })
	}
}

func (p *pool) serve() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for !p.closed {
		q := p.leastServed()
		if q == nil {
			p.work.Wait()
			continue
		}
		j := q.jobs[0]
		task := j.next
		j.running++
		if j.next++; j.next == j.Tasks {
			p.dequeue(j)
		}
		if len(p.queues) > 0 {
			p.work.Signal()
		}
		p.mu.Unlock()
		began := time.Now()
		err := j.Run(task)
		took := time.Since(began)
		p.mu.Lock()
		q.served += took
		if err != nil {
			p.stop(j, err)
		}
		if j.running--; j.running == 0 && j.next == j.Tasks {
			close(j.done)
		}
	}
}
