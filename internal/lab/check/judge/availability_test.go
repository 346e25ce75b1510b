package judge

import (
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/check/record"
)

// Node a has died, and d has its seat. Then b dies too, and a write fails.
func TestADeadNodeIsNoExcuseOnceItIsReplaced(t *testing.T) {
	layout := func(at time.Duration, first string, short ...string) *record.Event {
		shard := client.Shard{Sites: []string{"ayr"}, Replicas: []string{first, "b", "c"}, Short: short}
		return &record.Event{Begin: at, End: at, Cluster: &client.Cluster{Shards: []client.Shard{shard}}}
	}
	for excused, stillShort := range map[bool][]string{true: {"d"}, false: nil} {
		j := &judge{
			layouts:  []*record.Event{layout(2, "a", "a"), layout(3, "d", "d"), layout(4, "d", stillShort...)},
			outages:  outages{{"a", 1, 9}, {"b", 5, 9}},
			machines: map[string]*machine{"m": {labels: map[string]string{"site": "ayr"}}},
		}
		write := &record.Event{Kind: record.Write, Begin: 6, End: 7}
		write.Write = &client.Write{Runs: []client.Run{{Machine: "m"}}}
		if got := j.lacksQuorum(write, []string{"a", "b"}); got != excused {
			t.Errorf("with %v short, the write is excused: %v", stillShort, got)
		}
	}
}
