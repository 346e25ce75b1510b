package node

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/internal/replica"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/model"
)

func (n *Node) storeOptions() store.Options {
	return store.Options{Format: n.format, Cohorts: n.cohorts, MayConvert: n.mayConvert}
}

func (n *Node) format() int {
	if n.keeper.Current().Features < placement.ToldFeatures {
		return 2
	}
	return 3
}

func (n *Node) cohorts(ids []model.SourceID, dst []uint64) {
	catalog := n.keeper.Current()
	for i, id := range ids {
		if m := catalog.MachineByID(id.Machine()); m != nil {
			dst[i] = 1 + uint64(m.Slice)
		}
	}
}

// A node leaves its shards' questions to the others for at most standAside, and fills the file cache for at most readAheadFor.
const standAside, readAheadFor = 10 * time.Second, time.Minute

// readAhead runs at a start. Meanwhile the node votes and saves, but is asked only what no ready replica can answer.
func (n *Node) readAhead(r *replica.Set) {
	defer n.hasReadAhead.Store(true)
	defer time.AfterFunc(standAside, func() { n.hasReadAhead.Store(true) }).Stop()
	ctx, cancel := context.WithTimeout(n.ctx, readAheadFor)
	defer cancel()
	var bySeat [placement.Replicas][]*store.Shard
	for _, shard := range n.keeper.Current().Shards {
		if s, seat := r.Store(shard.ID), shard.SeatOf(n.cfg.Name); s != nil && seat >= 0 {
			bySeat[seat] = append(bySeat[seat], s)
		}
	}
	began := time.Now()
	bytes := store.ReadAhead(ctx, bySeat[0], slices.Concat(bySeat[1:]...), n.keeper.Now().UnixMilli(), n.cfg.Memory/8*7)
	if bytes > 0 {
		n.log.Info("read ahead", "bytes", bytes, "took", time.Since(began).Round(time.Millisecond))
	}
}

// roomToConvert returns how many bytes conversion may take, which may be negative, and how many it has yet to read.
// It leaves twice the room at which the disk is called nearly full, since readings come first.
func (n *Node) roomToConvert() (room, unconverted int64) {
	var stored int64
	for _, s := range n.shardStatus() {
		stored, unconverted = stored+s.Bytes, unconverted+s.OldBytes
	}
	free, err := n.freeBytes()
	if err != nil {
		return math.MaxInt64, unconverted
	}
	return free - 2*leastRoom(stored), unconverted
}

// mayConvert wants room for a new file of twice the size, beside the old ones.
func (n *Node) mayConvert(bytes int64) bool {
	room, _ := n.roomToConvert()
	n.room.lacked.Store(max(2*bytes-room, 0))
	return room >= 2*bytes
}

func (n *Node) conversionTrouble() error {
	room, unconverted := n.roomToConvert()
	lacked := max(store.Growth(unconverted)-room, n.room.lacked.Load())
	if unconverted == 0 || lacked == 0 {
		return nil
	}
	// A figure that changed with each write would be logged again each time.
	unit := math.Pow(10, math.Floor(math.Log10(max(float64(lacked), 1e6))))
	return fmt.Errorf("converting the files of an earlier version needs about %.0f MB more room on the disk; "+
		"make room, add nodes, or shorten the retention", math.Ceil(float64(lacked)/unit)*unit/1e6)
}
