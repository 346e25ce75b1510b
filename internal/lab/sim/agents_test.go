package sim_test

import (
	"sync"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

// A crowd starts at once, far away, with two hours of backlog. A client that takes turns among the
// nodes, or probes while it connects, opens five or more connections here.
func TestACrowdOfAgentsNeedsOneConnectionEach(t *testing.T) {
	const machines = 200
	secured, archive := nodetest.Secured(t)
	archive.URLs = nodetest.Start(t, 3, secured).URLs()
	now := time.Now()
	from := now.Add(-5 * time.Minute).Truncate(time.Minute)
	start := from.UnixMilli() - 2*sim.Hour
	f, err := sim.New(sim.Config{Seed: 1, Machines: machines, Streams: sim.AllStreams(start)})
	if err != nil {
		t.Fatal(err)
	}
	var mu sync.Mutex
	var started int
	var saved int64
	link := &sim.Link{RoundTrip: 40 * time.Millisecond}
	run := func(agents sim.Agents) {
		agents.Archive, agents.Machines, agents.Link, agents.Grace = archive, f.AllMachines, link, time.Hour
		agents.Observe = func(e sim.Errand) {
			mu.Lock()
			defer mu.Unlock()
			if saved += int64(e.Readings); e.Kind == sim.Starting {
				started++
			}
			if e.Err != nil {
				t.Error(e.Err)
			}
		}
		link.Dials.Store(0)
		if err := f.RunAgents(t.Context(), agents); err != nil {
			t.Fatal(err)
		}
		if dials := link.Dials.Load(); dials > machines*3/2 {
			t.Errorf("%d agents opened %d connections", machines, dials)
		}
	}
	run(sim.Agents{From: from, Until: from, OwedFrom: start, OwedTo: from.UnixMilli()}) // the first start
	run(sim.Agents{From: from, Until: now})                                             // a restart

	c, err := client.New(archive)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	var stored int64
	for _, metric := range sim.Metrics {
		q := client.Query{Over: "avg", Metric: string(metric), From: start, To: time.Now().UnixMilli()}
		answer, err := c.Query(t.Context(), q)
		if err != nil {
			t.Fatal(err)
		}
		stored += answer.Stored
	}
	if started != 2*machines || stored != saved || saved < machines*5*230 {
		t.Errorf("%d starts; %d readings acknowledged and %d stored", started, saved, stored)
	}
}
