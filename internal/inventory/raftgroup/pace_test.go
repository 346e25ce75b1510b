package raftgroup

import (
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
)

func TestOnlySlownessThatLastsLengthensTheTimeout(t *testing.T) {
	var p pace
	now := time.Now()
	take := func(d time.Duration) { p.observe(now, now.Add(d), 1); now = now.Add(d) }
	p.observe(now, now.Add(9*time.Second), 1) // one freeze, which two calls meet
	take(9 * time.Second)
	now = now.Add(3 * time.Second)
	if take(5 * time.Second); p.timeout(now) != leastTimeout {
		t.Errorf("after two freezes it is %v", p.timeout(now))
	}
	for range 10 {
		take(900 * time.Millisecond)
	}
	if got := p.timeout(now); got != 8*leastTimeout {
		t.Errorf("with round trips of 0.9 s it is %v", got)
	}
	for range 70 {
		now = now.Add(time.Second)
		take(time.Millisecond)
		p.timeout(now)
	}
	if got := p.timeout(now); got != leastTimeout {
		t.Errorf("after a calm minute it is %v", got)
	}
}

// slowFile takes so long for each write that three outlast any first election.
type slowFile struct{ logFile }

func (f slowFile) write(c logChange) error {
	time.Sleep(300 * time.Millisecond)
	return f.logFile.write(c)
}

func TestElectionsEndOnSlowDisks(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := newTrio(t)
		reign := c.lead()
		c.commit(reign, "one")
		c.awaitMetrics("one")
		for _, g := range c.groups {
			g.stores.log.writing.Lock()
			g.stores.log.file = slowFile{g.stores.log.file}
			g.stores.log.writing.Unlock()
		}
		c.stop(reign.group.name)
		c.lead()
	})
}
