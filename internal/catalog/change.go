package catalog

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/wire"
)

// Change leads from one catalog to the next. It holds results, not requests, so applying it
// decides nothing and gives the same catalog in every version of the program.
type Change struct {
	// These four always replace the catalog's.
	Version     uint64
	Horizon     int64
	LastMachine uint32
	Intent      *Intent

	Restored []wire.Span // nil: unchanged
	Reborn   int64       // with Restored; see Catalog.reborn
	Recovery *Recovery   // nil: unchanged
	Waiting  *Waiting    // likewise
	Metrics  []string    // added; an empty name takes up the id of a dropped one
	Slices   []SlicePlan // added
	Machines []*Machine  // added, or replacing those with the same id
	Spare    []SpareIDs  // replacing those of the same slice

	// These leave before anything is added. Their ids are not given again.
	Dropped        []uint32 // machines
	DroppedMetrics []uint32

	Ancestors     []string         // added: the ids of archives whose history is restored
	Spools        []wire.SiteSpool // added
	FirstDeclared int64            // 0: unchanged
	Retentions    *Retentions      // nil: unchanged
	Own           *OwnNotes        // likewise
}

// SlicePlan is a slice without its machines.
type SlicePlan struct {
	Site  string
	Shard int
	// Region is the value of the cell label by which it was placed, if any.
	Region string
}

// Next returns a change that only ends any intent, for the caller to fill in.
func (s *Catalog) Next() *Change {
	return &Change{Version: s.Version, Horizon: s.Horizon, LastMachine: s.lastMachine}
}

// Whole returns the change that makes this catalog from nothing.
func (s *Catalog) Whole() *Change {
	c := s.Next()
	c.Intent, c.Metrics, c.Spare = s.intent, s.metrics, s.spare
	c.Restored, c.Reborn, c.Recovery = s.restored, s.reborn, s.recovery
	c.Ancestors, c.FirstDeclared, c.Waiting = s.ancestors, s.firstDeclared, s.waiting
	c.Spools = s.allSpools()
	if len(s.retentions) > 0 {
		c.Retentions = new(s.retentions)
	}
	if len(s.own.Notes) > 0 || s.own.From != 0 {
		c.Own = new(s.own)
	}
	for _, slice := range s.slices {
		c.Slices = append(c.Slices, SlicePlan{slice.Site, slice.Shard, slice.Region})
		c.Machines = append(c.Machines, slice.Machines...)
	}
	return c
}

// Apply returns the catalog after a change that was made for this one. The change must not be modified afterwards.
func (s *Catalog) Apply(c *Change) *Catalog {
	next := *s
	next.Version, next.Horizon, next.lastMachine, next.intent = c.Version, c.Horizon, c.LastMachine, c.Intent
	if c.Restored != nil {
		next.restored, next.reborn = c.Restored, c.Reborn
	}
	if c.Retentions != nil {
		next.retentions = *c.Retentions
	}
	if c.Own != nil {
		next.own = *c.Own
	}
	next.recovery, next.waiting = cmp.Or(c.Recovery, s.recovery), cmp.Or(c.Waiting, s.waiting)
	next.ancestors = append(slices.Clip(s.ancestors), c.Ancestors...)
	next.firstDeclared = max(s.firstDeclared, c.FirstDeclared)
	next.putSpools(c.Spools)
	next.hasAliases = s.hasAliases || slices.ContainsFunc(c.Machines, func(m *Machine) bool { return strings.Contains(m.Name, "@") })
	next.hasTargets = s.hasTargets || slices.ContainsFunc(c.Machines, hasTarget)
	next.noteSummed(c.Machines)
	next.putMetrics(c.Metrics, c.DroppedMetrics)
	next.spare = s.spare.with(c.Spare)
	if len(c.Slices)+len(c.Machines)+len(c.Dropped) > 0 {
		next.slices, next.regions = slices.Clone(s.slices), new(regionIndex)
		next.addSlices(c.Slices)
		next.putMachines(s, c.Machines, c.Dropped)
	}
	if len(c.Slices)+len(c.Machines)+len(c.Dropped)+len(c.Metrics)+len(c.DroppedMetrics) > 0 {
		next.corrected = new(correctedIndex)
	}
	if s.movesParts(c) || s.movesRefusedTails(c, &next) || s.touchesSeniority(c, &next) || s.touchesDoubles(c, s) || next.touchesDoubles(c, s) {
		next.naming = newNaming()
	}
	return &next
}

