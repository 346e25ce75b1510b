package sched

import "time"

// A container may be given a quota of processor time on a machine with more cores. A low priority then means nothing: heavy
// workers find idle cores beside all other work, the quota runs out, and the system stops every thread for the rest of its
// period, which is mostly 100 ms. So heavy workers take only what the rest of the process leaves. See journal/under-a-quota.md.

const (
	// quotaShare is how much of the cores' time the process may take before heavy workers pause, and quotaBurst for how long all
	// cores may run on top of that.
	quotaShare, quotaBurst = 0.97, 2 * time.Millisecond
	// longestPause leaves heavy jobs about the tenth of the cores that their low priority would.
	longestPause = 20 * time.Millisecond
)

// quota follows the processor time of the process. The heavy pool's lock guards it.
type quota struct {
	kept bool
	// The process had used so much when that was last looked at. It was then ahead of its share by so much on each core.
	looked      time.Time
	used, ahead time.Duration
}

// KeepToCores has heavy workers pause while the whole process takes more time than the scheduler's cores have. It is for a
// process that could run on more. It must be called before the first job.
func (s *Scheduler) KeepToCores() {
	s.heavy.mu.Lock()
	defer s.heavy.mu.Unlock()
	s.heavy.quota.kept = true
}

// keepQuota pauses a worker that is about to begin a task, if need be. The caller holds the lock, which is free meanwhile.
func (p *pool) keepQuota() {
	q := &p.quota
	if !q.kept {
		return
	}
	used, _ := p.owner.watch.processClock() // which stands still where it is not known
	now := time.Now()
	q.ahead += (used-q.used)/time.Duration(p.owner.cores) - time.Duration(quotaShare*float64(min(now.Sub(q.looked), time.Hour)))
	q.looked, q.used, q.ahead = now, used, min(max(q.ahead, 0), longestPause)
	if q.ahead <= quotaBurst {
		return
	}
	pause := q.ahead
	p.busy++
	p.mu.Unlock()
	time.Sleep(pause)
	p.mu.Lock()
	p.busy--
}
