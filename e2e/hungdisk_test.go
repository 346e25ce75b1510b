package e2e

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/base/vfs/vfstest"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/node"
	"github.com/lacuna-archive/lacuna/model"
)

// declareSites declares some machines, and returns a reading of each.
func declareSites(t *testing.T, archive *client.Client) *client.Write {
	start := model.Floor(time.Now().UnixMilli(), model.Day) - model.Day
	declaration, write := client.Declaration{Backdate: true}, &client.Write{}
	for _, name := range strings.Fields("a b c d e f g h i j k l") { // enough sites to reach every node
		declaration.Machines = append(declaration.Machines, client.Machine{
			Name: name, Site: name, Start: &start, Streams: map[string]client.Stream{"jobs": {Period: client.Second}},
		})
		write.Runs = append(write.Runs, client.Run{Machine: name, Metric: "jobs", Seq: 1, Time: start, Values: []float64{8}})
	}
	_, err := archive.Declare(t.Context(), declaration)
	must(t, err)
	return write
}

func TestANodeWhoseSyncsHangIsReplaced(t *testing.T) {
	t.Parallel()
	var hang sync.RWMutex
	var hung string
	c := nodetest.Start(t, 4, func(cfg *node.Config) {
		if cfg.ReplaceAfter = 5 * time.Second; hung == "" {
			hung, cfg.FS = cfg.Name, vfstest.HangingLog{FS: vfs.OS, Hang: &hang}
		}
	})
	archive := c.Client(1)
	write := declareSites(t, archive)
	hang.Lock()
	defer hang.Unlock()
	_, err := archive.Write(t.Context(), write)
	must(t, err)
	waittest.Eventually(t, "the hung node to hold no replica", func() bool {
		cluster, err := archive.Cluster(t.Context())
		return err == nil && !slices.ContainsFunc(cluster.Shards, func(s client.Shard) bool { return slices.Contains(s.Replicas, hung) })
	})
}

func TestANodeWhoseReadsHangIsReplaced(t *testing.T) {
	t.Parallel()
	var hang sync.RWMutex
	var hung string
	c := nodetest.Start(t, 4, func(cfg *node.Config) {
		if cfg.ReplaceAfter = 5 * time.Second; hung == "" {
			hung, cfg.FS = cfg.Name, vfstest.HangingReads{FS: vfs.OS, Hang: &hang}
		}
	})
	archive := c.Client(1)
	write := declareSites(t, archive)
	_, err := archive.Write(t.Context(), write)
	must(t, err)
	for range 2 { // the first start brings it all the readings, and the second finds them in files
		c.Stop(0)
		c.Start(0)
		c.WaitReady()
	}
	before, err := archive.Cluster(t.Context())
	must(t, err)
	hang.Lock()
	defer hang.Unlock()
	go c.Client(0).Write(t.Context(), write) //nolint:errcheck // it is there to have the saved readings read
	waittest.Eventually(t, "a seat of the hung node to have passed on", func() bool {
		cluster, err := archive.Cluster(t.Context())
		return err == nil && slices.ContainsFunc(cluster.Shards, func(s client.Shard) bool {
			return slices.Contains(before.Shards[s.ID].Replicas, hung) && !slices.Contains(s.Replicas, hung) &&
				s.Move == nil && len(s.Short) == 0
		})
	})
}
