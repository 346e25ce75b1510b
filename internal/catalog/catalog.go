// Package catalog describes what a cluster's readings are of: machines, their terms and streams, and the corrections of
// their past. It selects sources for questions, and plans declarations.
//
// The package is pure. A Catalog never changes; planning yields a Change, and applying it yields
// the next Catalog, which shares all that the Change left alone.
package catalog

import (
	"iter"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/wire"
)

// Catalog is the machines at one revision of the inventory. Neither it nor anything reached from it may be modified.
type Catalog struct {
	// Version counts the changes to machines. Answers name it.
	Version uint64
	// Horizon is the start of the oldest kept UTC day, in Unix milliseconds. It only grows,
	// but for RecallHorizon, and for a longer retention before the first machine is declared.
	Horizon int64

	cluster     *placement.Cluster // of the same revision
	intent      *Intent
	retentions  Retentions
	restored    []wire.Span // what restored backups covered, in order
	reborn      int64       // if so, from when this archive has known machines by itself
	recovery    *Recovery   // nil unless it was restored with placement.CheckedFeatures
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
	waiting       *Waiting                // nil if nobody has waited for a restore
	spools        map[string]string       // the first of each site; see spools.go
	summed        map[uint32]*wire.Summed // by metric; see [Catalog.noteSummed]
	hasTargets    bool                    // or has had some
	own           OwnNotes
	naming        uint64

	corrected       *correctedIndex // nil if there are no slices
	hasAliases      bool            // or has had machines whose names have an @
	hasReplacements bool            // among its metrics
	declared        *Catalog        // set in a counted one
}

// Empty returns the catalog of a cluster that has not formed.
func Empty() *Catalog {
	return &Catalog{Horizon: placement.NoHorizon, cluster: new(placement.Cluster), naming: newNaming()}
}

var namings atomic.Uint64

// newNaming leaves the next number to [Catalog.Counted].
func newNaming() uint64 { return namings.Add(2) }

// Naming is the same in two catalogs of a process only if each id that both have has the same name and term in them.
// A restore renames machines, and a reset renumbers terms. A later catalog has no smaller one.
func (s *Catalog) Naming() uint64 { return s.naming }

// Machine returns the latest term of the machine of that name, or nil.
func (s *Catalog) Machine(name string) *Machine { return s.byName.get(name).latest }

// Terms returns the kept terms of the machine of that name, in order.
func (s *Catalog) Terms(name string) []*Machine { return s.byName.get(name).terms() }

// MachineByID returns the machine with that id, or nil.
func (s *Catalog) MachineByID(id uint32) *Machine { return s.byID.get(id) }

// MachineCount returns the number of machines, retired ones included, and each once for every kept term.
func (s *Catalog) MachineCount() int {
	n := 0
	for _, slice := range s.slices {
		n += len(slice.Machines)
	}
	return n
}

// Machines yields every machine, slice by slice.
func (s *Catalog) Machines() iter.Seq[*Machine] {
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
func (s *Catalog) Metrics() []string { return s.keptMetrics }

// MetricID returns the id of a metric.
func (s *Catalog) MetricID(name string) (uint32, bool) {
	id, ok := s.metricIDs[name]
	return id, ok
}

// MetricName returns the name of a metric that one of this snapshot's machines has.
func (s *Catalog) MetricName(id uint32) string { return s.metrics[id-1] }

// Source returns one metric of one machine, in its latest term.
func (s *Catalog) Source(machine, metric string) (Source, bool) {
	m := s.Machine(machine)
	if m == nil {
		return Source{}, false
	}
	return m.Source(s.metricIDs[metric])
}

// Slices returns every slice, indexed by id. Some may be empty.
func (s *Catalog) Slices() []*Slice { return s.slices }

// SiteSlices returns the slices of a site.
func (s *Catalog) SiteSlices(site string) []*Slice {
	found := make([]*Slice, len(s.sites[site]))
	for i, id := range s.sites[site] {
		found[i] = s.slices[id]
	}
	return found
}

// HasSite tells whether a site has a slice.
func (s *Catalog) HasSite(site string) bool { return len(s.sites[site]) > 0 }

// ShardSlices returns the slices that hold machines, indexed by shard.
func (s *Catalog) ShardSlices() [][]*Slice {
	found := make([][]*Slice, len(s.cluster.Shards))
	for _, slice := range s.slices {
		if len(slice.Machines) > 0 {
			found[slice.Shard] = append(found[slice.Shard], slice)
		}
	}
	return found
}

// In returns the same machines in a cluster that has changed.
func (s *Catalog) In(cluster *placement.Cluster) *Catalog {
	next := *s
	next.cluster = cluster
	if s.corrected != nil && s.yieldsHistories() != next.yieldsHistories() {
		next.corrected, next.naming = new(correctedIndex), newNaming()
	}
	return &next
}
