package e2e

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/node"
	"github.com/lacuna-archive/lacuna/model"
)

// Two disks in different zones fill at once, which stops the shards that are on both.
func TestFullDisksHandTheirReplicasToTheirZones(t *testing.T) {
	t.Parallel()
	const sites, daily = 72, 2880
	var disks []*memfs.FS
	c := nodetest.Start(t, 6, func(cfg *node.Config) {
		cfg.FS, cfg.Zone = memfs.New(), fmt.Sprint("zone", len(disks)%3)
		disks = append(disks, cfg.FS.(*memfs.FS))
	})
	archive, start := c.Client(2), model.Floor(time.Now().UnixMilli(), model.Day)-3*model.Day
	declaration := client.Declaration{Backdate: true}
	for i := range sites {
		declaration.Machines = append(declaration.Machines, client.Machine{
			Name: fmt.Sprint("m", i), Site: fmt.Sprint("s", i), Start: &start, Streams: map[string]client.Stream{"jobs": {Period: 30 * client.Second}},
		})
	}
	_, err := archive.Declare(t.Context(), declaration)
	must(t, err)
	write := func(day int64) error {
		var w client.Write
		for _, m := range declaration.Machines {
			values, rng := make([]float64, daily), rand.New(rand.NewPCG(uint64(day), 0))
			for i := range values {
				values[i] = rng.Float64()
			}
			w.Runs = append(w.Runs, client.Run{Machine: m.Name, Metric: "jobs", Seq: 1 + day*daily, Time: start + day*model.Day, Values: values})
		}
		_, err := archive.Write(t.Context(), &w)
		return err
	}
	must(t, write(0))
	for i := range 2 {
		c.Stop(i) // so that the readings are in the stores' files
		c.Start(i)
		c.WaitReady()
	}
	disks[0].Fill()
	disks[1].Fill()

	waittest.Eventually(t, "every site can write", func() bool { return write(1) == nil })
	waittest.Eventually(t, "the full disks hold fewer replicas, and every shard has all its copies", func() bool {
		state, err := archive.Cluster(t.Context())
		must(t, err)
		held := map[string]int{}
		for _, shard := range state.Shards {
			for _, name := range shard.Replicas {
				held[name]++
			}
		}
		short := slices.ContainsFunc(state.Shards, func(s client.Shard) bool { return len(s.Short) > 0 })
		return !short && held["n1"] < 30 && held["n2"] < 30 && held["n1"]+held["n4"] == 72 && held["n2"]+held["n5"] == 72 && state.Nodes[0].Free != nil
	})
	a, err := archive.Query(t.Context(), client.Query{Metric: "jobs", Over: "avg", From: start, To: start + 2*model.Day})
	if must(t, err); a.Stored != 2*sites*daily {
		t.Errorf("%d readings are stored", a.Stored)
	}
}
