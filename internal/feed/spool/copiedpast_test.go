package spool

import (
	"testing"

	"github.com/lacuna-archive/lacuna/client"
)

func TestANewSpoolDoesNotResumeTheTargetOfACopysEarlierLabels(t *testing.T) {
	in := func(rack string) *client.Target {
		return &client.Target{Labels: map[string]string{"job": "node", "instance": "wn2:9100", "rack": rack}, Profile: []client.Rule{{Metric: "load"}}}
	}
	terms := []client.Machine{{Name: "wn2", Streams: map[string]client.Stream{
		"target/node@2026-03-01": {Target: in("r1"), End: new(int64(5000))}, "target/node-2": {Target: in("r2")},
	}}}
	source := Source{id: 1, target: newTarget(in("r1"))}
	source.Machine, source.Metric = "wn2", "target/node"
	names := namesIn(terms, []Source{source})
	if names[1] != "target/node-2" {
		t.Errorf("a backlog under the earlier labels goes to %q", names[1])
	}
}
