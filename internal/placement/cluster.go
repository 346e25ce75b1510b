// Package placement says where things are: the nodes of a cluster, the shards' seats on them, the voters, and the shard
// that a new slice of machines goes to. It is pure: it has no clock, file or socket.
package placement

import (
	"slices"
	"strings"
)

// Replicas is the number of seats of a shard.
const Replicas = 3

// Cluster is the nodes, and the shards' placement on them. Snapshots share a *Cluster until it
// changes, so comparing pointers tells whether it has.
type Cluster struct {
	ID     string
	Nodes  []Node  // sorted by name
	Shards []Shard // by id; their number is fixed at formation
	// Voters is the sorted members of the Raft group, as of its last finished change.
	Voters []string
	// Retention is read by KeptFor. Older records have none.
	Retention int64
	// Features is the set that is switched on.
	Features Features
	// ExpiresLate says that no replica was told a horizon before the first machine was declared.
	ExpiresLate bool
	// Witnessed says that no fence-out remains from a time when the cluster could be no witness to one.
	Witnessed bool
	// CellLabel names the label that chooses a machine's cell. If it is empty, every Cell is 0.
	CellLabel string
	// ReceiptKey is the secret with which receipts are signed. It is empty until ToldFeatures is on.
	ReceiptKey string
	// Revoked names the nodes that were removed with a key. No peer may go by those names.
	Revoked []string
	// SharedKeyLeft says that a node was removed with the shared key, which therefore admits no new member.
	SharedKeyLeft bool
	// Backdating is read by BackdatingSpan. It is zero until an administrator sets it.
	Backdating int64
}

// NodeState says what is to become of a node.
type NodeState string

// The states of a node.
const (
	// Active nodes take their share of seats.
	Active NodeState = "active"
	// Draining nodes give up their seats and stay members.
	Draining NodeState = "draining"
	// Leaving nodes give up their seats and are then removed.
	Leaving NodeState = "leaving"
)

// Node is a member of the cluster.
type Node struct {
	Name  string
	Addr  string // where peers reach it; empty from a relocation until it says
	Zone  string // empty: a zone of its own
	State NodeState
	// LeftAddrs is the addresses that it had before. Older records have only the last, in OldAddr.
	LeftAddrs []string
	OldAddr   string
	// Retention is the node's flag when it last reported: milliseconds, 0 for ever, or NoRetentionFlag.
	Retention int64
	// FoundingDisk names the empty disk with which the node took part in formation, if it did.
	FoundingDisk string
	// Cell is the cell whose shards it takes.
	Cell int
	// Key is the kind that it last reported.
	Key Key `json:",omitempty"`
}

// Shard is where one shard's replicas are.
type Shard struct {
	ID    int
	Seats [Replicas]Seat
	// Learner is the node that is copying the shard in order to take seat LearnerSeat, if any.
	Learner     string
	LearnerSeat int
	// Former is the node that last gave up a seat. It keeps its data while it is named here,
	// which is until the new holder serves.
	Former string
	// Pardons holds the last of each seat.
	Pardons [Replicas]Pardon
	// Cell is the cell whose nodes should hold it.
	Cell int
	// Home and Backwards are read by Order. They are zero until DatedFeatures is on.
	Home      int
	Backwards bool
}

// Seat is one replica of a shard. Generation is 0 at formation, and grows by one with each holder.
type Seat struct {
	Node       string
	Generation uint64
}

// Node returns the member of that name.
func (c *Cluster) Node(name string) (Node, bool) {
	i, ok := c.nodeIndex(name)
	if !ok {
		return Node{}, false
	}
	return c.Nodes[i], true
}

func (c *Cluster) nodeIndex(name string) (int, bool) {
	return slices.BinarySearchFunc(c.Nodes, name, func(n Node, name string) int { return strings.Compare(n.Name, name) })
}

// SeatOf returns the index of the seat that a node holds, or -1.
func (s *Shard) SeatOf(node string) int {
	return slices.IndexFunc(s.Seats[:], func(seat Seat) bool { return seat.Node == node })
}

// Holders returns the nodes in the seats.
func (s *Shard) Holders() []string {
	return []string{s.Seats[0].Node, s.Seats[1].Node, s.Seats[2].Node}
}

// Clone returns a copy that may be modified.
func (c *Cluster) Clone() *Cluster {
	next := *c
	next.Nodes, next.Shards, next.Voters = slices.Clone(c.Nodes), slices.Clone(c.Shards), slices.Clone(c.Voters)
	return &next
}

// Names returns the names of the members, sorted.
func (c *Cluster) Names() []string {
	names := make([]string, len(c.Nodes))
	for i, n := range c.Nodes {
		names[i] = n.Name
	}
	return names
}

// Keeps reports whether a node has reason to keep the shard's data.
func (s *Shard) Keeps(node string) bool {
	return s.SeatOf(node) >= 0 || s.Learner == node || s.Former == node
}

// Quorums returns the number of shards in which at least two holders pass a test.
func (c *Cluster) Quorums(passes func(node string) bool) (shards int) {
	for i := range c.Shards {
		n := 0
		for _, seat := range c.Shards[i].Seats {
			if passes(seat.Node) {
				n++
			}
		}
		if n > Replicas/2 {
			shards++
		}
	}
	return shards
}

// MeetsEveryBarrier reports whether the nodes that pass a test include one of any two that a barrier may take
// for holders of a shard. That takes two holders of every shard. Until a former holder is released, it and one
// other may not have heard of the move, so at most one of those four nodes may fail.
func (c *Cluster) MeetsEveryBarrier(passes func(node string) bool) bool {
	return c.Quorums(passes) == len(c.Shards) && !slices.ContainsFunc(c.Shards, func(s Shard) bool {
		return s.Former != "" && !passes(s.Former) && len(slices.DeleteFunc(s.Holders(), passes)) > 0
	})
}

// Moves returns the number of shards in which a replica is moving.
func (c *Cluster) Moves() (n int) {
	for i := range c.Shards {
		n += one(c.Shards[i].isMoving())
	}
	return n
}

// Holders returns the sorted names of the members that hold a replica. The others may be stopped.
func (c *Cluster) Holders() []string {
	holds := map[string]bool{}
	for i := range c.Shards {
		for _, seat := range c.Shards[i].Seats {
			holds[seat.Node] = true
		}
	}
	return slices.DeleteFunc(c.Names(), func(name string) bool { return !holds[name] && len(c.Shards) > 0 })
}
