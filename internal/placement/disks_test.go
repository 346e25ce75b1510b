package placement

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// size differs by up to a tenth between shards.
func (w *world) size(shard int) int64 { return w.shardBytes * int64(95+shard*7%11) / 100 }

// onDisks returns a world whose nodes have one letter of the zones each, or none for a dash.
func onDisks(t *testing.T, zones string, rooms ...int64) *world {
	names := strings.Split(zones, "")
	for i := range names {
		names[i] = strings.Trim(names[i], "-")
	}
	w := newWorld(t, 1, names...)
	w.disks = map[string]Disk{}
	for i, room := range rooms {
		w.disks[w.cluster.Nodes[i].Name] = Disk{room, room}
	}
	return w
}

func (w *world) fills() map[string]float64 {
	fills := map[string]float64{}
	for _, s := range w.cluster.Shards {
		for _, node := range s.Holders() {
			fills[node] += share(w.size(s.ID), w.disks[node].Room)
		}
	}
	return fills
}

func (w *world) fullest() float64 { return slices.Max(slices.Collect(maps.Values(w.fills()))) }

func TestUnequalDisksWithRoomHoldEqualNumbers(t *testing.T) {
	w := onDisks(t, "abcabc", 1e6, 1e6, 8e6, 8e6, 8e6, 8e6)
	w.shardBytes = 1e4
	if w.wantEven(6); w.moves > 0 {
		t.Errorf("%d moves", w.moves)
	}
}

func TestSmallDisksFillNoSoonerThanTheirZone(t *testing.T) {
	for _, zones := range []string{"abcabc", "------"} {
		w := onDisks(t, zones, 1e6, 1e6, 8e6, 8e6, 8e6, 8e6)
		// In the end, the zones with a small disk are 85% full.
		for w.shardBytes = 2000; w.shardBytes <= 106_000; w.shardBytes += 4000 {
			w.settle()
			zone := share(72*w.shardBytes, 9e6)
			if w.fullest() > max(filling, zone+2*fillMargin) {
				t.Fatalf("zones %s: with shards of %d bytes, the disks are filled to %v", zones, w.shardBytes, w.fills())
			}
		}
		if zones == "abcabc" {
			w.wantThreeZones()
		}
		if w.moves > 110 {
			t.Errorf("zones %s: %d moves", zones, w.moves)
		}
	}
}

func TestAFullZoneKeepsItsReplicas(t *testing.T) {
	w := onDisks(t, "abcc", 48e4, 8e6, 8e6, 8e6)
	w.shardBytes = 1e4
	if w.settle(); w.moves > 0 {
		t.Errorf("%d moves", w.moves)
	}
}

func TestADeadNodesReplicasGoWhereTheyFit(t *testing.T) {
	w := onDisks(t, "-----", 8e6, 8e6, 8e6, 8e6, 8e5)
	w.shardBytes, w.down["n00"] = 1e4, true
	if seats := w.settle(); seats["n00"] > 0 || w.fullest() > filling {
		t.Errorf("the seats are %v, and the disks filled to %v", seats, w.fills())
	}
}

func TestANewcomerTakesItsShareFromFillingDisks(t *testing.T) {
	w := onDisks(t, "---", 6e5, 6e5, 6e5)
	w.shardBytes, w.disks["new"] = 1e4, Disk{6e5, 6e5}
	w.join("new", "")
	if seats := w.settle(); seats["new"] < 35 || w.moves > 37 {
		t.Errorf("%d moves leave the seats at %v", w.moves, seats)
	}
}

func TestAReplicaThatCannotStartLeavesAFullDisk(t *testing.T) {
	w := onDisks(t, "abca", 24e4, 8e6, 8e6, 8e6)
	w.shardBytes = 1e4
	v := w.survey()
	for id, r := range v.Shards["n00"] {
		r.Serving = false
		v.Shards["n00"][id] = r
	}
	next := w.cluster.Rebalance(v)
	if next == nil || next.Moves() == 0 {
		t.Error("no move begins")
	}
}

// Each day the shards grow by a quarter and expire again, and other files take half of one disk for a while. Every zone has room for that.
func TestADailyRiseAndFallMovesNothingAfterTheFirstDays(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random, rooms := rand.New(rand.NewPCG(seed, 0)), make([]int64, 6)
			for i := range rooms {
				rooms[i] = 6e5 + random.Int64N(12e5)
			}
			w := onDisks(t, []string{"abcabc", "------"}[seed%2], rooms...)
			for day := range 5 {
				w.moves = 0
				for _, hour := range []struct{ bytes, room int64 }{{8000, rooms[0]}, {9000, rooms[0] / 2}, {10_000, rooms[0]}} {
					w.shardBytes, w.disks["n00"] = hour.bytes, Disk{hour.room, rooms[0] / 2}
					w.settle()
				}
				if day >= 3 && w.moves > 0 {
					t.Fatalf("%d moves on day %d, with the disks filled to %v", w.moves, day, w.fills())
				}
			}
		})
	}
}
