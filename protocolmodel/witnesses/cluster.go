package witnesses

// The cluster model has one shard on A, B and C, and the inventory's voters. Each node is also a witness of others. A's seat
// may move to D. Saving a fact, committing an entry and a usual start are one step each, since the module's other models
// check those. Any node may lose power at any time, so every power cut in stages is among the runs.

// layout is a cluster.
type layout struct {
	nodes, voters set
	panels        [6]set
}

var (
	threeAlone      = layout{nodes: 0b0111, voters: 0b0111}
	threeAndWitness = layout{nodes: 0b1111, voters: 0b0111, panels: [6]set{0b1110, 0b1101, 0b1011}}
	fourNodes       = layout{nodes: 0b1111, voters: 0b0111, panels: [6]set{0b1110, 0b1101, 0b1011, 0b0111}}
	// The zones are A and D, B and E, and C and F. A panel is the other two zones.
	sixNodes = layout{nodes: 0b111111, voters: 0b011111, panels: [6]set{0b110110, 0b101101, 0b011011, 0b110110, 0b101101, 0b011011}}
)

// part is what a sync writes to.
type part uint8

const (
	replicaLog part = iota + 1
	handover
	raftState
)

// disk is one node's data folder.
type disk struct {
	fact, entry     bool
	seated, hasMove bool
	rebuilds        bool
	// The replica, and the Raft state, had caught up.
	current, raftCurrent bool
}

type clusterState struct {
	disks            [6]disk
	down             set
	serving, voting  set
	voters           set
	excluded         set
	acked, committed bool
	moved            bool

	empty set // the witnesses that have lost their notes
	// One node's disk is copied. The witnesses in newer hold a note that the copy lacks.
	copy           disk
	copied, newer  set
	behind         set // the node that runs on the copy, and has not caught up
	damaged        set // the node that has lost data, and has not caught up. Only the checker knows
	wiped, putBack bool
}

// clusterModel is one case.
type clusterModel struct {
	layout
	saves, commits, moves bool
	noWipes               bool // keeps a large case small

	unnoted     part // breaks rule 1, for one part of the folder
	countsEmpty bool // breaks rule 3
	oneFlag     bool // breaks rule 2: a folder has caught up once its replica has
	trustsDisks bool // takes every folder for proved, as stores without a marker do
}

func (m clusterModel) first() clusterState {
	s := clusterState{serving: 0b111, voting: m.voters, voters: m.voters}
	for n := range s.disks {
		s.disks[n] = disk{seated: n <= c, current: true, raftCurrent: true}
	}
	return s
}

// pairs visits the replicas that serve together. B and C deal only with the holder of the first seat that they know of.
func (s *clusterState) pairs(visit func(i, j int)) {
	for _, p := range [...][2]int{{b, c}, {a, b}, {a, c}, {d, b}, {d, c}} {
		i, j := p[0], p[1]
		if s.serving.has(i) && s.serving.has(j) && (i == b || s.disks[j].hasMove == (i == d)) {
			visit(i, j)
		}
	}
}

// subsets visits the subsets of one size.
func (s set) subsets(size int, visit func(set)) {
	for sub := s; sub != 0; sub = (sub - 1) & s {
		if sub.size() == size {
			visit(sub)
		}
	}
}

func (s *clusterState) majority() int { return s.voters.size()/2 + 1 }

func (s *clusterState) withEntry() (nodes set) {
	for n, disk := range s.disks {
		if disk.entry {
			nodes |= only(n)
		}
	}
	return nodes
}

func (clusterModel) violation(s clusterState) (violation string) {
	s.pairs(func(i, j int) {
		if s.acked && !s.disks[i].fact && !s.disks[j].fact {
			violation = "TWO SERVING REPLICAS LACK AN ACKNOWLEDGED FACT"
		}
	})
	if s.committed && (s.voting&s.voters&^s.withEntry()).size() >= s.majority() {
		violation = "A MAJORITY OF VOTERS LACKS A COMMITTED ENTRY"
	}
	return violation
}