// movesParts tells whether a change may give other ids or numbers to the terms of [Catalog.Counted].
func (s *Catalog) movesParts(c *Change) bool {
	voided := func(m *Machine) bool {
		return m != nil && (m.hasVoids() || s.Machine(m.Name).hasVoids() || s.Machine(m.Label(wire.StandsFor)).hasVoids())
	}
	return c.LastMachine/partIDs != s.lastMachine/partIDs || slices.ContainsFunc(c.Machines, voided) ||
		slices.ContainsFunc(c.Dropped, func(id uint32) bool { return voided(s.MachineByID(id)) })
}

// Copies estimates how many entries of the index of names Apply copies for a change. That is what
// keeping this catalog beside the next one costs.
func (s *Catalog) Copies(c *Change) int {
	return min(len(c.Machines)+len(c.Dropped), nameBlocks) * s.MachineCount() / nameBlocks
}

func (s *Catalog) putMetrics(names []string, dropped []uint32) {
	if len(names)+len(dropped) == 0 {
		return
	}
	s.metrics = slices.Concat(s.metrics, names)
	for _, id := range dropped {
		s.metrics[id-1] = ""
	}
	s.metricIDs, s.keptMetrics = make(map[string]uint32, len(s.metricIDs)+len(names)-len(dropped)), nil
	for i, name := range s.metrics {
		if name != "" {
			s.metricIDs[name], s.keptMetrics = uint32(i+1), append(s.keptMetrics, name)
		}
	}
	s.hasReplacements = slices.ContainsFunc(s.keptMetrics, wire.IsReplacement)
}

func (s *Catalog) addSlices(plans []SlicePlan) {
	if len(plans) == 0 {
		return
	}
	sites := make(map[string][]uint32, len(s.sites)+1)
	maps.Copy(sites, s.sites)
	for _, p := range plans {
		id := uint32(len(s.slices))
		s.slices = append(s.slices, &Slice{ID: id, Site: p.Site, Region: p.Region, Shard: p.Shard})
		sites[p.Site] = append(slices.Clip(sites[p.Site]), id)
	}
	s.sites = sites
}

func (s *Catalog) putMachines(parent *Catalog, put []*Machine, dropped []uint32) {
	s.byName, s.byID = parent.byName.clone(), parent.byID.clone(s.lastMachine)
	touched := map[uint32][]*Machine{} // by slice: what is put into it
	for _, id := range dropped {
		if m := s.byID.get(id); m != nil {
			s.byName.put(parent.byName, m.Name, id, nil)
			s.byID.put(parent.byID, id, nil)
			touched[m.Slice] = nil
		}
	}
	for _, m := range put {
		old := cmp.Or(parent.byID.get(m.ID), m)
		if old.Name != m.Name {
			s.byName.put(parent.byName, old.Name, m.ID, nil)
		}
		if old.Name != m.Name || old.Term() != m.Term() {
			s.naming = newNaming()
		}
		s.byName.put(parent.byName, m.Name, m.ID, m)
		s.byID.put(parent.byID, m.ID, m)
		touched[m.Slice] = append(touched[m.Slice], m)
	}
	for id, machines := range touched {
		old := s.slices[id]
		for _, m := range old.Machines {
			if s.byID.get(m.ID) == m {
				machines = append(machines, m)
			}
		}
		slices.SortFunc(machines, byName)
		s.slices[id] = &Slice{
			ID: id, Site: old.Site, Region: old.Region, Shard: old.Shard, Machines: machines, size: sizeOf(machines),
		}
		s.size += s.slices[id].size - old.size
	}
}
