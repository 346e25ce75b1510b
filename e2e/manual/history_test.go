package manual

import (
	"fmt"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

const (
	machines = 48 // each at a site of its own, so that most shards have one
	second   = int64(client.Second)
	day      = int64(client.Day)
	maxJobs  = 9

	newYear2020 = 1577836800000
)

// history is what the machines have done. In round k each took its reading k. Reading 2 of the first machine was never sent.
type history struct {
	origin int64
	rounds atomic.Int64 // that are acknowledged
	extra  int          // declarations that were made to see that they succeed
}

func newHistory() *history {
	return &history{origin: model.Floor(time.Now().UnixMilli(), model.Day) - 3*day}
}

func machine(i int) string { return fmt.Sprintf("m%02d", i) }

func value(i int, round int64) float64 { return float64((int64(i) + 7*round) % (maxJobs + 1)) }

func unsent(i int, round int64) bool { return i == 0 && round == 2 }

func (c *cluster) declareMachines(list ...client.Machine) {
	c.Helper()
	archive := c.client(patience, c.running()...)
	defer archive.Close()
	_, err := archive.Declare(c.Context(), client.Declaration{Backdate: true, Machines: list})
	c.must(err)
}

func (c *cluster) declare() {
	c.Helper()
	var list []client.Machine
	for i := range machines {
		list = append(list, client.Machine{
			Name: machine(i), Site: fmt.Sprint("s", i), Start: &c.origin, Labels: map[string]string{"grid": []string{"north", "south"}[i%2]},
			Streams: map[string]client.Stream{"jobs": {Period: client.Second, Min: new(client.Float(0)), Max: new(client.Float(maxJobs))}},
		})
	}
	c.declareMachines(list...)
}

func (c *cluster) send(archive *client.Client, round int64) error {
	var w client.Write
	for i := range machines {
		if !unsent(i, round) {
			w.Runs = append(w.Runs, client.Run{
				Machine: machine(i), Metric: "jobs", Seq: round, Time: c.origin + (round-1)*second, Values: []float64{value(i, round)},
			})
		}
	}
	result, err := archive.Write(c.Context(), &w)
	if err != nil {
		return err
	}
	return result.Err()
}

func (c *cluster) write(rounds int) {
	c.Helper()
	c.writeThrough(rounds, c.running()...)
}

func (c *cluster) writeThrough(rounds int, nodes ...*node) {
	c.Helper()
	archive := c.client(patience, nodes...)
	defer archive.Close()
	for range rounds {
		c.must(c.send(archive, c.rounds.Load()+1))
		c.rounds.Add(1)
	}
}

// traffic writes and asks through the nodes that run, with a client that tries another node as any does, until the result is called.
func (c *cluster) traffic() (stop func()) {
	archive := c.client(patience, c.running()...)
	var stopped atomic.Bool
	var loop sync.WaitGroup
	loop.Go(func() {
		defer archive.Close()
		for tick := time.Tick(100 * time.Millisecond); !stopped.Load(); <-tick {
			err := c.send(archive, c.rounds.Load()+1)
			if err == nil {
				err = c.compareSum(archive, c.rounds.Add(1))
			}
			if err != nil {
				c.Errorf("in round %d: %v", c.rounds.Load(), err)
				return
			}
		}
	})
	stop = func() { stopped.Store(true); loop.Wait() }
	c.Cleanup(stop)
	return stop
}

func (c *cluster) compareSum(archive *client.Client, rounds int64) error {
	a, err := archive.Query(c.Context(), client.Query{Metric: "jobs", Over: "sum", Across: "sum", From: c.origin, To: c.origin + rounds*second})
	if err != nil {
		return err
	}
	var sum float64
	for round := int64(1); round <= rounds; round++ {
		for i := range machines {
			if !unsent(i, round) {
				sum += value(i, round)
			}
		}
	}
	if a.Complete || a.Counts != counts(rounds) || len(a.Series) != 1 || !slices.Equal(
		slices.Concat(a.Series[0].Observed, a.Series[0].Lower, a.Series[0].Upper), client.Floats{sum, sum, sum + maxJobs}) {
		return fmt.Errorf("%d rounds add up to %v, with one reading missing, but the answer has %+v and %+v", rounds, sum, a.Counts, a.Series)
	}
	return nil
}

func counts(rounds int64) client.Counts {
	return client.Counts{Stored: machines*rounds - 1, Missing: 1, AtLeast: 1, InGaps: 1}
}

func (c *cluster) compareReadings(archive *client.Client, rounds int64) error {
	stored, err := archive.Readings(c.Context(), client.Selection{Metric: "jobs", From: c.origin, To: c.origin + rounds*second})
	if err != nil {
		return err
	}
	got, want := map[string]map[int64]float64{}, map[string]map[int64]float64{}
	for _, s := range stored.Sources {
		got[s.Machine] = map[int64]float64{}
		for _, run := range s.Runs {
			for j, t := range run.Times {
				got[s.Machine][t] = run.Values[j]
			}
		}
	}
	for i := range machines {
		want[machine(i)] = map[int64]float64{}
		for round := int64(1); round <= rounds; round++ {
			if !unsent(i, round) {
				want[machine(i)][c.origin+(round-1)*second] = value(i, round)
			}
		}
	}
	if stored.Counts != counts(rounds) || !reflect.DeepEqual(got, want) {
		return fmt.Errorf("after %d rounds the readings differ, and count %+v", rounds, stored.Counts)
	}
	return nil
}

// whole wants every running node to be ready, and to show all that is acknowledged.
func (c *cluster) whole() {
	c.Helper()
	c.ready()
	for _, n := range c.running() {
		c.wholeOn(n)
	}
}

func (c *cluster) wholeOn(n *node) {
	c.Helper()
	archive, rounds := c.client(patience, n), c.rounds.Load()
	defer archive.Close()
	c.must(c.compareReadings(archive, rounds))
	c.must(c.compareSum(archive, rounds))
}

// sound wants the cluster to be whole, and to take declarations and readings.
func (c *cluster) sound() {
	c.Helper()
	c.whole()
	c.declareAnother()
	c.write(1)
	c.whole()
}

func (c *cluster) declareAnother() {
	c.Helper()
	c.extra++
	c.declareMachines(client.Machine{Name: fmt.Sprint("extra", c.extra), Site: "s0", Streams: map[string]client.Stream{"other": {Period: client.Minute}}})
}

// importTwoHours imports the readings 3 and 4 for a machine of the site ayr, and returns a command that asks for their complete mean.
func (d *desk) importTwoHours(metric, machine string, from int64) (question string) {
	d.Helper()
	const hour = int64(client.Hour)
	d.run(fmt.Sprintf(`printf 'time,value\n%d,3\n%d,4\n' >rows.csv`, from, from+hour))
	d.run(fmt.Sprintf("lacuna import --metric %s --machine %s --site ayr --period 1h --through %d rows.csv", metric, machine, from+2*hour))
	return fmt.Sprintf("lacuna query %s --from %d --to %d --require-complete", metric, from, from+2*hour)
}
