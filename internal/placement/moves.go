package placement

import (
	"slices"
)

// learnersPerNode paces moves: it is how many shards a node takes in at a time.
const learnersPerNode = 2

// ShardReport is what a node says about its copy of a shard.
type ShardReport struct {
	// Serving says that it votes and answers, in a seat of that Generation.
	Serving    bool   `json:"serving,omitempty"`
	Generation uint64 `json:"generation,omitempty"`
	// Excludes names the holder of another seat, if this replica has every fact without that seat.
	Excludes string `json:"excludes,omitempty"`
	// Copied says that a learner has the bulk of the shard. Until then, Progress runs from 0 to 1.
	Copied   bool    `json:"copied,omitempty"`
	Progress float64 `json:"progress,omitempty"`
	// Bytes is the size of its files.
	Bytes int64 `json:"bytes,omitempty"`
}

// Survey is what the nodes have just said.
type Survey struct {
	// Shards holds the reports of each node that answered.
	Shards map[string]map[int]ShardReport
	// Lost nodes have been silent for some seconds, and Dead ones long enough to be replaced.
	Lost, Dead map[string]bool
	// Fresh nodes are silent, but perhaps not for long enough to have been fenced out.
	Fresh map[string]bool
	// Unfit nodes answer, but cannot take in a replica.
	Unfit map[string]bool
	// Disks holds those of the nodes that told of theirs.
	Disks map[string]Disk
}

func (v *Survey) up(node string) bool {
	_, ok := v.Shards[node]
	return ok
}

func (v *Survey) serves(s *Shard, seat int) bool {
	r := v.Shards[s.Seats[seat].Node][s.ID]
	return r.Serving && r.Generation == s.Seats[seat].Generation
}

// othersServe reports whether a seat may change hands: the other two then hold everything saved.
func (v *Survey) othersServe(s *Shard, seat int) bool {
	return v.serves(s, (seat+1)%Replicas) && v.serves(s, (seat+2)%Replicas)
}

// excluded reports whether the other two replicas have every fact without a seat.
func (v *Survey) excluded(s *Shard, seat int) bool {
	excludes := func(by int) bool { return v.Shards[s.Seats[by%Replicas].Node][s.ID].Excludes == s.Seats[seat].Node }
	return excludes(seat+1) && excludes(seat+2)
}

// needsFormer reports whether a shard's former holder may still have the only copy of a fact, after
// the loss of one other disk. It has not once every seat serves, or is excluded by the other two.
func (v *Survey) needsFormer(s *Shard) bool {
	for seat := range s.Seats {
		if v.othersServe(s, seat) && (v.serves(s, seat) || v.excluded(s, seat)) {
			return false
		}
	}
	return s.Former != ""
}

// Rebalance returns the cluster one step nearer to its goal, or nil if there is no step to take.
// The goal is that only live, active nodes hold seats, each shard in three zones and in its cell,
// no disk filling while another has room, and each node its share of seats and of homes.
//
// A move has three steps, each a revision of its own: a learner is named and copies the bulk; it
// takes the seat, with the next generation; and once it serves, the former holder is released.
// No other seat of the shard changes hands before that, since a holder that is not named deletes its copy.
func (c *Cluster) Rebalance(v *Survey) *Cluster {
	m := mover{
		Cluster: c.Clone(), Survey: v, seats: map[string]int{},
		learning: map[string]int{}, partners: map[[2]string]int{}, bytes: map[string]int64{}, sizes: v.sizes(len(c.Shards)),
	}
	for i := range m.Cluster.Shards {
		m.advance(&m.Cluster.Shards[i])
	}
	for i := range m.Cluster.Shards {
		m.count(&m.Cluster.Shards[i], 1)
	}
	m.refillCells()
	for m.begin() {
	}
	if c.Features >= DatedFeatures {
		m.levelHomes()
	}
	m.Nodes = slices.DeleteFunc(m.Nodes, func(n Node) bool {
		gone := n.State == Leaving && !slices.Contains(c.Voters, n.Name) &&
			!slices.ContainsFunc(m.Cluster.Shards, func(s Shard) bool { return s.Keeps(n.Name) })
		if gone {
			m.revokeKey(n)
		}
		return gone
	})
	if slices.Equal(m.Cluster.Shards, c.Shards) && slices.EqualFunc(m.Nodes, c.Nodes, sameCell) {
		return nil
	}
	return m.Cluster
}

func sameCell(a, b Node) bool { return a.Cell == b.Cell }

type mover struct {
	*Cluster
	*Survey
	seats    map[string]int   // by node, once the moves under way are done
	bytes    map[string]int64 // likewise, the seats' sizes
	sizes    []int64          // by shard
	learning map[string]int
	partners map[[2]string]int // how many shards two nodes will share
	// crossing says that a seat is on its way to another cell. Balance then waits, or it would move seats to
	// make up for those that have left, and back again when the others have.
	crossing bool
}

// count adds a shard to the mover's figures as it will be after its move. A sign of -1 takes it out again.
func (m *mover) count(s *Shard, sign int) {
	holders := s.Holders()
	if s.Learner != "" {
		m.crossing = m.crossing || m.node(holders[s.LearnerSeat]).Cell != m.node(s.Learner).Cell
		holders[s.LearnerSeat] = s.Learner
		m.learning[s.Learner] += sign
	}
	for seat, holder := range holders {
		m.seats[holder] += sign
		m.bytes[holder] += int64(sign) * m.sizes[s.ID]
		m.partners[[2]string{holder, holders[(seat+1)%Replicas]}] += sign
		m.partners[[2]string{holder, holders[(seat+2)%Replicas]}] += sign
	}
}

func (m *mover) node(name string) Node {
	n, _ := m.Node(name)
	return n
}

