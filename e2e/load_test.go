package e2e

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

// fleet declares machines m0, m1, … at ten sites.
func fleet(t *testing.T, c *client.Client, machines int) {
	d := client.Declaration{Backdate: true}
	for i := range machines {
		d.Machines = append(d.Machines, client.Machine{Name: fmt.Sprint("m", i), Site: fmt.Sprint("s", i%10), Start: new(minute(0)),
			Streams: map[string]client.Stream{"jobs": {Period: client.Minute}}})
	}
	_, err := c.Declare(t.Context(), d)
	must(t, err)
}

func runOf(machine int, first int64, values ...float64) client.Run {
	return client.Run{Machine: fmt.Sprint("m", machine), Metric: "jobs", Seq: first, Time: minute(first - 1), Values: values}
}

// A request of many rounds and shards, most of them on other nodes, still names each refusal by its own index.
func TestALargeWriteIsJudgedRunByRun(t *testing.T) {
	const machines, readings = 1000, 1000
	cluster := nodetest.Start(t, 6)
	fleet(t, cluster.Client(), machines)
	for _, inJSON := range []bool{false, true} {
		c, err := client.New(client.Config{URLs: cluster.URLs(), JSON: inJSON})
		must(t, err)
		defer c.Close()
		rivals := []int{0, 457, 999}
		var w client.Write
		for _, m := range rivals {
			w.Runs = append(w.Runs, runOf(m, readings, 2))
		}
		_, err = c.Write(t.Context(), &w)
		must(t, err)

		w.Runs = nil
		for m := range machines {
			w.Runs = append(w.Runs, runOf(m, 1, slices.Repeat([]float64{1}, readings)...))
		}
		result, err := c.Write(t.Context(), &w)
		must(t, err)
		var refused []int
		for _, r := range result.Refused {
			refused = append(refused, *r.Run)
		}
		const saved = (machines - 3) * readings
		if !slices.Equal(refused, rivals) || result.Saved != saved {
			t.Errorf("saved %d, refused %v", result.Saved, refused)
		}
		a, err := c.Query(t.Context(), client.Query{Metric: "jobs", From: minute(0), To: minute(readings), Over: "sum"})
		must(t, err)
		if a.Stored != saved+3 || a.Series[0].Observed[0] != saved+6 {
			t.Errorf("stored %d, sum %v", a.Stored, a.Series[0].Observed)
		}
	}
}

// Far more backlog is pushed than the nodes start at once. Live writes are never
// refused meanwhile, and in the end everything is there.
func TestAStormLosesNothingAndRefusesNoLiveReading(t *testing.T) {
	const machines, requests, readings = 200, 10, 2000
	cluster := nodetest.Start(t, 3)
	patient := cluster.Client()
	fleet(t, patient, machines+1)
	var storm sync.WaitGroup
	for m := range machines {
		storm.Go(func() {
			for i := int64(requests - 1); i >= 0; i-- {
				run := runOf(m, i*readings+1, slices.Repeat([]float64{math.Pi}, readings)...)
				if _, err := patient.Write(t.Context(), &client.Write{Runs: []client.Run{run}}); err != nil {
					t.Error(err)
				}
			}
		})
	}
	over := make(chan struct{})
	go func() {
		storm.Wait()
		close(over)
	}()
	defer func() { <-over }()

	once, err := client.New(client.Config{URLs: cluster.URLs()[:1], Patience: -1})
	must(t, err)
	defer once.Close()
	live := &client.Write{Runs: []client.Run{{Machine: fmt.Sprint("m", machines), Metric: "jobs", Seq: 1, Time: time.Now().UnixMilli(), Values: []float64{1}}}}
	for raging := true; raging; {
		select {
		case <-over:
			raging = false
		default:
		}
		if result, err := once.Write(t.Context(), live); err != nil || result.Saved != 1 {
			t.Fatalf("a live write: %+v, %v", result, err)
		}
	}
	a, err := patient.Query(t.Context(), client.Query{Over: "avg", Metric: "jobs", From: minute(0), To: minute(requests * readings)})
	must(t, err)
	if a.Stored != machines*requests*readings {
		t.Errorf("%d readings are stored", a.Stored)
	}
}
