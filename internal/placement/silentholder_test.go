package placement

import "testing"

func TestASilentHolderIsExcludedBeforeItsSeatMoves(t *testing.T) {
	cluster := founded("", "", "")
	cluster.Nodes = append(cluster.Nodes, Node{Name: "next", State: Active})
	cluster.Shards = cluster.Shards[:1]
	shard := &cluster.Shards[0]
	shard.Learner, shard.LearnerSeat = "next", 0
	silent, b, c := shard.Seats[0].Node, shard.Seats[1].Node, shard.Seats[2].Node
	for _, want := range []struct {
		byB, byC     string
		fresh, moves bool
	}{{"", "", true, false}, {silent, "", true, false}, {silent, silent, true, true}, {"", "", false, true}} {
		next := cluster.Rebalance(&Survey{
			Lost: map[string]bool{silent: true}, Fresh: map[string]bool{silent: want.fresh},
			Shards: map[string]map[int]ShardReport{
				b: {0: {Serving: true, Excludes: want.byB}}, c: {0: {Serving: true, Excludes: want.byC}}, "next": {0: {Copied: true}},
			},
		})
		if moved := next != nil && next.Shards[0].Former == silent; moved != want.moves {
			t.Errorf("%+v: moved is %v", want, moved)
		}
	}
}
