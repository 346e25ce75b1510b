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

// holdRoom keeps the reserve in proportion to the node's data, and notes what room is left.
func (n *Node) holdRoom() error {
	for failed := false; ; {
		var stored int64
		for _, s := range n.shardStatus() {
			stored += s.Bytes
		}
		if free, err := n.freeBytes(); err == nil {
			n.room.note(time.Now(), free, stored)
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

func (n *Node) freeBytes() (int64, error) {
	var disk unix.Statfs_t
	err := unix.Statfs(n.cfg.Dir, &disk)
	return int64(disk.Bavail * uint64(disk.Bsize)), err
}

// isFull tells whether the disk can take nothing in.
func (n *Node) isFull() bool {
	if r := n.replica.Load(); r != nil && r.DiskError() != nil {
		return true
	}
	free, err := n.freeBytes()
	return err == nil && free < leastReserve
}

func (n *Node) collectDisk(out chan<- prometheus.Metric) {
	value := math.NaN()
	if free, err := n.freeBytes(); err == nil {
		value = float64(free)
	}
	out <- prometheus.MustNewConstMetric(freeDesc, prometheus.GaugeValue, value)
}
