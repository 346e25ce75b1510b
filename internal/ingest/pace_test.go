package ingest

import (
	"testing"
	"time"
)

// paced is a pacer on a clock of its own, whose gate always has more backlog than it may start.
type paced struct {
	*pacer
	now time.Time
}

func newPaced() *paced {
	p := &paced{newPacer(1, newGate(1000, usualWindow, 8)), time.Unix(1000, 0)}
	queue(p.gate, "ayr", 2*mostWindow)
	p.begin()
	return p
}

// probes runs so many probes, each of which takes a time that depends on the window, and returns the last window.
func (p *paced) probes(n int, peer string, took func(window int64) time.Duration) int64 {
	for range n {
		began := p.now.Add(probeEvery)
		p.now = began.Add(took(p.gate.window.Load()))
		p.probed(peer, began, p.now)
	}
	return p.gate.window.Load()
}

func always(d time.Duration) func(int64) time.Duration {
	return func(int64) time.Duration { return d }
}

func TestDistanceAloneDoesNotNarrowTheWindow(t *testing.T) {
	p := newPaced()
	for range 50 {
		p.question(p.now)
		p.probes(1, "near", always(time.Millisecond))
		p.probes(1, "far", always(80*time.Millisecond))
	}
	if got := p.gate.window.Load(); got != mostWindow {
		t.Errorf("the window is %d, though nothing is held up", got)
	}
	if p.end(); p.gate.window.Load() != usualWindow {
		t.Error("the window stayed wide for the next backlog")
	}
}

func TestWindowSettlesWhereQuestionsBeginToWait(t *testing.T) {
	const knee = 100 << 10
	queueing := func(window int64) time.Duration {
		return time.Millisecond + time.Duration(max(window-knee, 0))*probeTolerance/knee
	}
	p := newPaced()
	if got := p.probes(100, "peer", queueing); got != mostWindow {
		t.Errorf("with nobody else to serve, the window is only %d", got)
	}
	p.question(p.now)
	if got := p.probes(100, "peer", queueing); got < knee || got > 2*knee+knee/4 {
		t.Errorf("beside questions the window is %d, and they wait from %d on", got, knee)
	}
}

func TestSlowLiveWritesNarrowTheWindowButNeverCloseIt(t *testing.T) {
	p := newPaced()
	p.liveWrite(p.now, p.now.Add(time.Millisecond))
	slow := func(together int) int64 {
		began := p.now.Add(time.Millisecond)
		p.now = began.Add(4 * liveTolerance)
		for range together {
			p.liveWrite(began, p.now)
		}
		return p.gate.window.Load()
	}
	if got := slow(100); got != usualWindow*3/4 {
		t.Errorf("one stall took the window from %d to %d", usualWindow, got)
	}
	for range 20 {
		slow(1)
	}
	if got := slow(1); got != leastWindow {
		t.Errorf("the window is %d, not the least", got)
	}
}

func TestAWindowThatIsNotUsedDoesNotWiden(t *testing.T) {
	p := &paced{newPacer(1, newGate(1000, usualWindow, 8)), time.Unix(1000, 0)}
	p.begin()
	if got := p.probes(100, "peer", always(time.Millisecond)); got != usualWindow {
		t.Errorf("the window grew to %d", got)
	}
}
