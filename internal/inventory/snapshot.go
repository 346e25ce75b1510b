// Package inventory describes what a cluster knows apart from readings: machines and their
// sources, their placement on shards, the shards' placement on nodes, tokens and the retention
// horizon.
//
// The package is pure. A Snapshot never changes; planning yields a Change, and applying it yields
// the next Snapshot, which shares all that the Change left alone. Package keeper orders Changes
// and brings them to every node.
package inventory

import (
	"iter"
	"math"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// NoHorizon is the Horizon of a cluster in which nothing has expired.
const NoHorizon = math.MinInt64

// Snapshot is the inventory at one revision. Neither it nor anything reached from it may be
// modified.
type Snapshot struct {
	// Revision counts every change. Equal revisions have equal content on all nodes.
	Revision uint64
	// Version counts the changes to machines. Answers name it.
	Version uint64
	// Horizon is the start of the oldest kept UTC day, in Unix milliseconds. It only grows,
	// but for RecallHorizon, and for a longer retention before the first machine is declared.
	Horizon int64
	// Ending holds the End facts that may have been saved for retirements that have not taken effect.
	Ending []model.Fact
	*Cluster

	branches    []Branch
	decisions   []Decision
	tokens      []Token
	intent      *Intent
	restored    []wire.Span // what restored backups covered, in order
	reborn      int64       // if so, from when this archive has known machines by itself
	recovery    *Recovery   // nil unless it was restored with CheckedFeatures
	metrics     []string    // by id − 1; empty for those that have been dropped
	keptMetrics []string    // the same without those
	metricIDs   map[string]uint32
	lastMachine uint32 // the highest id that a machine or a slice has taken
	spare       spareList
	byName      nameTable
	byID        idTable
	slices      []*Slice // by id
	sites       map[string][]uint32
	regions     *regionIndex // nil if there are no slices
	size        int64        // of all slices

	ancestors     []string // see lineage.go
	firstDeclared int64
}

// Empty returns the inventory of a cluster that has not formed.
func Empty() *Snapshot {
	return &Snapshot{Horizon: NoHorizon, Cluster: &Cluster{}}
}

// Machine returns the latest term of the machine of that name, or nil.
func (s *Snapshot) Machine(name string) *Machine { return s.byName.get(name).latest }

// Terms returns the kept terms of the machine of that name, in order.
func (s *Snapshot) Terms(name string) []*Machine { return s.byName.get(name).terms() }

// MachineByID returns the machine with that id, or nil.
func (s *Snapshot) MachineByID(id uint32) *Machine { return s.byID.get(id) }

// MachineCount returns the number of machines, retired ones included, and each once for every kept term.
func (s *Snapshot) MachineCount() int {
	n := 0
	for _, slice := range s.slices {
		n += len(slice.Machines)
	}
	return n
}

// Machines yields every machine, slice by slice.
func (s *Snapshot) Machines() iter.Seq[*Machine] {
	return func(yield func(*Machine) bool) {
		for _, slice := range s.slices {
			for _, m := range slice.Machines {
				if !yield(m) {
					return
				}
			}
		}
	}
}

// Metrics returns the name of every metric, in the order of their ids. One leaves with its last machine.
func (s *Snapshot) Metrics() []string { return s.keptMetrics }

// MetricID returns the id of a metric.
func (s *Snapshot) MetricID(name string) (uint32, bool) {
	id, ok := s.metricIDs[name]
	return id, ok
}

// MetricName returns the name of a metric that one of this snapshot's machines has.
func (s *Snapshot) MetricName(id uint32) string { return s.metrics[id-1] }

// Source returns one metric of one machine, in its latest term.
func (s *Snapshot) Source(machine, metric string) (Source, bool) {
	m := s.Machine(machine)
	if m == nil {
		return Source{}, false
	}
	return m.Source(s.metricIDs[metric])
}

// Slices returns every slice, indexed by id. Some may be empty.
func (s *Snapshot) Slices() []*Slice { return s.slices }

// SiteSlices returns the slices of a site.
func (s *Snapshot) SiteSlices(site string) []*Slice {
	found := make([]*Slice, len(s.sites[site]))
	for i, id := range s.sites[site] {
		found[i] = s.slices[id]
	}
	return found
}

// ShardSlices returns the slices that hold machines, indexed by shard.
func (s *Snapshot) ShardSlices() [][]*Slice {
	found := make([][]*Slice, len(s.Shards))
	for _, slice := range s.slices {
		if len(slice.Machines) > 0 {
			found[slice.Shard] = append(found[slice.Shard], slice)
		}
	}
	return found
}