// mayAct tells whether each of the nodes runs, and has two witnesses that do, if it has a panel.
func (m clusterModel) mayAct(s *clusterState, nodes set) bool {
	for n, panel := range m.panels {
		if nodes.has(n) && panel != 0 && (panel&^s.down).size() < 2 {
			return false
		}
	}
	return nodes&s.down == 0
}

// synced ends a step in which nodes sync, and act on that. Which two witnesses have the note matters only for a copied disk.
func (m clusterModel) synced(t clusterState, nodes set, p part, what step, emit func(clusterState, step)) {
	if !m.mayAct(&t, nodes) {
		return
	}
	var panel set
	for n := range m.panels {
		if (nodes & t.copied).has(n) && p != m.unnoted {
			panel = m.panels[n]
		}
	}
	if panel == 0 || t.putBack {
		emit(t, what)
		return
	}
	(panel &^ t.down &^ t.empty).subsets(2, func(witnesses set) {
		u := t
		u.newer |= witnesses
		emit(u, what)
	})
}

func (m clusterModel) steps(s clusterState, emit func(clusterState, step)) {
	m.work(s, emit)
	m.recover(s, emit)
	m.faults(s, emit)
}

func (m clusterModel) work(s clusterState, emit func(clusterState, step)) {
	if m.saves && !s.acked {
		s.pairs(func(i, j int) {
			t, both := s, only(i)|only(j)
			t.acked, t.disks[i].fact, t.disks[j].fact = true, true, true
			m.synced(t, both, replicaLog, step{"%v save a fact", both}, emit)
		})
	}
	if m.commits && !s.committed {
		(s.voting & s.voters).subsets(s.majority(), func(voters set) {
			t := s
			t.committed = true
			for n := range t.disks {
				t.disks[n].entry = voters.has(n)
			}
			m.synced(t, voters, raftState, step{"%v commit an entry", voters}, emit)
		})
	}
	if m.moves && !s.moved {
		t := s
		t.moved = true
		emit(t, step{text: "the inventory gives A's seat to D"})
	}
}

// move is rules 22 and 23 of replication.
func (m clusterModel) move(s clusterState, emit func(clusterState, step)) {
	hasGuarantor := false
	for n := b; n <= c; n++ {
		hasGuarantor = hasGuarantor || s.disks[n].hasMove && s.serving.has(n)
		t := s
		t.disks[n].hasMove = true
		if t != s {
			m.synced(t, only(n), handover, step{"%v learns of the move", only(n)}, emit)
		}
	}
	if !s.disks[a].seated || s.disks[d].seated {
		return
	}
	t := s
	t.serving &^= only(a)
	t.disks[a].seated = false
	t.disks[d] = disk{fact: s.disks[a].fact, seated: true, hasMove: true, rebuilds: s.disks[a].rebuilds, raftCurrent: s.disks[d].raftCurrent}
	if s.serving.has(a) && hasGuarantor {
		t.serving, t.disks[d].current = t.serving|only(d), true
	}
	m.synced(t, only(a)|only(d), handover, step{text: "A hands its disk over to D"}, emit)
}

// isLatest is rules 2 and 3. The parts of such a folder that had caught up are proved.
func (m clusterModel) isLatest(s *clusterState, n int) bool {
	unheard := s.down
	if !m.countsEmpty {
		unheard |= s.empty
	}
	if s.behind.has(n) {
		unheard |= s.newer
	}
	return m.trustsDisks || m.panels[n] != 0 && (m.panels[n]&unheard).size() <= 1
}

