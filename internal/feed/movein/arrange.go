package movein

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/internal/feed/naming"
	"github.com/lacuna-archive/lacuna/internal/feed/relay"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/model"
)

// machine is all that the old archive has of one, or of a part of it.
type machine struct {
	// given is the name that it would have, if no other site had that. The old archive has it under the spellings.
	given, name string
	spellings   map[string]bool
	lives       []*life
	streams     []*stream
	// ever is from its first scrape in the old archive to its last, and span the time for which the copy declares it.
	ever, span model.Span
	eras       []era
	// wanted are its outlets before any plan.
	wanted []*outlet

	// declared are its terms at any site, and listed also has those that a dry run has begun. namesakes are the terms of each NAME@… at the site.
	declared, listed []client.Machine
	namesakes        [][]client.Machine
	// elsewhere are the terms of the machine at other sites that has its given name.
	elsewhere []client.Machine
	// outgrown has the times from which targets of the latest listed term need a new one, by name.
	outgrown map[string]int64
	// refusal is why the archive takes no change of it.
	refusal error

	// The rest is its plan. planned are its terms if none is listed, and terms what they will be after the changes, which are by index.
	planned, terms []client.Machine
	changes        map[int]client.Machine
	outlets        []*outlet
	parts          []*machine
	isPart         bool
	tails          []Stretch
	trouble        []error
}

func (m *machine) family() []*machine { return append([]*machine{m}, m.parts...) }

// reaches returns up to when the copy declares each of some listed machines: to its end, or to the last beginning of a source.
// Its history must meet that under the right labels.
func (j *job) reaches(listed []client.Machine) map[string]int64 {
	reaches := map[string]int64{}
	for i := range listed {
		name := strings.TrimSuffix(listed[i].Name, "@"+j.Site)
		for _, h := range homesIn(listed[i : i+1]) {
			reaches[name] = max(reaches[name], j.To, min(h.span.From+j.period, j.now))
		}
	}
	return reaches
}

// arrange sorts the targets and streams of the range by machine, and gives them outlets.
func (j *job) arrange(listed []client.Machine) (machines []*machine, _ error) {
	site, byName := naming.NewSite(naming.Told{Alike: j.Relay.Names.Alike, Names: j.statedNames(), KeepPort: true}, listed), map[string]*machine{}
	reaches := j.reaches(listed)
	for _, o := range slices.Concat(j.targetOutlets(reaches), j.streamOutlets()) {
		if horizon := j.horizons[o.name]; horizon > 0 && !o.span.Empty() && o.span.From < horizon {
			return nil, fmt.Errorf("this archive keeps nothing of %s before %s: leave that out of the copy, or give --from %[2]s", o.name, spell(horizon))
		}
		name, err := site.Resolve(o.given, o.name)
		if err != nil {
			return nil, err
		}
		if byName[name] == nil {
			byName[name] = &machine{given: name, spellings: map[string]bool{}}
			machines = append(machines, byName[name])
		}
		m := byName[name]
		m.wanted, m.spellings[o.given] = append(m.wanted, o), true
		m.span = hull(m.span, model.Span{From: hull(o.span, o.lost).From, To: max(reaches[o.given], j.To)})
		if o.plain != nil {
			m.streams, m.ever = append(m.streams, o.plain), hull(m.ever, hull(o.plain.span, o.lost))
		} else if !slices.Contains(m.lives, o.life) {
			m.lives = append(m.lives, o.life)
		}
		m.ever = hull(m.ever, j.lived[o.given])
	}
	for _, m := range machines {
		m.eras = j.erasOf(m)
	}
	return machines, j.checkAliases(machines, listed)
}

// statedNames returns the names that --machine-name has given, each for itself.
func (j *job) statedNames() map[string]string {
	names := map[string]string{}
	for _, name := range j.Relay.Names.Names {
		names[name] = name
	}
	return names
}

// targetOutlets returns those of the exporters that had begun by the end of the range, silent or not.
func (j *job) targetOutlets(reaches map[string]int64) (outlets []*outlet) {
	for _, a := range slices.SortedFunc(maps.Keys(j.exporters), compareAddresses) {
		for _, l := range j.exporters[a].lives {
			if l.until >= j.From && !j.hasMovedOn(l) && (l.first < j.To || l.follows() && l.of.lives[0].first < j.To && l.first < reaches[l.Machine]) {
				outlets = append(outlets, j.outletsOf(l, max(reaches[l.Machine], j.To))...)
			}
		}
	}
	return outlets
}

// hasMovedOn tells whether an exporter had changed its port, or the spelling of its host, before the range: it ended as such another began.
func (j *job) hasMovedOn(l *life) bool {
	if l.last >= j.From {
		return false
	}
	for _, e := range j.exporters {
		if e == l.of || e.job != l.of.job || len(e.lives) == 0 {
			continue
		}
		next := e.lives[0]
		if naming.AreAlike(next.Machine, l.Machine) && next.first > max(l.first, l.last-j.labelLag()) && next.first < min(l.last+model.Day, j.From) {
			return true
		}
	}
	return false
}

