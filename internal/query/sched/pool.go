package sched

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/asker"
)

// workersEachCore is how many tasks may be under way for a core, if all but one wait for the disk.
const workersEachCore = 4

// pool is the workers and the waiting jobs of one class.
type pool struct {
	owner   *Scheduler
	running atomic.Int32 // tasks that somebody waits for
	// behindSince is since when some task that somebody waits for has always been waiting, or nil.
	behindSince atomic.Pointer[time.Time]

	mu     sync.Mutex
	work   sync.Cond
	queues []*queue // one for each asker with a task that has not begun
	// fair is how much an asker would have been served that had always had work.
	fair time.Duration
	// The time that the tasks of each user, of each asker and of all have lately taken.
	users, askers map[string]fading
	all           fading
	pruned        time.Time
	turns         uint64 // counts the tasks that workers have begun
	width         int    // how many cores it may have
	busy          int    // tasks that have a core
	long          int    // those of them that are expected to take long; see long.go
	quota         quota
	closed        bool
	workers       sync.WaitGroup
}

// queue holds one asker's jobs, the most urgent first.
type queue struct {
	asker      string
	background bool
	// fresh counts each user's jobs that are no later parts of a request.
	fresh       map[string]int
	oldestsTurn bool
	served      time.Duration
	jobs        []*job
}

type job struct {
	Job
	queue *queue
	// It lets later jobs pass until it is due.
	came, due     time.Time
	next, running int
	spent         time.Duration // by the tasks that have ended
	err           error
	done          chan struct{}
	rescuer       *time.Timer
}

// newPool starts the workers. Each calls prepare first.
func newPool(owner *Scheduler, prepare func()) *pool {
	p := &pool{owner: owner, width: owner.cores, users: map[string]fading{}, askers: map[string]fading{}}
	p.work.L = &p.mu
	for range workersEachCore * owner.cores {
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
		j.queue = &queue{asker: asker.Of(j.Client), background: j.Background, served: p.fair, fresh: map[string]int{}}
		if least := p.leastServed(); least != nil && !least.background {
			j.queue.served = max(p.fair, least.served)
		}
		p.queues = append(p.queues, j.queue)
	}
	now := time.Now()
	j.due = j.came.Add(p.passedFor(j.Rank))
	at, _ := slices.BinarySearchFunc(j.queue.jobs, j, func(a, b *job) int { return a.due.Compare(b.due) })
	// The slots of many nodes may all be spent on a few replicas.
	if j.Since.IsZero() && at > burst && now.Sub(j.queue.jobs[burst].came) > lately {
		return ErrBusy
	}
	j.queue.jobs = slices.Insert(j.queue.jobs, at, j)
	if j.Since.IsZero() {
		j.queue.fresh[j.Client]++
	} else {
		p.rescue(j)
	}
	if !j.Background && p.idle() {
		if p == p.owner.heavy {
			p.owner.beginWatch()
		}
		p.behindSince.Store(&now)
	}
	p.signal()
	return nil
}

// moment is a wait that a user begins to notice.
const moment = 250 * time.Millisecond

// next returns the job whose turn it is. A core that is free only while reads wait goes to the job with the fewest tasks
// under way. One that waits for the disk would otherwise take every worker, and those with cached files wait beside idle cores.
func (p *pool) next() *job {
	if j := p.besideLong(); j != nil && p.busy >= p.width {
		return j
	}
	q := p.leastServed()
	if p.busy >= p.width && p.owner.reading.Load() > 0 {
		return p.modestFirst(slices.MinFunc(q.jobs, func(a, b *job) int { return a.running - b.running }))
	}
	return p.modestFirst(q.next())
}

// next returns the job that is due first. But once the oldest has waited a moment, it has every other turn, or in an overload
// it would be passed until its asker gave up.
func (q *queue) next() *job {
	q.oldestsTurn = !q.oldestsTurn
	if q.oldestsTurn {
		oldest := slices.MinFunc(q.jobs, func(a, b *job) int { return a.came.Compare(b.came) })
		if time.Since(oldest.came) > moment {
			return oldest
		}
	}
	return q.jobs[0]
}

// passedFor returns for how long a job lets later ones pass. Among jobs that take moments, a little patience keeps
// waits in proportion. One that takes seconds must give way to those throughout.
func (p *pool) passedFor(rank time.Duration) time.Duration {
	rank = min(rank, time.Hour)
	return rank * (4 + rank/moment/time.Duration(p.owner.cores))
}

// idle tells that every task has begun that somebody waits for.
func (p *pool) idle() bool { return p.behindSince.Load() == nil }

// behind returns for how long it has not been idle.
func (p *pool) behind() time.Duration {
	if since := p.behindSince.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

func (p *pool) hasCore() bool { return p.busy < p.width+int(p.owner.reading.Load()) }

func (p *pool) mayBegin() bool { return len(p.queues) > 0 && (p.hasCore() || p.besideLong() != nil) }

func (p *pool) signal() {
	if p.mayBegin() {
		p.work.Signal()
	}
}

func (p *pool) wake() {
	if !p.idle() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.signal()
	}
}

// queueOf returns nil if the job's asker has none waiting.
func (p *pool) queueOf(j *Job) *queue {
	own := asker.Of(j.Client)
	for _, q := range p.queues {
		if q.asker == own && q.background == j.Background {
			return q
		}
	}
	return nil
}

// workLeft estimates the processor time of the tasks that have not begun.
func workLeft(jobs []*job) (work time.Duration) {
	for _, j := range jobs {
		work += j.Cost / time.Duration(j.Tasks) * time.Duration(j.Tasks-j.next)
	}
	return work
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
		j.err = failure(err)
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
	if j.Since.IsZero() {
		q.fresh[j.Client]--
	}
	if q.fresh[j.Client] == 0 {
		delete(q.fresh, j.Client)
	}
	if q.jobs = slices.DeleteFunc(q.jobs, func(o *job) bool { return o == j }); len(q.jobs) == 0 {
		p.queues = slices.DeleteFunc(p.queues, func(o *queue) bool { return o == q })
		if !slices.ContainsFunc(p.queues, func(o *queue) bool { return !o.background }) {
			p.behindSince.Store(nil)
		}
	}
}

func (p *pool) serve() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for !p.closed || len(p.queues) > 0 {
		if !p.closed && !p.mayBegin() {
			p.work.Wait()
			continue
		}
		p.keepQuota()
		if len(p.queues) == 0 {
			continue
		}
		p.turns++
		j := p.next()
		long := p.longTasks(j)
		p.busy, p.long = p.busy+1, p.long+long
		p.step(j)
		p.busy, p.long = p.busy-1, p.long-long
	}
}

// step runs a job's next task. The caller holds the lock, which is free meanwhile.
func (p *pool) step(j *job) {
	q, task, sharing := j.queue, j.next, time.Duration(len(p.queues))
	j.running++
	if j.next++; j.next == j.Tasks {
		p.dequeue(j)
	}
	p.signal()
	p.mu.Unlock()
	took, err := p.do(j, task)
	p.mu.Lock()
	if q.served += took; !q.background {
		p.fair += took / sharing
	}
	p.charge(&j.Job, took)
	j.spent += took
	if err != nil {
		p.stop(j, err)
	}
	if j.running--; j.running == 0 && j.next == j.Tasks {
		close(j.done)
	}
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
