package sched

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/priority"
)

const (
	// weighEvery is how often the heavy workers' processor time is read, while somebody waits for them.
	weighEvery = 10 * time.Millisecond
	// heavyShare is how much of a core a busy heavy worker is due before work that nobody waits for goes on.
	heavyShare = 2.0 / 3
	// How far heavy work may be ahead of its due, or behind it. Light jobs go on through much longer dips.
	bulkSlack, lightSlack = 30 * time.Millisecond, 150 * time.Millisecond
	// forgetAfter is the pause in heavy work after which its past counts no more.
	forgetAfter = time.Second
	// Nothing yields if, while heavy work is starved, more than mostForeign of the cores' time is not this process's.
	// Another program then takes what is yielded, or the workers wait for the disk. foreignMemory smooths that.
	mostForeign, foreignMemory = 0.25, 500 * time.Millisecond

	// jobOverhead stands for what a light job costs outside its tasks, in requests, plans and barriers.
	jobOverhead = 100 * time.Microsecond
	// useMemory is about how far back the clients' light work is counted.
	useMemory = time.Second
	// Light work that takes less than this part of the cores is not what starves heavy work.
	harmlessLight = 0.1
)

// share keeps the low priority of heavy work from starving it. It compares the processor time that the heavy
// workers get with the time for which they are busy. While that falls short, work that can wait yields.
type share struct {
	cores int
	// process is the processor clock of all threads.
	process func() (time.Duration, bool)
	// inHand counts the heavy jobs that somebody waits for. Nothing is weighed while there is none.
	inHand             atomic.Int32
	starved, crowdedBy atomic.Bool // heavy work has less than heavyShare; less than its share beside light work
	wake, stop         chan struct{}
	stopped            sync.WaitGroup

	mu        sync.Mutex
	onStarved func()
	clocks    []func() (time.Duration, bool)
	busy      int           // workers
	busyFor   time.Duration // the sum over all workers, up to changed
	changed   time.Time
	heavy     map[string]int // jobs in hand, by client
	light     map[string]time.Duration
	greedy    map[string]bool // the clients whose light jobs yield
	held      map[string]int  // their jobs that do so
	// bulkDebt and lightDebt are what heavy work is owed, by each measure.
	bulkDebt, lightDebt time.Duration
	// foreign is the part of the cores that this process did not have, of late, while heavy work was starved.
	foreign float64
}

func newShare(cores int, process func() (time.Duration, bool)) *share {
	s := &share{
		cores: cores, process: process, wake: make(chan struct{}, 1), stop: make(chan struct{}), onStarved: func() {},
		heavy: map[string]int{}, light: map[string]time.Duration{}, greedy: map[string]bool{}, held: map[string]int{},
	}
	s.stopped.Go(s.watch)
	return s
}

func (s *share) close() {
	s.mu.Lock()
	select {
	case <-s.stop:
	default:
		close(s.stop)
	}
	s.mu.Unlock()
	s.stopped.Wait()
}

// Starved tells whether heavy jobs get less than their share of the cores. Work that can wait should then
// yield; see [priority.Yield].
func (s *Scheduler) Starved() bool { return s.share.inHand.Load() > 0 && s.share.starved.Load() }

// OnStarved has tell called many times a second while heavy jobs are starved. It must not block.
func (s *Scheduler) OnStarved(tell func()) {
	s.share.mu.Lock()
	defer s.share.mu.Unlock()
	s.share.onStarved = tell
}

func (s *share) addWorker(clock func() (time.Duration, bool)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.clocks = append(s.clocks, clock)
}

// working notes that a heavy worker begins a task, or with -1 ends one.
func (s *share) working(change int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.settle(time.Now())
	s.busy += change
}

func (s *share) settle(now time.Time) {
	s.busyFor, s.changed = s.busyFor+time.Duration(s.busy)*now.Sub(s.changed), now
}

// awaited notes that a client has begun to wait for a heavy job, or with -1 stopped.
func (s *share) awaited(client string, change int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.heavy[client] += change; s.heavy[client] == 0 {
		delete(s.heavy, client)
	}
	if s.inHand.Add(int32(change)) > 0 {
		select {
		case s.wake <- struct{}{}:
		default:
		}
	}
}

// charge notes some light work of a client.
func (s *share) charge(client string, took time.Duration) {
	if s.inHand.Load() > 0 {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.light[client] += took
	}
}