// evicts reports whether a node must give up its seats.
func (m *mover) evicts(node string) bool { return m.Dead[node] || m.node(node).State != Active }

// advance takes a shard's move one step further, or abandons it.
func (m *mover) advance(s *Shard) {
	if !m.needsFormer(s) {
		s.Former = ""
	}
	if s.Learner == "" {
		return
	}
	seat := &s.Seats[s.LearnerSeat]
	// A node that is to be replaced may still report, and would then hold the move up for good.
	blocked := slices.ContainsFunc(s.Holders(), func(node string) bool {
		return node != seat.Node && (m.Lost[node] || m.Dead[node] && !m.serves(s, s.SeatOf(node)))
	})
	switch {
	case m.Lost[s.Learner] || m.evicts(s.Learner) || m.Unfit[s.Learner] || blocked:
		s.Learner, s.LearnerSeat = "", 0
	case s.Former != "":
	case m.Survey.Shards[s.Learner][s.ID].Copied && m.othersServe(s, s.LearnerSeat) && m.calm(s, s.LearnerSeat):
		s.Former = seat.Node
		*seat = Seat{Node: s.Learner, Generation: seat.Generation + 1}
		s.Learner, s.LearnerSeat = "", 0
	}
}

// calm reports whether a holder either answers or is known to be gone. A silent one should be excluded first, or a peer
// that restarts in the move would wait for its copy.
func (m *mover) calm(s *Shard, seat int) bool {
	node := s.Seats[seat].Node
	return m.up(node) || m.Lost[node] && (!m.Fresh[node] || m.excluded(s, seat))
}

// begin starts the most useful move, and reports whether there was one.
func (m *mover) begin() bool {
	var takers []Node
	fewest := map[int]int{} // by cell
	for _, n := range m.Nodes {
		if m.up(n.Name) && !m.evicts(n.Name) && !m.Unfit[n.Name] {
			takers = append(takers, n)
			if least, known := fewest[n.Cell]; !known || m.seats[n.Name] < least {
				fewest[n.Cell] = m.seats[n.Name]
			}
		}
	}
	var best *Shard
	var bestSeat int
	var bestTaker string
	var bestGain gain
	for i := range m.Cluster.Shards {
		s := &m.Cluster.Shards[i]
		for seat := range s.Seats {
			if s.Learner != "" || !m.othersServe(s, seat) {
				continue
			}
			taker, gained := m.bestTaker(s, seat, takers, fewest[s.Cell])
			// The move waits for the best taker rather than go to a worse one that is idle.
			if taker != "" && m.learning[taker] < learnersPerNode && (best == nil || slices.Compare(gained[:], bestGain[:]) > 0) {
				best, bestSeat, bestTaker, bestGain = s, seat, taker, gained
			}
		}
	}
	if best == nil {
		return false
	}
	m.count(best, -1)
	best.Learner, best.LearnerSeat = bestTaker, bestSeat
	m.count(best, 1)
	return true
}

// gain is what a move is good for, most important first: a missing copy, an eviction, a zone, the shard's cell, relief
// for the fullest disk, by its largest shard, balance, and fewer pairs of nodes that share shards.
type gain [8]int

// bestTaker returns the node that should take a seat, if any. No taker in the cell has fewer seats than fewest.
func (m *mover) bestTaker(s *Shard, seat int, takers []Node, fewest int) (taker string, _ gain) {
	holder := m.node(s.Seats[seat].Node)
	evicted, fill := m.evicts(holder.Name), m.fill(holder.Name)
	urgent := evicted || fill > brimming // a replica that starts on a full disk never serves
	if !urgent && (s.Former != "" || !m.serves(s, seat)) {
		return "", gain{}
	}
	a, b := m.node(s.Seats[(seat+1)%Replicas].Node), m.node(s.Seats[(seat+2)%Replicas].Node)
	clashes := func(n Node) int {
		return one(n.Zone != "" && n.Zone == a.Zone) + one(n.Zone != "" && n.Zone == b.Zone)
	}
	held := m.seats[holder.Name]
	stray := func(n Node) int { return one(n.Cell != s.Cell) }
	if !evicted && clashes(holder) == 0 && stray(holder) == 0 && fill <= filling && (held-1 <= fewest || m.crossing) {
		return "", gain{}
	}
	// sharing counts the other two holders with which a node shares at least so many shards.
	sharing := func(node string, least int) int {
		return one(m.partners[[2]string{node, a.Name}] >= least) + one(m.partners[[2]string{node, b.Name}] >= least)
	}
	var best [6]int
	var relief int
	for _, n := range takers {
		if s.SeatOf(n.Name) >= 0 {
			continue
		}
		disks, balance := m.weighDisks(s, holder.Name, n.Name, urgent || clashes(n) < clashes(holder)), held-m.seats[n.Name]-1
		merit := [6]int{
			clashes(holder) - clashes(n), stray(holder) - stray(n), -disks.crowding, balance,
			-m.learning[n.Name], sharing(n.Name, 1),
		}
		evens := disks.relieves || disks.spare && balance > 0
		useful := evicted || slices.Compare([]int{merit[0], merit[1], one(evens)}, []int{0, 0, 0}) > 0
		if useful && disks.fits && (taker == "" || slices.Compare(merit[:], best[:]) > 0) {
			taker, best, relief = n.Name, merit, one(disks.relieves)
		}
	}
	tidier := sharing(taker, 1) - sharing(holder.Name, 2)
	missing := evicted && !m.up(holder.Name)
	return taker, gain{
		one(missing), one(evicted), best[0], best[1], relief * int(100*fill), relief * int(m.sizes[s.ID]), best[3], tidier,
	}
}
