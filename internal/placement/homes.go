package placement

import (
	"cmp"
	"maps"
	"slices"
)

// Order returns a shard's seats as questions prefer them: its home, the stand-in for that, and the third.
func (s *Shard) Order() [Replicas]int {
	step := 1 + one(s.Backwards)
	return [Replicas]int{s.Home, (s.Home + step) % Replicas, (s.Home + 2*step) % Replicas}
}

// Ordered returns the holders in their [Shard.Order].
func (s *Shard) Ordered() (nodes [Replicas]string) {
	for i, seat := range s.Order() {
		nodes[i] = s.Seats[seat].Node
	}
	return nodes
}

func (s *Shard) isMoving() bool { return s.Learner != "" || s.Former != "" }

// levelHomes gives every node as equal a number of homes as its seats allow, and then spreads their stand-ins. No data
// moves. Each change costs a cold file cache, so it makes none that levels nothing, and none in a shard that is moving.
func (c *Cluster) levelHomes() {
	for c.passAHome() {
	}
	for c.spreadStandIns() {
	}
}

// passAHome finds the shortest chain of shards by which a node can pass one home to a node with at least two fewer.
// The nodes between them each take one and give one. It reports whether there was such a chain.
func (c *Cluster) passAHome() bool {
	homes := map[string][]*Shard{}
	for i := range c.Shards {
		s := &c.Shards[i]
		homes[s.Ordered()[0]] = append(homes[s.Ordered()[0]], s)
	}
	busiestFirst := func(a, b string) int { return cmp.Or(len(homes[b])-len(homes[a]), cmp.Compare(a, b)) }
	// through has the shard that each node would take. A node that was of no use to one giver is of none to a less busy one.
	through := map[string]*Shard{}
	for _, giver := range slices.SortedFunc(maps.Keys(homes), busiestFirst) {
		if _, reached := through[giver]; reached {
			continue
		}
		through[giver] = nil
		for queue := []string{giver}; len(queue) > 0; queue = queue[1:] {
			for _, s := range homes[queue[0]] {
				for _, taker := range s.Ordered() {
					if _, reached := through[taker]; reached || s.isMoving() {
						continue
					}
					through[taker], queue = s, append(queue, taker)
					if len(homes[taker]) < len(homes[giver])-1 {
						passAlong(through, taker)
						return true
					}
				}
			}
		}
	}
	return false
}

// passAlong makes a node the home of the shard through which it was reached, and likewise that shard's last home.
func passAlong(through map[string]*Shard, taker string) {
	for s := through[taker]; s != nil; s = through[taker] {
		giver := s.Ordered()[0]
		s.Home, taker = s.SeatOf(taker), giver
	}
}

// spreadStandIns has many nodes stand in for each home, and each for as many shards, so that the work of a failed or
// lagging node falls on many. It reports whether it has changed any.
func (c *Cluster) spreadStandIns() (changed bool) {
	behind, total := map[[2]string]int{}, map[string]int{}
	count := func(s *Shard, sign int) {
		nodes := s.Ordered()
		behind[[2]string{nodes[0], nodes[1]}] += sign
		total[nodes[1]] += sign
	}
	for i := range c.Shards {
		count(&c.Shards[i], 1)
	}
	for i := range c.Shards {
		s := &c.Shards[i]
		count(s, -1)
		nodes := s.Ordered()
		gain := cmp.Or(behind[[2]string{nodes[0], nodes[1]}]-behind[[2]string{nodes[0], nodes[2]}], total[nodes[1]]-total[nodes[2]])
		if gain > 0 && !s.isMoving() {
			s.Backwards, changed = !s.Backwards, true
		}
		count(s, 1)
	}
	return changed
}
