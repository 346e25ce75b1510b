package holds

import (
	"testing"

	"github.com/lacuna-archive/lacuna/client"
)

func TestOnlyAMachineWhoseLastTermHasAnAgentsStreamsHasAnOldAgent(t *testing.T) {
	plain, start := client.Stream{Period: client.Minute}, new(int64(0))
	held := client.Stream{Period: client.Minute, Hold: client.Minute}
	agents := map[string]client.Stream{"free_cpus": plain, "disk_free": plain, "load": plain, "running_jobs": plain}
	streams, err := Lacking([]client.Machine{
		{Name: "running", Start: start, Streams: agents},
		{Name: "upgraded", Start: start, End: new(int64(client.Hour)), Streams: agents},
		{Name: "upgraded", Term: 2, Start: start, Streams: map[string]client.Stream{"load": held, "free_cpus": held, "disk_free": held}},
		{Name: "imported", Start: start, Streams: map[string]client.Stream{"load": plain}},
	}, nil, 0)
	if err != nil || len(streams) != 9 {
		t.Fatalf("got %v, %v", streams, err)
	}
	for _, s := range streams {
		if s.OldAgent != (s.Machine == "running") {
			t.Errorf("got %+v", s)
		}
	}
}
