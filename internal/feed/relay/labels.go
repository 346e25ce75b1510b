package relay

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/wire"
)

// Labels belong to series at the sender, and to machines in the archive. The relay keeps what each machine's series have shown
// (shown.go) and what it has told the spool (timeline.go). Each transaction ends by making the two agree (relabel.go).
// See journal/passed-labels.md.

const maxLabelBytes = 1024

// machineLabels is those two. A transaction works on a copy.
type machineLabels struct {
	// passed has an entry for each of PassLabels.
	passed []passedLabel
	// given is empty until the machine has a source.
	given timeline
	// newest is the time of the latest sample, and forgotten the latest time of which something has been dropped.
	newest, forgotten int64
}

type passedLabel struct {
	name string
	shown
	// mixed is the time of samples up to which it is not passed on, since the parts of a sum differ in it.
	mixed int64
	// missed is since when samples have come without the machine's value, by the relay's clock. It is not stored.
	missed int64
}

// sighting is a series of a request, with its values in the order of PassLabels.
type sighting struct {
	witness
	values  []string
	samples []prompb.Sample
}

// sight notes the labels of a series that is relayed, or tells of a target.
func (r *request) sight(s *sent, by witness) {
	if len(r.PassLabels) == 0 {
		return
	}
	seen := sighting{witness: by, samples: slices.DeleteFunc(slices.Clone(s.samples), func(s prompb.Sample) bool { return !r.isPlausible(s.Timestamp) })}
	machine := r.namedIn(s.labels)
	if machine == "" || len(seen.samples) == 0 {
		return
	}
	seen.sender = r.identify(s.labels).replica
	for _, name := range r.PassLabels {
		value, err := passedValue(s.labels.get(name))
		if err != nil {
			r.warn("label", "a label is not passed on", "label", name, "error", err)
		}
		seen.values = append(seen.values, strings.Clone(value))
	}
	if r.sightings == nil {
		r.sightings = map[string][]sighting{}
	}
	r.sightings[machine] = append(r.sightings[machine], seen)
}

// passedValue returns none in place of a value for which the archive would refuse the whole machine.
func passedValue(given string) (string, error) {
	value := strings.TrimSpace(given)
	if err := wire.CheckText("its value", value, maxLabelBytes); err != nil {
		return "", err
	}
	return value, nil
}

func exporterWitness(job, instance string) witness {
	return witness{job: strings.Clone(job), instance: strings.Clone(instance)}
}

// witnessOf returns the one that has the labels of a source's own samples.
func witnessOf(source *spool.Source) witness {
	if target := source.Target(); target != nil {
		return exporterWitness(target.Labels["job"], target.Labels["instance"])
	}
	return witness{metric: source.Metric}
}

// labelsOf returns a machine's, which are not to be changed.
func (r *Relay) labelsOf(machine string) *machineLabels {
	if m, has := r.labels.Load(machine); has {
		return m.(*machineLabels)
	}
	m := &machineLabels{}
	for _, name := range r.PassLabels {
		m.passed = append(m.passed, passedLabel{name: name})
	}
	return m
}

func (m *machineLabels) clone() *machineLabels {
	next := *m
	next.passed, next.given = slices.Clone(m.passed), slices.Clip(m.given)
	for i := range next.passed {
		next.passed[i].shown = slices.Clone(next.passed[i].shown)
	}
	return &next
}

// label returns nil for one that is not passed on.
func (m *machineLabels) label(name string) *passedLabel {
	if i := slices.IndexFunc(m.passed, func(l passedLabel) bool { return l.name == name }); i >= 0 {
		return &m.passed[i]
	}
	return nil
}

// passLabels gives a source the labels that its machine has so far.
func (r *Relay) passLabels(machine string, source *spool.Source) {
	switch {
	case len(r.PassLabels) == 0:
		source.Labels = nil
	case machine == r.Unnamed: // it stands for machines with any values, whatever the --label of that name
		source.Labels = r.withEveryLabel(nil)
	default:
		latest := r.labelsOf(machine).given.latest()
		source.Labels, source.LabelsSince = latest.labels, latest.from
	}
}

// withEveryLabel adds empty values for those that are lacking.
func (r *Relay) withEveryLabel(labels map[string]string) map[string]string {
	all := map[string]string{}
	for _, name := range r.PassLabels {
		all[name] = labels[name]
	}
	return all
}

