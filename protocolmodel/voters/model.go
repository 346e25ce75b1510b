// Package voters checks how a group of two takes a third voter, with or without a resignation, as docs/internals/inventory.md
// describes it. It visits every state of Raft on three nodes, from the moment when A leads a group of A and B that has
// dropped C. There is one resignation, and one disk at a time is wiped or rolled back. Each call is one step, except
// that a resignation may arrive at any later time.
package voters

import (
	"fmt"
	"slices"
)

// variant breaks one part of the rule.
type variant int

const (
	asDocumented variant = iota
	unasked              // the leader adds the third voter with neither a resignation nor an announcement
	unmarked             // a resigned disk does not send a restarted leader to the third node
	keptAfterAsk         // the leader keeps a resignation when its giver starts again
	acceptedLate         // or takes one from before that start
	usedLater            // it uses one after its term
	addedEarly           // it adds the third voter before the announcement is committed
	unheeded             // an announcement does not send a restarted node to the third
)

const (
	a, b, c                = 0, 1, 2
	mostTerms, mostEntries = 3, 4
)

// standing is what an entry makes of C.
type standing uint8

const (
	unchanged standing = iota
	announced
	withdrawn
	added
)

// entry is one of the log. Those that change nothing differ by their authors.
type entry struct {
	term, author uint8
	makesC       standing
}

// raftLog begins with the entry that dropped C.
type raftLog struct {
	entries [mostEntries]entry
	size    uint8
}

func (l *raftLog) add(e entry) { l.entries[l.size], l.size = e, l.size+1 }

func (l raftLog) begins(o raftLog) bool {
	return l.size <= o.size && slices.Equal(l.entries[:l.size], o.entries[:l.size])
}

// position is the rank of a log's last entry, and whether C votes by it or is announced.
type position struct {
	rank           uint8
	hasC, expectsC bool
}

func (l raftLog) position() position {
	if l.size == 0 {
		return position{hasC: true}
	}
	p := position{rank: l.entries[l.size-1].term*8 + l.size}
	for _, e := range l.entries[:l.size] {
		if e.makesC != unchanged {
			p.hasC, p.expectsC = e.makesC == added, e.makesC == announced
		}
	}
	return p
}

type disk struct {
	log              raftLog
	term             uint8
	marked, returned bool
}

type memory struct {
	running, leads bool
	// What a start has heard.
	heard                  [3]bool
	floor                  position
	floorTerm              uint8
	sawMark, sawReturn     bool
	offered, held, gaveOut bool // of the resignation, at A
}

type node struct {
	disk
	memory
	old bool // its disk has lost something, and has not caught up
}

// scope says which ways of adding C a run may take.
type scope struct{ resigns, grows bool }

type state struct {
	scope     scope
	nodes     [3]node
	backup    disk
	copied    uint8 // 1 + the node whose backup it is
	restarts  uint8 // that are left
	sent      bool  // the resignation
	used      bool
	committed raftLog
	forked    bool
}

type emit func(next state, format string, args ...any)

func name(i int) string { return "ABC"[i : i+1] }

func (v variant) steps(s state, emit emit) {
	for i, n := range s.nodes {
		faults(s, i, emit)
		if n.running {
			raftSteps(s, i, emit)
			v.grow(s, i, emit)
		} else {
			v.recover(s, i, emit)
		}
	}
	v.resign(s, emit)
}

func raftSteps(s state, i int, emit emit) {
	n := s.nodes[i]
	own := n.log.position()
	for j, p := range s.nodes {
		counts := own.hasC || i != c && j != c
		if j == i || !p.running || !counts && !own.expectsC {
			continue
		}
		term := max(n.term, p.term) + 1
		if counts && term <= mostTerms && n.log.size < mostEntries && own.rank >= max(p.log.position().rank, p.floor.rank, n.floor.rank) {
			t := s
			t.nodes[j].term, t.nodes[j].leads = term, false
			t.nodes[i].term, t.nodes[i].leads = term, true
			t.nodes[i].log.add(entry{term: term, author: uint8(i)})
			emit(t, "%s is elected by %s", name(i), name(j))
		}
		for size := uint8(1); n.leads && p.term <= n.term && size <= n.log.size; size++ {
			t, sent := s, raftLog{size: size}
			copy(sent.entries[:], n.log.entries[:size])
			if t.nodes[j].term, t.nodes[j].leads = n.term, false; !sent.begins(p.log) {
				t.nodes[j].log = sent
			}
			if counts && sent.entries[size-1].term == n.term && !sent.begins(s.committed) {
				t.committed, t.forked = sent, !s.committed.begins(sent)
			}
			emit(t, "%s sends %d entries to %s", name(i), size, name(j))
		}
	}
}

// grow has the steps by which a leader adds C without a resignation.
func (v variant) grow(s state, i int, emit emit) {
	n := s.nodes[i]
	own := n.log.position()
	if !s.scope.grows || !n.leads || own.hasC || n.log.size == mostEntries {
		return
	}
	write := func(what standing, format string) {
		t := s
		t.nodes[i].log.add(entry{n.term, uint8(i), what})
		if what == added {
			t.nodes[i].offered, t.nodes[i].held = false, false
		}
		emit(t, format, name(i))
	}
	if own.expectsC {
		write(withdrawn, "%s withdraws the announcement")
	} else {
		write(announced, "%s announces C")
	}
	if v == unasked || own.expectsC && (n.log.begins(s.committed) || v == addedEarly) {
		write(added, "%s adds C")
	}
}