// outletsOf returns that of a life's series, if any are selected, and then those of its reports.
func (j *job) outletsOf(l *life, reach int64) (outlets []*outlet) {
	for _, report := range append([]string{""}, slices.Sorted(maps.Keys(l.reports))...) {
		o := &outlet{given: l.Machine, life: l, report: report, isTallied: len(outlets) == 0, stream: relay.StreamFor(j.interval), step: l.step}
		o.name = selection.TargetName(l.of.job, func(string) bool { return false })
		if o.stream.Target = j.targetFor(l.Labels, report); report != "" {
			o.name = selection.ReportName(o.name, report)
		}
		o.span = model.Span{From: max(l.first, j.From), To: l.until}
		if o.due = o.span; l.until >= j.To {
			o.due.To = j.dueTo(l.lastInRange, l.last >= j.To || l.until != model.Forever)
		}
		if l.until >= reach {
			o.span.To = model.Forever
		}
		if !l.follows() {
			o.span.From = j.begins(l.first, l.step)
		}
		if o.until = o.span.To; len(o.stream.Target.Profile) > 0 {
			outlets = append(outlets, o)
		}
	}
	return outlets
}

// targetFor returns the target with some labels, or that of one of its reports.
func (j *job) targetFor(labels map[string]string, report string) *client.Target {
	if report != "" {
		return &client.Target{Labels: j.withOwnLabels(labels, report), Profile: j.Relay.Series.ReportProfile(report, labels)}
	}
	return &client.Target{Labels: j.withOwnLabels(labels, report), Profile: j.Relay.Series.Profile(labels)}
}

// dueTo returns up to when the old archive should have a source, by its last sample in the range, and by whether it has later ones.
func (j *job) dueTo(last int64, goesOn bool) int64 {
	if goesOn && cadence.Silent(j.To-last, j.interval) {
		return j.To
	}
	return last + 1
}

func (j *job) streamOutlets() (outlets []*outlet) {
	byKey := func(a, b *stream) int {
		return cmp.Or(cmp.Compare(a.machine, b.machine), cmp.Compare(a.rule.As, b.rule.As))
	}
	for _, s := range slices.SortedFunc(maps.Values(j.streams), byKey) {
		o := &outlet{given: s.machine, plain: s, isTallied: true, name: s.rule.As, stream: relay.StreamFor(j.interval), step: s.step, until: model.Forever}
		o.lost = s.lost.Intersect(model.Span{From: j.From, To: j.To})
		if !s.span.Empty() && s.span.From < j.To {
			o.span, o.due = model.Span{From: j.begins(s.span.From, s.step), To: model.Forever}, model.Span{From: max(s.span.From, j.From), To: s.span.To}
		} else if o.lost.Empty() {
			continue
		}
		if o.due.To > j.To {
			o.due.To = j.dueTo(s.lastInRange, true)
		}
		o.stream.Min, o.stream.Max = s.rule.Limits.Min, s.rule.Limits.Max
		if !s.rule.Sum {
			o.stream.Summed = &client.Summed{Complete: true}
		}
		outlets = append(outlets, o)
	}
	return outlets
}

// begins returns from when to declare a source whose first scrape is at some time. Those that are there from the old archive's
// beginning begin together, or a total would be complete while some have not had their turn.
func (j *job) begins(first, step int64) int64 {
	if first > j.ever.From+cadence.Hold(max(j.interval, step)) {
		return max(first, j.From)
	}
	return cmp.Or(j.From, j.ever.From)
}

// withRunUp adds a hold to a span that begins with the range. An earlier part may have left the time since its last reading open.
func (j *job) withRunUp(span model.Span) model.Span {
	if span.From == j.From && j.From != 0 {
		span.From = max(span.From-cadence.Hold(j.interval), j.horizon)
	}
	return span
}

// tasksOf returns one for each exporter and stream of some planned machines.
func (j *job) tasksOf(machines []*machine) (tasks []*task) {
	byOrigin := map[any]*task{}
	for _, m := range machines {
		for _, member := range m.family() {
			for _, o := range member.outlets {
				key, t := any(o.plain), &task{job: j, stream: o.plain}
				if o.life != nil {
					key, t.exporter = o.life.of, o.life.of
				}
				if byOrigin[key] == nil {
					byOrigin[key], tasks = t, append(tasks, t)
				}
				t = byOrigin[key]
				t.outlets = append(t.outlets, o)
				if span := j.withRunUp(o.span); !span.Empty() {
					t.span = hull(t.span, model.Span{From: span.From, To: min(o.due.To+2*max(j.interval, o.step), j.To)})
				}
			}
		}
	}
	return tasks
}
