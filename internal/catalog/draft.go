package catalog

import (
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Draft gathers declarations into one Change.
type Draft struct {
	base *Catalog
	now  int64
	// began is when the change was first drafted. Ends are saved for that draft, so a later one must
	// give the same default since.
	began int64
	// restoring says that the declaration at hand comes from a backup.
	restoring bool
	// seen is its [wire.Declaration.Seen].
	seen uint64
	// author is who makes the declaration at hand.
	author Author

	changed    map[string][]*Machine // all the terms of each name
	newMetrics []string
	metricIDs  map[string]uint32 // of newMetrics
	newSites   map[string]bool
	restored   []wire.Span      // nil: unchanged
	recovery   *Recovery        // likewise
	waiting    *Waiting         // likewise
	ancestors  []string         // added
	spools     []wire.SiteSpool // added
	dropped    []uint32         // the ids of terms that a [Refit] replaces
	grown      growth
	sitesInUse *int // of base, once that is needed
}

// Draft begins a change at the time now, which decides what is past and which slot is next.
func (s *Catalog) Draft(now int64) *Draft {
	return &Draft{base: s, now: now, began: now, changed: map[string][]*Machine{}, metricIDs: map[string]uint32{}, newSites: map[string]bool{}}
}

// Redraft is Draft for a change that was first drafted at an earlier time.
func (s *Catalog) Redraft(began, now int64) *Draft {
	d := s.Draft(now)
	d.began = began
	return d
}

// Declare adds a declaration that passed Validate, whole or not at all.
func (d *Draft) Declare(declaration *wire.Declaration) error {
	return d.DeclareWithin(declaration, AdminQuota)
}

// DeclareWithin is Declare with a smaller quota.
func (d *Draft) DeclareWithin(declaration *wire.Declaration, quota Quota) error {
	waiting, err := d.waitingAfter(declaration)
	if err != nil {
		return err
	}
	spools, err := d.spoolsAfter(declaration.Spool)
	if err != nil {
		return err
	}
	metrics := len(d.newMetrics)
	changed, sites, err := d.resolve(declaration, quota)
	if err == nil && len(d.newMetrics) > metrics {
		err = d.checkMetricShares(changed, quota.Metrics)
	}
	if err == nil {
		err = d.grow(changed, quota)
	}
	if err != nil {
		for _, name := range d.newMetrics[metrics:] {
			delete(d.metricIDs, name)
		}
		d.newMetrics = d.newMetrics[:metrics]
		return err
	}
	if declaration.Restore == nil {
		d.noteLate(changed)
	}
	maps.Copy(d.changed, changed)
	maps.Copy(d.newSites, sites)
	d.noteRestore(declaration)
	d.noteWaiting(waiting)
	d.spools = spools
	return nil
}

// resolve returns the machines that a declaration changes, and the sites that it adds.
func (d *Draft) resolve(
	declaration *wire.Declaration, quota Quota,
) (changed map[string][]*Machine, sites map[string]bool, err error) {
	if declaration.Restore != nil {
		return d.merge(declaration)
	}
	changed, sites = map[string][]*Machine{}, map[string]bool{}
	d.restoring, d.seen = len(declaration.Restored) > 0, declaration.Seen
	meter := termMeter{quota: quota}
	for _, in := range d.inOrder(declaration) {
		if !d.restoring { // a backup's names come back as they were
			if err := d.base.checkSpaces(in); err != nil {
				return nil, nil, err
			}
		}
		old := changed[in.Name]
		if old == nil {
			old = d.terms(in.Name)
		}
		terms, err := d.declareMachine(old, in, declaration.Backdate)
		if err != nil {
			return nil, nil, err
		}
		if !slices.Equal(old, terms) {
			changed[in.Name] = terms
		}
		if len(old) > 0 && len(terms) > len(old) {
			if err := meter.add(d, changed, terms[len(terms)-1]); err != nil {
				return nil, nil, err
			}
		}
		if in.Site != "" && d.base.sites[in.Site] == nil && !d.newSites[in.Site] {
			sites[in.Site] = true
		}
		if err := d.checkNames(in.Name, len(d.newSites)+len(sites)); err != nil {
			return nil, nil, err
		}
	}
	return changed, sites, firstError(d.checkVoidsUnmade(declaration, changed), d.checkHandovers(changed, 0), d.checkPast(declaration, changed))
}

// checkPast refuses what a backdated declaration may not say of the past.
func (d *Draft) checkPast(declaration *wire.Declaration, changed map[string][]*Machine) error {
	if !declaration.Backdate || d.author.isAdmin() {
		return d.checkDoubles(declaration, changed)
	}
	return firstError(d.checkDated(changed), RefuseToWriter(d.checkDoubles(declaration, changed)))
}

// inOrder returns a declaration's entries in the order in which they apply. Terms before a machine's
// first kept one come last, and backwards, so that each has its successor.
func (d *Draft) inOrder(declaration *wire.Declaration) []*wire.Machine {
	entries := make([]*wire.Machine, 0, len(declaration.Machines))
	var earlier []*wire.Machine
	for i := range declaration.Machines {
		in := &declaration.Machines[i]
		if terms := d.terms(in.Name); in.Term != 0 && len(terms) > 0 && in.Term < terms[0].Term() {
			earlier = append(earlier, in)
		} else {
			entries = append(entries, in)
		}
	}
	slices.Reverse(earlier)
	return append(entries, earlier...)
}

func (d *Draft) terms(name string) []*Machine {
	if terms := d.changed[name]; terms != nil {
		return terms
	}
	return d.base.Terms(name)
}

// knownMetricID returns 0 for a metric that is not declared.
func (d *Draft) knownMetricID(name string) uint32 {
	return max(d.base.metricIDs[name], d.metricIDs[name])
}

func (d *Draft) metricID(name string) uint32 {
	id := d.knownMetricID(name)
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
func (d *Draft) Empty() bool { return d.leavesMachines() && d.waiting == nil && d.spools == nil }

// leavesMachines tells whether the draft needs no new version. An archive in which producers only wait is still new.
func (d *Draft) leavesMachines() bool {
	return len(d.changed) == 0 && d.restored == nil && d.recovery == nil && d.ancestors == nil
}

// Changed returns the terms that are new, and so have no id, or changed.
func (d *Draft) Changed() (changed []*Machine) {
	for _, terms := range d.changed {
		for _, m := range terms {
			if m != d.base.MachineByID(m.ID) {
				changed = append(changed, m)
			}
		}
	}
	slices.SortFunc(changed, byName)
	return changed
}

// Intent returns the announcement of the draft's new sources, and of those whose holds a new term cuts
// short, or nil if none needs one. Backdated ones do not, since they change the question anyway.
func (d *Draft) Intent() *Intent {
	var intent Intent
	ids := map[uint32]uint32{} // the intent numbers its metrics by itself
	for _, m := range d.Changed() {
		var known []Stream
		if old := d.base.MachineByID(m.ID); old != nil {
			known = old.Streams
		}
		announced := &Machine{Name: m.Name, Site: m.Site, Labels: m.Labels}
		for i, s := range m.Streams {
			from := s.Start
			switch {
			case i >= len(known) || s.Start != known[i].Start:
			case s.Resumes != known[i].Resumes:
				from = s.Resumes
			default:
				continue
			}
			if from < d.now {
				continue
			}
			if ids[s.Metric] == 0 {
				intent.Metrics = append(intent.Metrics, d.metricName(s.Metric))
				ids[s.Metric] = uint32(len(intent.Metrics))
			}
			announced.Streams = append(announced.Streams, Stream{Metric: ids[s.Metric], Start: from, Target: s.Target})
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
	c.Waiting, c.Spools = d.waiting, d.spools
	if d.leavesMachines() {
		if d.changesRefused() {
			c.Version++
		}
		return c
	}
	c.Version++
	c.Dropped = d.dropped
	c.Metrics, c.Machines, c.Restored, c.Recovery = d.newMetrics, d.Changed(), d.restored, d.recovery
	if c.Ancestors = d.ancestors; d.base.Version == 0 {
		c.FirstDeclared = d.now
	}
	if d.restored != nil {
		c.Reborn = d.base.rebirth(d.now)
	}
	for _, m := range c.Machines {
		d.notice(m)
	}
	d.base.place(c)
	return c
}

// EndFacts returns the End facts that must be saved before a change may put some terms: one for each
// existing source that it retires, or ends earlier. Their attempt is numbered by a revision.
func (s *Catalog) EndFacts(changed []*Machine, revision uint64) (ends []model.Fact) {
	for _, m := range changed {
		old := s.MachineByID(m.ID)
		if old == nil {
			continue
		}
		for i, was := range old.Streams {
			if end := m.Streams[i].End; end < was.End && was.End > was.Start {
				id := model.NewSourceID(was.Metric, m.ID)
				ends = append(ends, model.Fact{Source: id, Kind: model.End, Period: was.Period, Seq: 2 * int64(revision), Time: end})
			}
		}
	}
	return ends
}
