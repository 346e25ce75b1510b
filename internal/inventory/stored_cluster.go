package inventory

import "github.com/lacuna-archive/lacuna/internal/placement"

type storedCluster struct {
	ID            string
	Nodes         []storedNode
	Shards        []storedShard
	Voters        []string
	Retention     int64
	Features      placement.Features
	ExpiresLate   bool
	Witnessed     bool
	CellLabel     string
	ReceiptKey    string
	Revoked       []string
	SharedKeyLeft bool
	Backdating    int64
}

func storeCluster(c placement.Cluster) storedCluster {
	return storedCluster{
		ID: c.ID, Voters: c.Voters, Retention: c.Retention, Features: c.Features, ExpiresLate: c.ExpiresLate,
		Witnessed: c.Witnessed, CellLabel: c.CellLabel, ReceiptKey: c.ReceiptKey, Revoked: c.Revoked, SharedKeyLeft: c.SharedKeyLeft,
		Backdating: c.Backdating,
		Nodes:      each(c.Nodes, func(n placement.Node) storedNode { return storedNode(n) }),
		Shards:     each(c.Shards, storeShard),
	}
}

func (c storedCluster) load() placement.Cluster {
	return placement.Cluster{
		ID: c.ID, Voters: c.Voters, Retention: c.Retention, Features: c.Features, ExpiresLate: c.ExpiresLate,
		Witnessed: c.Witnessed, CellLabel: c.CellLabel, ReceiptKey: c.ReceiptKey, Revoked: c.Revoked, SharedKeyLeft: c.SharedKeyLeft,
		Backdating: c.Backdating,
		Nodes:      each(c.Nodes, func(n storedNode) placement.Node { return placement.Node(n) }),
		Shards:     each(c.Shards, storedShard.load),
	}
}

type storedNode struct {
	Name, Addr, Zone string
	State            placement.NodeState
	LeftAddrs        []string
	OldAddr          string
	Retention        int64
	FoundingDisk     string
	Cell             int
	Key              placement.Key
}

type storedShard struct {
	ID          int
	Seats       [3]storedSeat
	Learner     string
	LearnerSeat int
	Former      string
	Pardons     [3]storedPardon
	Cell        int
	Home        int
	Backwards   bool
}

type storedSeat struct {
	Node       string
	Generation uint64
}

type storedPardon struct {
	Generation, Incarnation, Round uint64
	Sponsor                        string
}

func storeShard(s placement.Shard) storedShard {
	out := storedShard{ID: s.ID, Learner: s.Learner, LearnerSeat: s.LearnerSeat, Former: s.Former, Cell: s.Cell, Home: s.Home, Backwards: s.Backwards}
	for i := range s.Seats {
		out.Seats[i], out.Pardons[i] = storedSeat(s.Seats[i]), storedPardon(s.Pardons[i])
	}
	return out
}

func (s storedShard) load() placement.Shard {
	out := placement.Shard{ID: s.ID, Learner: s.Learner, LearnerSeat: s.LearnerSeat, Former: s.Former, Cell: s.Cell, Home: s.Home, Backwards: s.Backwards}
	for i := range s.Seats {
		out.Seats[i], out.Pardons[i] = placement.Seat(s.Seats[i]), placement.Pardon(s.Pardons[i])
	}
	return out
}