// resumeLabels takes those of a source for its machine's, unless a later one or a note has them.
func (r *Relay) resumeLabels(machine string, source *spool.Source) {
	m, last := r.labelsOf(machine), source.Next-int64(source.Period)
	if len(r.PassLabels) == 0 || machine == r.Unnamed || len(m.given) > 0 && last <= m.newest || source.Target() != nil && source.Target().Aside {
		return
	}
	m.given, m.newest = timeline{{}}, last
	for i := range m.passed {
		l := &m.passed[i]
		if l.shown = nil; source.Labels[l.name] != "" {
			l.shown = l.with(byRelay, source.Labels[l.name], last, 0)
			m.given[0].labels = withLabel(m.given[0].labels, l.name, source.Labels[l.name])
		}
	}
	r.labels.Store(machine, m)
}

// resumeLabelsNote takes up a note, or what still holds of it if other labels were passed on then.
func (r *Relay) resumeLabelsNote(n *note) {
	m := n.labels
	m.passed = nil
	if len(n.labels.passed) == len(r.PassLabels) {
		for _, name := range r.PassLabels {
			if l := n.labels.label(name); l != nil {
				m.passed = append(m.passed, *l)
			}
		}
	}
	if len(m.passed) == len(n.labels.passed) {
		r.labels.Store(n.name.machine, &m)
		return
	}
	r.spentNotes = append(r.spentNotes, noteID(n.kind, n.name, 0))
	// The labels that are still passed on keep the witnesses of their present values.
	now, since := r.labelsOf(n.name.machine), m.given.latest().since
	for i := range now.passed {
		l := &now.passed[i]
		if old := n.labels.label(l.name); old != nil && len(l.shown) > 0 && m.given.latest().labels[l.name] == l.shown[0].value {
			l.shown = slices.DeleteFunc(old.shown, func(s showing) bool { return s.last < since })
			now.forgotten = max(m.forgotten, since)
		}
	}
}

// forgetLabels removes those of the machines that have long been idle, and have no source.
func (r *request) forgetLabels() {
	for machine, m := range r.labels.Range {
		if m.(*machineLabels).newest < r.now-longMemory.Milliseconds() && len(r.tx.Family(machine.(string))) == 0 {
			r.labels.Delete(machine)
			r.tx.SetNote(noteID(labelsNote, name{machine: machine.(string)}, 0), nil)
		}
	}
}

func (m *machineLabels) code(c *coder) {
	c.ints(&m.newest, &m.forgotten)
	codeList(c, &m.passed, func(l *passedLabel) {
		c.texts(&l.name)
		c.ints(&l.mixed)
		codeList(c, (*[]showing)(&l.shown), func(s *showing) {
			c.texts(&s.metric, &s.job, &s.instance, &s.value)
			c.ints(&s.sender, &s.first, &s.last, &s.ended)
		})
	})
	codeList(c, (*[]labelsFrom)(&m.given), func(g *labelsFrom) {
		c.ints(&g.from, &g.since)
		for _, l := range m.passed {
			value := g.labels[l.name]
			if c.texts(&value); c.reading {
				g.labels = withLabel(g.labels, l.name, value)
			}
		}
	})
}

// relabellingOf returns the transaction's work on a machine's labels.
func (r *request) relabellingOf(machine string) *relabelling {
	if r.relabellings == nil {
		r.relabellings = map[string]*relabelling{}
	}
	if r.relabellings[machine] == nil {
		r.relabellings[machine] = &relabelling{request: r, machineLabels: r.labelsOf(machine).clone(), machine: strings.Clone(machine)}
	}
	return r.relabellings[machine]
}

// settleLabels does that work, once all the deliveries are numbered.
func (r *request) settleLabels() {
	for machine := range r.sightings {
		r.relabellingOf(machine)
	}
	all := slices.SortedFunc(maps.Values(r.relabellings), func(a, b *relabelling) int { return cmp.Compare(a.machine, b.machine) })
	for _, m := range all {
		m.hear()
		m.begin()
	}
	for _, m := range all {
		if len(m.given) > 0 {
			m.agree()
		}
		m.prune()
		r.save(0, &note{kind: labelsNote, name: name{machine: m.machine}, labels: *m.machineLabels})
		old := r.labelsOf(m.machine)
		r.labels.Store(m.machine, m.machineLabels)
		r.undo = append(r.undo, func() { r.labels.Store(m.machine, old) })
	}
}
