// Package sched shares a node's cores between queries, and other requests that compute.
//
// Work comes as jobs of short tasks. Light jobs have workers of their own, and the workers for
// heavy jobs run at a lower priority of the operating system, so that they hold up
// nothing else. When that leaves them less than their share, work that can wait yields to them.
// Within each class, clients get equal shares, and each client's cheap jobs pass its costly ones for a while.
package sched

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/priority"
)

// LightCost is the most processor time that a light job is expected to take. A week of every site must lie
// above it: such questions are most of a busy node's work, and every message waits behind light workers.
const LightCost = 15 * time.Millisecond

// How many times its own cost a job lets later, cheaper jobs pass. While a client's jobs are keeping
// up, little patience gives the shortest longest wait. Once they are not, the costliest must give
// way to all others.
const calmPatience, strainedPatience = 2, 100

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
	// ErrPanicked is in the result of a job of which a task panicked.
	ErrPanicked = errors.New("the node met a bug, which its log describes")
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
	// Since, if set, is when the request that the job is a later part of was admitted. The job takes its turn
	// from then, and is never refused, since that would waste the earlier parts.
	Since time.Time
	Tasks int
	// queued makes even a light job of one task wait for a worker.
	queued bool
	// certain makes it run even if the scheduler is closed meanwhile.
	certain bool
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
	// Logger is told of panics. It may be replaced before the first job.
	Logger       *slog.Logger
	cores        int
	light, heavy *pool
	share        *share
}

// New starts a scheduler that keeps up to the given number of cores busy.
func New(cores int) *Scheduler {
	return newScheduler(cores, priority.ThreadClock, priority.ProcessClock)
}

func newScheduler(cores int, threadClock func() func() (time.Duration, bool), processClock func() (time.Duration, bool)) *Scheduler {
	s := &Scheduler{Logger: slog.Default(), cores: cores, share: newShare(cores, processClock)}
	s.light = newPool(s, maxLightWait, func() {}, func(j *job, step func() time.Duration) {
		s.share.charge(j.Client, step())
	})
	s.heavy = newPool(s, maxHeavyWait, func() {
		priority.Lower()
		s.share.addWorker(threadClock())
	}, func(_ *job, step func() time.Duration) {
		s.share.working(1)
		defer s.share.working(-1)
		step()
	})
	return s
}

// Close ends the jobs that are left, and waits for the workers.
func (s *Scheduler) Close() {
	s.light.close()
	s.heavy.close()
	s.share.close()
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

// IdleCores returns how many cores have no task at this moment, or only one in the background.
func (s *Scheduler) IdleCores() int {
	return max(s.cores-int(s.light.running.Load()+s.heavy.running.Load()), 0)
}

// Run does a job. After a task fails or ctx ends, no further task begins. No task is running when
// Run returns.
func (s *Scheduler) Run(ctx context.Context, j Job) error {
	p := s.classify(&j)
	switch {
	case j.Tasks == 0:
		return nil
	case p == s.heavy && !j.Background:
		s.share.awaited(j.Client, 1)
		defer s.share.awaited(j.Client, -1)
	case p == s.light && j.Since.IsZero():
		if err := s.share.yield(ctx, j.Client); err != nil {
			return err
		}
	}
	if p == s.light && j.Tasks == 1 && !j.queued {
		began := time.Now()
		defer func() { s.share.charge(j.Client, time.Since(began)) }()
		return s.runTask(&j, 0)
	}
	return p.run(ctx, j)
}

// Go is the go statement for work that should wait its turn. Like describes it, and must have Since set.
func (s *Scheduler) Go(like Job, work func()) {
	p := s.classify(&like)
	like.Tasks, like.certain, like.Run = 1, true, func(int) error { work(); return nil }
	if p == s.heavy && !like.Background {
		s.share.awaited(like.Client, 1)
		like.Run = func(int) error { defer s.share.awaited(like.Client, -1); work(); return nil }
	}
	if p.add(newJob(like)) != nil {
		go func() { _ = s.runTask(&like, 0) }()
	}
}

func (s *Scheduler) runTask(j *Job, task int) error {
	return s.Guard(func() error { return j.Run(task) })
}

// classify completes a job's rank, and returns its pool.
func (s *Scheduler) classify(j *Job) *pool {
	if j.Rank = max(j.Rank, j.Cost); j.Rank > LightCost || j.Background {
		return s.heavy
	}
	return s.light
}
