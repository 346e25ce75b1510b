package cli

import (
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
)

func TestSummedEndsARefusalInEveryTerm(t *testing.T) {
	o := newOperator(t)
	relayed := map[string]client.Stream{"cpus": {Period: 5000, Interval: 30_000, Hold: 45_000}}
	for _, m := range []client.Machine{
		{Name: "e1", Site: "oban", Start: new(int64(newYear)), Streams: relayed},
		{Name: "e1", Term: 2, Since: new(newYear + int64(client.Hour))},
	} {
		if _, err := o.cluster.Client().Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{m}}); err != nil {
			t.Fatal(err)
		}
	}
	expect := func(by, refusal string) {
		t.Helper()
		_, err := o.cluster.Client().Query(t.Context(), client.Query{Metric: "cpus", From: newYear, To: newYear + int64(client.Day), By: []string{by}})
		if (err != nil) != (refusal != "") || err != nil && !strings.Contains(err.Error(), refusal) {
			t.Errorf("by %s: got %v, want %q", by, err, refusal)
		}
	}
	o.expectNote(exitUsage, "machines summed --metric cpus --labels none", "add --yes")
	o.expectNote(exitFailed, "machines summed --metric cpu --labels none --yes", "no selected machine")
	expect("queue", "lacuna machines summed --metric cpus --labels none --yes")
	o.run(0, "", strings.Fields("machines summed --metric cpus --labels none --yes")...)
	expect("queue", "")
	o.run(0, "", strings.Fields("machines summed --metric cpus --labels account --yes")...)
	listing, err := o.cluster.Client().Machines(t.Context(), client.MatchMachines("e1"))
	if err != nil || strings.Join(listing.Machines[0].Streams["cpus"].Summed.Mixed, ",") != "account" {
		t.Errorf("got %+v, %v", listing, err)
	}
}
