package engine

import (
	"sync"

	"github.com/lacuna-archive/lacuna/internal/base/invariant"
)

// maxMailBytes of messages may wait for one replica, live and bulk each, and every message counts
// as mailOverhead more. Further ones are lost, and so sent again.
const (
	mailOverhead = 512
	maxMailBytes = 16 << 20
)

// mailbox runs a replica's events one at a time, backlog last. It begins held, until release.
type mailbox struct {
	engine *Engine

	mu           sync.Mutex
	free         bool
	listed       bool // it waits for the crew, and has only brief events
	urgent, bulk []func()
}

// run handles a brief event on the caller's goroutine if the replica is free, and else queues it.
// The caller flushes the outboxes.
func (m *mailbox) run(event func()) {
	m.mu.Lock()
	if !m.free {
		m.urgent = append(m.urgent, event)
		m.wake() // a barrier must not wait for the crew, nor a tick for one that is stuck
		return
	}
	m.free = false
	m.mu.Unlock()
	event()
	m.release()
}

// queue has an event handled on another goroutine.
func (m *mailbox) queue(bulk bool, event func()) {
	m.mu.Lock()
	m.add(bulk, event)
	m.wake()
}

// share is queue for an event that works through so many bytes of facts. If those are few, it is left to the crew.
func (m *mailbox) share(bulk bool, bytes int, event func()) {
	if bulk {
		m.engine.backlogBytes.Add(int64(bytes))
	}
	if bytes > briefBytes {
		m.queue(bulk, event)
		return
	}
	m.mu.Lock()
	m.add(bulk, event)
	list := m.free
	m.free, m.listed = false, m.listed || list
	m.mu.Unlock()
	if list {
		m.engine.crew.add(m)
	}
}

func (m *mailbox) add(bulk bool, event func()) {
	if bulk {
		m.bulk = append(m.bulk, event)
	} else {
		m.urgent = append(m.urgent, event)
	}
}

// wake unlocks the mailbox, and gives it a goroutine of its own unless one is handling its events.
func (m *mailbox) wake() {
	wake := m.free || m.listed
	m.free, m.listed = false, false
	m.mu.Unlock()
	if wake {
		m.engine.cfg.Go(m.drain)
	}
}

// takeListed handles the events that there are now, if they still wait for the crew.
func (m *mailbox) takeListed() {
	m.mu.Lock()
	listed, urgent, bulk := m.listed, m.urgent, m.bulk
	if listed {
		m.listed, m.urgent, m.bulk = false, nil, nil
	}
	m.mu.Unlock()
	if !listed {
		return
	}
	for _, events := range [...][]func(){urgent, bulk} {
		for _, event := range events {
			event()
		}
	}
	m.release()
}

func (m *mailbox) release() {
	m.mu.Lock()
	invariant.Check(!m.free, "a replica handles one event at a time")
	m.free = len(m.urgent)+len(m.bulk) == 0
	wake := !m.free
	m.mu.Unlock()
	if wake {
		m.engine.cfg.Go(m.drain)
	}
}

func (m *mailbox) drain() {
	for {
		m.mu.Lock()
		event := pop(&m.urgent)
		if event == nil {
			event = pop(&m.bulk)
		}
		m.free = event == nil
		m.mu.Unlock()
		if event == nil {
			return
		}
		event()
		m.engine.flushOutboxes()
	}
}

func pop[T any](queue *[]T) (first T) {
	if q := *queue; len(q) > 0 {
		first, q[0], *queue = q[0], first, q[1:]
	}
	return first
}

// pool runs background jobs in order, a few at a time.
type pool struct {
	engine *Engine

	mu      sync.Mutex
	jobs    []func()
	running int
}

func (p *pool) add(job func()) {
	p.mu.Lock()
	p.jobs = append(p.jobs, job)
	wake := p.running < p.engine.cfg.Workers
	if wake {
		p.running++
	}
	p.mu.Unlock()
	if wake {
		p.engine.cfg.Go(p.work)
	}
}

func (p *pool) work() {
	p.mu.Lock()
	job := pop(&p.jobs)
	if job == nil || p.engine.closed.Load() {
		p.running--
		p.mu.Unlock()
		return
	}
	p.mu.Unlock()
	job()
	p.engine.cfg.Go(p.work)
}

func (p *pool) waiting() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.jobs)
}

// solo is a background job of which one runs at a time. A kick while it runs has it run again.
type solo struct {
	engine *Engine
	job    func()

	mu             sync.Mutex
	running, again bool
}

func (s *solo) init(e *Engine, job func()) { s.engine, s.job = e, job }

func (s *solo) kick() {
	s.mu.Lock()
	wake := !s.running && !s.engine.closed.Load()
	s.running, s.again = true, true
	s.mu.Unlock()
	if wake {
		s.engine.cfg.Go(s.run)
	}
}

func (s *solo) run() {
	s.mu.Lock()
	run := s.again && !s.engine.closed.Load()
	s.running, s.again = run, false
	s.mu.Unlock()
	if run {
		s.job()
		s.engine.cfg.Go(s.run)
	}
}
