package engine

import "sync"

const (
	// briefBytes of encoded facts take about as long as starting a goroutine and sending a frame do.
	briefBytes = 4 << 10
	// crewShare is how many replicas a worker takes on before another begins, and between two flushes of the outboxes.
	crewShare = 16
)

// crew handles the brief events of many replicas on few goroutines. A write or a frame has such events for many
// shards, which then share a sync, and a frame to each peer. With a goroutine each they mostly did not.
//
// Even a brief event may have to read the disk. The replicas that wait behind it leave at their next tick.
type crew struct {
	engine *Engine

	mu      sync.Mutex
	waiting []*mailbox
	workers int
}

func (c *crew) add(m *mailbox) {
	c.mu.Lock()
	c.waiting = append(c.waiting, m)
	wake := len(c.waiting) > c.workers*crewShare
	if wake {
		c.workers++
	}
	c.mu.Unlock()
	if wake {
		c.engine.cfg.Go(c.work)
	}
}

func (c *crew) work() {
	defer c.engine.flushOutboxes()
	for handled := 1; ; handled++ {
		c.mu.Lock()
		m := pop(&c.waiting)
		if m == nil {
			c.workers--
		}
		c.mu.Unlock()
		if m == nil {
			return
		}
		if m.takeListed(); handled%crewShare == 0 {
			c.engine.flushOutboxes()
		}
	}
}
