package inventory

import (
	"math"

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
