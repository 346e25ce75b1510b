package movein

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/naming"
	"github.com/lacuna-archive/lacuna/internal/feed/relay"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// machinesAtOnce keeps a declaration, and the URL of a listing, within what proxies take.
const machinesAtOnce = 100

// machine is all that the old archive has of one.
type machine struct {
	// given is the name that it would have, if no other site had that.
	given, name string
	lives       []*life
	streams     []*stream
	outlets     []*outlet
	// listed are its terms at the site, and terms what they will be after the changes, which are by term.
	listed, terms []client.Machine
	changes       map[int]client.Machine
}

// declare gives all that the survey has found a place in the archive, and returns what is to do.
func (j *job) declare(ctx context.Context) ([]*task, error) {
	machines, tasks, err := j.arrange(ctx)
	if err != nil {
		return nil, err
	}
	for attempt := 0; ; attempt++ {
		err := j.declareAll(ctx, machines)
		if !client.HasCode(err, client.CodeConflict) || attempt == rivalries {
			return tasks, aboutToken(err)
		}
	}
}

func aboutToken(err error) error {
	if client.HasCode(err, client.CodeForbidden) {
		return errors.New("a copy declares machines in the past, which takes an administrator's token: give that with --token-file")
	}
	return err
}

// arrange sorts targets and streams by machine, and gives them outlets.
func (j *job) arrange(ctx context.Context) (machines []*machine, tasks []*task, _ error) {
	listed, err := j.list(ctx, fmt.Sprintf("{site=%q}", j.Site))
	if err != nil {
		return nil, nil, err
	}
	site, byName := naming.NewSite(naming.Told{Alike: j.Relay.Names.Alike, Names: j.statedNames(), KeepPort: true}, listed), map[string]*machine{}
	add := func(t *task, given string, o *outlet) error {
		if horizon := j.horizons[o.name]; horizon > 0 && o.span.From < horizon {
			return fmt.Errorf("this archive keeps nothing of %s before %s: leave that out of the copy, or give --from %[2]s", o.name, spell(horizon))
		}
		name, err := site.Resolve(given, o.name)
		if byName[name] == nil {
			byName[name] = &machine{given: name}
			machines = append(machines, byName[name])
		}
		o.machine, byName[name].outlets = byName[name], append(byName[name].outlets, o)
		if len(t.outlets) == 0 {
			tasks = append(tasks, t)
		}
		t.outlets, t.span = append(t.outlets, o), hull(t.span, model.Span{From: o.span.From, To: min(o.due.To+2*max(j.interval, o.step), j.To)})
		return err
	}
	for _, a := range slices.SortedFunc(maps.Keys(j.exporters), compareAddresses) {
		t := &task{job: j, exporter: j.exporters[a]}
		for _, l := range t.exporter.lives {
			l.outlets = j.outletsOf(l)
			for i, o := range l.outlets {
				if err := add(t, l.Machine, o); err != nil {
					return nil, nil, err
				} else if i == 0 {
					o.machine.lives = append(o.machine.lives, l)
				}
			}
		}
	}
	byKey := func(a, b *stream) int {
		return cmp.Or(cmp.Compare(a.machine, b.machine), cmp.Compare(a.rule.As, b.rule.As))
	}
	for _, s := range slices.SortedFunc(maps.Values(j.streams), byKey) {
		o := j.outletOf(s)
		if err := add(&task{job: j, stream: s}, s.machine, o); err != nil {
			return nil, nil, err
		}
		o.machine.streams = append(o.machine.streams, s)
	}
	return machines, tasks, j.checkAliases(machines, listed)
}

// statedNames returns the names that --machine-name has given, each for itself.
func (j *job) statedNames() map[string]string {
	names := map[string]string{}
	for _, name := range j.Relay.Names.Names {
		names[name] = name
	}
	return names
}

func (j *job) outletsOf(l *life) (outlets []*outlet) {
	for _, report := range append([]string{""}, slices.Sorted(maps.Keys(l.reports))...) {
		o := &outlet{life: l, report: report, stream: relay.StreamFor(j.interval), step: l.step}
		o.name = selection.TargetName(l.of.job, func(string) bool { return false })
		o.stream.Target = &client.Target{Labels: l.Labels, Profile: j.Relay.Series.Profile(l.Labels)}
		if report != "" {
			o.name, o.stream.Target.Profile = selection.ReportName(o.name, report), j.Relay.Series.ReportProfile(report, l.Labels)
		}
		o.span, o.due = model.Span{From: l.first, To: l.until}, model.Span{From: l.first, To: l.until}
		if l.until == model.Forever {
			o.due.To = l.last + 1
		}
		if !slices.ContainsFunc(l.of.lives, func(former *life) bool { return former.until == l.first }) {
			o.span.From = j.begins(l.first, l.step)
		}
		if len(o.stream.Target.Profile) > 0 {
			outlets = append(outlets, o)
		}
	}
	return outlets
}

