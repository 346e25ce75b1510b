package node

import (
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/internal/replica"
)

func TestAShardIsStoppedOnlyIfNoTwoReplicasServeTogether(t *testing.T) {
	shard := &placement.Shard{Seats: [3]placement.Seat{{Node: "a"}, {Node: "b"}, {Node: "c"}}}
	for name, c := range map[string]struct {
		short   map[string]string // whom each serving replica finds short
		stopped bool
	}{
		"all are behind after a move": {short: map[string]string{"a": "a", "b": "b", "c": "c"}},
		"a seat changes hands":        {short: map[string]string{"a": "ac", "b": "bc"}},
		"one is cut off":              {short: map[string]string{"a": "c", "b": "c", "c": "ab"}},
		"one serves":                  {short: map[string]string{"a": "bc"}, stopped: true},
		"two serve apart":             {short: map[string]string{"a": "bc", "b": "c"}, stopped: true},
	} {
		reports := map[string]report{}
		for node, short := range c.short {
			var st replica.ShardStatus
			st.Serving, st.Short = true, strings.Split(short, "")
			reports[node] = report{Shards: map[int]replica.ShardStatus{0: st}}
		}
		if got := describeShard(shard, nil, reports); got.Stopped != c.stopped {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

// The keeper answers the leader while it is still being opened.
func TestANodeReportsBeforeItHasAKeeper(t *testing.T) {
	var n Node
	if shards, disk := n.shardReports(), n.disk(); len(shards) > 0 || disk.Room != 0 {
		t.Errorf("it reports %v on %+v", shards, disk)
	}
}