func (v variant) recover(s state, i int, emit emit) {
	n := s.nodes[i]
	for j, p := range s.nodes {
		if j == i || n.heard[j] {
			continue
		}
		t := s
		asker, asked := &t.nodes[i], &t.nodes[j]
		if i == b && j == a {
			asked.offered = asked.offered && v == acceptedLate
			if asked.held && v != keptAfterAsk {
				asked.held, asked.gaveOut = false, true
			}
		}
		asker.heard[j], asker.floorTerm = true, max(n.floorTerm, p.term)
		asker.heard[b] = asker.heard[b] || i == c && p.held && p.term == 1 // A speaks for B
		if theirs := p.log.position(); theirs.rank > n.floor.rank {
			asker.floor = theirs
		}
		asker.sawMark = n.sawMark || p.marked && p.log.position().rank/8 <= 1 && !p.log.position().hasC && v != unmarked
		asker.sawReturn = n.sawReturn || p.returned || asked.gaveOut
		emit(t, "%s asks %s", name(i), name(j))
	}
	needsC := n.floor.hasC || n.floor.expectsC && v != unheeded || n.sawMark && !n.sawReturn
	t := s
	t.nodes[i].term, t.nodes[i].marked = max(n.term, n.floorTerm), n.marked && !n.sawReturn
	t.nodes[i].memory = memory{running: true, floor: position{rank: n.floor.rank}}
	if n.heard[a] && n.heard[b] && (n.heard[c] || !needsC) {
		emit(t, "%s takes part", name(i))
	}
}

func (v variant) resign(s state, emit emit) {
	leader, giver := s.nodes[a], s.nodes[b]
	leadsTwo := leader.leads && leader.term == 1 && !leader.log.position().hasC
	if s.scope.resigns && !s.sent && leadsTwo && giver.running && giver.term == 1 {
		t := s
		t.sent, t.nodes[a].offered, t.nodes[b].marked = true, true, true
		emit(t, "B marks its disk, and sends its resignation")
	}
	if leader.offered && leadsTwo {
		t := s
		t.nodes[a].offered, t.nodes[a].held = false, true
		emit(t, "A takes the resignation")
	}
	may := leader.held && (leader.term == 1 || v == usedLater)
	if may && !leader.log.position().hasC && leader.log.size < mostEntries {
		t := s
		t.used, t.nodes[a].held, t.nodes[a].leads = true, false, false
		t.nodes[a].log.add(entry{term: leader.term, makesC: added})
		emit(t, "A uses the resignation to add C")
	}
}

func faults(s state, i int, emit emit) {
	n := s.nodes[i]
	start := func(d disk, old bool, format string) {
		t := s
		t.restarts--
		t.nodes[i].disk, t.nodes[i].memory = d, memory{floor: d.log.position(), sawReturn: d.returned}
		if t.nodes[i].heard[i] = true; t.restarts == 0 {
			t.backup, t.copied = disk{}, 0
		}
		if old {
			t.nodes[i].old = true
		}
		emit(t, format, name(i))
	}
	if n.old && n.running && n.log.position().rank >= n.floor.rank {
		t := s
		t.nodes[i].old = false
		emit(t, "%s has caught up", name(i))
	}
	if s.copied == 0 && s.restarts > 0 && !n.old {
		t := s
		t.backup, t.copied = n.disk, uint8(i)+1
		emit(t, "%s has its disk copied", name(i))
	}
	if s.restarts == 0 {
		return
	}
	start(n.disk, false, "%s crashes")
	if n.held || n.gaveOut {
		d := n.disk
		d.returned = true
		start(d, false, "%s stops, and gives the resignation back")
	}
	if !n.old {
		t := s
		t.restarts--
		t.nodes[i].memory = memory{running: true}
		emit(t, "%s restarts with --trust-disk", name(i))
	}
	if s.nodes[(i+1)%3].old || s.nodes[(i+2)%3].old {
		return
	}
	start(disk{}, true, "%s IS WIPED")
	if s.copied == uint8(i)+1 {
		start(s.backup, true, "%s STARTS ON THE OLD COPY")
	}
}

// explore returns the shortest run that commits two entries at one index, if any. It also counts the states in
// which A and C have committed an entry without B, by whether a resignation was used.
func (v variant) explore(in scope, restarts int) (fork []string, withoutB map[bool]int) {
	withoutB = map[bool]int{}
	first := state{scope: in, restarts: uint8(restarts)}
	first.committed.add(entry{term: 1})
	for i := range first.nodes {
		first.nodes[i].term, first.nodes[i].running = 1, true
	}
	first.nodes[a].log, first.nodes[b].log, first.nodes[a].leads = first.committed, first.committed, true
	queue, from := []state{first}, map[state]int{first: -1}
	for i := 0; i < len(queue); i++ {
		s := queue[i]
		if s.forked {
			for ; from[s] >= 0; s = queue[from[s]] {
				fork = append(fork, v.describe(queue[from[s]], s))
			}
			slices.Reverse(fork)
			return fork, withoutB
		}
		if !s.nodes[b].old && !s.committed.begins(s.nodes[b].log) {
			withoutB[s.used]++
		}
		v.steps(s, func(next state, _ string, _ ...any) {
			if _, seen := from[next]; !seen {
				from[next], queue = i, append(queue, next)
			}
		})
	}
	return nil, withoutB
}

func (v variant) describe(from, to state) (step string) {
	v.steps(from, func(next state, format string, args ...any) {
		if next == to {
			step = fmt.Sprintf(format, args...)
		}
	})
	return step
}
