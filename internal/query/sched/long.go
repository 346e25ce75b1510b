package sched

import "time"

// Some tasks cannot be cut short, such as a page of machines over months. A job of short tasks does not wait for those
// to end. It runs beside them, and the operating system shares the cores.

// longTasks returns 1 if a job's tasks have been long so far, and otherwise 0. No estimate knows which wait for the disk.
func (p *pool) longTasks(j *job) int {
	if p == p.owner.heavy && j.spent > stuckAfter*time.Duration(j.next-j.running) {
		return 1
	}
	return 0
}

// besideLong returns the job that may share the core of a long task, or nil.
func (p *pool) besideLong() (first *job) {
	if p.long == 0 || p.busy-p.long >= p.width {
		return nil
	}
	for _, q := range p.queues {
		if q.background || first != nil && q.served >= first.queue.served {
			continue
		}
		for _, j := range q.jobs {
			if p.longTasks(j) == 0 {
				first = j
				break
			}
		}
	}
	return first
}
