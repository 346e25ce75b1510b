package sched

import (
	"sync/atomic"
	"time"
)

const (
	// Heavy jobs are starved once their tasks have been waiting for starvedAfter without a break, and until they leave
	// a worker's core free. That is looked at, and told, at tellEvery.
	starvedAfter, tellEvery = 30 * time.Millisecond, 10 * time.Millisecond
	// Nothing yields to them if meanwhile over mostForeign of the cores' time is not this process's, since another program
	// would take what is yielded. That is a mean over about foreignMemory of such time.
	mostForeign, foreignMemory = 0.25, 500 * time.Millisecond
	// coresEachAide is how many cores a node has for each that starved jobs may take from light ones.
	coresEachAide = 4
)

// watch keeps the low priority of heavy jobs from starving them. The heavy pool's lock guards it.
type watch struct {
	// processClock is the processor time of all threads, if that is known.
	processClock func() (time.Duration, bool)
	tell         func()
	starved      atomic.Bool
	armed        bool
	// looked is when they were last found behind, or zero. The process had then used so much.
	looked  time.Time
	used    time.Duration
	foreign float64
	aides   int
}

// Starved tells whether heavy jobs are waiting for cores that this process could give them. Work that nobody waits
// for should then yield.
func (s *Scheduler) Starved() bool { return s.watch.starved.Load() && s.heavy.full() }

// OnStarved has tell called many times a second while heavy jobs are starved. It must not block.
func (s *Scheduler) OnStarved(tell func()) {
	s.heavy.mu.Lock()
	defer s.heavy.mu.Unlock()
	s.watch.tell = tell
}

// full tells whether the jobs that somebody waits for have use for every core.
func (p *pool) full() bool { return !p.idle() || int(p.running.Load()) >= p.owner.cores }

// beginWatch is called, with its lock held, when the heavy pool falls behind.
func (s *Scheduler) beginWatch() {
	if w := &s.watch; !w.armed {
		w.armed = true
		time.AfterFunc(starvedAfter, s.look)
	} else if !s.heavy.full() {
		w.relax()
	}
}

func (w *watch) relax() {
	w.looked = time.Time{}
	w.starved.Store(false)
}

func (s *Scheduler) look() {
	p, w := s.heavy, &s.watch
	p.mu.Lock()
	switch behind := p.behind(); {
	case behind >= starvedAfter || !w.looked.IsZero() && p.full():
		s.weigh()
		s.sendAide()
		time.AfterFunc(tellEvery, s.look)
	case !p.idle():
		time.AfterFunc(starvedAfter-behind, s.look)
	default:
		w.relax()
		w.armed = false
	}
	tell := w.tell
	p.mu.Unlock()
	if s.Starved() {
		tell()
	}
}

// weigh finds who has had the cores since the last look. They may be idle while reads wait for the disk.
func (s *Scheduler) weigh() {
	w, now := &s.watch, time.Now()
	used, known := w.processClock()
	if passed := float64(now.Sub(w.looked)); known && !w.looked.IsZero() && s.reading.Load() == 0 {
		foreign := 1 - float64(used-w.used)/passed/float64(s.cores)
		w.foreign += (foreign - w.foreign) * min(passed/float64(foreignMemory), 1)
	}
	w.looked, w.used = now, used
	w.starved.Store(w.foreign <= mostForeign)
}

// crowdedOut tells whether heavy tasks have waited a moment beside much light work. That leaves their workers
// a few hundredths of the cores.
func (s *Scheduler) crowdedOut() bool {
	return !s.heavy.closed && s.heavy.behind() >= moment && s.light.muchUsed()
}

// sendAide has heavy tasks run at the ordinary priority too, for as long as they are crowded out.
func (s *Scheduler) sendAide() {
	p, w := s.heavy, &s.watch
	if w.aides*coresEachAide >= s.cores || !s.crowdedOut() {
		return
	}
	w.aides++
	p.workers.Go(func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		for s.crowdedOut() {
			p.step(p.next())
		}
		w.aides--
	})
}
