package placement

import (
	"cmp"
	"fmt"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/wire"
)

// The number of shards is fixed at formation.
const (
	shardsPerFounder = 12
	minShards        = 48
)

var nodeName = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9._-]{0,62}$`)

// CheckNodeName checks the name of a node or zone.
func CheckNodeName(name string) error {
	if !nodeName.MatchString(name) {
		return fmt.Errorf("%.70q is no name for a node or zone; use up to 63 letters, digits, dots, dashes and _, starting with a letter or digit", name)
	}
	return nil
}

// Validate checks a node's name, zone and address.
func (n Node) Validate() error {
	if _, _, err := net.SplitHostPort(n.Addr); err != nil {
		return fmt.Errorf("node %.70q needs an address of the form HOST:PORT: %w", n.Name, err)
	}
	return cmp.Or(CheckNodeName(n.Name), CheckNodeName(cmp.Or(n.Zone, n.Name)))
}

// domain names the node's failure zone. No zone's name can be that of a node without a zone.
func (n Node) domain() string { return cmp.Or(n.Zone, "/"+n.Name) }

// Found returns a new cluster of at least three founders. It is divided into cells, unless cellLabel is empty.
func Found(id string, founders []Node, cellLabel string) *Cluster {
	c := &Cluster{ID: id, Nodes: slices.Clone(founders), CellLabel: cellLabel}
	slices.SortFunc(c.Nodes, func(a, b Node) int { return strings.Compare(a.Name, b.Name) })
	for i := range c.Nodes {
		c.Nodes[i].State = Active
	}
	size := groupSize
	if cellLabel != "" {
		size = cellSize
	}
	for i, group := range foundingGroups(c.Nodes, size) {
		cell := one(cellLabel != "") * (i + 1)
		for _, n := range group {
			at, _ := c.nodeIndex(n.Name)
			c.Nodes[at].Cell = cell
		}
		c.addShards(group, cell, max(minShards, shardsPerFounder*len(group)))
	}
	for len(c.Voters) < c.WantedVoters() {
		c.Voters = append(c.Voters, c.nextVoter(c.Voters, Active, func(string) bool { return true }))
	}
	slices.Sort(c.Voters)
	c.Retention = c.KeptFor()
	return c
}

func one(b bool) int {
	if b {
		return 1
	}
	return 0
}

// Join returns the cluster with a node added, or with its address and zone brought up to date.
func (c *Cluster) Join(n Node) (*Cluster, error) {
	if err := n.Validate(); err != nil {
		return nil, wire.Invalidf("%v", err)
	}
	next := c.Clone()
	if i, ok := c.nodeIndex(n.Name); ok {
		next.Nodes[i].moveTo(n.Addr)
		next.Nodes[i].Zone, next.Nodes[i].Key = n.Zone, c.KeyToRecord(n.Key)
	} else {
		next.Nodes = slices.Insert(next.Nodes, i, Node{
			Name: n.Name, Addr: n.Addr, Zone: n.Zone, Retention: NoRetentionFlag, State: Active,
			Cell: c.cellForNewcomer(n), Key: c.KeyToRecord(n.Key),
		})
	}
	return next, nil
}

// SetState returns the cluster with a node's state changed.
func (c *Cluster) SetState(name string, state NodeState) (*Cluster, error) {
	i, ok := c.nodeIndex(name)
	if !ok {
		return nil, wire.Errorf(http.StatusNotFound, wire.CodeNotFound, "no node is named %.70q; see lacuna node list", name)
	}
	if state != Active && state != Draining && state != Leaving {
		return nil, wire.Invalidf("%.60q is no state of a node; choose active, draining or leaving", state)
	}
	next := c.Clone()
	next.Nodes[i].State = state
	if next.activeCount() < Replicas {
		return nil, conflictf("without %s, fewer than %d nodes would be left to hold each shard's replicas; add a node first", name, Replicas)
	}
	return next, nil
}

func (c *Cluster) activeCount() (n int) {
	for _, node := range c.Nodes {
		n += one(node.State == Active)
	}
	return n
}

// Members describes the nodes.
func (c *Cluster) Members() wire.Members {
	members := make([]wire.Member, len(c.Nodes))
	for i, n := range c.Nodes {
		m := wire.Member{Name: n.Name, Address: n.Addr, Zone: n.Zone, State: string(n.State), Voter: slices.Contains(c.Voters, n.Name)}
		for _, s := range c.Shards {
			m.Replicas += one(s.SeatOf(n.Name) >= 0)
			m.Moving += one(s.Learner == n.Name || s.Former == n.Name)
		}
		members[i] = m
	}
	return wire.Members{Nodes: members}
}

func conflictf(format string, args ...any) *wire.Error {
	return wire.Errorf(http.StatusConflict, wire.CodeConflict, format, args...)
}
