package placement

// Nodes hold equal numbers of replicas while their disks have room, since every replica costs its node writes. A disk
// that fills overrules that. journal/unequal-disks.md has the alternatives.

// How full a disk is, as the share of its [Disk.Room] that its replicas take.
const (
	// Up to roomy, a node takes replicas to even out their numbers. Beyond it, only from a fuller disk.
	roomy = 1.0 / 3
	// Beyond filling, a node hands replicas to a disk that stays emptier by fillMargin.
	filling, fillMargin = 0.5, 0.05
	// No move fills a disk beyond brimming.
	brimming = 0.95
)

// Disk is what a node says about the room for its replicas. The zero value is a disk that nothing is known of.
type Disk struct {
	// Room is the bytes that its replicas take and those that are free. It shrinks when other files grow.
	Room int64
	// LeastRoom is the least Room of the last day. Replicas come only for room that has lasted,
	// or a disk that other files fill every night would take them back every morning.
	LeastRoom int64
}

func share(bytes, room int64) float64 {
	if room == 0 {
		return 0
	}
	return float64(bytes) / float64(room)
}

// sizes returns the bytes of each shard's largest copy.
func (v *Survey) sizes(shards int) []int64 {
	sizes := make([]int64, shards)
	for _, reports := range v.Shards {
		for id, r := range reports {
			if id >= 0 && id < shards {
				sizes[id] = max(sizes[id], r.Bytes)
			}
		}
	}
	return sizes
}

// fill returns how full a node's disk will be once the moves under way are done.
func (m *mover) fill(node string) float64 { return share(m.bytes[node], m.Disks[node].Room) }

// diskMerit is what the disks say to one move.
type diskMerit struct {
	// fits says that the taker has room at all, and spare that it has enough for a move that only evens out numbers.
	fits, spare bool
	// relieves says that the holder is filling, and the taker is not as full.
	relieves bool
	// crowding is the tenths of the taker's disk that will be full, and is the same for all that will not be filling.
	crowding int
}

// weighDisks judges the move of a shard. If it is urgent, any room counts, however new.
func (m *mover) weighDisks(s *Shard, holder, taker string, urgent bool) diskMerit {
	size, room := m.sizes[s.ID], m.Disks[taker].LeastRoom
	if urgent {
		room = m.Disks[taker].Room
	}
	before, after := m.fill(holder), share(m.bytes[taker]+size, room)
	return diskMerit{
		fits:     after <= brimming,
		spare:    after <= max(roomy, share(m.bytes[holder]-size, m.Disks[holder].Room)),
		relieves: size > 0 && room > 0 && before > filling && after+fillMargin < before,
		crowding: int(10 * max(after, filling)),
	}
}