// recover has the steps that running nodes will take.
func (m clusterModel) recover(s clusterState, emit func(clusterState, step)) {
	if s.moved {
		m.move(s, emit)
	}
	for n, disk := range s.disks {
		node := only(n)
		if !m.nodes.has(n) || !m.mayAct(&s, node) {
			continue
		}
		latest := m.isLatest(&s, n)
		if m.saves && disk.seated && !s.serving.has(n) {
			m.startFromPeers(s, n, emit)
			if latest && disk.current && !s.excluded.has(n) {
				t := s
				t.serving |= node
				emit(t, step{"%v serves on its proof", node})
			}
		}
		if m.commits && s.voters.has(n) && !s.voting.has(n) {
			t := s
			t.voting |= node
			if latest && (disk.raftCurrent || m.oneFlag && disk.current) {
				emit(t, step{"%v votes on its proof", node})
			}
			if s.voters&s.down == 0 {
				t.disks[n].entry, t.disks[n].raftCurrent = s.withEntry() != 0, true
				m.synced(t, node, raftState, step{"%v votes, having heard all voters", node}, emit)
			}
		}
		hasCaughtUp := (!m.saves || n > c || s.serving.has(n)) && (!m.commits || !s.voters.has(n) || s.voting.has(n))
		if s.damaged.has(n) && hasCaughtUp && (n != d || !m.moves || s.serving.has(n)) {
			t := s
			t.damaged, t.behind = 0, 0
			emit(t, step{"%v has caught up", node})
		}
		if s.empty.has(n) && s.behind == 0 {
			t := s
			t.empty = 0
			if s.newer != 0 {
				t.newer |= node
			}
			emit(t, step{"%v is given notes again", node})
		}
	}
}

// startFromPeers is rules 13 to 17 of replication.
func (m clusterModel) startFromPeers(s clusterState, n int, emit func(clusterState, step)) {
	first := a
	if n == d || n != a && s.disks[n].hasMove {
		first = d
	}
	t, holders := s, only(first)|only(b)|only(c)
	for _, peer := range [...]int{first, b, c} {
		theirs := s.disks[peer]
		mayGive := !theirs.rebuilds && (!s.disks[n].rebuilds || s.serving.has(peer) || theirs.current && m.isLatest(&s, peer))
		if peer != n && (!mayGive || !theirs.seated || theirs.hasMove != (first == d)) {
			return
		}
		t.disks[n].fact = t.disks[n].fact || theirs.fact
	}
	t.serving, t.excluded = s.serving|only(n), s.excluded&^only(n)
	t.disks[n].rebuilds, t.disks[n].current = false, true
	m.synced(t, holders, replicaLog, step{"%v serves, with copies from both peers", only(n)}, emit)
}

func (s *clusterState) losePower(nodes set) {
	s.serving, s.voting = s.serving&^nodes, s.voting&^nodes
}

// wipe empties a disk, whose node then has its seat and the move from the inventory.
func (s *clusterState) wipe(n int) {
	s.losePower(only(n))
	s.disks[n] = disk{seated: s.disks[n].seated, hasMove: s.disks[n].hasMove, rebuilds: true}
	s.wiped, s.damaged, s.empty, s.newer = true, only(n), only(n), s.newer&^only(n)
}

func (m clusterModel) faults(s clusterState, emit func(clusterState, step)) {
	for n := range m.nodes.size() {
		node, t := only(n), s
		if m.saves && s.serving.has(n) || m.commits && s.voting.has(n) {
			t.losePower(node)
			emit(t, step{"%v loses power", node})
		}
		if s.damaged != 0 {
			continue
		}
		if !m.noWipes && !s.wiped && !s.putBack && !s.copied.has(n) {
			t = s
			t.wipe(n)
			emit(t, step{"%v IS WIPED", node})
		}
		if s.copied == 0 && (m.saves && s.disks[n].seated || m.commits && s.voters.has(n)) {
			t = s
			t.copied, t.copy = node, s.disks[n]
			emit(t, step{"%v has its disk copied", node})
		}
		if s.copied.has(n) && !s.putBack {
			t = s
			t.losePower(node)
			t.disks[n], t.copy, t.putBack, t.behind, t.damaged = s.copy, disk{}, true, node, node
			emit(t, step{"%v STARTS ON THE OLD COPY", node})
		}
	}
}
