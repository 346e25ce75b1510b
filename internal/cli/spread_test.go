package cli

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/node"
)

// Two cells take twelve nodes, and several seconds. Without LACUNA_CELLS, the test ends with what one cell can show.
func TestARegionKeepsItsReadingsWhenItIsSpreadOverCells(t *testing.T) {
	nodes := 12
	if os.Getenv("LACUNA_CELLS") == "" {
		nodes = 3
	}
	o := operator{t, nodetest.Start(t, nodes, func(cfg *node.Config) { cfg.CellLabel = "grid" })}
	archive := o.cluster.Client()
	d, w := client.Declaration{Backdate: true}, client.Write{}
	for i, grid := range []string{"north", "north", "south"} {
		name := fmt.Sprint("m", i)
		d.Machines = append(d.Machines, client.Machine{
			Name: name, Site: name, Start: new(int64(newYear)), Labels: map[string]string{"grid": grid},
			Streams: map[string]client.Stream{"jobs": {Period: client.Second}},
		})
		w.Runs = append(w.Runs, client.Run{Machine: name, Metric: "jobs", Seq: 1, Time: newYear, Values: []float64{1}})
	}
	if _, err := archive.Declare(t.Context(), d); err != nil {
		t.Fatal(err)
	}
	if result, err := archive.Write(t.Context(), &w); err != nil || result.Err() != nil {
		t.Fatal(result, err)
	}
	expect := func(cells string) {
		t.Helper()
		if got, _ := o.run(0, "", "status"); !regexp.MustCompile(cells).MatchString(got) {
			t.Errorf("status has no %q:\n%s", cells, got)
		}
		q := client.Query{Over: "avg", Metric: "jobs", From: newYear, To: newYear + 1000}
		a, err := archive.Query(t.Context(), q)
		if err != nil || !a.Complete || a.Stored != 3 {
			t.Fatalf("a question about both regions: %+v, %v", a, err)
		}
	}
	o.expectNote(0, "spread north --cells 1", "north is given 1 cell")
	o.expectNote(exitFailed, "spread east --cells 1", `no machine was placed by grid="east"`)
	if nodes == 3 {
		expect(`\n1 +\d+% +48 +3 +n1 n2 n3 +north south\n`)
		return
	}
	expect(`\n1 +\d+% +72 +2 [n\d ]+ north\n2 +\d+% +72 +1 [n\d ]+ south\n`)

	o.expectNote(exitFailed, "spread north --cells 3", "from 1 to 2")
	o.expectNote(0, "spread north --cells 2", "north is given 2 cells")
	o.awaitMembers("a shard has moved to the second cell", func(members []client.Member) bool {
		first := 0 // it has every other name
		for node := range slices.Chunk(members, 2) {
			first += node[0].Replicas
		}
		return first == 71*3
	})
	expect(`\n1 +\d+% +71 +1 [n\d ]+ north\n2 +\d+% +73 +2 [n\d ]+ north south\n`)
}
