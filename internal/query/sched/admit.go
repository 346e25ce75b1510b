package sched

import (
	"slices"
	"time"
)

// crowd is how many jobs must be waiting before a request is turned away at once. Fewer are a dashboard or a
// script, whose askers wait for their answers before they ask more, and gain nothing by a refusal.
const crowd = 32

// A request is turned away if it would wait over shedAfter. That rides out the seconds after a node has died, in which
// its shards are not yet cached elsewhere. A job that has waited starvedAfter is not to be passed any more.
const shedAfter, starvedAfter = 2 * time.Second, 3 * time.Second

// Admits tells whether a request whose jobs will be like this one should begin. It says no well before
// [Scheduler.Run] would, so that an overload is shed before any work is spent on it, here or on other nodes.
// journal/overload.md has the reasons.
func (s *Scheduler) Admits(like Job) bool {
	p := s.classify(&like)
	return (p == s.heavy || s.share.admits(like.Client)) && p.admits(like)
}

func (p *pool) admits(like Job) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	waiting := 0
	for _, q := range p.queues {
		waiting += len(q.jobs)
	}
	if waiting < crowd {
		return true
	}
	now, own, ahead := time.Now(), p.queueOf(&like), time.Duration(0)
	if own != nil {
		// Cheaper jobs would pass this one until its asker gave up, and all that was done for it would be lost.
		starved := func(j *job) bool { return j.Since.IsZero() && now.Sub(j.came) > starvedAfter }
		if p.wait(workLeft(own.jobs)) > shedAfter/2 && slices.ContainsFunc(own.jobs, starved) {
			return false
		}
		at, _ := slices.BinarySearchFunc(own.jobs, &job{Job: like, queue: own, came: now}, byUrgency)
		ahead = workLeft(own.jobs[:at])
	}
	work := ahead
	for _, q := range p.queues {
		if q != own && !q.background {
			work += min(workLeft(q.jobs), ahead+like.Cost) // others are served no more than its client meanwhile
		}
	}
	return p.wait(work) <= shedAfter
}

// wait returns how long all workers will take for so much expected work.
func (p *pool) wait(work time.Duration) time.Duration {
	return time.Duration(float64(work/p.size) * p.pace.factor())
}

// pace compares what the latest tasks took with what they were expected to. Estimates know nothing of this
// machine's speed, of its disk, or of what more urgent work leaves to these workers.
type pace struct{ expected, took time.Duration }

// paceMemory is about how much of the workers' time the pace rests on.
const paceMemory = 2 * time.Second

func (p *pace) add(expected, took time.Duration) {
	if expected == 0 {
		return
	}
	if p.expected, p.took = p.expected+expected, p.took+took; p.took > paceMemory {
		p.expected, p.took = p.expected/2, p.took/2
	}
}

func (p *pace) factor() float64 {
	const prior = paceMemory / 20 // so that a few tasks decide nothing
	return float64(p.took+prior) / float64(p.expected+prior)
}
