package placement

import (
	"slices"
	"strings"
)

// groupSize is the fewest nodes that are given shards of their own. A larger group spreads a failed
// node's load wider, but has more pairs of nodes whose failure stops a shard, and more messages.
const groupSize = 8

// foundingGroups deals the founders into as many groups of at least some size as can each keep a shard's
// zones apart.
func foundingGroups(founders []Node, size int) [][]Node {
	byZone := slices.SortedStableFunc(slices.Values(founders), func(a, b Node) int {
		return strings.Compare(a.domain(), b.domain())
	})
	wanted := min(Replicas, countZones(founders))
	unfit := func(g []Node) bool {
		return len(g) < size || countZones(g) < wanted || crowded(g) && !crowded(founders)
	}
	for n := len(founders) / size; n > 1; n-- {
		// Dealing straight on keeps the groups' sizes level. Beginning again with each zone keeps their zones level.
		straight, zoneByZone, dealt := make([][]Node, n), make([][]Node, n), map[string]int{}
		for i, node := range byZone {
			j := dealt[node.domain()] % n
			straight[i%n], zoneByZone[j] = append(straight[i%n], node), append(zoneByZone[j], node)
			dealt[node.domain()]++
		}
		for _, groups := range [][][]Node{straight, zoneByZone} {
			if !slices.ContainsFunc(groups, unfit) {
				return groups
			}
		}
	}
	return [][]Node{founders}
}

func zoneSizes(nodes []Node) map[string]int {
	sizes := map[string]int{}
	for _, n := range nodes {
		sizes[n.domain()]++
	}
	return sizes
}

func countZones(nodes []Node) int { return len(zoneSizes(nodes)) }

// crowded reports whether a zone has so many of the nodes that they cannot all get their share.
func crowded(nodes []Node) bool {
	for _, size := range zoneSizes(nodes) {
		if size*Replicas > len(nodes) {
			return true
		}
	}
	return false
}

// addShards places new shards on a group of nodes. Each seat goes to the node with the fewest,
// outside the shard's zones if possible. Ties go to the zone with the most seats still to fill, and
// then to a node that shares few shards with the others, so a failed node's load falls on many.
// First seats, which do more of the work of queries, are spread evenly too, and so are the
// second seats behind each node's first, which take that work over when it fails.
func (c *Cluster) addShards(group []Node, cell, count int) {
	seats, firsts, shared := make([]int, len(group)), make([]int, len(group)), map[[2]int]int{}
	seconds := map[[2]int]int{}  // by first and second seat
	unfilled := map[string]int{} // in seats times the group's size
	for _, n := range group {
		unfilled[n.domain()] += count * Replicas
	}
	for range count {
		shard, chosen := Shard{ID: len(c.Shards), Cell: cell}, []int(nil)
		for range Replicas {
			best, bestCost := -1, []int(nil)
			for i, n := range group {
				cost := []int{0, seats[i], -unfilled[n.domain()], 0}
				for _, j := range chosen {
					cost[0] += one(group[j].domain() == n.domain())
					cost[3] += shared[[2]int{i, j}] + shared[[2]int{j, i}]
				}
				if !slices.Contains(chosen, i) && (best < 0 || slices.Compare(cost, bestCost) < 0) {
					best, bestCost = i, cost
				}
			}
			for _, j := range chosen {
				shared[[2]int{best, j}]++
			}
			chosen = append(chosen, best)
			seats[best]++
			unfilled[group[best].domain()] -= len(group)
		}
		first := slices.MinFunc(chosen, func(a, b int) int { return firsts[a] - firsts[b] })
		firsts[first]++
		others := slices.DeleteFunc(chosen, func(i int) bool { return i == first })
		slices.SortStableFunc(others, func(a, b int) int { return seconds[[2]int{first, a}] - seconds[[2]int{first, b}] })
		seconds[[2]int{first, others[0]}]++
		for seat, i := range append([]int{first}, others...) {
			shard.Seats[seat].Node = group[i].Name
		}
		c.Shards = append(c.Shards, shard)
	}
}
