package sched

import (
	"maps"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/asker"
)

const (
	// taskOverhead stands for what a light job costs outside its tasks, in requests, plans and barriers.
	taskOverhead = 100 * time.Microsecond
	// greedyShare is the part of the cores from which light jobs can starve heavy ones.
	greedyShare = 0.125
)

// takeCore tells whether a job of one task may skip the queue, and then counts it as running. In an overload, work
// must wait here and not in Go's own queue, where heartbeats and live writes would stand behind it.
func (p *pool) takeCore(j *Job) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	free := j.Cost < taskOverhead || p.idle() && p.hasCore()
	if free {
		p.busy++
	}
	return free
}

// runHere runs that job in the caller's goroutine.
func (p *pool) runHere(j *Job) error {
	began := time.Now()
	err := p.owner.runTask(j, 0)
	took := time.Since(began)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.charge(j, took)
	p.busy--
	p.signal()
	return failure(err)
}

// charge notes what a task took. The caller holds the lock.
func (p *pool) charge(j *Job, took time.Duration) {
	p.owner.Worked(j.Client, took)
	if j.Background {
		return
	}
	now, own, used := time.Now(), asker.Of(j.Client), float64(took+taskOverhead)
	p.users[j.Client], p.askers[own] = p.users[j.Client].plus(used, now), p.askers[own].plus(used, now)
	p.all = p.all.plus(used, now)
	if now.Sub(p.pruned) > lately {
		p.pruned = now
		gone := func(_ string, f fading) bool { return now.Sub(f.as) > 3*lately }
		maps.DeleteFunc(p.users, gone)
		maps.DeleteFunc(p.askers, gone)
	}
}

// modestFirst returns the job whose turn it is, unless a user of the same asker has far fewer jobs waiting, and has lately had less.
// That spares modest users the wait for another's wide questions. No job is passed for long, since slots decide who gets how much.
func (p *pool) modestFirst(next *job) *job {
	q, now := next.queue, time.Now()
	if p == p.owner.light || now.Sub(next.came) > 2*moment {
		return next
	}
	for _, j := range q.jobs {
		if j.Client != next.Client && q.fresh[next.Client] > 2*q.fresh[j.Client]+1 && p.users[j.Client].at(now) < p.users[next.Client].at(now) {
			next = j
		}
	}
	return next
}

// greedy tells whether a user has lately had over greedyShare of the cores, and whether all users of its asker have.
func (p *pool) greedy(user string) (alone, all bool) {
	now := time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.isMuch(p.users[user], now), p.isMuch(p.askers[asker.Of(user)], now)
}

// muchUsed tells whether all users together have.
func (p *pool) muchUsed() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.isMuch(p.all, time.Now())
}

func (p *pool) isMuch(used fading, now time.Time) bool {
	return used.at(now) > greedyShare*float64(p.owner.cores)*float64(lately)
}

// hasOthers tells whether a job of another asker is waiting, or, if fellows count, one of any other user.
func (p *pool) hasOthers(user string, fellows bool) bool {
	if p.idle() {
		return false
	}
	own := asker.Of(user)
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.ContainsFunc(p.queues, func(q *queue) bool {
		return !q.background && (fellows || q.asker != own) &&
			slices.ContainsFunc(q.jobs, func(j *job) bool { return j.Client != user && !j.Upkeep && j.Rank > LightCost })
	})
}