func (j *job) outletOf(s *stream) *outlet {
	o := &outlet{name: s.rule.As, stream: relay.StreamFor(j.interval), step: s.step, due: s.span}
	o.span = model.Span{From: j.begins(s.span.From, s.step), To: model.Forever}
	o.stream.Min, o.stream.Max = s.rule.Limits.Min, s.rule.Limits.Max
	if !s.rule.Sum {
		o.stream.Summed = &client.Summed{Complete: true}
	}
	return o
}

func (j *job) list(ctx context.Context, match string) ([]client.Machine, error) {
	listing, err := j.archive.Machines(ctx, match)
	if client.HasCode(err, client.CodeNoMatch) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return listing.Machines, nil
}

// lookUpMachines finds the names and the terms of some machines.
func (j *job) lookUpMachines(ctx context.Context, machines []*machine) error {
	var names []string
	for _, m := range machines {
		names = append(names, m.given, spool.NameAtSite(m.given, j.Site))
	}
	terms, err := j.list(ctx, client.MatchMachines(names...))
	here, elsewhere := map[string][]client.Machine{}, map[string]bool{}
	for _, term := range terms {
		if term.Site == j.Site {
			here[term.Name] = append(here[term.Name], term)
		} else {
			elsewhere[term.Name] = true
		}
	}
	for _, m := range machines {
		m.name = m.given
		if other := spool.NameAtSite(m.given, j.Site); here[m.given] == nil && (elsewhere[m.given] || here[other] != nil) {
			m.name = other
		}
		m.listed = here[m.name]
	}
	return err
}

func (j *job) declareAll(ctx context.Context, machines []*machine) error {
	for some := range slices.Chunk(machines, machinesAtOnce) {
		if err := j.lookUpMachines(ctx, some); err != nil {
			return err
		}
		for _, m := range some {
			if err := cmp.Or(j.revive(ctx, m), j.followLabels(ctx, m), j.plan(m), j.planLeftOut(ctx, m)); err != nil {
				return err
			}
		}
	}
	for some := range slices.Chunk(machines, machinesAtOnce) {
		if err := j.submit(ctx, some...); err != nil {
			return err
		}
	}
	return nil
}

// followLabels begins a term where a target's labels have changed since an earlier copy, as a relay would have. The
// archive refuses that if it has later facts, and that time is then not the copy's.
func (j *job) followLabels(ctx context.Context, m *machine) error {
	for _, l := range slices.SortedFunc(slices.Values(m.lives), func(a, b *life) int { return cmp.Compare(a.first, b.first) }) {
		at := slices.IndexFunc(l.of.lives, func(former *life) bool { return former.until == l.first })
		if at < 0 || len(m.listed) == 0 || j.DryRun {
			continue
		}
		latest := m.listed[len(m.listed)-1]
		next := client.Machine{Name: m.name, Term: max(latest.Term, 1) + 1, Streams: map[string]client.Stream{}}
		for _, h := range homesIn([]client.Machine{latest}) {
			if h.Target != nil && !h.Target.Aside && h.span.To == model.Forever && h.span.From < l.first && maps.Equal(h.Target.Labels, l.of.lives[at].Labels) {
				next.Streams[h.name], next.Since = client.Stream{Target: &client.Target{Labels: l.Labels}, GivenUp: &j.To}, new(h.slot(l.first))
			}
		}
		if next.Since == nil {
			continue
		}
		_, err := j.archive.Declare(ctx, client.Declaration{Backdate: true, Machines: []client.Machine{next}})
		if err != nil && !client.HasCode(err, client.CodeConflict) {
			return err
		}
		if err := j.lookUpMachines(ctx, []*machine{m}); err != nil {
			return err
		}
	}
	return nil
}

// plan works out a machine's changes, and the homes of its outlets.
func (j *job) plan(m *machine) error {
	m.terms, m.changes = slices.Clone(m.listed), map[int]client.Machine{}
	if len(m.listed) == 0 {
		labels := map[string]string{}
		maps.Copy(labels, j.Labels)
		if m.name != m.given {
			labels[spool.SharedNameLabel] = m.given
		}
		m.terms = j.newTerms(m, labels)
		for i, term := range m.terms {
			term.End, term.Feeder, term.Streams = nil, wire.ImportFeeder, map[string]client.Stream{}
			m.changes[i] = term
		}
	} else if err := j.checkPassed(m); err != nil {
		return err
	}
	for _, o := range slices.Backward(m.outlets) { // so that each finds its successor
		if err := j.provide(o); err != nil {
			return err
		}
	}
	m.keepApart()
	for _, o := range m.outlets {
		if err := j.settle(o); err != nil {
			return err
		}
	}
	return nil
}

