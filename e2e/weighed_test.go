package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
)

func TestASitesPatternsAreLimited(t *testing.T) {
	g := newGuarded(t)
	writer := g.with(g.token("write", "ayr"))
	target := func(name, site string, n int) client.Machine {
		rule := client.Rule{Pattern: fmt.Sprint(n, strings.Repeat(`\pL`, 700))}
		return client.Machine{Name: name, Site: site, Streams: slurmAs(client.Target{Profile: []client.Rule{rule}})}
	}
	g.declare(writer, false, target("a", "ayr", 1), target("b", "ayr", 2))
	g.declare(writer, false, target("c", "ayr", 2))
	_, err := writer.Declare(t.Context(), client.Declaration{Machines: []client.Machine{target("d", "ayr", 3)}})
	expectError(t, err, `site "ayr" would take over 32 MiB`)
	g.declare(g.with(g.token("write", "troon")), false, target("e", "troon", 3))
	g.declare(g.admin, false, target("d", "ayr", 3))
}

func TestASitesInventoryIsLimitedByTheNodesMemory(t *testing.T) {
	g := newGuarded(t, littleMemory)
	writer, labels := g.with(g.token("write", "ayr")), map[string]string{}
	for i := range 64 {
		labels[fmt.Sprint("l", i)] = strings.Repeat("x", 1000)
	}
	var err error
	for i := 0; i < 12 && err == nil; i++ {
		var d client.Declaration
		for k := range 10 {
			d.Machines = append(d.Machines, jobsAt(fmt.Sprint("m", 10*i+k), "ayr", hourly(0, 64)))
			d.Machines[k].Labels = labels
		}
		_, err = writer.Declare(t.Context(), d)
	}
	expectError(t, err, "over 6 MiB of the inventory")
}

func TestSummedLabelsAreHeededHoweverManyAMetricHas(t *testing.T) {
	g := newGuarded(t)
	var machines []client.Machine
	for i := range 3 {
		jobs := hourly(0, 64)
		jobs.Summed = &client.Summed{Mixed: []string{fmt.Sprint("mixed", i)}}
		for k := range 255 {
			jobs.Summed.Labels = append(jobs.Summed.Labels, fmt.Sprintf("l%d_%d", i, k))
		}
		machines = append(machines, jobsAt(fmt.Sprint("m", i), "ayr", jobs))
		machines[i].Start = &g.yesterday
	}
	g.declare(g.admin, true, machines...)
	for query, refusal := range map[string]string{
		"sum by (l2_254) (jobs)": "l2_254", "max without (mixed2) (jobs)": "mixed2", "max without (l0_0) (jobs)": "", "sum by (site) (jobs)": "",
	} {
		g.expectRefusal(g.settings.Token, refusal, "/api/v1/query", "query", query)
	}
}
