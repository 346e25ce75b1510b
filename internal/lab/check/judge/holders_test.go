package judge

import (
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/check/record"
)

func TestAFormerHolderIsAwaitedOnlyIfItLostItsSeatEarlyInItsOutage(t *testing.T) {
	layout := func(at time.Duration, replicas ...string) *record.Event {
		shards := []client.Shard{{ID: 7, Replicas: replicas}}
		return &record.Event{Begin: at, End: at + time.Second, Cluster: &client.Cluster{Shards: shards}}
	}
	const left = time.Minute
	request := &record.Event{Begin: time.Hour, End: time.Hour + time.Second}
	for moved, want := range map[time.Duration]bool{
		left - 10*time.Second: false, left + 10*time.Second: true, left + 40*time.Second: false, 2 * time.Hour: true,
	} {
		j := &judge{
			layouts: []*record.Event{layout(0, "n1", "n2", "n3"), layout(moved, "n4", "n2", "n3")},
			outages: outages{{"n1", left, never}},
		}
		if got := j.awaited(request, "n1", 7); got != want {
			t.Errorf("n1 left at %v and its seat moved at %v: awaited is %v", left, moved, got)
		}
	}
}
