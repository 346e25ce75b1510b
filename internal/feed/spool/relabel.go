package spool

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
)

// A relay learns of a machine's own labels from samples, which come in any order. A change begins a spell in the first slot that
// no source has used. For any time before that, the relay says under which labels each source must count. That is compared
// with the listing, and what would count under others goes to a stand-in. See journal/passed-labels.md.

// placing says that a source's readings of some whole slots must count under some own labels.
type placing struct {
	model.Span
	own string
}

// Family returns a machine's sources, but for those that keep samples aside. The transaction must add none after the first call.
func (tx *Tx) Family(machine string) []*Source {
	if tx.families == nil {
		tx.noteSpells()
		tx.families = map[string][]*Source{}
		for _, source := range tx.spool.byName {
			if !source.isAside() {
				tx.families[source.local] = append(tx.families[source.local], source)
			}
		}
	}
	return tx.families[machine]
}

// Relabel gives a machine other own labels, and returns from when. That is the slot boundary since, or else the first that
// earlier transactions have left free. The caller then places each of the family from there on.
func (tx *Tx) Relabel(machine string, labels map[string]string, since int64) (from int64) {
	s, family := tx.spool, tx.Family(machine)
	next := spell{since, tx.began.UnixMilli(), s.descriptionOf(&Source{Labels: labels})}
	for _, source := range family {
		tx.touch(source)
		if before := tx.before[source]; !before.isAhead(max(since, tx.began.UnixMilli())) {
			next.from = max(next.from, before.Next)
		}
		if n := len(source.spells); n > 0 {
			next.noted = max(next.noted, source.spells[n-1].noted+1)
		}
	}
	for _, source := range family {
		source.Labels, source.LabelsSince = labels, next.from
		if (source.term != 0 || len(source.spells) > 0) && len(source.spells) < maxSpells && !source.double {
			source.spells, s.unsettled[source] = append(slices.Clip(source.spells), next), true
		}
	}
	s.changes[machine] = s.changes[machine].followedBy(next, next.from)
	return next.from
}

// Place says under which own labels a source's readings count, in the slots that begin in some time. An empty value is
// for a label that its machine lacked. A later call overrides an earlier one.
func (tx *Tx) Place(s *Source, span model.Span, labels map[string]string) {
	period := int64(s.Period)
	next := placing{model.Span{From: model.Ceil(span.From, period), To: model.Ceil(min(span.To, model.MaxTime), period)}, ownFlag(labels)}
	if next.Empty() {
		return
	}
	var all []placing
	for _, old := range s.placings {
		if old.own == next.own && old.From <= next.To && next.From <= old.To {
			next.Span = hull(old.Span, next.Span)
			continue
		}
		for _, part := range without(old.Span, []model.Span{next.Span}) {
			all = append(all, placing{part, old.own})
		}
	}
	tx.touch(s)
	s.placings = append(all, next)
	tx.spool.redeclare(s)
}

// awaitsPlace tells whether an entry may be about to get a stand-in.
func (s *Source) awaitsPlace(e entry) bool {
	return slices.ContainsFunc(s.placings, func(p placing) bool { return p.Contains(e.last()) })
}

// isPlaced tells whether placings will give a spell any stand-in that it needs.
func (r *respelling) isPlaced() bool {
	return r.site == r.old.site && labelSum(readOwn(r.labels)) == r.old.labels &&
		slices.ContainsFunc(r.family, func(s Source) bool { return s.awaitsPlace(entry{time: r.from}) })
}

// Outdate says that a source's scrapes before time t may have labels that its target has had since, or never. Those go to a stand-in,
// unless their term has the same.
func (tx *Tx) Outdate(s *Source, t int64) { s.outdatedTo = s.Tick(t) }

// settlePlacings gives stand-ins to what the listing does not count as it must, once the spells have their places.
func (d *declarer) settlePlacings() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.displaceParts(func(source *Source) (parts []*client.Machine) {
		for _, p := range source.placings {
			parts, d.unsaved[source] = append(parts, d.misplaced(source, p, false)...), true
			d.resweep()
		}
		source.placings = nil
		return parts
	})
	d.displaceParts(func(source *Source) []*client.Machine {
		outdated := model.Span{From: source.outdatedTo, To: source.outdatedTo}
		holds := termHolds(livesOf(d.known[source.Machine], source.Metric), source.Metric)
		for _, seen := range source.seen {
			if listed := termAt(holds, seen.From).target; seen.grade == scraped && listed != nil && !maps.Equal(listed.Labels, seen.target.Labels) {
				outdated.From = min(outdated.From, seen.From)
			}
		}
		source.outdatedTo = 0
		return d.misplaced(source, placing{Span: outdated}, true)
	})
}

