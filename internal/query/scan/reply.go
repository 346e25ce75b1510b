package scan

import (
	"sync"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/wire"
)

// reply gathers the records of tasks as they end. Mostly they fit the first buffer, and are copied only once.
type reply struct {
	prefix   []byte
	expected int

	mu     sync.Mutex
	pieces [][]byte
}

// add copies some records, unless they have more memory than a worker keeps. It then takes that over.
func (r *reply) add(records []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.pieces == nil { // only now, so that a scan in the queue holds no buffer
		r.pieces = [][]byte{append(buffers.Get(len(r.prefix)+r.expected), r.prefix...)}
	}
	switch first := r.pieces[0]; {
	case len(records) <= cap(first)-len(first):
		r.pieces[0] = append(first, records...)
	case cap(records) > maxPooled:
		r.pieces = append(r.pieces, records)
	default:
		r.pieces = append(r.pieces, buffers.Join(records))
	}
}

// join returns all that was added, in a buffer that package buffers has lent.
func (r *reply) join() []byte {
	if r.add(nil); len(r.pieces) == 1 {
		return r.pieces[0]
	}
	all := buffers.Join(r.pieces...)
	for _, b := range r.pieces {
		buffers.Put(b)
	}
	return all
}

// expectedBytes guesses the length of the reply, up to a limit: what stays unused is on no account.
func (s *scan) expectedBytes() int {
	const cell, report, most = 48, 40, 2 << 20
	bytes := len(s.groups) * s.Buckets * cell
	for i := range s.tasks {
		t := &s.tasks[i]
		if t.groups == nil {
			bytes += len(t.sources) * s.Buckets * cell
		}
		if !s.CellsOnly && s.Detail != wire.DetailSummary {
			bytes += len(t.sources) * report
			for k := range t.sheaves {
				bytes += t.sheaves[k].Size() * report
			}
		}
	}
	return min(bytes, most)
}