// yield holds a new light job back while its client is among those who starve heavy work.
func (s *share) yield(ctx context.Context, client string) error {
	defer s.charge(client, jobOverhead)
	crowded := func() bool { return s.inHand.Load() > 0 && s.crowdedBy.Load() }
	if !crowded() {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.greedy[client] {
		return nil
	}
	if s.overfull(client) {
		return ErrBusy
	}
	s.held[client]++
	s.mu.Unlock()
	priority.Yield(ctx, crowded)
	s.mu.Lock()
	if s.held[client]--; s.held[client] == 0 {
		delete(s.held, client)
	}
	return ctx.Err()
}

// overfull tells whether a client asks on without waiting for its answers, at another's cost. Holding its jobs back
// would then only put the same work off. The caller holds the lock.
func (s *share) overfull(client string) bool {
	return s.held[client] >= crowd*s.cores && len(s.heavy) > min(s.heavy[client], 1)
}

func (s *share) admits(client string) bool {
	if !s.crowdedBy.Load() {
		return true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.overfull(client)
}

// reading is the heavy workers' totals at one moment.
type reading struct {
	at           time.Time
	busyFor, ran time.Duration
	process      time.Duration // what all threads have had
	known        bool
}

func (s *share) read() reading {
	s.mu.Lock()
	s.settle(time.Now())
	r, clocks := reading{at: s.changed, busyFor: s.busyFor, known: len(s.clocks) == s.cores}, s.clocks
	s.mu.Unlock()
	process, known := s.process()
	r.process, r.known = process, r.known && known
	for _, clock := range clocks {
		ran, known := clock()
		r.ran, r.known = r.ran+ran, r.known && known
	}
	return r
}

func (s *share) watch() {
	tick := time.NewTicker(weighEvery)
	defer tick.Stop()
	for last := (reading{}); ; {
		tick.Stop()
		select {
		case <-s.stop:
			return
		case <-s.wake:
		}
		if time.Since(last.at) > forgetAfter {
			s.forget()
		}
		tick.Reset(weighEvery)
		for last = s.read(); s.inHand.Load() > 0; {
			select {
			case <-s.stop:
				return
			case <-tick.C:
			}
			next := s.read()
			s.weigh(last, next)
			last = next
		}
	}
}

func (s *share) forget() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.bulkDebt, s.lightDebt = -bulkSlack, -lightSlack
	s.starved.Store(false)
	s.crowdedBy.Store(false)
	clear(s.light)
}

// weigh takes in what the heavy workers had between two readings.
func (s *share) weigh(from, to reading) {
	passed, wanted := to.at.Sub(from.at), to.busyFor-from.busyFor
	if wanted <= 0 || !from.known || !to.known {
		return
	}
	had := float64(to.ran-from.ran) / float64(wanted)
	s.mu.Lock()
	if had < heavyShare && wanted >= passed { // else the cores may just have been idle
		foreign := 1 - float64(to.process-from.process)/float64(passed)/float64(s.cores)
		s.foreign += (foreign - s.foreign) * min(float64(passed)/float64(foreignMemory), 1)
	}
	owe := func(debt *time.Duration, due float64, slack time.Duration) bool {
		short := due - had
		if s.foreign > mostForeign {
			short = -1
		}
		*debt = min(max(*debt+time.Duration(short*float64(min(passed, wanted))), -slack), slack)
		return *debt > 0
	}
	s.findGreedy(passed)
	// Clients have equal shares, but heavy ones never take over half from light ones.
	due := 0.0
	if len(s.greedy) > 0 {
		due = min(float64(len(s.heavy))/float64(len(s.heavy)+len(s.greedy)), 0.5)
	}
	s.crowdedBy.Store(owe(&s.lightDebt, due, lightSlack))
	s.starved.Store(owe(&s.bulkDebt, heavyShare, bulkSlack))
	tell := s.onStarved
	s.mu.Unlock()
	if s.starved.Load() {
		tell()
	}
}

// findGreedy lets the clients' light work fade, and finds those that do much of it, if there is much.
func (s *share) findGreedy(passed time.Duration) {
	var all time.Duration
	for client, used := range s.light {
		if used -= time.Duration(float64(used) * min(float64(passed)/float64(useMemory), 1)); used < jobOverhead/2 {
			delete(s.light, client)
		} else {
			s.light[client], all = used, all+used
		}
	}
	if clear(s.greedy); float64(all) < harmlessLight*float64(s.cores)*float64(useMemory) {
		return
	}
	// The mean is weighted by use, so that any number of modest clients do not make each other greedy.
	var usual float64
	for _, used := range s.light {
		usual += float64(used) * float64(used) / float64(all)
	}
	for client, used := range s.light {
		if float64(used) >= usual/4 {
			s.greedy[client] = true
		}
	}
}