// cover plans a stream for a span, in every term that has a part of that.
func (m *machine) cover(name string, stream client.Stream, span model.Span, ends bool) {
	begun := slices.ContainsFunc(m.terms, func(term client.Machine) bool { return term.Streams[name].Period != 0 })
	from := model.Floor(max(span.From, termSpan(m.terms[0]).From), int64(stream.Period))
	for i := range m.terms {
		term := &m.terms[i]
		if termSpan(*term).Intersect(span).Empty() {
			continue
		}
		change := stream
		if stream.Target != nil { // each term leaves out its own streams
			change.Target = new(*stream.Target)
		}
		_, listed := term.Streams[name]
		switch {
		case listed:
			change = client.Stream{History: &from}
		case begun:
			change.History = &from
		default:
			change.Start, begun = &from, true
		}
		if ends && span.To <= termSpan(*term).To {
			change.End = &span.To
		}
		m.change(i, name, change)
	}
}

// change plans a new stream, or an earlier history of one, in the term with some index.
func (m *machine) change(i int, name string, change client.Stream) {
	term := &m.terms[i]
	planned := cmp.Or(term.Streams[name], change)
	planned.History = change.History
	term.Streams = maps.Collect(maps.All(term.Streams))
	term.Streams[name] = planned
	if m.changes[i].Name == "" {
		m.changes[i] = client.Machine{Name: m.name, Term: max(term.Term, 1), Streams: map[string]client.Stream{}}
	}
	m.changes[i].Streams[name] = change
}

// keepApart has new targets leave out the metrics of the machine's streams. One that is not copied reaches back as far as
// the target, as a tail: a total would otherwise be complete without the machine.
func (m *machine) keepApart() {
	for i, changes := range m.changes {
		homes := homesIn(m.terms[i : i+1])
		for _, t := range homes {
			change, changed := changes.Streams[t.name]
			if !changed || t.Target == nil {
				continue
			}
			for _, s := range homes {
				if s.Target == nil && s.span.To >= t.span.To && answers(change.Target, s.name) {
					change.Target.LeftOut = append(change.Target.LeftOut, s.name)
				}
				isCopied := slices.ContainsFunc(m.streams, func(other *stream) bool { return other.rule.As == s.name })
				if slices.Contains(t.Target.LeftOut, s.name) && !isCopied && t.span.From < s.span.From {
					s.span.From = t.span.From
					m.change(i, s.name, client.Stream{History: new(t.span.From)})
				}
			}
		}
	}
}

func (j *job) submit(ctx context.Context, machines ...*machine) error {
	declaration := client.Declaration{Backdate: true}
	for _, m := range machines {
		for _, i := range slices.Sorted(maps.Keys(m.changes)) {
			declaration.Machines = append(declaration.Machines, m.changes[i])
		}
		clear(m.changes)
	}
	if len(declaration.Machines) == 0 || j.DryRun {
		return nil
	}
	_, err := j.archive.Declare(ctx, declaration)
	return err
}

// declareUnscraped makes a hole for each metric that comes between a target's scrapes, as a relay does. The scrapes
// would show it as certainly absent.
func (j *job) declareUnscraped(ctx context.Context, o *outlet, metrics map[string]bool) error {
	if len(metrics) == 0 || len(o.homes) == 0 {
		return nil
	}
	j.declaring.Lock()
	defer j.declaring.Unlock()
	for metric := range metrics {
		name, span := selection.ReportName(o.name, metric), model.Span{From: o.homes[0].span.From, To: o.homes[len(o.homes)-1].span.To}
		if slices.Contains(o.unscraped, name) {
			continue
		}
		stream := o.stream
		stream.Target = &client.Target{Labels: o.life.Labels, Profile: []client.Rule{{Metric: metric}}}
		stream.Period, stream.Hold, stream.Interval = o.homes[0].Period, o.homes[0].Hold, o.homes[0].Interval
		o.machine.cover(name, stream, span, span.To != model.Forever)
		o.unscraped = append(o.unscraped, name)
	}
	return j.submit(ctx, o.machine)
}

// declareSummed declares the labels of a sum's parts, before any sum of them is written.
func (j *job) declareSummed(ctx context.Context, o *outlet, summed *client.Summed) (err error) {
	for _, h := range o.homes {
		if all, more := h.Summed.With(summed); more && err == nil {
			h.Summed, err = all, j.amend(ctx, o.machine.name, h, client.Stream{Summed: all})
		}
	}
	return err
}

func (j *job) amend(ctx context.Context, machine string, h *home, change client.Stream) error {
	if j.DryRun {
		return nil
	}
	_, err := j.archive.Declare(ctx, client.Declaration{
		Backdate: true, Machines: []client.Machine{{Name: machine, Term: h.term, Streams: map[string]client.Stream{h.name: change}}},
	})
	return err
}
