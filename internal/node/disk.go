package node

import (
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/placement"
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
		use := n.diskUse()
		n.room.note(time.Now(), use)
		n.cachesAll.Store(use.fitsCache(n.keeper.Current().Cluster, n.cfg.Memory))
		if use.wantsTotalsRoom() {
			n.removeTotals()
		}
		err := n.reserve.Hold(min(leastReserve+use.stored/reserveShare, mostReserve))
		if err != nil && !failed && !vfs.IsFull(err) {
			n.log.Warn("cannot hold room back on the disk, and will try again", "error", err)
		}
		if failed = err != nil; sleep.For(n.ctx, reserveEvery) != nil {
			return nil
		}
	}
}

// wantsTotalsRoom tells whether the stored totals must give way to readings. That is shortly before the disk is nearly full, and
// after it has stopped taking totals. Those of little data would free next to nothing.
func (u diskUse) wantsTotalsRoom() bool {
	const little = 64 << 20
	return u.stored > little && u.free < leastRoom(u.stored)*3/2
}

func (n *Node) removeTotals() {
	for _, shard := range n.keeper.Current().Shards {
		s := n.replica.Load().Store(shard.ID)
		if s != nil {
			_ = s.RemoveDerived() // the next look tries again
		}
	}
}

var freeDesc = prometheus.NewDesc("lacuna_disk_free_bytes", "The room left on the disk of the data folder.", nil, nil)

// freeBytes is zero while the disk refuses writes for lack of room, as under a quota that the file system's figure leaves out.
func (n *Node) freeBytes() (int64, error) {
	r := n.replica.Load()
	if r != nil && vfs.IsFull(r.DiskError()) {
		return 0, nil
	}
	return n.reads.Free(n.cfg.Dir)
}

// unknownRoom is the free bytes of a disk that does not tell. If it is full, that shows in a failed write.
const unknownRoom = math.MaxInt64

// diskUse is the bytes that are free on the node's disk, that its shards hold, and that are yet to be converted.
type diskUse struct {
	free, stored, unconverted int64
	// serving has the bytes of each shard that the node holds whole.
	serving map[int]int64
}

func (n *Node) diskUse() diskUse {
	u := diskUse{serving: map[int]int64{}}
	for _, s := range n.shardStatus() {
		u.stored, u.unconverted = u.stored+s.Bytes, u.unconverted+s.OldBytes
		if s.Serving {
			u.serving[s.Shard] = s.Bytes
		}
	}
	var err error
	u.free, err = n.freeBytes()
	if err != nil {
		u.free = unknownRoom
	}
	return u
}

// fitsCache tells whether a node with the mean number of replicas, each as large as those that this node serves, needs at most
// half of some memory for their files.
func (u diskUse) fitsCache(c *placement.Cluster, memory int64) bool {
	shares := int64(len(u.serving) * len(c.Holders()))
	return shares > 0 && u.stored/shares*int64(placement.Replicas*len(c.Shards)) <= memory/2
}

// disk tells the inventory what room the replicas have. Until they are open, their own size is not known.
func (n *Node) disk() placement.Disk {
	if n.replica.Load() == nil {
		return placement.Disk{}
	}
	return n.room.note(time.Now(), n.diskUse())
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
