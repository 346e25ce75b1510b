package bench

import (
	"context"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

// A run judges everything before its backlog as stored, so catchUp must find what any one source has not sent.
func TestCatchingUpSendsWhatOneSourceStillOwes(t *testing.T) {
	const start = 1767225600000 // 2026-01-01
	const until = start + 4*sim.Day + 17*sim.Minute
	streams := []sim.Stream{{Metric: sim.RunningJobs, Start: start}, {Metric: sim.LoadAverage, Start: until - 3*sim.Hour}}
	f, err := sim.New(sim.Config{Seed: 4, Machines: 60, Streams: streams})
	if err != nil {
		t.Fatal(err)
	}
	machine := f.AllSites[0].Machines[len(f.AllSites[0].Machines)-1].Name
	for name, c := range map[string]struct {
		metric       sim.Metric
		from, loaded int64 // the source lacks a minute at from, and all others are loaded up to loaded
		sent         bool  // or else the load has finished, and the archive has lost that minute
	}{
		"the end of a backlog":           {sim.RunningJobs, until - sim.Minute, until, true},
		"another metric":                 {sim.LoadAverage, until - 2*sim.Hour, until, true},
		"a run of some days ago":         {sim.RunningJobs, start + sim.Hour, start + 4*sim.Hour, true},
		"a late run of a cut-short load": {sim.RunningJobs, until - 40*sim.Hour, until, true},
		"a cut-short load, backwards":    {sim.RunningJobs, start + sim.Hour, until, true},
		"an old loss is left to be seen": {sim.RunningJobs, start + sim.Hour, until, false},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, archive := t.Context(), nodetest.Start(t, 3).Client()
			if err := f.Declare(ctx, archive, f.AllSites); err != nil {
				t.Fatal(err)
			}
			load := func(from, to int64, sink sim.Sink) {
				if _, err := f.Load(ctx, sim.History{From: from, To: to}, sink); err != nil {
					t.Fatal(err)
				}
			}
			all, to := sim.ClientSink(archive), c.from+sim.Minute
			load(start, c.from, all)
			load(c.from, to, func(ctx context.Context, w *client.Write) error {
				return all(ctx, &client.Write{Runs: slices.DeleteFunc(slices.Clone(w.Runs), func(r client.Run) bool {
					return r.Machine == machine && r.Metric == string(c.metric)
				})})
			})
			load(to, c.loaded, all)
			if !c.sent {
				if err := f.LeaveReceipt(ctx, archive, sim.Part{}, start, c.loaded); err != nil {
					t.Fatal(err)
				}
			}

			if err := catchUp(ctx, archive, f, sim.Part{}, until, Log{Notes: io.Discard}); err != nil {
				t.Fatal(err)
			}
			match := fmt.Sprintf("{machine=%q}", machine)
			answer, err := archive.Query(ctx, client.Query{Metric: string(c.metric), Match: match, Over: "avg", From: c.from, To: to})
			if err != nil || answer.Complete != c.sent {
				t.Fatalf("that minute is answered with %+v, %v", answer, err)
			}
		})
	}
}
