package raftgroup

import (
	"sync"
	"time"
)

const (
	// The time-out is the silence after which a follower stands, a candidate begins again, and a leader steps down.
	leastTimeout = 400 * time.Millisecond
	mostTimeout  = 32 * leastTimeout
	// calmAfter is how long all must be quick before the time-out is halved.
	calmAfter = 20 * time.Second
	// hurryAfter is how long all must be quick before a leader's death or silence brings back the least time-out.
	hurryAfter = 2 * time.Second
)

// pace sets the time-out by how long things take that do succeed, so that elections end on slow disks and starved
// cores. Silence does not lengthen it, nor does one delay: a dead or frozen leader is replaced as soon as ever.
type pace struct {
	mu        sync.Mutex
	doublings int
	late      time.Time // when the last thing ended that took over half the time-out
	uneasy    time.Time // likewise over a quarter, or when the time-out last changed
	slow      time.Time // likewise over half the least time-out
}

// observe takes something that has lasted from began to now, and that an election needs so many times over.
func (p *pace) observe(began, now time.Time, times int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	took, timeout := now.Sub(began)*time.Duration(times), leastTimeout<<p.doublings
	if took > leastTimeout/2 {
		p.slow = now
	}
	if took > timeout/4 {
		p.uneasy = now
	}
	switch {
	case took <= timeout/2 || began.Before(p.late): // it was quick, or shared a delay that has been counted
	case began.Sub(p.late) < 4*timeout && timeout < mostTimeout:
		p.doublings++
		fallthrough
	default:
		p.late = now
	}
}

func (p *pace) timeout(now time.Time) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.doublings > 0 && now.Sub(p.uneasy) > calmAfter {
		p.doublings, p.uneasy = p.doublings-1, now
	}
	return leastTimeout << p.doublings
}

// hurry forgets slowness that was over when the leader was lost. Until its time-out a follower believes in that
// leader, and votes for no other.
func (p *pace) hurry(lost time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if lost.Sub(p.slow) > hurryAfter {
		p.doublings = 0
	}
}

// timeCall runs a call that an election needs so many times over.
func (p *pace) timeCall(times int, call func() error) error {
	began := time.Now()
	err := call()
	if err == nil {
		p.observe(began, time.Now(), times)
	}
	return err
}

// pacedStore is a stable store whose writes are timed. A vote takes three.
type pacedStore struct {
	*logStore
	pace   *pace
	writes *voteTimer
}

func (s pacedStore) time(write func() error) error {
	s.writes.mu.Lock()
	defer s.writes.mu.Unlock()
	return s.writes.time(0, func() error { return s.pace.timeCall(3, write) })
}

func (s pacedStore) Set(key, value []byte) error {
	return s.time(func() error { return s.logStore.Set(key, value) })
}

func (s pacedStore) SetUint64(key []byte, value uint64) error {
	return s.time(func() error { return s.logStore.SetUint64(key, value) })
}

// Stretch lengthens a wait for other voters, as much as their slowness has lengthened elections.
func (g *Group) Stretch(wait time.Duration) time.Duration {
	return wait * (g.pace.timeout(time.Now()) / leastTimeout)
}
