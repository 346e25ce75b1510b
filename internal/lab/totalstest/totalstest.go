// Package totalstest has sites whose totals come out wrong if each machine is reduced over time before
// the machines are added up. Every interface is tested on them.
package totalstest

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
)

const (
	start  = 1767225600000 // 2026-01-01
	period = 30 * client.Second
	week   = 7 * client.Day
)

// Case is a question whose every bucket is complete, and has one figure.
type Case struct {
	Name string
	client.Query
	Want float64
}

func question(site, then string, length, step client.Duration) client.Query {
	return client.Query{
		Metric: "jobs", Match: fmt.Sprintf("{site=%q}", site), From: start, To: start + int64(length), Step: step, Then: then,
	}
}

// Cases are about what [Load] stores.
var Cases = []Case{
	{
		"a steady site, in buckets shorter than the period",
		question("steady", "", 5*client.Minute, 10*client.Second),
		4210,
	},
	{"a day in which a machine is on for half an hour", question("brief", "", client.Day, client.Day), 11.25},
	{"that day's minimum", question("brief", "min", client.Day, client.Day), 10},
	{"the weekly peak of machines that peak in turn", question("turns", "max", week, week), 3500},
}

// Load declares the sites, and stores their readings.
func Load(t *testing.T, c *client.Client) {
	t.Helper()
	d, w := client.Declaration{Backdate: true}, client.Write{}
	add := func(site string, period client.Duration, values []float64) {
		name := fmt.Sprint("n", len(d.Machines))
		d.Machines = append(d.Machines, client.Machine{
			Name: name, Site: site, Start: new(int64(start)),
			Streams: map[string]client.Stream{"jobs": {Period: period, Hold: period}},
		})
		phase := int64(len(d.Machines)) * 7919 % int64(period)
		w.Runs = append(w.Runs, client.Run{Machine: name, Metric: "jobs", Seq: 1, Time: start + phase, Values: values})
		w.Marks = append(
			w.Marks,
			client.Mark{Machine: name, Metric: "jobs", Seq: int64(len(values)), Through: start + int64(week)},
		)
	}
	for range 100 {
		add("steady", period, slices.Repeat([]float64{42}, 10))
	}
	add("steady", period, slices.Repeat([]float64{10}, 10))
	add("brief", period, slices.Repeat([]float64{10}, 2880))
	add("brief", period, slices.Repeat([]float64{60}, 60))
	for i := range 70 { // each has 73 in one hour, in which its neighbour has 27
		values := slices.Repeat([]float64{50}, 168)
		values[i], values[(i+1)%70] = 73, 27
		add("turns", client.Hour, values)
	}
	if _, err := c.Declare(t.Context(), d); err != nil {
		t.Fatal(err)
	}
	if result, err := c.Write(t.Context(), &w); err != nil || result.Err() != nil {
		t.Fatal(err, result.Err())
	}
}