// displaceParts gives stand-ins to some terms of each of the copies. Those that are alike share one.
func (d *declarer) displaceParts(partsOf func(*Source) []*client.Machine) {
	parts, sources := map[string]*client.Machine{}, map[string][]Source{}
	for i := range d.copies {
		source := d.sources[d.copies[i].id]
		if source == nil || len(source.placings) == 0 && source.outdatedTo == 0 || len(source.spells) > 0 {
			continue
		}
		lives := livesOf(d.known[source.Machine], source.Metric)
		if len(lives) == 0 {
			continue
		}
		for _, part := range partsOf(source) {
			key := fmt.Sprintf("%q %q %d %d", part.Name, part.Labels, *part.Since, *part.End)
			stream := lives[len(lives)-1].Stream
			if at := slices.IndexFunc(lives, func(l life) bool { return min(l.end, *cmp.Or(l.End, &l.end)) > *part.Since }); at >= 0 {
				stream = lives[at].Stream
			}
			parts[key] = cmp.Or(parts[key], part)
			parts[key].Streams[source.Metric], sources[key] = stream, append(sources[key], *source)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(parts)) {
		d.displaceTerm(withOpenTargets(parts[key]), sources[key], true)
	}
}

// misplaced returns a term without streams for each stretch of a placing in which a source counts otherwise, or not at all. One that
// is outdated counts in no term.
func (d *declarer) misplaced(source *Source, p placing, isOutdated bool) (parts []*client.Machine) {
	terms, period := d.known[source.Machine], int64(source.Period)
	endOf := func(term *client.Machine) int64 { return model.Ceil(min(timeOf(term).To, model.MaxTime), period) }
	edges := []int64{p.To}
	for i := range terms {
		edges = append(edges, endOf(&terms[i]))
	}
	for _, in := range source.displaced {
		edges = append(edges, in.span(source.Metric).From, in.span(source.Metric).To)
	}
	slices.Sort(edges)
	end, _ := d.endOf(source)
	from := max(p.From, model.Ceil(d.expired, period))
	for _, to := range edges {
		at := slices.IndexFunc(terms, func(m client.Machine) bool { return endOf(&m) > from })
		if to <= from || to > p.To || to >= model.MaxTime || at < 0 {
			continue
		}
		listed := terms[at]
		_, counts := listed.Streams[source.Metric]
		if !counts && source.displacedAt(from) == nil && (end != 0 && source.reach() <= from || d.isHandedOver(source)) {
			from = to
			continue
		}
		counts = counts && !isOutdated
		if in := source.displacedAt(from); in != nil {
			listed, counts = in.lostTerm(), true
		}
		labels := d.withOwn(source, listed.Labels, readOwn(p.own))
		switch n := len(parts); {
		case counts && maps.Equal(labels, listed.Labels):
		case n > 0 && *parts[n-1].End == from && parts[n-1].Site == listed.Site && maps.Equal(parts[n-1].Labels, labels):
			parts[n-1].End = &to
		default:
			parts = append(parts, &client.Machine{
				Name: source.Machine, Site: listed.Site, Labels: labels, Since: new(from), End: &to, Streams: map[string]client.Stream{},
			})
		}
		from = to
	}
	return parts
}

// hasListed tells whether the archive still has the term or the stand-in under which a fact was filed.
func (s *Source) hasListed(f *keptFact) bool {
	return termAt(s.holds, f.last()).checksum == f.filed ||
		slices.ContainsFunc(s.displaced, func(p *displacement) bool {
			return p.span(s.Metric).Contains(f.last()) && p.checksum(s.Metric) == f.filed
		})
}

// withOwn returns listed labels with some own ones. The spool's label takes the place of an empty one. A value that the
// machine still has in place of its own was set by hand, and stands.
func (d *declarer) withOwn(source *Source, listed, own map[string]string) map[string]string {
	labels := map[string]string{}
	maps.Copy(labels, listed)
	latest, _ := d.latest(source.Machine)
	for name, value := range own {
		if now := latest.Labels[name]; now != listed[name] || now == cmp.Or(source.Labels[name], d.cfg.Labels[name]) {
			labels[name] = cmp.Or(value, d.cfg.Labels[name])
		}
	}
	maps.DeleteFunc(labels, func(_, value string) bool { return value == "" })
	return labels
}

// withOpenTargets returns a term whose targets have only the labels that never change. Scrapes that have yet to come may have
// any others, which then go on their series.
func withOpenTargets(term *client.Machine) *client.Machine {
	open := *term
	open.Streams = maps.Clone(term.Streams)
	for metric, s := range open.Streams {
		if s.Target = bare(s.Target); s.Target != nil {
			maps.DeleteFunc(s.Target.Labels, func(name, _ string) bool { return name != "job" && name != "instance" })
			open.Streams[metric] = s
		}
	}
	return &open
}

// targetsIn returns the targets that were first scraped in some time, where a term has others. Once a later term has begun, they
// could not resume there.
func targetsIn(term *client.Machine, family []Source, span model.Span) map[string]client.Stream {
	streams := map[string]client.Stream{}
	for _, source := range family {
		first := sighting{Span: model.Span{From: model.Forever}}
		for _, seen := range source.seen {
			if seen.grade == scraped && seen.From < first.From && !seen.Intersect(span).Empty() {
				first = seen
			}
		}
		if listed := term.Streams[source.Metric]; first.target != nil && listed.Target != nil && listed.End == nil && shapeOf(listed.Target) != first.target.shape {
			streams[source.Metric] = client.Stream{Target: first.target.declaration()}
		}
	}
	return streams
}

// firstOwn returns the own labels with which a machine began, given the first spell of one of its sources.
func (d *declarer) firstOwn(source *Source, first spell) string {
	if d.firstSpells == nil {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.firstSpells = map[string]spell{}
		for other := range d.unsettled {
			if known, has := d.firstSpells[other.Machine]; len(other.spells) > 0 && (!has || other.spells[0].noted < known.noted) {
				d.firstSpells[other.Machine] = other.spells[0]
			}
		}
	}
	if known, has := d.firstSpells[source.Machine]; has && known.noted < first.noted && known.site == first.site {
		return known.own
	}
	return first.own
}

func appendPlacings(b []byte, placings []placing) []byte {
	b = binary.AppendUvarint(b, uint64(len(placings)))
	for _, p := range placings {
		b = appendTexts(appendInts(b, p.From, p.To), p.own)
	}
	return b
}

func readPlacings(r *codec.Reader) (placings []placing) {
	for range r.Int(len(r.B)) {
		placings = append(placings, placing{model.Span{From: r.Varint(), To: r.Varint()}, string(r.Sized())})
	}
	return placings
}
