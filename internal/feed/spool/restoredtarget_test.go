package spool

import (
	"testing"

	"github.com/lacuna-archive/lacuna/client"
)

// The target gives up the metric in the second term, and the stream takes over in the third.
func TestAStreamIsDueFromWhereARestoreEndedItsSeries(t *testing.T) {
	second, third := int64(origin+60_000), int64(origin+120_000)
	target := func(metric string) map[string]client.Stream {
		return map[string]client.Stream{"target/node": {Period: client.Second, Target: &client.Target{Profile: []client.Rule{{Metric: metric}}}}}
	}
	for start, want := range map[int64]int64{origin: 0, second: second} { // the machine's, and the time from which the stream is owed
		terms := []client.Machine{
			{Term: 1, Start: &start, End: &second, Streams: target("jobs")},
			{Term: 2, Start: &start, Since: &second, End: &third, Streams: target("load")},
			{Term: 3, Start: &start, Since: &third, Streams: target("load")},
		}
		terms[2].Streams["jobs"] = client.Stream{Period: client.Second, Start: &third}
		source := &Source{Counter: client.Counter{Machine: "n1", Metric: "jobs"}}
		source.ceded = source.cededIn(terms)
		d := &declarer{known: map[string][]client.Machine{"n1": terms}}
		var got int64
		if waiting := d.reachBack(source).Waiting; waiting != nil {
			got = *waiting
		}
		if got != want {
			t.Errorf("with the start %d, the stream waits from %d, want %d", start, got, want)
		}
	}
}
