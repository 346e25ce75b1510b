package inventory

import (
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Draft gathers declarations into one Change.
type Draft struct {
	base *Snapshot
	now  int64

	changed    map[string]*Machine
	newMetrics []string
	metricIDs  map[string]uint32 // of newMetrics
	newSites   map[string]bool
	restored   []wire.Span // nil: unchanged
}

// Draft begins a change at the time now, which decides what is past and which slot is next.
func (s *Snapshot) Draft(now int64) *Draft {
	return &Draft{base: s, now: now, changed: map[string]*Machine{}, metricIDs: map[string]uint32{}, newSites: map[string]bool{}}
}

// Declare adds a declaration that passed Validate, whole or not at all.
func (d *Draft) Declare(declaration *wire.Declaration) error {
	metrics := len(d.newMetrics)
	changed, sites, err := d.resolve(declaration)
	if err != nil {
		for _, name := range d.newMetrics[metrics:] {
			delete(d.metricIDs, name)
		}
		d.newMetrics = d.newMetrics[:metrics]
		return err
	}
	for _, m := range changed {
		d.changed[m.Name] = m
	}
	maps.Copy(d.newSites, sites)
	all := joinSpans(d.base.restored, slices.Concat(d.restored, declaration.Restored))
	if !slices.Equal(all, d.base.restored) {
		d.restored = all
	}
	return nil
}

// resolve returns the machines that a declaration changes, and the sites that it adds.
func (d *Draft) resolve(declaration *wire.Declaration) (changed []*Machine, sites map[string]bool, err error) {
	sites = map[string]bool{}
	for i := range declaration.Machines {
		in := &declaration.Machines[i]
		if len(declaration.Restored) == 0 { // a backup's names come back as they were
			if err := d.base.checkSpaces(in); err != nil {
				return nil, nil, err
			}
		}
		old := d.changed[in.Name]
		if old == nil {
			old = d.base.Machine(in.Name)
		}
		m, err := d.declareMachine(old, in, declaration.Backdate)
		if err != nil {
			return nil, nil, err
		}
		if old == nil || old.End != m.End || !slices.Equal(old.Streams, m.Streams) {
			changed = append(changed, m)
		}
		if d.base.sites[m.Site] == nil && !d.newSites[m.Site] {
			sites[m.Site] = true
		}
		if len(d.base.sites)+len(d.newSites)+len(sites) > maxSites || len(d.base.metrics)+len(d.newMetrics) > maxMetrics {
			return nil, nil, wire.TooLargef(
				"machine %q would take the inventory past %d sites or %d metrics; use labels to tell machines apart", in.Name, maxSites, maxMetrics)
		}
	}
	return changed, sites, nil
}

func (d *Draft) metricID(name string) uint32 {
	id := max(d.base.metricIDs[name], d.metricIDs[name])
	if id == 0 {
		d.newMetrics = append(d.newMetrics, name)
		id = uint32(len(d.base.metrics) + len(d.newMetrics))
		d.metricIDs[name] = id
	}
	return id
}

func (d *Draft) metricName(id uint32) string {
	if known := uint32(len(d.base.metrics)); id > known {
		return d.newMetrics[id-known-1]
	}
	return d.base.MetricName(id)
}

// Empty reports whether the declarations change nothing.
func (d *Draft) Empty() bool { return len(d.changed) == 0 && d.restored == nil }

func (d *Draft) sorted() []*Machine { return slices.SortedFunc(maps.Values(d.changed), byName) }

// Ends returns the End facts that must be saved before the draft may be applied: one for each
// existing source that it retires. Their attempt is numbered by the next revision.
func (d *Draft) Ends() []model.Fact {
	var ends []model.Fact
	for _, m := range d.sorted() {
		old := d.base.Machine(m.Name)
		if old == nil || old.End == m.End {
			continue
		}
		for _, s := range old.Streams {
			source, _ := m.Source(s.Metric)
			ends = append(ends, model.Fact{Source: source.ID, Kind: model.End, Period: s.Period, Seq: 2 * int64(d.base.Revision+1), Time: source.End})
		}
	}
	return ends
}

// Intent returns the announcement of the draft's new sources, or nil if none needs one.
// Backdated sources do not, since they change the question anyway.
func (d *Draft) Intent() *Intent {
	var intent Intent
	ids := map[uint32]uint32{} // the intent numbers its metrics by itself
	for _, m := range d.sorted() {
		old := d.base.Machine(m.Name)
		announced := &Machine{Name: m.Name, Site: m.Site, Labels: m.Labels}
		for _, s := range m.Streams {
			if old != nil {
				if _, exists := old.Source(s.Metric); exists {
					continue
				}
			}
			if s.Start < d.now {
				continue
			}
			if ids[s.Metric] == 0 {
				intent.Metrics = append(intent.Metrics, d.metricName(s.Metric))
				ids[s.Metric] = uint32(len(intent.Metrics))
			}
			announced.Streams = append(announced.Streams, Stream{Metric: ids[s.Metric], Start: s.Start})
		}
		if len(announced.Streams) > 0 {
			intent.Machines = append(intent.Machines, announced)
		}
	}
	if len(intent.Machines) == 0 {
		return nil
	}
	return &intent
}

// Change numbers and places the new machines, and returns the change. It uses the draft up.
func (d *Draft) Change() *Change {
	c := d.base.Next()
	if d.Empty() {
		return c
	}
	c.Version++
	c.Metrics, c.Machines, c.Restored = d.newMetrics, d.sorted(), d.restored
	d.base.place(c)
	return c
}
