package e2e

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/node"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// startOnMemory starts a cluster that keeps 30 days on disks that a test can fill.
func startOnMemory(t *testing.T) (*nodetest.Cluster, []*memfs.FS) {
	t.Parallel()
	var disks []*memfs.FS
	c := nodetest.Start(t, 3, func(cfg *node.Config) {
		disks = append(disks, memfs.New())
		cfg.FS, cfg.Retention = disks[len(disks)-1], 30*24*time.Hour
	})
	return c, disks
}

func TestAShorterRetentionFreesDisksThatAreAllFull(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted=", restarted), func(t *testing.T) {
			const days, daily = 20, 8640
			c, disks := startOnMemory(t)
			start := model.Floor(time.Now().UnixMilli(), model.Day) - (days+2)*model.Day
			archive, err := client.New(client.Config{URLs: c.URLs(), Patience: time.Nanosecond})
			must(t, err)
			defer archive.Close()
			_, err = c.Client().Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{{
				Name: "m", Site: "ayr", Start: &start,
				Streams: map[string]client.Stream{"jobs": {Period: 10 * client.Second}},
			}}})
			must(t, err)
			write := func(archive *client.Client, day int64) error {
				values, rng := make([]float64, daily), rand.New(rand.NewPCG(uint64(day), 0))
				for i := range values {
					values[i] = rng.Float64()
				}
				result, err := archive.Write(t.Context(), &client.Write{Runs: []client.Run{{
					Machine: "m", Metric: "jobs", Seq: 1 + day*daily, Time: start + day*model.Day, Values: values,
				}}})
				if err == nil && len(result.Refused) > 0 {
					t.Fatal(result.Refused)
				}
				return err
			}
			for day := range int64(days) {
				must(t, write(c.Client(), day))
			}
			for i, disk := range disks {
				c.Stop(i) // so that the readings are in the stores' files
				c.Start(i)
				c.WaitReady()
				waittest.Eventually(t, "room is held back", func() bool {
					return len(disk.Files(filepath.Join(c.Config(i).Dir, "reserve"))) == 4
				})
			}
			for i, disk := range disks {
				// The ledger's own spare is no part of this test.
				must(t, disk.RemoveAll(filepath.Join(c.Config(i).Dir, "inventory", "ledger.spare")))
				disk.Fill()
			}
			if write(archive, days) == nil {
				t.Fatal("full disks take a day of readings")
			}
			for i := 0; restarted && i < len(disks); i++ {
				c.Stop(i)
				disks[i].Fill()
				c.Start(i)
			}
			waittest.Eventually(t, "the retention is shortened", func() bool {
				return archive.SetRetention(t.Context(), wire.RetentionChange{Retention: "5d", Confirm: true}) == nil
			})
			waittest.Eventually(t, "writes succeed again", func() bool { return write(archive, days) == nil })
			c.WaitReady()
			a, err := c.Client().Query(t.Context(), client.Query{
				Metric: "jobs", Over: "avg", From: start + (days-2)*model.Day, To: start + (days+1)*model.Day,
			})
			if must(t, err); !a.Complete || a.Stored != 3*daily {
				t.Errorf("the kept days have %+v", a.Counts)
			}
		})
	}
}

func TestANodeStartsOnAFullDiskWithAShardThatItCouldNotBegin(t *testing.T) {
	c, disks := startOnMemory(t)
	c.Stop(0)
	unbegun := filepath.Join(c.Config(0).Dir, "replica", "shards", "999")
	must(t, disks[0].MkdirAll(unbegun))
	disks[0].SetRoom(0)
	c.Start(0)
	waittest.Eventually(t, "the node runs, and names its disk", func() bool {
		state, err := c.Client(1).Cluster(t.Context())
		return err == nil && strings.Contains(state.Nodes[0].Reason, "disk is full")
	})
	disks[0].SetRoom(-1)
	c.WaitReady()
}
