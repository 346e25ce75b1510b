package main

import (
	"bytes"
	"compress/flate"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// chunkBytes of packed states are one piece of work.
const chunkBytes = 32 << 10

// search explores a case breadth first, so that a counterexample is a shortest one.
type search struct {
	*config
	table  table
	states atomic.Uint64
	depth  int

	mu        sync.Mutex
	next      [][]byte
	queued    int // bytes in next
	violation violation
	culprit   uint64
	stopped   atomic.Bool
}

// explore searches with room for 2^bits states, until it finds a violation or runs out of room.
// One level of the search may take twice the table's memory.
func (c *config) explore(bits int) *search {
	s := &search{config: c, table: make(table, 1<<bits)}
	s.queue(new(state).pack(nil))
	s.table.add(s.fingerprint(&state{}), 0)
	s.states.Store(1)
	for ; len(s.next) > 0 && !s.stopped.Load() && (c.mostSteps == 0 || s.depth < c.mostSteps); s.depth++ {
		level := s.next
		s.next, s.queued = nil, 0
		var taken atomic.Int64
		var workers sync.WaitGroup
		for range runtime.GOMAXPROCS(0) {
			workers.Go(func() {
				var found []byte
				for i := taken.Add(1) - 1; int(i) < len(level) && !s.stopped.Load(); i = taken.Add(1) - 1 {
					found, level[i] = s.expand(inflate(level[i]), found), nil
				}
				s.queue(found)
			})
		}
		workers.Wait()
	}
	return s
}

func (s *search) expand(chunk, found []byte) []byte {
	at, next, count := new(state), new(state), uint64(0)
	for len(chunk) > 0 {
		chunk = at.unpack(chunk)
		from, quiet := s.fingerprint(at), true
		s.steps(at, next, func(a action) {
			quiet = quiet && !a.fair
			key := s.fingerprint(next)
			if _, fresh := s.table.add(key, from); !fresh {
				return
			}
			if count++; next.violation != none {
				s.report(next.violation, key)
			}
			if found = next.pack(found); len(found) >= chunkBytes {
				s.queue(found)
				found = found[:0]
			}
		})
		if quiet && !s.safetyOnly && s.isStuck(*at) {
			s.report(stuck, from)
		}
	}
	if s.states.Add(count) > uint64(len(s.table))/10*8 {
		s.stopped.Store(true)
	}
	return found
}

func (s *search) queue(chunk []byte) {
	if len(chunk) == 0 {
		return
	}
	chunk = deflate(chunk)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.next = append(s.next, chunk)
	if s.queued += len(chunk); s.queued > 32*len(s.table) {
		s.stopped.Store(true)
	}
}

var deflaters = sync.Pool{New: func() any {
	w, _ := flate.NewWriter(nil, flate.BestSpeed) // fails only for a wrong level
	return w
}}

// deflate shrinks a chunk several times over, since states that are found together differ little.
func deflate(chunk []byte) []byte {
	var out bytes.Buffer
	w := deflaters.Get().(*flate.Writer)
	defer deflaters.Put(w)
	w.Reset(&out)
	_, _ = w.Write(chunk) // a buffer takes everything
	_ = w.Close()
	return slices.Clone(out.Bytes())
}

func inflate(chunk []byte) []byte {
	plain, err := io.ReadAll(flate.NewReader(bytes.NewReader(chunk)))
	if err != nil {
		panic(err)
	}
	return plain
}

func (s *search) report(v violation, key uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stopped.Store(true); s.violation == none {
		s.violation, s.culprit = v, key
	}
}

func (s *search) asExpected() bool {
	if s.fails {
		return s.violation != none
	}
	return !s.stopped.Load()
}

// String gives the verdict, and the steps of a counterexample.
func (s *search) String() string {
	verdict := s.violation.String()
	if s.violation == none && s.stopped.Load() {
		verdict = "UNFINISHED; raise -bits"
	}
	if !s.asExpected() {
		verdict += "  (NOT AS EXPECTED)"
	}
	var text strings.Builder
	fmt.Fprintf(&text, "%-48s %10d states, depth %2d: %s", s.name, s.states.Load(), s.depth, verdict)
	var path []uint64
	for key := s.culprit; key != 0; {
		path = append(path, key)
		slot, _ := s.table.add(key, 0)
		key = s.table[slot].parent
	}
	var at, next state
	for _, key := range slices.Backward(path[:max(len(path)-1, 0)]) {
		before, found := at, false
		s.steps(&before, &next, func(a action) {
			if found || s.fingerprint(&next) != key {
				return
			}
			at, found = next, true
			fmt.Fprintf(&text, "\n      %c %s", 'A'+a.replica, a.name)
			if a.peer != nobody {
				fmt.Fprintf(&text, " %c", 'A'+a.peer)
			}
			text.WriteString(spell(" ", a.facts) + spell("  => acked ", next.acked&^before.acked))
		})
	}
	return text.String()
}

func spell(prefix string, m facts) string {
	if m == 0 {
		return ""
	}
	for f := range 4 {
		if m>>f&1 != 0 {
			prefix += string(rune('f' + f))
		}
	}
	return prefix
}
