package placement

import (
	"slices"
	"testing"
)

func TestHomesShareTheMachinesAndTheLargeSites(t *testing.T) {
	s := founded(threeZones(6)...)
	l, machines, large := s.Loads(nil), make([]int, 6), make([]int, 6)
	for rank := range 300 {
		size := 8000 / (rank + 2)
		var used []int
		for left := size; left > 0; left -= SliceSize {
			shard, n := l.ShardForSlice(used, "", size, 1), min(left, SliceSize)
			used = append(used, shard)
			l.Add(shard, "", n, size)
			home, _ := s.nodeIndex(s.Shards[shard].Seats[0].Node)
			machines[home] += n
			large[home] += n * one(size >= 1000)
		}
	}
	if share := int(l.weight) / 6; 10*slices.Max(machines) > 11*share || 2*slices.Max(large) > 3*slices.Min(large) {
		t.Errorf("the homes have %v machines, and of the large sites %v", machines, large)
	}
}
