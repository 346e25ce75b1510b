package cli

import (
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

func TestReadingsThatWaitBeforeAPlannedTermAreAdmittedFromTheirTime(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	f := farm{operator{t, cluster}, cluster.Client()}
	f.declare(hourly("planned", client.Hour, "jobs"))
	f.do(0, "machines change planned --site bude --since %d --yes", time.Now().AddDate(0, 1, 0).UnixMilli())
	f.declare(client.Machine{Name: "planned", Streams: map[string]client.Stream{"load": {Period: client.Hour, Start: new(hourOf(2))}}})
	f.declare(client.Machine{Name: "planned", Streams: map[string]client.Stream{"load": {Waiting: new(hourOf(2))}}})
	if admitted, err := admitLost(t.Context(), f.archive); admitted != 0 || err != nil {
		t.Errorf("a restore admits %d machines: %v", admitted, err)
	}
	f.says(0, clock(hourOf(2)), "machines admit --yes")
}

func TestAStreamIsAdmittedFromItsReturnIfTheMachineKeptItsLabels(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	f := farm{operator{t, cluster}, cluster.Client()}
	for name, labels := range map[string]map[string]string{"same": nil, "other": {"rack": "r9"}} {
		f.declare(hourly(name, client.Hour, "jobs", "load"))
		f.declare(client.Machine{Name: name, Streams: map[string]client.Stream{"load": {End: new(hourOf(1))}}})
		returned := map[string]client.Stream{"load": {Period: client.Hour, Waiting: new(hourOf(2))}}
		f.declare(client.Machine{Name: name, Term: 2, Since: new(hourOf(4)), Labels: labels, Streams: returned})
	}
	f.says(0, "Admitted 1 machine", "machines admit --yes")
	f.says(0, "Nothing to admit", "machines admit --yes")
	for name, saved := range map[string]int64{"same": 1, "other": 0} {
		run := client.Run{Machine: name, Metric: "load", Epoch: hourOf(2), Seq: 1, Time: hourOf(2), Values: []float64{1}}
		if result, err := f.archive.Write(t.Context(), &client.Write{Runs: []client.Run{run}}); err != nil || result.Saved != saved {
			t.Errorf("%s: got %+v, %v", name, result, err)
		}
	}
	for name, since := range map[string]int64{"same": hourOf(0), "other": hourOf(2)} {
		entry := client.Machine{Name: name, Streams: map[string]client.Stream{"load": {Since: &since}}}
		if _, err := f.archive.Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{entry}}); !client.HasCode(err, client.CodeConflict) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestReadingsAreAdmittedPastAFirstTermThatEndedWhereTheyBegin(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	f := farm{operator{t, cluster}, cluster.Client()}
	m, waiting := hourly("new", client.Hour, "jobs"), map[string]client.Stream{"jobs": {Waiting: new(hourOf(1))}}
	m.Start = new(hourOf(2))
	f.declare(m)
	f.declare(client.Machine{Name: m.Name, Streams: waiting})
	f.declare(client.Machine{Name: m.Name, End: new(hourOf(1))})
	f.declare(client.Machine{Name: m.Name, Term: 2, Since: new(hourOf(3)), Labels: map[string]string{"rack": "r9"}, Streams: waiting})
	f.says(0, "Admitted 1 machine", "machines admit --yes")
	f.says(0, "Nothing to admit", "machines admit --yes")
	run := client.Run{Machine: m.Name, Metric: "jobs", Epoch: hourOf(1), Seq: 1, Time: hourOf(1), Step: client.Hour, Values: []float64{1, 2, 4}}
	if result, err := f.archive.Write(t.Context(), &client.Write{Runs: []client.Run{run}}); err != nil || result.Saved != 3 {
		t.Fatalf("got %+v, %v", result, err)
	}
	a, err := f.archive.Query(t.Context(), client.Query{Metric: "jobs", From: hourOf(0), To: hourOf(4), By: []string{"rack"}, Over: "sum"})
	if err != nil || !a.Complete || len(a.Series) == 0 || a.Series[len(a.Series)-1].Observed[0] != 7 {
		t.Errorf("got %+v, %v", a, err)
	}
}

func TestAStreamIsAdmittedThroughATermThatHasNoSlot(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	f := farm{operator{t, cluster}, cluster.Client()}
	f.declare(hourly("m", client.Hour, "jobs"))
	f.declare(client.Machine{Name: "m", Term: 2, Since: new(hourOf(3) - 1)})
	added := map[string]client.Stream{"load": {Period: client.Hour, Start: new(hourOf(1)), Waiting: new(hourOf(1))}}
	f.declare(client.Machine{Name: "m", Term: 3, Since: new(hourOf(3)), Streams: added})
	f.says(0, "Admitted 1 machine", "machines admit --yes")
	f.says(0, "Nothing to admit", "machines admit --yes")
}
