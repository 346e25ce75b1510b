// Package warm runs functions on goroutines that have run others.
//
// A new goroutine grows its stack several times on its way into a question, through memory that no cache holds.
package warm

import "sync"

// mostIdle is how many goroutines a pool keeps.
const mostIdle = 32

// Pool is safe for concurrent use, and its zero value is ready. It must be closed.
type Pool struct {
	mu     sync.Mutex
	idle   []chan func() // the last has run last
	closed bool
}

// Go is the go statement. It never waits, and also works after Close.
func (p *Pool) Go(work func()) {
	p.mu.Lock()
	last := len(p.idle) - 1
	if last < 0 {
		p.mu.Unlock()
		go p.serve(work)
		return
	}
	next := p.idle[last]
	p.idle = p.idle[:last]
	p.mu.Unlock()
	next <- work
}

func (p *Pool) serve(work func()) {
	next := make(chan func(), 1)
	for ; work != nil; work = <-next {
		work()
		if !p.keep(next) {
			return
		}
	}
}

func (p *Pool) keep(next chan func()) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	kept := !p.closed && len(p.idle) < mostIdle
	if kept {
		p.idle = append(p.idle, next)
	}
	return kept
}

// Close ends the idle goroutines, and the others after their work.
func (p *Pool) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, next := range p.idle {
		close(next)
	}
	p.idle, p.closed = nil, true
}
