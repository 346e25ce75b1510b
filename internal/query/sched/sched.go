// Package sched shares a node's cores between queries, and other requests that compute.
//
// A request first needs a slot at the node that it was put to, small or wide. Slots bound the work in the whole cluster,
// so requests wait, and are refused, only there.
//
// Work then comes as jobs of short tasks. Light jobs have workers of their own, and the workers for
// heavy jobs run at a lower priority of the operating system, so that they hold up nothing else.
// Within each class, askers get equal shares. Of an asker's jobs, cheap ones and those of modest users pass the others for a while.
package sched

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/priority"
)

// LightCost is the most processor time that a light job is expected to take. A week of every site must lie
// above it: such questions are most of a busy node's work, and every message waits behind light workers.
const LightCost = 15 * time.Millisecond

// HandOverCost is about what it takes to wake a worker, and be woken by it. A step of a wide request that is
// cheaper is done at once. It would also have to wait out the whole queue again.
const HandOverCost = 200 * time.Microsecond

// Slots for each core, of which one user gets half. A small request spends most of its time on messages, while two wide
// ones keep a core busy.
const smallSlots, wideSlots = 48, 4

// placesEachCore bounds the requests that wait for either kind of slot. Each holds about 100 KB with its connection.
const placesEachCore = 1024

var (
	// ErrBusy refuses a request or a job in an overload.
	ErrBusy = errors.New("too much work is waiting")
	// ErrClosed is the result of a job that a closed Scheduler did not finish.
	ErrClosed = errors.New("the node is shutting down")
	// ErrEnough, from a task, says that the job is done without the tasks that have not begun.
	ErrEnough = errors.New("no further task is needed")
	// ErrPanicked is in the result of a job of which a task panicked.
	ErrPanicked = errors.New("the node met a bug, which its log describes")
)

// Job is a number of independent tasks.
type Job struct {
	// Client is the user, as package asker names one.
	Client string
	// Cost is the expected processor time of all the tasks together.
	Cost time.Duration
	// Rank, if greater than Cost, takes its place in choosing the job's class and turn. It is for a
	// small share of a large question.
	Rank time.Duration
	// Background is for a job that nobody waits for. It runs only while no other heavy job does.
	Background bool
	// Upkeep is for the node's own work. It has a share of the heavy workers, but no light job takes turns with it.
	Upkeep bool
	// Since, if set, is when the request that the job is a later part of was admitted. The job takes its turn
	// from then, and is never refused, since that would waste the earlier parts.
	Since time.Time
	Tasks int
	// certain makes it run even if the scheduler is closed meanwhile.
	certain bool
	// Run does one task. It is called from many goroutines at once.
	Run func(task int) error
}

// Single returns a job of one task.
func Single(client string, cost time.Duration, work func() error) Job {
	run := func(int) error { return work() }
	return Job{Client: client, Cost: cost, Tasks: 1, Run: run}
}

// Scheduler runs jobs. It is safe for concurrent use.
type Scheduler struct {
	// Logger is told of panics. It may be replaced before the first job.
	Logger *slog.Logger
	// Worked is told what each task took. It may be replaced likewise, and must be quick.
	Worked       func(client string, took time.Duration)
	cores        int
	light, heavy *pool
	senders      *senders
	small, wide  *gate
	refusals     refusals
	watch        watch
	// reading counts the reads that wait for the disk.
	reading atomic.Int32
}

// New starts a scheduler that keeps up to the given number of cores busy.
func New(cores int) *Scheduler {
	s := &Scheduler{Logger: slog.Default(), Worked: func(string, time.Duration) {}, cores: cores}
	s.watch.processClock, s.watch.tell = priority.ProcessClock, func() {}
	s.light, s.heavy = newPool(s, func() {}), newPool(s, priority.Lower)
	s.senders = newSenders(sendersEachCore * cores)
	s.small = newGate(smallSlots*cores, placesEachCore*cores, s.light.idle)
	s.wide = newGate(wideSlots*max(cores, 2), placesEachCore*cores, s.heavy.idle)
	return s
}

// LimitWaiting lets at most so many requests wait for either kind of slot. It must be called before the first.
func (s *Scheduler) LimitWaiting(requests int) {
	s.small.places, s.wide.places = min(s.small.places, requests), min(s.wide.places, requests)
}

// CountArriving has the requests that wait for a connection count as waiting for a small slot. It must be called before the first.
func (s *Scheduler) CountArriving(count func() int) { s.small.arriving = count }

// Crowded tells whether requests are waiting for slots, or have lately been refused. Only then does their [Request] matter,
// beyond the user.
func (s *Scheduler) Crowded() bool {
	return s.small.reviewing.Load() || s.wide.reviewing.Load() || s.refusals.any()
}

// Waiting returns how many requests wait for a small slot.
func (s *Scheduler) Waiting() int {
	s.small.mu.Lock()
	defer s.small.mu.Unlock()
	return s.small.waiting()
}

// DiskWait says that a read begins to wait for the disk, or with -1 that it has ended. One more task may run meanwhile.
func (s *Scheduler) DiskWait(change int) {
	s.reading.Add(int32(change))
	if change > 0 {
		s.light.wake()
		s.heavy.wake()
	}
}

// Close ends the jobs that are left, and waits for the workers.
func (s *Scheduler) Close() {
	s.light.close()
	s.heavy.close()
	s.senders.close()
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

// Behind returns for how long some heavy task has always been waiting, so that no background job could begin.
func (s *Scheduler) Behind() time.Duration { return s.heavy.behind() }

// Cores returns how many cores it keeps busy at most.
func (s *Scheduler) Cores() int { return s.cores }

// IdleCores returns how many cores have no task at this moment, or only one in the background.
func (s *Scheduler) IdleCores() int {
	return max(s.cores-int(s.light.running.Load()+s.heavy.running.Load()), 0)
}

// Run does a job. After a task fails or ctx ends, no further task begins. No task is running when
// Run returns.
func (s *Scheduler) Run(ctx context.Context, j Job) error {
	if j.Tasks == 0 {
		return nil
	}
	if j.Rank > LightCost && j.Tasks == 1 && j.Cost > 0 && j.Cost < HandOverCost && !j.Background {
		return failure(s.runTask(&j, 0))
	}
	p := s.classify(&j)
	if p == s.light && j.Tasks == 1 && p.takeCore(&j) {
		return p.runHere(&j)
	}
	return p.run(ctx, j)
}

// Go is the go statement for work that should wait its turn. Like describes it, and must have Since set.
func (s *Scheduler) Go(like Job, work func()) {
	p := s.classify(&like)
	like.Tasks, like.certain, like.Run = 1, true, func(int) error { work(); return nil }
	if p.add(newJob(like)) != nil {
		go func() { _ = s.runTask(&like, 0) }()
	}
}

func (s *Scheduler) runTask(j *Job, task int) error {
	return s.Guard(func() error { return j.Run(task) })
}

// classify completes a job's rank, and returns its pool. Whoever has so many light jobs that they would starve
// another's heavy ones takes turns with those instead.
func (s *Scheduler) classify(j *Job) *pool {
	j.Rank = max(j.Rank, j.Cost)
	if j.Rank > LightCost || j.Background {
		return s.heavy
	}
	user, all := s.light.greedy(j.Client)
	if all && s.heavy.hasOthers(j.Client, user) {
		return s.heavy
	}
	return s.light
}
