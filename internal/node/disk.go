package node

import (
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
)

// Expiry must save a horizon, a floor and a manifest before it can delete, and the disks of a cluster
// tend to fill together. So a node holds room back for that; see journal/full-disks.md.
const (
	leastReserve, mostReserve = 1 << 20, 64 << 20
	// reserveShare is how many bytes of data there are to each further byte of the reserve.
	reserveShare = 1000
	reserveEvery = 10 * time.Second
)

// holdRoom keeps the reserve in proportion to the node's data.
func (n *Node) holdRoom() error {
	for failed := false; ; {
		var stored int64
		for _, s := range n.shardStatus() {
			stored += s.Bytes
		}
		err := n.reserve.Hold(min(leastReserve+stored/reserveShare, mostReserve))
		if err != nil && !failed && !vfs.IsFull(err) {
			n.log.Warn("cannot hold room back on the disk, and will try again", "error", err)
		}
		if failed = err != nil; sleep.For(n.ctx, reserveEvery) != nil {
			return nil
		}
	}
}

var freeDesc = prometheus.NewDesc("lacuna_disk_free_bytes", "The room left on the disk of the data folder.", nil, nil)

func (n *Node) collectDisk(out chan<- prometheus.Metric) {
	free := math.NaN()
	var disk unix.Statfs_t
	if unix.Statfs(n.cfg.Dir, &disk) == nil {
		free = float64(disk.Bavail) * float64(disk.Bsize)
	}
	out <- prometheus.MustNewConstMetric(freeDesc, prometheus.GaugeValue, free)
}
