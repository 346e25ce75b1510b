package inventory

import (
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
)

// Listing describes the machines that match. Declaring it again changes nothing.
func (s *Snapshot) Listing(matchers Matchers) *client.Listing {
	machines := s.SelectMachines(matchers)
	listing := &client.Listing{Inventory: s.Version, Machines: make([]client.Machine, len(machines))}
	for i, m := range machines {
		listing.Machines[i] = s.Describe(m)
	}
	return listing
}

// Describe returns a machine in the shape in which it is declared.
func (s *Snapshot) Describe(m *Machine) client.Machine {
	out := client.Machine{
		Name: m.Name, Site: m.Site, Start: new(m.Start),
		Labels:  make(map[string]string, len(m.Labels)),
		Streams: make(map[string]client.Stream, len(m.Streams)),
	}
	if m.End != NoEnd {
		out.End = new(m.End)
	}
	for _, l := range m.Labels {
		out.Labels[l.Name] = l.Value
	}
	for _, in := range m.Streams {
		stream := client.Stream{Period: client.Duration(in.Period), Start: new(in.FirstEpoch), Min: finite(in.Min), Max: finite(in.Max)}
		stream.Lowest, stream.Highest = finite(in.outliers().Lowest), finite(in.outliers().Highest)
		if in.Start < in.FirstEpoch {
			stream.History = new(in.Start)
		}
		out.Streams[s.MetricName(in.Metric)] = stream
	}
	return out
}

func finite(limit float64) *client.Float {
	if math.IsInf(limit, 0) {
		return nil
	}
	return new(client.Float(limit))
}

// Members describes the nodes.
func (c *Cluster) Members() client.Members {
	members := make([]client.Member, len(c.Nodes))
	for i, n := range c.Nodes {
		m := client.Member{Name: n.Name, Address: n.Addr, Zone: n.Zone, State: string(n.State), Voter: slices.Contains(c.Voters, n.Name)}
		for _, s := range c.Shards {
			m.Replicas += one(s.SeatOf(n.Name) >= 0)
			m.Moving += one(s.Learner == n.Name || s.Former == n.Name)
		}
		members[i] = m
	}
	return client.Members{Nodes: members}
}
