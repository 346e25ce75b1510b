package ingest

import "github.com/lacuna-archive/lacuna/model"

// shardWrite is the facts of one request that belong to one shard.
type shardWrite struct {
	shard int
	facts []model.Fact
	index []int32 // of each fact in the request: runs first, then marks
	cost  int64   // set by cut
	// verdicts is set by dispatch. It is nil if every fact is saved, and
	// otherwise holds nil or a *model.Conflict for each.
	verdicts []error
	// revision is the newest inventory that the replicas had as they judged, or 0 if the origin's program does not tell.
	revision uint64
}

// splitter groups facts by shard. It is told their shards first, so that each fact is written once,
// where it will stay.
type splitter struct {
	writes []shardWrite
	place  []int32 // by shard: in shard writes, plus one
}

// noShard stands for the shard of a fact that has none.
const noShard = -1

// newSplitter has room for n facts, given the shard of each.
func newSplitter(shardCount, n int, shardOf func(i int) int) splitter {
	s := splitter{place: make([]int32, shardCount)}
	var sizes []int
	for i := range n {
		shard := shardOf(i)
		if shard == noShard {
			continue
		}
		if s.place[shard] == 0 {
			s.writes, sizes = append(s.writes, shardWrite{shard: shard}), append(sizes, 0)
			s.place[shard] = int32(len(s.writes))
		}
		sizes[s.place[shard]-1]++
	}
	facts, index := make([]model.Fact, n), make([]int32, n)
	for i, size := range sizes {
		s.writes[i].facts, s.writes[i].index = facts[:0:size], index[:0:size]
		facts, index = facts[size:], index[size:]
	}
	return s
}

// add puts fact i of the request into the write for its shard.
func (s *splitter) add(shard, i int, f *model.Fact) {
	p := &s.writes[s.place[shard]-1]
	p.facts, p.index = append(p.facts, *f), append(p.index, int32(i))
}
