package sched

import (
	"sync"

	"github.com/lacuna-archive/lacuna/internal/base/priority"
)

// sendersEachCore is how many replies may be sent at a low priority for each core. Some of them wait for their clients.
const sendersEachCore = 2

// senders make and send the text of wide answers, which is a fifth of their cost, at the heavy workers' priority. They are
// no workers, since a slow client must hold no core. See journal/yielding-to-small-questions.md.
type senders struct {
	work    chan func()
	closed  chan struct{}
	closing sync.Once
}

func newSenders(count int) *senders {
	all := &senders{work: make(chan func()), closed: make(chan struct{})}
	for range count {
		go all.serve()
	}
	return all
}

func (all *senders) serve() {
	priority.Lower()
	for {
		select {
		case work := <-all.work:
			work()
		case <-all.closed:
			return
		}
	}
}

func (all *senders) close() { all.closing.Do(func() { close(all.closed) }) }

// Send runs work that computes and also waits for a client, and returns when that has. It runs at a low priority, unless
// all threads for that are taken, or light jobs leave such threads no time.
func (s *Scheduler) Send(work func() error) error {
	if s.heavy.behind() >= moment && s.light.muchUsed() {
		return work()
	}
	result := make(chan error, 1)
	select {
	case s.senders.work <- func() { result <- s.Guard(work) }:
		return <-result
	default:
		return work()
	}
}
